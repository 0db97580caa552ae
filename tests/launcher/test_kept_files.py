"""What a job says that it has saved is there, and its program gets the time to save its own."""

import os
import re
import shutil
import signal
import textwrap

import pytest

from samestep import load_state
from samestep.client import Target
from samestep.storage.checkpoints import Checkpoints

pytestmark = pytest.mark.slow
JOIN = """\
import os, sys, time
from pathlib import Path
import numpy as np
import samestep

def wait_for(name):
    while not Path(name).exists():
        time.sleep(0.02)

state = {"w": np.random.default_rng().normal(size=100)}
data = samestep.Manifest.from_counts([1000])
job = samestep.join(data, seed=1, global_batch=8, slots=4, steps=40, state=state)

def body(part):
    return {"g": 1.0}
"""
TRAIN = """
with job:
    for step, total in job.map_reduce(body):
        state["w"] += total["g"]
        if step.number == 19 and "break" in sys.argv:
            break
"""
FORMER_GRACE_S = 5


def write_program(shell, text=TRAIN):
    (shell.folder / "train.py").write_text(JOIN + textwrap.dedent(text))


def saved_in(folder):
    return {step for step, _ in Checkpoints([folder]).paths()}


def test_the_checkpoints_follow_a_job_to_another_shared_folder(shell):
    write_program(shell)
    first = "--checkpoint-dir", "A", "--keep-every", 10, "--until", 30
    shell.run("run", "--dir", "run", *first, "train.py", code=75)
    before = {path: path.read_bytes() for path in shell.folder.glob("A/step-*")}
    shell.run("run", "--dir", "run", "--checkpoint-dir", "B", "train.py")
    assert {path: path.read_bytes() for path in shell.folder.glob("A/step-*")} == before
    assert saved_in(shell.folder / "B") >= {0, 10, 20, 30, 40}
    shutil.rmtree(shell.folder / "A")
    shell.run("verify", "--dir", "B")


