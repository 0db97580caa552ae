"""A pool stops for one machine's fault, or leaves a machine idle."""

import pytest

from samestep.core.entries import View
from samestep.core.errors import Exit
from tests.faults.conftest import make  # noqa: F401
from tests.faults.pools import Pool
from tests.faults.test_lost_keepers import LOSS, NAMED, with_program
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow
PROGRAM = """
import os, time, numpy as np, samestep

def body(step):
    for part in step.parts:
        part.contribute("g", np.full(2, 1.0 + (%s)))
    total = step.result("g")
    %s
    return total

data, state = samestep.Manifest.from_counts([1000]), {"w": np.zeros(2)}
with samestep.join(data, seed=1, global_batch=6, slots=6, steps=%d, state=state) as job:
    for step, total in job.steps(body):
        state["w"] += total
"""
HOLDS = """while (step.number == 20 or step._replayed) and not os.path.exists("go"):
        time.sleep(0.01)
    time.sleep(0.3 * step._replayed)"""


@open_bug("unsharded-replay-takes-no-machine")
def test_an_unsharded_pool_grows_during_its_replay(make):  # noqa: F811
    pool = make(Pool, pool="1-2", workers=3, coordinators=1, checkpoint_every=10**6, deadline=600)
    pool.script = pool.folder / "train.py"
    pool.script.write_text(PROGRAM % (0, HOLDS, 10**6))
    first = pool.start().add()
    pool.status(lambda now: now.committed_steps == 20)
    pool.kill_hosts(first)
    pool.add()
    pool.status(lambda now: now.view > 1 and now.step < 20)
    pool.add()
    pool.status(lambda now: len(now.agents) == 2)
    (pool.folder / "go").touch()
    pool.has(2)
    pool.stop()
    pool.ends(Exit.STOPPED)
    pool.close()
    grown = (each for each in pool.ledger(View) if each.reason.startswith("resizing"))
    expect(any(each.start < 20 for each in grown))


@open_bug("pool-waits-for-a-keeper")
def test_a_pool_that_has_its_least_goes_on_without_a_keeper(make):  # noqa: F811
    pool = with_program(make(Pool, pool="2-3", coordinators=1))
    pool.add(), pool.add()
    pool.has(2)
    last = pool.add()
    pool.logs(NAMED)
    pool.kill_hosts(last)
    goal = pool.status().committed_steps + 20
    end = pool.status(lambda now: now.over or (now.machines == 2 and now.committed_steps > goal))
    if end.over:
        pool.ends(Exit.USAGE, LOSS)
    expect(not end.over)
