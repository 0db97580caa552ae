"""The benchmarks' figures count only if their check can fail."""

import lzma

import numpy as np
import pytest
from options import Options
from workload import SMALL, STRIDE, Workload, WrongAnswer

OPTIONS = Options(size=2**21 + 4, keys=7)


def inputs(workload, step, slot):
    vectors = workload.allocate()
    for key, vector in enumerate(vectors):
        workload.fill(vector, slot)
        workload.stamp(vector, key, workload.stamps(step, slot))
    return vectors


def totals(workload, *sources):
    keys = zip(*(inputs(workload, step, slot) for step, slot in sources), strict=True)
    return [(a + b) + c for a, b, c in keys]


@pytest.mark.parametrize("exact", [True, False])
def test_a_stale_or_doubled_contribution_fails_a_timed_step(exact):
    workload = Workload(OPTIONS, exact=exact)
    workload.check(totals(workload, (9, 0), (9, 1), (9, 2)), 9, 3)
    for wrong in (8, 2), (9, 1):
        with pytest.raises(WrongAnswer):
            workload.check(totals(workload, (9, 0), (9, 1), wrong), 9, 3)


def test_only_peers_may_add_in_another_order():
    strict, lenient = Workload(OPTIONS, exact=True), Workload(OPTIONS, exact=False)
    reordered = totals(strict, (9, 2), (9, 1), (9, 0))
    lenient.check(reordered, 9, 3)
    with pytest.raises(WrongAnswer):
        strict.check(reordered, 9, 3)


def test_any_wrong_element_fails_the_first_step():
    workload = Workload(OPTIONS, exact=True)
    results = totals(workload, (0, 0), (0, 1), (0, 2))
    workload.check(results, 0, 3)
    longest = np.argmax(workload.lengths)
    for place in 1, STRIDE - 1, STRIDE, STRIDE + 1, -1:
        wrong = [result.copy() for result in results]
        wrong[longest][place] += 1
        with pytest.raises(WrongAnswer):
            workload.check(wrong, 0, 3)


@pytest.mark.parametrize("length", [SMALL, STRIDE, STRIDE + 1, STRIDE + 2])
def test_a_fresh_or_foreign_buffer_is_filled_again(length):
    workload = Workload(Options(size=4 * length), exact=True)
    (vector,) = inputs(workload, 0, 1)
    assert workload.is_filled(vector, 1)
    assert not workload.is_filled(vector, 2)
    assert not workload.is_filled(np.zeros_like(vector), 1)


def test_the_data_compresses_no_better_than_gradients():
    """Real ones, and their sums, shrink to 0.85 when their bytes are put in planes."""
    workload = Workload(Options(size=2**20), exact=True)
    for (vector,) in inputs(workload, 0, 1), totals(workload, (0, 0), (0, 1), (0, 2)):
        planes = vector.view(np.uint8).reshape(-1, 4).T.tobytes()
        assert len(lzma.compress(planes)) > 0.83 * len(planes)
