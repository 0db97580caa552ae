"""A job keeps each edition of its program, so that steps before an edit can be run again."""

import os
import shutil
import sys
import tarfile
from pathlib import Path

import pytest

from samestep.storage.run_files import RunFiles

pytestmark = pytest.mark.slow
RELEASED = Path(__file__).with_name("released")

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


def keep_only_the_first_checkpoint(shell):
    for file in shell.folder.glob("run/agent-0/checkpoints/step-*"):
        if int(file.name.split("-")[1]):
            file.unlink()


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

    keep_only_the_first_checkpoint(shell)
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


def scale(shell, expression, project="."):
    source = f"def scale(step): return {expression}\n"
    (shell.folder / project / "parts/model.py").write_text(source)


def test_a_fork_of_a_fork_has_its_own_editions(shell):
    write(shell, 0)
    run(shell, "--until", 8, code=75)
    shell.run("fork", "run", "--at", 3, "--dir", "child")
    scale(shell, "2")
    run(shell, "--until", 10, folder="child", code=75)
    scale(shell, "2 if step < 10 else 3")
    run(shell, "--until", 14, folder="child", code=75)
    scale(shell, "7")
    shutil.rmtree(shell.folder / "run")
    shell.run("fork", "child", "--at", 6, "--dir", "grandchild")
    run(shell, "--until", 12, folder="grandchild", code=75)
    scale(shell, "1 if step < 3 else 2 if step < 6 else 7")
    run(shell, "--until", 12, folder="planned", code=75)
    assert "agree on their first 12" in shell.run("diff", "planned", "grandchild").out
    scale(shell, "9")
    for folder, step in ("child", 3), ("child", 9), ("child", 10), ("grandchild", 6):
        assert "gave the bits" in replay(shell, step, folder=folder).out


def test_an_edit_and_its_undoing_under_recover_origin(shell):
    write(shell, 0)
    for until, expression in (6, "1"), (12, "1 if step < 6 else 2"):
        scale(shell, expression)
        run(shell, "--recover", "origin", "--until", until, code=75)
    scale(shell, "1 if step < 6 else 2 if step < 12 else 1")
    run(shell, "--recover", "origin", "--until", 18, code=75)
    scale(shell, "1")
    for step in 5, 6, 12:
        assert "gave the bits" in replay(shell, step).out


def test_a_program_that_returns_to_its_first_edition(shell):
    write(shell, 0)
    for until, expression in (4, "1"), (16, "2 if 4 <= step < 8 else 1"), (24, "1"):
        scale(shell, expression)
        run(shell, "--until", until, "--keep-every", 4, code=75)
    keep_only_the_first_checkpoint(shell)
    scale(shell, "5")
    assert "gave the bits" in replay(shell, 20).out


def test_any_one_machines_folder_has_the_editions(shell):
    write(shell, 0)
    run(shell, "--until", 8, code=75)
    write(shell, 1)
    run(shell, "--machines", 2, "--until", 12, code=75)
    scale(shell, "9")
    shutil.rmtree(shell.folder / "run/agent-0")
    assert "gave the bits" in replay(shell, 10).out


def moved_and_edited(shell):
    """The project runs eight steps in `old`, and the rest in `new`. The job's folder stays."""

    def run_in(name, *options, code):
        inside = "sh", "-c", 'cd "$0" && exec "$@"', name, *shell.program
        line = "run", "--dir", "../run", "--coordinators", 1, *options, "train.py"
        shell.run(*line, program=inside, code=code)

    write(shell, 0)
    (shell.folder / "old").mkdir()
    for name in "parts", "train.py":
        shutil.move(shell.folder / name, shell.folder / "old")
    run_in("old", "--until", 8, code=75)
    (shell.folder / "old").rename(shell.folder / "new")
    scale(shell, "1 + (step >= 8)", "new")
    run_in("new", code=0)
    scale(shell, "9", "new")


def test_steps_from_before_a_move_replay_through_a_link(shell):
    moved_and_edited(shell)
    assert "make that path a link" in replay(shell, 2, code=2).err
    (shell.folder / "old").symlink_to("new")
    assert "gave the bits" in replay(shell, 2).out


def test_steps_after_a_move_need_no_former_directory(shell):
    moved_and_edited(shell)
    keep_only_the_first_checkpoint(shell)
    assert "gave the bits" in replay(shell, 9).out


def test_without_a_kept_copy_an_edited_file_is_refused(shell):
    write(shell, 0)
    run(shell, "--until", 8, code=75)
    shutil.rmtree(shell.folder / "run/agent-0/checkpoints/programs")
    write(shell, 1)
    assert "parts/model.py has been edited" in replay(shell, 2, code=4).err
    shell.run("fork", "run", "--at", 3, "--dir", "fork", code=4)


