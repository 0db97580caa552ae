"""No pass is lost, nor what it recorded, when its machine follows or leaves, or the job replays."""

import csv
import io

import pytest

from . import small_jobs

pytestmark = pytest.mark.slow

FAILS_AS_A_FOLLOWER = """
import glob, os, time
import samestep

def count(part):
    time.sleep(0.01)
    return {"records": len(part.ids)}

data = samestep.Manifest.from_counts([100_000])
settings = dict(seed=1, global_batch=8, steps=60, slots=4, balance=True, state=None)
with samestep.join(data, **settings) as job:
    for step, total in job.map_reduce(count):
        open(f"passed-{step.number}", "w").close()
        if (job.rank, step.number) == (1, 20):
            while not os.path.exists("passed-30"):
                time.sleep(0.01)
            raise OSError("the upload of step 20 failed")
"""
LONG_PASSES = """
print("BEGIN", n, job.rank, file=open("passes", "a"), flush=True)
if job.world_size == 2 and os.path.exists("asked"):
    with job.unhurried():
        time.sleep(7 * job.rank)
elif n == 1:
    os.system(f"{sys.executable} -m samestep resize --dir run --machines 1" * job.rank)
    time.sleep(1)
    once("asked")
print("END", n, job.rank, file=open("passes", "a"), flush=True)
"""


def test_a_followers_exception_ends_a_job_without_a_state(shell):
    (shell.folder / "train.py").write_text(FAILS_AS_A_FOLLOWER)
    failed = small_jobs.run(shell, "--machines", 2, workers=1, code=1)
    assert "in the loop at step 20, 3 times" in failed.err


def test_a_shrink_lets_the_last_pass_of_a_leaving_rank_end(shell):
    small_jobs.write(shell, loop=LONG_PASSES)
    small_jobs.run(shell, "--machines", 2, "--deadline", 30, workers=1)
    lines = [line.split(" ", 1) for line in (shell.folder / "passes").read_text().splitlines()]
    begun, ended = ({each for word, each in lines if word == x} for x in ("BEGIN", "END"))
    assert begun == ended and "2 1" in begun and "11 1" not in begun


def test_the_metrics_of_the_pass_before_a_trial_outlive_a_replay(shell):
    small_jobs.write(shell, loop="if not step.replayed: step.metrics['n'] = n", steps=5)
    small_jobs.run(shell, "--self-test", "--recover", "origin")
    rows = csv.DictReader(io.StringIO(shell.run("steps", "--dir", "run", "--csv").out))
    assert [row["n"] for row in rows] == ["0.0", "1.0", "2.0", "3.0", "4.0"]


NAMES_AS_A_FOLLOWER = """
import glob
notes = type("Notes", (), dict(samestep_scratch=True, behind=False))()

def gradient(part):
    time.sleep(0.01)
    return dict(g=np.ones(2) * len(part.ids))

def fall_behind():
    notes.behind = once("behind")
    ahead = len(glob.glob("passed-*")) + 10
    while len(glob.glob("passed-*")) < ahead:
        time.sleep(0.01)

def joined(*arguments, join=samestep.join, **settings):
    job = join(*arguments, **settings, balance=True)
    if os.path.exists("died"):
        fall_behind()
    return job

samestep.join = joined
"""
ONE_RANK_NAMES = """
once(f"passed-{{n}}")
if (n, job.rank) == (10, 1):
    {fault}()
if n > 10 and not os.path.exists("behind"):
    time.sleep(0.2)
if notes.behind and once("named"):
    job.checkpoint("best")
"""


@pytest.mark.parametrize(("machines", "fault"), [(1, "die_once"), (2, "fall_behind")])
def test_a_checkpoint_that_only_a_follower_asks_for_is_refused(shell, machines, fault):
    loop = ONE_RANK_NAMES.format(fault=fault)
    small_jobs.write(shell, before=NAMES_AS_A_FOLLOWER, loop=loop, steps=150)
    stopped = small_jobs.run(shell, "--machines", machines, workers=2 // machines, code=2)
    assert "the calls of `job.checkpoint` differ between rank 1 and other ranks" in stopped.err
