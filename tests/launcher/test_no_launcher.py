"""`python train.py`: the program starts its own job, and is its only worker."""

import os
import re
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.interface import small_jobs

pytestmark = pytest.mark.slow
# A shell starts a background command with SIGINT ignored, and the tests may be one.
HEED_SIGINT = "signal.signal(signal.SIGINT, signal.default_int_handler)"
PYTHON = {"program": [sys.executable]}
LOOP = """
import sys, samestep
state = {"total": 0}
def add(part):
    IN_BODY
    return {"ids": part.ids.sum()}
with samestep.join(samestep.Manifest.from_counts([80]), seed=1, global_batch=8, state=state) as job:
    for step, sums in job.map_reduce(add):
        state["total"] += int(sums["ids"])
        if step.number == 4 and sys.argv[1:]:
            IN_LOOP
print("total", state["total"])
"""
SLOW_TO_LEAVE = """
import sys, threading
if "agent" in sys.orig_argv:
    from samestep.agent.caller import Caller
    Caller.close = lambda *_: threading.Event().wait()
"""
TORCH = """
import sys, torch, samestep, samestep.torch
if sys.argv[1:]:
    torch.set_num_threads(2)
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(20000, 8), torch.nn.Dropout(), torch.nn.Linear(8, 1))
optimizer, data = torch.optim.AdamW(model.parameters()), torch.randn(64, 20000)
loss = lambda part: model(data[part.ids]).square().mean() + model[0].weight.sum()
state, manifest = {"model": model, "optimizer": optimizer}, samestep.Manifest.from_counts([64])
with samestep.join(manifest, seed=1, global_batch=16, slots=4, state=state) as job:
    for _ in samestep.torch.train(job, model, optimizer, loss, clip=1):
        pass
print("threads", torch.get_num_threads())
"""


def write(shell, in_body="pass", in_loop="pass"):
    text = LOOP.replace("IN_BODY", in_body).replace("IN_LOOP", in_loop)
    (shell.folder / "train.py").write_text(text)


def state_of(shell, folder="samestep-runs/train-1"):
    status = shell.run("status", "--dir", folder, "--json").json
    return status["state"], status["committed_steps"]


def test_each_run_is_a_new_job_with_the_bits_of_a_launched_one(shell):
    launched = shell.run("run", "--dir", "run", "--workers", 3, shell.script).out
    for number in 1, 2:
        run = shell.run(shell.script, **PYTHON)
        assert shell.processes() == []
        assert run.out.splitlines()[0] == f"total {shell.total}, place ['0', '0', '1'], rest []"
        assert run.out.splitlines()[1:] == launched.splitlines()[-1:]
        assert state_of(shell, run.err.split()[-1]) == ("finished", 20)
        assert run.err.split()[-1] == f"samestep-runs/counting_job-{number}"
    shell.run("replay", "--dir", "samestep-runs/counting_job-1", "--step", 7)


@pytest.mark.parametrize("arguments", [[], ["two threads"]])
def test_torch_gives_the_same_bits(shell, arguments):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(TORCH)
    launched = shell.run("run", "--dir", "run", "--workers", 2, "train.py", *arguments).out
    alone = shell.run("train.py", *arguments, **PYTHON).out
    assert alone.splitlines() == [f"threads {1 + len(arguments)}", launched.splitlines()[-1]]


def test_a_breakpoint_works_in_the_body_and_in_the_loop(shell):
    write(shell, "if state['total'] == 0: breakpoint()", "breakpoint()")
    run = shell.start("train.py", "stop", stdin=subprocess.PIPE, **PYTHON)
    run.process.communicate(b"p 'ids', len(part.ids)\nc\np 'step', step.number\nc\n")
    assert re.search(r"(?s)\('ids', 8\).*\('step', \d\).*total 3160", run.ends_with(0).out)


@pytest.mark.parametrize(
    ("in_loop", "code"),
    [
        ("1 / 0", 1),
        ("sys.exit(3)", 3),
        (f"import signal; {HEED_SIGINT}; signal.raise_signal(signal.SIGINT)", -signal.SIGINT),
        ("import signal; signal.raise_signal(signal.SIGKILL)", -signal.SIGKILL),
    ],
)
@pytest.mark.parametrize("launcher", [False, True])
def test_a_failure_is_pythons_own_and_the_job_can_be_resumed(shell, in_loop, code, launcher):
    write(shell, in_loop=in_loop)
    run = shell.run("train.py", "fail", code=code, **PYTHON)
    assert ("ZeroDivisionError" in run.err) == (code == 1)
    if code == -signal.SIGKILL:
        shell.until(lambda: not shell.processes())
    assert shell.processes() == []
    assert state_of(shell) == ("interrupted", 5)
    if launcher:
        again = shell.run("run", "--dir", "samestep-runs/train-1", "--workers", 2, "train.py")
    else:
        again = shell.run("train.py", env={"SAMESTEP_DIR": "samestep-runs/train-1"}, **PYTHON)
    assert "total 3160" in again.out and "edited" not in again.err
    assert state_of(shell) == ("finished", 10)


