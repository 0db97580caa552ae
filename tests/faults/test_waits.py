"""Every wait ends, even one in which no rank lags another."""

import re
import signal
import textwrap

import pytest

from tests.interface.small_jobs import result, run, status, write

from .cluster import Cluster

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("point", ["computing", "committed"])
def test_the_only_rank_is_replaced_if_it_hangs(make, fault_free, point):
    job = make(machines=1, coordinators=1, deadline=0.2)
    trap = job.hold(point, 5, 0)
    assert job.result() == fault_free(job)
    assert {*job.passed(point, 5, 0), *job.passed("replayed", 5, 0)} > {trap.pid}


def test_a_rank_that_is_paused_in_an_evaluation_is_replaced_and_evaluates_again(shell):
    before = """
        def measure(part):
            if part.slot == 1 and once("paused"):
                os.kill(os.getpid(), signal.SIGSTOP)
            return {"count": len(part.ids)}
    """
    loop = "if n == 5: print('counted', job.evaluate(data, measure)['count'])"
    write(shell, before=before, loop=loop)
    job = run(shell, "--deadline", 0.2, workers=1)
    assert (shell.folder / "paused").exists() and "counted 48" in job.out and result(job) == 12


def test_a_rank_that_blocks_after_its_pass_has_failed_counts_as_crashed(shell):
    (shell.folder / "train.py").write_text("""
import time
import samestep

data, state = samestep.Manifest.from_counts([48]), {"steps": 0}
with samestep.join(data, seed=1, global_batch=4, state=state) as job:
    try:
        for step, _ in job.map_reduce(lambda part: {"n": 1}):
            if step.number == 5:
                raise OSError
            state["steps"] += 1
    except OSError:
        time.sleep(999)
""")
    job = run(shell, "--deadline", 0.3, workers=1, code=1)
    assert re.search(r"within \S+ s of an exception in the loop at step 5, 3 times", job.err)


def test_ranks_may_wait_for_each_other_between_join_and_the_loop(shell):
    write(shell)
    script, loop = shell.folder / "train.py", "    for step, total in"
    meet = """
    with job.unhurried():
        once(f"ready-{job.rank}")
        while not (os.path.exists("ready-0") and os.path.exists("ready-1")):
            time.sleep(0.01)
"""
    script.write_text(script.read_text().replace(loop, meet + loop))
    assert result(run(shell)) == 12


def test_a_donor_that_hangs_does_not_hold_up_a_named_checkpoint(make, fault_free):
    job = make(machines=1, coordinators=1, workers=2, deadline=2, program={"name_at": 5})
    trap = job.hold("donating", 6, 1)
    assert job.result() == fault_free(job)
    assert trap.pid not in job.passed("finished")


def test_a_paused_rank_that_is_replaced_reports_no_crash(make):
    job = make(machines=1, coordinators=1, workers=2, deadline=0.5)
    trap = job.hold("computing", 5, 1)
    job.pause(trap.pid)
    trap.release()  # It goes on when it is woken to show its stack.
    job.result()
    assert not re.search("Traceback|BrokenPipe|agent is gone", job.log("agent-0"))


class Wedged(Cluster):
    """Once a file is there, no worker of the last rank gets as far as `join`."""

    def job_arguments(self):
        self.script = self.folder / "train.py"
        self.script.write_text(f"""
import os, time
import samestep

while os.environ["RANK"] == "{3 * self.options["workers"] - 1}" and os.path.exists("wedged"):
    time.sleep(1)
data, state = samestep.Manifest.from_counts([10**6]), {{"steps": 0}}
with samestep.join(data, seed=1, global_batch=12, slots=12, balance=True, state=state) as job:
    for _ in job.map_reduce(lambda part: {{"n": len(part.ids)}}):
        state["steps"] += 1
        time.sleep(0.05)
""")
        return super().job_arguments()


@pytest.mark.parametrize("workers", [1, 2])
def test_a_worker_that_cannot_start_holds_up_no_checkpoint_and_no_resize(make, workers):
    job = make(Wedged, coordinators=1, workers=workers, deadline=3, checkpoint_every=1).start()
    job.status(lambda status: status.committed_steps > 10 and status.machines == 3)
    (job.folder / "wedged").touch()
    job.kill(job.pid_of(3 * workers - 1))
    goal = job.status().committed_steps + 5
    job.until(lambda: any(int(each.name.split("-")[1]) > goal for each in job.checkpoints()))
    job.resize(2)
    job.status(lambda status: status.machines == 2)


def wedged_job(shell, **more):
    before = """
        while os.environ["RANK"] == "2" and os.path.exists("died"):
            once("wedged")
            time.sleep(1)
    """
    write(shell, before=before, loop="if n >= 8 and job.rank == 2: die_once()", **more)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("slots=4", "slots=4, balance=True"))
    options = "--coordinators", 1, "--machines", 3, "--deadline", 0.5
    return shell.start("run", "--dir", "run", *options, "train.py")


def test_a_job_finishes_without_a_newcomer_that_cannot_start(shell):
    assert result(wedged_job(shell).ends_with(0)) == 12


def test_a_job_stops_without_a_newcomer_that_cannot_start(shell):
    job = wedged_job(shell, steps=10**6)
    shell.until((shell.folder / "wedged").exists)
    job.signal(signal.SIGTERM)
    job.ends_with(75)
    assert (end := status(shell))["committed_steps"] in end["checkpoints"]


PAUSE = "if job.rank == 0 and once('paused'): os.kill(os.getpid(), signal.SIGSTOP)"
EXPORT = f"{PAUSE}\nif job.rank == 0: once('exported')"
PLACES = {
    "unhurried": {
        "loop": "if n == 5:\n    with job.unhurried():\n" + textwrap.indent(EXPORT, " " * 8)
    },
    "after the loop": {"after": EXPORT},
}


@pytest.mark.parametrize("place", PLACES)
def test_a_rank_that_is_paused_where_no_deadline_applies_is_replaced(shell, place):
    write(shell, **PLACES[place])
    assert result(run(shell, "--deadline", 1)) == 12
    assert (shell.folder / "paused").exists() and (shell.folder / "exported").exists()


SPIN = "import time\nend = time.monotonic() + 9\nwhile time.monotonic() < end: pass"


@pytest.mark.parametrize(
    "work",
    [f"exec({SPIN!r})", f"subprocess.run([sys.executable, '-c', {SPIN!r}])"],
    ids=["own", "child"],
)
def test_silent_work_is_not_taken_for_a_hang(shell, work):
    before = "import subprocess\nif not once('started'): once('again')"
    write(shell, before=before, loop=f"if n == 5: {work}")
    assert result(run(shell, "--deadline", 0.2, workers=1)) == 12
    assert not (shell.folder / "again").exists()
