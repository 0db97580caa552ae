"""Evaluations are part of a job's history. Real processes, with kills.

The function returns a reading of the clock, which goes into the state. So a job that computed an
evaluation again in a replay could not go on.
"""

import json
import os
import re
import signal
import textwrap
from collections import Counter, defaultdict
from pathlib import Path

import pytest

import samestep

JOB = """
import json, os, pathlib, signal, sys, time
import numpy as np, samestep

def note(kind, *values):
    with open(kind, "a") as file:
        file.write(json.dumps(values) + "\\n")

def first_time(what):
    path = pathlib.Path(what)
    return not path.exists() and not path.touch()

def evaluate(when):
    def measure(part):
        note("parts", when, job.rank)
        return {"sum": FACTOR * len(part.ids), "clock": time.time() % 1000}

    name = os.environ.get("NAME")
    sums = job.evaluate(held_out, measure, batch=4, name=name, varying=["clock"])
    note("totals", when, job.rank, int(sums["sum"]), float(sums["clock"]))
    return sums

FACTOR = int(os.environ.get("FACTOR", sys.argv[-1]))
fault, timed = os.environ.get("FAULT"), "UNTIMED" not in os.environ
state, held_out = {"w": np.zeros(1), "clock": 0.0}, samestep.Manifest.from_counts([16])
data = samestep.Manifest.from_counts([96])
with samestep.join(data, seed=1, global_batch=8, slots=2, state=state) as job:
    if "BEFORE" in os.environ:
        evaluate("before")
    loop = job.map_reduce(lambda part: {"g": part.ids.sum()})
    for step, total in loop:
        state["w"] += total["g"]
        if fault == "late" and (step.number, job.rank) == (7, 1) and first_time("late"):
            while not pathlib.Path("go").exists():
                time.sleep(0.01)
        if step.number in (4, 7, 11):
            state["clock"] += timed * float(evaluate(step.number)["clock"])
        if step.number == 9 and fault == "workers" and first_time(f"killed{job.rank}"):
            os.kill(os.getpid(), signal.SIGKILL)
        if step.number == 9 and fault == "job":
            pathlib.Path(f"waiting{job.rank}").touch()
            time.sleep(1000)
        if step.number == 11 and "BREAK" in os.environ:
            break
    evaluate("after")
"""
NAMED = {"NAME": "held out"}
# Ranks that compute alone read different clocks, so only a lone rank may put that in the state.
WAYS = [(3, NAMED), (1, {}), (3, {"UNTIMED": "1"})]
ways = pytest.mark.parametrize(("workers", "env"), WAYS, ids=["named", "one rank", "unnamed"])
slow = pytest.mark.slow


@pytest.fixture
def start(shell):
    (shell.folder / "job.py").write_text(JOB)

    def start(workers, env, factor=1):
        return shell.start("run", "--dir", "run", "--workers", workers, "job.py", factor, env=env)

    return start


def take_notes(shell, kind):
    """Those made since the last call."""
    path = shell.folder / kind
    lines = path.read_text().splitlines() if path.exists() else []
    path.unlink(missing_ok=True)
    return [json.loads(line) for line in lines]


def crash(shell, start, workers, env):
    """Kills every process at once, two steps after the second evaluation."""
    run = start(workers, env | {"FAULT": "job"})
    shell.until(lambda: len(list(shell.folder.glob("waiting*"))) == workers)
    for pid in shell.processes():
        os.kill(pid, signal.SIGSTOP)
    for pid in shell.processes():
        os.kill(pid, signal.SIGKILL)
    run.process.wait()
    shell.until(lambda: not shell.processes())
    take_notes(shell, "parts")
    return take_notes(shell, "totals")


@ways
def test_a_replay_after_every_worker_dies_gets_the_sums_without_computing(
    shell, start, workers, env
):
    start(workers, env | {"FAULT": "workers"}).ends_with(0)
    got = defaultdict(list)
    for when, rank, *sums in take_notes(shell, "totals"):
        got[when, rank].append(sums)
    assert len(got[7, 0]) > 1
    assert all(each == [each[0]] * len(each) for each in got.values())
    parts = Counter(when for when, _ in take_notes(shell, "parts"))
    assert parts[4] == parts[7] == 4 * workers


@slow
@ways
def test_a_replay_after_the_whole_job_dies_gets_them_too(shell, start, workers, env):
    first = crash(shell, start, workers, env)
    start(workers, env).ends_with(0)
    replayed = [each for each in take_notes(shell, "totals") if each[0] in (4, 7)]
    assert {tuple(each) for each in replayed} == {tuple(each) for each in first}
    assert {when for when, _ in take_notes(shell, "parts")} == {11, "after"}


@slow
def test_named_sums_serve_a_replay_at_another_world_size(shell, start):
    crash(shell, start, 3, NAMED)
    start(2, NAMED).ends_with(0)
    assert {when for when, _ in take_notes(shell, "parts")} == {11, "after"}
    shell.run("replay", "--dir", "run", "--step", 7, env=NAMED)
    assert take_notes(shell, "parts") == []


@slow
def test_a_rank_that_comes_late_to_a_new_leader_gets_the_same_sums(shell, start):
    run = start(2, NAMED | {"FAULT": "late"})
    totals = shell.folder / "totals"
    shell.until(lambda: totals.exists() and "[7, 0," in totals.read_text())
    status = shell.status_when(lambda status: any(each.leader for each in status.coordinators))
    os.kill(next(each.pid for each in status.coordinators if each.leader), signal.SIGKILL)
    (shell.folder / "go").touch()
    run.ends_with(0)
    sums = {rank: sums for when, rank, *sums in take_notes(shell, "totals") if when == 7}
    assert sums[0] == sums[1]
    assert [rank for when, rank in take_notes(shell, "parts") if when == 7] == [0] * 4 + [1] * 4


