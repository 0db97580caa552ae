"""A job keeps each edition of its program, so that steps before an edit can be run again."""

import shutil
import sys

import pytest

pytestmark = pytest.mark.slow

PROGRAM = """
import os, signal
import numpy as np
import samestep
from parts.model import scale

state = {"weights": np.zeros(8, np.float32)}

def gradient(part):
    if part.step == 2 and os.path.exists("die"):
        os.remove("die")
        os.kill(os.getpid(), signal.SIGKILL)
    grad = np.sin(part.ids[:, None] * np.arange(8) + state["weights"]).sum(0)
    return {"grad": np.float32(scale(part.step) * grad)}

data = samestep.Manifest.from_counts([999])
with samestep.join(data, seed=3, global_batch=8, steps=24, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["weights"] -= 0.1 * total["grad"]
"""
# Each repeats the last steps of the one before, as a resume demands, and no earlier ones.
SCALES = "1", "1 if 4 <= step < 8 else 2", "2 if 12 <= step < 16 else 3"


def write(shell, edition):
    (shell.folder / "parts").mkdir(exist_ok=True)
    (shell.folder / "parts/model.py").write_text(f"def scale(step): return {SCALES[edition]}\n")
    (shell.folder / "parts/__init__.py").touch()
    (shell.folder / "train.py").write_text(PROGRAM)


def run(shell, *options, folder="run", code=0):
    return shell.run("run", "--dir", folder, "--coordinators", 1, *options, "train.py", code=code)


def replay(shell, step, *script, folder="run", code=0):
    return shell.run("replay", "--dir", folder, "--step", step, *script, code=code)


def test_steps_before_each_edit_replay_and_fork_and_verify_lists_the_edits(shell):
    write(shell, 0)
    (shell.folder / "die").touch()
    run(shell, "--workers", 2, "--until", 5, code=75)
    write(shell, 2)
    run(shell, code=4)  # This edit is refused, and so is none of the job's.
    write(shell, 0)
    run(shell, "--until", 8, code=75)
    write(shell, 1)
    run(shell, "--workers", 3, "--until", 16, code=75)
    write(shell, 2)
    run(shell, "--keep-older", 0)

    edit = {"changes": ["parts/model.py has been edited"]}
    edits = shell.run("verify", "--dir", "run", "--json").json["edits"]
    assert edits == [{"step": 8} | edit, {"step": 16} | edit]
    assert "at step 8: parts/model.py has been edited" in shell.run("verify", "--dir", "run").out
    assert len(list(shell.folder.glob("run/agent-0/checkpoints/programs/*.py"))) == 5
    assert "other bits" in replay(shell, 2, "train.py", code=4).err

    for file in shell.folder.glob("run/agent-0/checkpoints/step-*"):
        if int(file.name.split("-")[1]):
            file.unlink()
    shutil.rmtree(shell.folder / "parts")
    (shell.folder / "train.py").unlink()
    assert "own copy of train.py, parts/" in replay(shell, 2).err
    assert replay(shell, 20).err.count("replaying") == 3

    shell.run("fork", "run", "--at", 11, "--dir", "fork")
    write(shell, 1)
    run(shell, "--until", 16, folder="fork", code=75)
    assert "agree" in shell.run("diff", "run", "fork").out


def test_editions_follow_the_job_to_a_shared_folder_and_to_the_next(shell):
    write(shell, 0)
    run(shell, "--until", 8, code=75)
    write(shell, 1)
    run(shell, "--checkpoint-dir", "first", "--machines", 2, "--until", 12, code=75)
    shutil.rmtree(shell.folder / "run/agent-0/checkpoints/programs")
    run(shell, "--checkpoint-dir", "second")
    for folder in "run", "first":
        shutil.rmtree(shell.folder / folder)
    assert (shell.folder / "second/programs").stat().st_mode & 0o077 == 0
    assert "gave the bits" in replay(shell, 2, folder="second").out


def test_a_damaged_copy_is_never_run_and_the_next_launch_mends_it(shell):
    write(shell, 0)
    run(shell, "--until", 4, code=75)
    for file in shell.folder.glob("run/agent-0/checkpoints/programs/*.py"):
        file.write_text("open('ran', 'w')\n")
    assert "gave the bits" in replay(shell, 2).out
    run(shell, "--until", 8, code=75)
    write(shell, 1)
    assert "gave the bits" in replay(shell, 2).out
    assert not (shell.folder / "ran").exists()


def test_a_job_with_no_launcher_keeps_its_program_too(shell):
    write(shell, 0)
    shell.run("train.py", program=[sys.executable], env={"SAMESTEP_DIR": "run"})
    write(shell, 1)
    assert "gave the bits" in replay(shell, 2).out
