"""Machines come to a pool whose program carries equal data, and leave it, with no replay."""

import signal

import pytest

from samestep.core.entries import StateSource, View
from samestep.core.errors import Exit

from .pools import Pool

pytestmark = pytest.mark.slow
PROGRAM = """
import time, numpy as np, samestep
state, rows, data = {"w": np.zeros(2)}, [], samestep.Manifest.from_counts([1000])
with samestep.join(data, seed=1, global_batch=6, slots=6, steps=10**6, state=state, %s) as job:
    for count, (step, total) in enumerate(job.map_reduce(lambda part: {"g": np.ones(2)})):
        state["w"] += total["g"]
        rows += [count / 7] * (1 if count else 100_000)
        assert count == step.number and len(rows) == 100_000 + count
        time.sleep(0.02)
"""


@pytest.mark.parametrize("balance", [False, True])
def test_data_that_is_too_large_for_each_step_is_compared_at_an_arrival(make, balance):
    pool = make(Pool, pool="2-4")
    pool.script = pool.folder / "train.py"
    pool.script.write_text(PROGRAM % f"balance={balance}")
    pool.start()
    pool.add(), pool.add()
    pool.logs("takes over 1% of a step to compare")
    assert "keeps `rows`, the count in enumerate(), so the job replays" in pool.status().keepers
    middle = pool.add()
    pool.has(3)
    pool.add()
    pool.has(4)
    pool.signal(signal.SIGTERM, middle)
    pool.has(3)
    pool.stop()
    pool.ends(Exit.STOPPED)
    assert "AssertionError" not in pool.log()
    assert [x.reason for x in pool.ledger(View)[1:] if x.source is not StateSource.LIVE] == []
