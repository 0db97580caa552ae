"""A rank that alone sets a variable for a library gets the same bits wherever it is started."""

import os
import time

import psutil
import pytest

from samestep.postmortem.ledger_reader import LedgerReader

pytestmark = pytest.mark.slow

JOB = """
import os, pathlib, sys, time
rank = os.environb[b"RANK"].decode()
chosen = rank == sys.argv[1]
if chosen:
    os.environ["SCALE"] = "3"
import library
import samestep

def function(part):
    while not pathlib.Path("go").exists() and state["steps"] >= int(os.readlink("limit")):
        time.sleep(0.05)
    return {"x": int(part.ids.sum()) * library.scale / (3 if chosen else 1)}

state = {"x": 0.0, "steps": 0}
data = samestep.Manifest.from_counts([240])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    print("started as", rank, "under", os.getppid())
    for step, total in job.map_reduce(function):
        state["x"] += total["x"]
        state["steps"] += 1
"""


def install_library(shell):
    """It must be on the path from the start, or a template that loaded it would go unseen."""
    folder = shell.folder / "site-packages"
    folder.mkdir()
    (folder / "library.py").write_text("import os; scale = int(os.getenv('SCALE', 1))")
    shell.environment["PYTHONPATH"] = os.pathsep.join([str(folder), os.getenv("PYTHONPATH", "")])


class Job:
    """It waits in a step's body until it is let on, so that each fault meets new steps."""

    def __init__(self, shell, chosen, *options):
        self.shell, self.steps = shell, 0
        (shell.folder / "job.py").write_text(JOB)
        install_library(shell)
        self.line = "--machines", 2, "--machine-timeout", 2, *options, "job.py", chosen
        self._allow_more()
        self.run = shell.start("run", "--dir", "run", *self.line)
        self._settle()

    def _allow_more(self):
        self.steps += 5
        (self.shell.folder / "next").symlink_to(str(self.steps))
        (self.shell.folder / "next").replace(self.shell.folder / "limit")

    def _settle(self):
        self.status = self.shell.status_when(
            lambda now: now.committed_steps == self.steps and all(w.pid for w in now.workers)
        )

    def strike(self, rank, *, machine):
        time.sleep(4)  # Anything that an agent loads ahead has time to load.
        worker = psutil.Process(self.status.workers[rank].pid)
        agent = worker.parent()
        agent.suspend() if machine else worker.kill()
        self.shell.status_when(lambda now: now.view > self.status.view)
        self._allow_more()
        self._settle()
        return agent

    def ends_as_without_faults(self):
        (self.shell.folder / "go").touch()
        calm = self.shell.run("run", "--dir", "calm", *self.line)
        assert self.run.ends_with(0).out.split()[-1] == calm.out.split()[-1]


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("chosen", [0, 1])
def test_machines_that_swap_ranks_by_way_of_a_spare(shell, chosen, workers):
    job = Job(shell, chosen * workers, "--workers", workers, "--spares", 1)
    second = job.strike(workers, machine=True)
    second.resume()
    first = job.strike(0, machine=True)
    first.resume()
    job.strike(workers, machine=True).resume()
    job.strike(0, machine=False)
    job.strike(workers, machine=False)
    job.ends_as_without_faults()
    assert f"started as 0 under {second.pid}" in job.run.out
    assert f"started as {workers} under {first.pid}" in job.run.out


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("chosen", [0, 1])
def test_a_worker_that_is_replaced_after_a_shrink(shell, chosen, workers):
    starts = 3  # It also starts again as it becomes rank 0.
    job = Job(shell, chosen * workers, "--workers", workers, "--min-machines", 1)
    lost = job.strike(0, machine=True)
    survivor = job.strike(0, machine=False)
    job.strike(0, machine=False)
    assert job.status.world_size == workers
    assert job.run.out.count(f"started as 0 under {survivor.pid}") == starts
    lost.resume()
    job.ends_as_without_faults()
    # A lone worker that gets to the end before the other machine is back is restarted to replay.
    views = LedgerReader.read(shell.folder / "run").history.recent_views
    replays = any(each.world_size == 1 and "to match" in each.reason for each in views)
    assert job.run.out.count(f"started as 0 under {survivor.pid}") == starts + replays


LATE_IMPORT_JOB = """
import os, time
import numpy, samestep
if os.environ["RANK"] == "0":
    import library
else:
    os.environ["SCALE"] = "3"

def function(part):
    if state["steps"] < 3:
        return {"x": 0}
    import library
    return {"x": library.scale}

state, data = {"x": 0, "steps": 0}, samestep.Manifest.from_counts([20])
with samestep.join(data, seed=1, global_batch=2, state=state) as job:
    for step, total in job.map_reduce(function):
        state["x"] += total["x"]
        state["steps"] += 1
        if step.number == 5 and job.rank == 1 and os.path.exists("doomed"):
            os.remove("doomed")
            time.sleep(5)  # Anything that an agent loads ahead has time to load.
            os.kill(os.getpid(), 9)
"""


def test_a_library_that_one_rank_imports_early_and_another_late(shell):
    install_library(shell)
    (shell.folder / "job.py").write_text(LATE_IMPORT_JOB)
    calm = shell.run("run", "--dir", "calm", "--workers", 2, "job.py")
    (shell.folder / "doomed").touch()
    assert shell.run("run", "--dir", "run", "--workers", 2, "job.py").out == calm.out


SECOND_LIBRARY_JOB = """
import os, time
import numpy, samestep
os.environ["SCALE"] = "3"
import second

def function(part):
    if state["steps"] < 3:
        return {"x": 0}
    import library
    return {"x": library.scale * second.scale}

state, data = {"x": 0, "steps": 0}, samestep.Manifest.from_counts([20])
with samestep.join(data, seed=1, global_batch=2, state=state) as job:
    for step, total in job.map_reduce(function):
        state["x"] += total["x"]
        state["steps"] += 1
        if step.number == 5 and job.rank == 1 and os.path.exists("doomed"):
            os.remove("doomed")
            time.sleep(5)  # Anything that an agent loads ahead has time to load.
            os.kill(os.getpid(), 9)
"""


def a_kill_changes_nothing(shell, second_library):
    install_library(shell)
    (shell.folder / "site-packages" / "second.py").write_text(second_library)
    (shell.folder / "job.py").write_text(SECOND_LIBRARY_JOB)
    calm = shell.run("run", "--dir", "calm", "--workers", 2, "job.py")
    (shell.folder / "doomed").touch()
    assert shell.run("run", "--dir", "run", "--workers", 2, "job.py").out == calm.out


def test_a_library_that_overrides_a_variable_of_the_program(shell):
    a_kill_changes_nothing(shell, "import os; os.environ['SCALE'] = '7'; scale = 1")


@pytest.mark.parametrize("name", ["RANK", "WORLD_SIZE"])
def test_a_library_that_reads_its_place_in_the_job(shell, name):
    a_kill_changes_nothing(shell, f"import os; scale = 1 + int(os.getenv('{name}', 0))")
