"""Work on several threads is reported in order, on the caller's, and none outlives its `with`."""

import os
import threading
from functools import partial

import numpy as np
import pytest

from samestep.core.reduce.arithmetic import checksum
from samestep.worker.sharded.hands import Hands, count_for
from samestep.worker.sharded.weights import Weights


def test_work_that_ends_out_of_order_is_reported_in_order():
    reported, ended = [], [threading.Event() for _ in range(5)]

    def work(number):
        assert ended[number + 1].wait(30)  # So all four run at once.
        ended[number].set()
        return lambda: reported.append((number, threading.current_thread()))

    with Hands(4) as hands:
        for number in range(4):
            hands.give(partial(work, number))
        ended[4].set()
        hands.finish()
    assert reported == [(number, threading.current_thread()) for number in range(4)]


@pytest.mark.parametrize("count", [1, 3])
def test_an_error_reaches_the_caller_after_the_earlier_reports(count):
    reported, threads = [], threading.active_count()

    def work(number):
        return partial(reported.append, 6 // number)

    with pytest.raises(ZeroDivisionError), Hands(count) as hands:
        for number in 3, 2, 0, 1:
            hands.give(partial(work, number))
        hands.finish()
    assert (reported, threading.active_count()) == ([2, 3], threads)


@pytest.mark.parametrize(
    ("longest", "workers", "count"), [(21, 1, 4), (21, 4, 2), (21, 16, 1), (14, 1, 1)]
)
def test_a_worker_uses_its_share_of_the_cores_for_long_pieces(monkeypatch, longest, workers, count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(4))
    monkeypatch.setattr(os, "cpu_count", lambda: 8)
    assert count_for(1 << longest, workers, is_crowded=False) == count
    assert count_for(1 << longest, workers, is_crowded=True) == 1


def test_one_pass_digests_the_tensors_and_tells_which_piece_has_changed_since():
    draws, sizes = np.random.default_rng(0), {"a": 70_001, "b": 3, "none": 0, "c": 20_000}
    arrays = {name: draws.normal(size=size).astype("f2") for name, size in sizes.items()}
    weights = Weights(arrays, ["c"], 1)

    def changed():
        for piece, length in enumerate(weights.lengths):
            weights.read(piece, values := np.empty(length, "f2"))
            if not weights.is_as_digested(piece, values.view(np.uint8)):
                yield piece

    assert weights.digests() == {name: checksum(each.tobytes()) for name, each in arrays.items()}
    assert list(changed()) == []
    arrays["b"].view("u2")[2] ^= 1
    assert list(changed()) == weights.pieces_of(1)
    weights.forget_digests()
    assert list(changed()) == []