def test_a_new_shared_folder_gets_the_checkpoints_at_a_stop_without_a_step(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()

    def launch(host, *options):
        place = "--hosts", "127.0.0.[1-2]", "--host", host, "--port", address.rpartition(":")[2]
        options = "--dir", host, "--coordinators", 1, *options
        return shell.start("launch", *place, *options, shell.script)

    for each in [launch(host, "--until", 5) for host in ("127.0.0.1", "127.0.0.2")]:
        each.ends_with(75)
    alone = launch("127.0.0.1", "--checkpoint-dir", "shared")
    shell.status_when(lambda now: now.agents, Target(None, (address,), shell.secret.encode()))
    alone.signal(signal.SIGTERM)
    alone.ends_with(75)
    assert saved_in(shell.folder / "shared") == saved_in(
        shell.folder / "127.0.0.1/agent-0/checkpoints"
    )
    shell.run("verify", "--dir", "shared")


@pytest.mark.parametrize(
    ("arguments", "code"), [(("--until", 20, "train.py"), 75), (("train.py", "break"), 0)]
)
def test_a_damaged_last_checkpoint_is_written_again(shell, arguments, code):
    write_program(shell)
    shell.run("run", "--dir", "run", *arguments, code=code)
    sound = load_state(shell.folder / "run")["w"]
    (path,) = shell.folder.glob("run/agent-0/checkpoints/step-000000020-*")
    path.write_bytes(path.read_bytes()[:-3] + b"zzz")
    shell.run("run", "--dir", "run", *arguments, code=code)
    assert (load_state(shell.folder / "run")["w"] == sound).all()


@pytest.mark.parametrize("step", [0, 10])
def test_verify_misses_no_checkpoint_that_is_kept_for_good(shell, step):
    shell.run("run", "--dir", "run", "--keep-every", 10, shell.script)
    shell.run("fork", "run", "--at", 15, "--dir", "fork")
    for path in shell.folder.glob(f"run/agent-0/checkpoints/step-{step:09d}-*"):
        path.unlink()
    assert f"of step {step}, is missing" in shell.run("verify", "--dir", "run", code=1).out
    shell.run("verify", "--dir", "fork")


def test_verify_passes_a_fork_that_was_interrupted_before_it_had_ledgers(shell):
    shell.run("run", "--dir", "run", "--until", 5, shell.script, code=75)
    shell.run("fork", "run", "--at", 5, "--dir", "fork")
    interrupted = """
        from samestep.cli.main import main
        from samestep.launcher.supervisor import Supervisor

        def interrupt(*_):
            raise KeyboardInterrupt

        Supervisor._start = interrupt
        main()
    """
    program = shell.program[0], "-c", textwrap.dedent(interrupted)
    shell.run("run", "--dir", "fork", shell.script, program=program, code=130)
    shell.run("verify", "--dir", "fork")


def test_a_file_url_names_the_folder_itself(shell):
    shared = shell.folder / "shared"
    shell.run("run", "--dir", "run", "--checkpoint-dir", shared.as_uri(), shell.script)
    assert load_state(shared)["total"] == shell.total


def test_a_stop_waits_for_a_long_finally(shell):
    write_program(
        shell,
        f"""
        try:
            for step, total in job.map_reduce(body):
                pass
        finally:
            time.sleep({FORMER_GRACE_S + 2})
            Path("exported").touch()
        """,
    )
    shell.run("run", "--dir", "run", "--until", 5, "train.py", code=75)
    assert (shell.folder / "exported").exists()


@pytest.mark.parametrize("wakes", ["before the end", "after the end"])
def test_a_replaced_rank_0_ends_the_export_that_it_has_begun(shell, wakes):
    write_program(
        shell,
        f"""
        with job:
            for step, total in job.map_reduce(body):
                pass
        if not Path("first").exists():
            Path("first").write_text(str(os.getppid()))
            wait_for("woken")
            with open("model", "w") as out:
                Path("opened").touch()
                time.sleep({FORMER_GRACE_S + 2})
                out.write("whole")
        else:
            Path("model").write_text("whole")
            wait_for("ended")
        """,
    )
    options = "--checkpoint-dir", "shared", "--spares", 1, "--machine-timeout", 3
    job = shell.start("run", "--dir", "run", *options, "train.py")
    first, model = shell.folder / "first", shell.folder / "model"
    agent = int(shell.until(lambda: first.exists() and first.read_text()))
    shell.status_when(lambda now: len(now.agents) == 2)
    os.kill(agent, signal.SIGSTOP)
    shell.until(lambda: model.exists() and model.read_text())
    if wakes == "after the end":
        (shell.folder / "ended").touch()
        shell.until(lambda: Target.of_run(shell.folder / "run").status(600).over)
    (shell.folder / "woken").touch()
    shell.until((shell.folder / "opened").exists)
    os.kill(agent, signal.SIGCONT)
    if wakes == "before the end":
        shell.status_when(lambda now: any(x.pid == agent and x.spare for x in now.agents))
        (shell.folder / "ended").touch()
    job.ends_with(0)
    assert model.read_text() == "whole"


def test_a_first_shared_folder_gets_the_files_of_agents_that_are_not_started(shell):
    write_program(shell)
    run = "run", "--dir", "run", "--coordinators", 1, "--keep-every", 10
    shell.run(*run, "--until", 25, "train.py", code=75)
    shutil.copytree(shell.folder / "run/agent-0", shell.folder / "run/agent-7")
    own = shell.folder / "run/agent-0/checkpoints"
    for step in 0, 10:
        (file,) = (x for x in own.iterdir() if re.match(rf"step-0*{step}-", x.name))
        file.unlink()
    shell.run(*run, "--checkpoint-dir", "shared", "train.py")
    shell.run("verify", "--dir", "shared")