@slow
@pytest.mark.parametrize("env", [NAMED, {}], ids=["named", "unnamed"])
@pytest.mark.parametrize("change", ["arguments", "code"])
def test_a_changed_program_gets_none_of_the_old_programs_sums(shell, start, env, change):
    env = env | {"UNTIMED": "1"}
    crash(shell, start, 2, env)
    if change == "code":
        (shell.folder / "job.py").write_text(JOB.replace("FACTOR * len", "3 * len"))
    start(2, env, factor=3 if change == "arguments" else 1).ends_with(0)
    totals = {(when, total) for when, _, total, _ in take_notes(shell, "totals")}
    assert totals == {(when, 48) for when in (4, 7, 11, "after")}


@slow
@pytest.mark.parametrize(
    "env",
    [NAMED, {}, NAMED | {"BREAK": "1"}],
    ids=["named", "unnamed", "break"],
)
def test_a_finished_job_may_be_run_again_to_evaluate_something_new(shell, start, env):
    for factor in 1, 2, 3:
        start(2, env | {"UNTIMED": "1", "BEFORE": "1", "FACTOR": str(factor)}).ends_with(0)
        totals = {(when, total) for when, _, total, _ in take_notes(shell, "totals")}
        outside = {each for each in totals if each[0] in ("before", "after")}
        assert outside == {("before", 16 * factor), ("after", 16 * factor)}


@slow
def test_a_finished_job_with_a_timing_in_its_state_may_be_run_again(shell, start):
    digests = {start(2, NAMED).ends_with(0).out.split()[-1] for _ in range(2)}
    assert len(digests) == 1


LARGE_JOB = """
import numpy as np, samestep

data = samestep.Manifest.from_counts([300])
with samestep.join(data, seed=1, global_batch=1, state=None) as job:
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        job.evaluate(data, lambda part: {"x": np.ones(32_000)}, batch=300)
"""


@slow
def test_a_ledger_with_more_sums_than_fit_in_a_message_can_be_read_from_a_live_job(shell):
    script = LARGE_JOB + "    open('waiting', 'w'); import time; time.sleep(1000)\n"
    (shell.folder / "job.py").write_text(script)
    run = shell.start("run", "--dir", "run", "--coordinators", 1, "job.py")
    shell.until((shell.folder / "waiting").exists)
    (address,) = (each.address for each in shell.status_when(lambda status: True).coordinators)
    (secret,) = (shell.folder / "run").glob("secret*")
    verified = shell.run("verify", "--coordinators", address, "--secret-file", secret)
    assert "1 read, in agreement" in verified.out
    run.signal(signal.SIGKILL)
    shell.until(lambda: not shell.processes())


# What the manual's loop takes for granted. The held-out loss is least after 2,000 steps.
MANUAL_SETTING = """
import contextlib, os, pathlib, signal, types, numpy as np, samestep

torch = types.SimpleNamespace(no_grad=contextlib.nullcontext)
model = types.SimpleNamespace(eval=int, train=int)
state = {"steps": 0, "best": float("inf"), "misses": 0}

def gradient(part):
    return {"count": len(part.ids)}

def update(total):
    state["steps"] += 1
    killed = pathlib.Path(f"killed{job.rank}")
    if state["steps"] == 3500 and not killed.exists():
        killed.touch()
        os.kill(os.getpid(), signal.SIGKILL)

def loss_of_each(model, records):
    return np.full(len(records), abs(state["steps"] - 2000.0))

data = samestep.Manifest.from_counts([40_000])
with samestep.join(data, seed=1, global_batch=2, state=state) as job:
"""


@slow
def test_the_manuals_loop_stops_early_and_keeps_the_best_model_through_a_kill(shell):
    page = (Path(__file__).parents[2] / "docs" / "evaluation.md").read_text()
    loop, *_ = re.findall(r"```python\n(.*?)```", page, re.S)
    (shell.folder / "job.py").write_text(MANUAL_SETTING + textwrap.indent(loop, "    "))
    (shell.folder / "held_out.txt").write_text("a line\n" * 100)
    shell.run("index", "held_out.txt", "-o", "held_out.json")
    run = shell.start("run", "--dir", "run", "--workers", 2, "--coordinators", 1, "job.py")
    for step in 2999, 4999:  # The patience is for a hang, and not for 8,500 steps.
        shell.until(lambda step=step: f"] {step} " in run.out)
    run.ends_with(0)
    assert (shell.folder / "killed0").exists()
    assert samestep.load_state(shell.folder / "run")["steps"] == 7000
    assert samestep.load_state(shell.folder / "run", "best")["steps"] == 2000


SKIPPING_JOB = """
import os, pathlib, samestep

data = samestep.Manifest.from_counts([100])
with samestep.join(data, seed=1, global_batch=20, state={"w": 0}) as job:
    list(job.map_reduce(lambda part: {"n": 1}))
    for scale in (1, 2, 3) if job.rank == 0 else ():
        if not (file := pathlib.Path(f"scale-{scale}")).exists():
            sums = job.evaluate(data, lambda part: {"n": scale * len(part.ids)}, name=NAME)
            file.write_text(str(sums["n"]))
            if scale == 1:
                os.kill(os.getpid(), 9)
"""


@slow
@pytest.mark.parametrize("name", [None, "score"])
def test_after_the_loop_a_restarted_rank_may_skip_what_it_has_evaluated(shell, name):
    (shell.folder / "job.py").write_text(f"NAME = {name!r}{SKIPPING_JOB}")
    shell.run("run", "--dir", "run", "--workers", 2, "job.py")
    written = [(shell.folder / f"scale-{scale}").read_text() for scale in (1, 2, 3)]
    assert written == ["100", "200", "300"]
