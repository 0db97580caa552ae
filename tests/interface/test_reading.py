"""What a job reads at its first step, in a fork that skips steps, and through an outage."""

import pytest

pytestmark = pytest.mark.slow

COUNTING = """
import pathlib, sys
import samestep

def prepare(part):
    pathlib.Path(f"prepared {part.step}").touch()
    return int(part.ids.sum())

data, state = samestep.Manifest.from_counts([99]), {"sum": 0}
with samestep.join(data, seed=0, global_batch=int(sys.argv[1]), steps=8, state=state) as job:
    for step, sums in job.map_reduce(lambda part: {"sum": part.prepared}, prepare=prepare):
        state["sum"] += int(sums["sum"])
"""


@pytest.fixture
def digest(shell):
    (shell.folder / "job.py").write_text(COUNTING)
    return lambda folder, batch: shell.run("run", "--dir", folder, "job.py", batch).out.split()[-1]


def test_a_fork_at_step_0_may_change_the_batch(shell, digest):
    parent = digest("parent", 4)
    shell.run("fork", "parent", "--at", 0, "--dir", "child")
    assert digest("child", 6) == digest("twin", 6) != parent


def test_a_fork_prepares_no_step_that_it_skips(shell, digest):
    digest("parent", 4)
    shell.run("fork", "parent", "--at", 2, "--skip", "4:6", "--dir", "child")
    for path in shell.folder.glob("prepared *"):
        path.unlink()
    digest("child", 4)
    prepared = {int(path.name.split()[1]) for path in shell.folder.glob("prepared *")}
    assert prepared - {0, 1} == {2, 3, 6, 7}


EVALUATING = """
import os, sys
import samestep
from samestep.system import patience

def mend(seconds):  # The outage ends once the worker has begun to wait for it.
    os.rename("away", sys.argv[1])

patience.time = type("Clock", (), {"monotonic": lambda: 0, "sleep": mend})
with samestep.join(samestep.Manifest.from_counts([3]), seed=0, global_batch=1, state={}) as job:
    for step, _ in job.map_reduce(lambda part: {"n": 1}):
        if step.number == 1:
            os.rename(sys.argv[1], "away")
        print("lines", job.evaluate("held/out.json", lambda part: {"n": len(part.records)})["n"])
"""


@pytest.mark.parametrize("missing", ["held", "held/out.txt"])
def test_an_evaluation_waits_for_its_folder(shell, missing):
    (shell.folder / "job.py").write_text(EVALUATING)
    (shell.folder / "held").mkdir()
    (shell.folder / "held/out.txt").write_text("a\nb\n")
    shell.run("index", "held/out.txt", "-o", "held/out.json")
    job = shell.run("run", "--dir", "run", "--workers", 1, "job.py", missing)
    assert job.out.count("lines 2") == 3
    assert "retrying" in job.err and "Traceback" not in job.err


HUNG_DISK = """
import threading
from samestep.data.reader import Reader

fetch, hangs = Reader._fetch, threading.Event()
reads = []

def hang_after_the_first(*arguments):
    if reads:
        hangs.set()
        threading.Event().wait()
    reads.append(1)
    return fetch(*arguments)

Reader._fetch = hang_after_the_first
"""
LEAVING_EARLY = """
import sys
import samestep
from disk import hangs

log = open("log.txt", "w")
job = samestep.join("a.json", seed=0, global_batch=2, slots=1, state={}, balance=eval(sys.argv[1]))
with job:
    for step, _ in job.map_reduce(lambda part: {"n": len(part.records)}):
        hangs.wait()
        break
log.write("never closed")
"""


@pytest.mark.parametrize("balance", [False, True])
def test_a_job_ends_though_a_read_that_it_does_not_need_hangs(shell, balance):
    (shell.folder / "disk.py").write_text(HUNG_DISK)
    (shell.folder / "job.py").write_text(LEAVING_EARLY)
    (shell.folder / "a.txt").write_text("line\n" * 100)
    shell.run("index", "a.txt", "-o", "a.json")
    job = shell.run("run", "--dir", "run", "--coordinators", 1, "--workers", 1, "job.py", balance)
    assert "finished after 1 step" in job.out
    assert (shell.folder / "log.txt").read_text() == "never closed"
