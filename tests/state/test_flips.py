"""Two states' digests show whether just one bit lies between them."""

import numpy as np
import pytest

from samestep.core.reduce.arithmetic import SIGNS_AND_FRACTIONS
from samestep.state.digest import survey
from samestep.state.flips import is_one_flip_away


def is_flip(array, changed):
    sound, odd = ({"other": np.ones(3), "model": {"w": each}} for each in (array, changed))
    gap = (survey(odd).total - survey(sound).total) % 2**64
    assert gap
    (answer,) = {is_one_flip_away(sound, each) for each in (gap, 2**64 - gap)}
    return answer


def flipped(array, *bits):
    copy = array.copy(order="C")
    for bit in bits:
        copy.reshape(-1).view(np.uint8)[bit // 8] ^= 1 << bit % 8
    return copy


@pytest.mark.parametrize("dtype", SIGNS_AND_FRACTIONS, ids=str)
def test_one_bit_is_told_from_two_anywhere_in_an_array(dtype):
    array = np.random.default_rng(0).normal(size=(301, 301)).astype(dtype).T
    for element in 0, 1, 70_000, array.size - 1:
        bit = element * array.itemsize * 8
        assert is_flip(array, flipped(array, bit))
        assert not is_flip(array, flipped(array, bit, bit + 1))
        assert not is_flip(array, flipped(array, bit, 640))


def test_every_bit_counts_but_those_that_negate_or_halve():
    array = np.ones(3, np.float32)
    others = [bit for bit in range(96) if not is_flip(array, flipped(array, bit))]
    assert others == [23, 31, 55, 63, 87, 95]


@pytest.mark.parametrize("array", [np.zeros(9, bool), np.zeros(9, int), np.ones(1), np.ones(())])
def test_a_bit_of_a_flag_a_count_or_a_single_number_is_no_evidence(array):
    assert not is_flip(array, flipped(array, 0))


@pytest.mark.parametrize("names", [2, 3, 4])
def test_a_flip_is_seen_in_an_array_that_has_several_names(names):
    tied = np.linspace(1, 2, 9)
    values = dict.fromkeys("abcd"[:names], tied)
    before = survey(values).total
    tied.view(np.uint64)[3] ^= np.uint64(1 << 20)
    assert is_one_flip_away(values, (survey(values).total - before) % 2**64)