def test_a_failure_before_the_loop_does_not_finish_the_job(shell):
    (shell.folder / "train.py").write_text(LOOP.replace("job.map_reduce(add)", "1 / 0"))
    assert "finished" not in shell.run("train.py", code=1, **PYTHON).out
    assert state_of(shell) == ("interrupted", 0)


def test_a_break_finishes_the_job(shell):
    write(shell, in_loop="break")
    shell.run("train.py", "break", **PYTHON)
    assert state_of(shell) == ("finished", 5)


def test_a_job_that_cannot_start_ends_the_program(shell):
    write(shell)
    shell.run("run", "--dir", "run", shell.script)
    assert "JobFailed" in shell.run("train.py", env={"SAMESTEP_DIR": "run"}, code=1, **PYTHON).err
    assert (
        "train.py" in shell.run("train.py", env={"SAMESTEP_DIR": "train.py"}, code=1, **PYTHON).err
    )
    assert (
        "another launcher" in shell.run("train.py", env={"WORLD_SIZE": "2"}, code=1, **PYTHON).err
    )


def test_advice_to_give_an_option_comes_with_a_command_that_takes_it(shell):
    unsaved = "import itertools; count = itertools.accumulate([1] * 99)"
    small_jobs.write(shell, before=unsaved, loop="state['w'] += next(count) > 9")
    small_jobs.run(shell, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    refused = shell.run("train.py", "a b", env={"SAMESTEP_DIR": "fork"}, code=1, **PYTHON)
    advice = refused.err.rpartition("samestep run")[2].replace("OPTION", "--recover lossy")
    assert shlex.split(advice)[-2:] == ["train.py", "a b"]
    assert small_jobs.result(shell.run("run", *shlex.split(advice))) == 12


def test_the_program_hears_of_a_refusal_that_its_agent_had_no_time_to_pass_on(shell):
    unsaved = "import itertools; count = itertools.accumulate([1] * 99)"
    small_jobs.write(shell, before=unsaved, loop="state['w'] += next(count) > 9")
    small_jobs.run(shell, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    (site := shell.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(SLOW_TO_LEAVE)
    env = {"SAMESTEP_DIR": "fork", "PYTHONPATH": str(site)}
    refused = shell.run("train.py", env=env, code=1, **PYTHON).err
    assert "JobFailed: this fork begins without `count`" in refused
    assert refused.endswith("go on with: samestep run --dir fork OPTION train.py\n")


def test_the_program_hears_of_a_refusal_that_starts_no_agent(shell):
    write(shell)
    other = shell.start("run", "--dir", "run", *shell.endless)
    shell.status_when(lambda status: status.committed_steps)
    refused = shell.run("train.py", env={"SAMESTEP_DIR": "run"}, code=1, **PYTHON).err
    other.signal(signal.SIGTERM)
    other.ends_with(75)
    assert "JobFailed: a job is already running" in refused


@pytest.mark.parametrize(
    ("victim", "words"), [("agent", "JobFailed: the job has not finished"), ("run", "is gone")]
)
def test_the_program_hears_of_an_end_that_came_in_its_pass(shell, victim, words):
    write(shell, in_loop="open('held', 'w'); input()")
    run = shell.start("train.py", "hold", stdin=subprocess.PIPE, **PYTHON)
    shell.until((shell.folder / "held").exists)
    lines = {pid: Path(f"/proc/{pid}/cmdline").read_text() for pid in shell.processes()}
    (pid,) = (pid for pid, line in lines.items() if victim in line.split("\0"))
    os.kill(pid, signal.SIGKILL)  # The others then go, so they are all read first.
    shell.until(lambda: shell.processes() == [run.process.pid])
    run.process.communicate(b"\n")
    assert words in run.ends_with(1).err
    assert "BrokenPipe" not in run.err and "ConnectionReset" not in run.err