def test_a_run_of_0_4_0_takes_a_schedule(shell):
    with tarfile.open(RELEASED / "32862d7.tar.xz") as archive:
        archive.extractall(shell.folder, filter="data")
    old = (RELEASED / "numpy_job.py").read_text()
    for name in "killed", "finished":
        at = shell.run("verify", "--dir", name, "--json").json["committed_steps"]
        new = old.replace("steps=12, slots=4", f"steps=16, slots=[(0, 4), ({at}, 7)]")
        (shell.folder / "numpy_job.py").write_text(new)
        out = shell.run("run", "--dir", name, "--workers", 3, "numpy_job.py").out
        fresh = shell.run("run", "--dir", f"new-{name}", "numpy_job.py").out
        assert out.split("model")[1].split()[0] == fresh.split("model")[1].split()[0]
        assert len(shell.run("show", "--dir", name, "--step", at, "--json").json["records"]) == 8
        shell.run("verify", "--dir", name)
        (shell.folder / "numpy_job.py").unlink()
        assert "gave the bits" in replay(shell, at, folder=name).out


@pytest.mark.parametrize("line", ["replay --dir run --step 2", "fork run --at 3 --dir fork"])
def test_every_stored_file_that_will_run_is_named_first(shell, line):
    write(shell, 0)
    names = [f"extra{number}" for number in range(8)]
    for name in names:
        (shell.folder / f"{name}.py").write_text(f"NAME = {name!r}\n")
    (shell.folder / "train.py").write_text(f"import {', '.join(names)}\n{PROGRAM}")
    run(shell, "--until", 8, code=75)
    for name in names:
        (shell.folder / f"{name}.py").unlink()
    told = shell.run(*line.split()).err.partition("replaying")[0]
    assert all(f"{name}.py" in told for name in names), told


def test_a_stored_path_cannot_hide_the_notice(shell):
    write(shell, 0)
    run(shell, "--until", 4, code=75)
    (listing,) = shell.folder.glob("run/agent-0/checkpoints/programs/*.json")
    listing.write_text(listing.read_text().replace("__init__.py", r"\r\u001b[2K"))
    told = replay(shell, 2).err
    assert "own copy" in told and "\x1b" not in told


@pytest.mark.parametrize("apart", [False, True], ids=["one directory", "a directory each"])
def test_each_launched_host_can_replay_the_steps_before_an_edit(shell, apart):
    network = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"
    (shell.folder / "secret").write_text(shell.secret)
    places = [shell.folder / f"project{host * apart}" for host in range(3)]

    def launch(edition, slots, *options, code):
        write(shell, edition)
        for place in places:
            shutil.copytree(shell.folder / "parts", place / "parts", dirs_exist_ok=True)
            (place / "train.py").write_text(PROGRAM.replace("slots=4", f"slots={slots}"))
        hosts = [
            shell.start(
                *("launch", "--dir", f"../disk{host}", "--secret-file", "../secret"),
                *(*options, "train.py"),
                program=["sh", "-c", 'cd "$0" && exec "$@"', place, *shell.program],
                env={
                    "SLURM_JOB_NODELIST": f"{network}.[1-3]",
                    "SLURMD_NODENAME": f"{network}.{host + 1}",
                },
            )
            for host, place in enumerate(places)
        ]
        for host in hosts:
            host.ends_with(code)

    launch(0, 1, "--coordinators", 3, "--until", 8, code=75)
    launch(1, [(0, 1), (8, 5)], "--coordinators", 3, code=0)
    for disk in "disk0", "disk1", "disk2":
        assert "gave the bits" in replay(shell, 2, folder=disk).out


def test_a_machine_that_entered_as_a_follower_keeps_the_program_too(shell):
    write(shell, 0)
    script = shell.folder / "train.py"
    endless = PROGRAM.replace("steps=24", "steps=10**5, balance=True")
    script.write_text(f"import time\n{endless}        time.sleep(0.02)\n")
    layout = "--coordinators", 1, "--workers", 1, "--machines", 2
    job = shell.start("run", "--dir", "run", *layout, "train.py")
    shell.status_when(lambda now: now.committed_steps > 5)
    shell.run("resize", "--machines", 3, "--dir", "run")
    grown = shell.status_when(lambda now: now.machines == 3 and now.state == "running")
    shell.status_when(lambda now: now.committed_steps > grown.committed_steps and not now.following)
    shell.run("stop", "--dir", "run")
    job.ends_with(75)
    assert any(each.behind for each in RunFiles(shell.folder / "run").history().recent_views)
    for number in range(2):
        shutil.rmtree(shell.folder / f"run/agent-{number}")
    write(shell, 1)
    replay(shell, 2)
