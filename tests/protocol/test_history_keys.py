"""A history names every step's keys, and does not hold the old ones in memory."""

import random
import tracemalloc

import pytest

from samestep.core.entries import Commit, Resize, Timing
from samestep.protocol.history import History


def commit(step, keys):
    return Commit(step, 1, 1, 0, 0, 0, keys, b"", {}, Timing(), 0.0)


@pytest.mark.parametrize("seed", range(3))
def test_every_step_has_its_keys_after_a_bounded_number_of_reads(seed):
    lengths = [1, 1, 1, 2, 700, 1023, 1024, 1025, 1026, 2500]
    random.Random(seed).shuffle(lengths)
    ledger, edges, step = [commit(0, None)], {0: ()}, 1  # The first step has no key.
    for number, length in enumerate(lengths):
        keys = (f"key {number}",)
        ledger += [commit(step + at, None if at else keys) for at in range(length)] + [Resize(1, 1)]
        places = [at for at in (0, 1, 1023, 1024, 1025, length - 1) if at < length]
        edges |= {step + at: keys for at in places}
        step += length
    history, reads = History(), []
    for index, entry in enumerate(ledger):
        history.apply(index, entry)

    def read(index):
        reads.append(index)
        return ledger[index]

    for step, keys in edges.items():
        reads.clear()
        assert history.commits.keys_at(step, read) == keys
        assert len(reads) <= 1025


@pytest.mark.parametrize("period", [1, 2])
def test_keys_that_keep_changing_take_no_more_memory(period):
    history, sizes = History(), []
    tracemalloc.start()
    for step in range(5000):
        history.apply(step, commit(step, None if step % period else (f"loss at {step}",)))
        if step in (1000, 4999):
            sizes.append(tracemalloc.get_traced_memory()[0])
    tracemalloc.stop()
    assert sizes[1] - sizes[0] < 4000  # Under a byte a step.
