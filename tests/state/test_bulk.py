"""Large states are cut into pieces for threads, and that must change no copy and no digest."""

import numpy as np
import pytest

from samestep.state.bulk import copy_all, scan_all, scan_one

LONG = 5_000_003  # Float32 values: two pieces and an odd rest.


@pytest.fixture
def arrays():
    draw = np.random.default_rng(0).random
    return [draw(LONG, "f4"), draw((1500, 2000), "f4").T, np.empty(0), np.array(1.5), draw(9)[::2]]


def test_a_digest_depends_on_neither_the_pieces_nor_the_strides(arrays):
    assert scan_all(arrays) == [scan_one(np.ascontiguousarray(each)) for each in arrays]


@pytest.mark.parametrize("place", [0, 2**21, LONG - 1])
def test_a_nan_in_any_piece_is_found_in_its_own_array_alone(arrays, place):
    before = scan_all(arrays)
    arrays[0][place] = np.nan
    (digest, has_nan), *others = scan_all(arrays)
    assert has_nan and digest != before[0][0]
    assert others == before[1:] and not any(nan for _, nan in before)


def test_two_pieces_that_change_places_change_the_digest(arrays):
    before, whole = scan_all(arrays), arrays[0]
    whole[: 2**22] = np.roll(whole[: 2**22], 2**21)
    assert scan_all(arrays)[0] != before[0]


@pytest.mark.parametrize("order", "CF")
def test_every_element_is_copied(arrays, order):
    targets = [np.zeros_like(each, order=order) for each in arrays]
    copy_all(list(zip(targets, arrays, strict=True)))
    assert all(map(np.array_equal, targets, arrays))


def test_small_arrays_start_no_thread_however_many_they_are(monkeypatch):
    monkeypatch.setattr("samestep.state.bulk.ThreadPoolExecutor", None)
    sources = [np.full(1 << 14, at) for at in range(200)]
    targets = list(map(np.zeros_like, sources))
    copy_all(list(zip(targets, sources, strict=True)))
    assert scan_all(targets) == list(map(scan_one, sources))
