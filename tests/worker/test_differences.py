"""A difference gives back every bit, and never other weights without saying so."""

import numpy as np
import pytest
from ml_dtypes import bfloat16

from samestep.core.reduce.arithmetic import checksum
from samestep.core.shards.ends import Ends
from samestep.worker.sharded import _planes, differences


def made(base, result, **options):
    ends = base.view(np.uint8), result.view(np.uint8)
    return differences.make(*ends, base.itemsize, lambda size: np.empty(size, np.uint8), **options)


def applied(difference, base):
    read = base.view(np.uint8).copy
    return differences.applied(difference, base.nbytes, base.itemsize, read).tobytes()


def stepped(dtype, size):
    """Weights of a usual spread, before and after an update of AdamW's size at 3e-4."""
    draws = np.random.default_rng(0)
    base = draws.normal(0, 0.02, size)
    return base.astype(dtype), (base + draws.normal(0, 1e-4, size)).astype(dtype)


def test_every_16_bit_gap_and_every_pattern_comes_back():
    every = np.arange(1 << 16, dtype=np.uint16)
    for other in 0, 1, 0x7F80, 0x7FFF, 0x8000, 0xFFFF:
        same = np.full_like(every, other)
        for base, result in (same, every), (every, same):
            assert applied(made(base, result), base) == result.tobytes()


@pytest.mark.parametrize("dtype", ["u2", "u4", "u8"])
@pytest.mark.parametrize("size", [1, 3, 63, 1025, 70_001])
def test_noise_and_extremes_come_back_from_any_address(dtype, size):
    draws, most = np.random.default_rng(size), np.iinfo(dtype).max
    pool = np.array([0, 1, most // 2, most // 2 + 1, most], dtype)
    for pair in draws.choice(pool, (2, size)), draws.integers(most, size=(2, size), dtype=dtype):
        base, result = (np.frombuffer(b"." + x.tobytes(), dtype, offset=1) for x in pair)
        difference = made(base, result)
        assert applied(difference, base) == result.tobytes()
        assert len(difference) <= base.nbytes + 16


@pytest.mark.parametrize("codes", [True, False])
def test_it_names_the_weights_and_not_its_coding(codes):
    base, result = stepped(bfloat16, 1000)
    difference = made(base, result, codes=codes)
    assert Ends.of(difference) == (checksum(base.tobytes()), checksum(result.tobytes()))
    assert applied(difference, base) == result.tobytes()
    assert (len(difference) < base.nbytes) == codes


@pytest.mark.parametrize(("dtype", "most"), [(bfloat16, 0.25), (np.float32, 0.62)])
def test_a_small_update_is_small(dtype, most):
    base, result = stepped(dtype, 1 << 18)
    assert len(made(base, result)) < most * base.nbytes
    assert len(made(base, base)) < 100


def test_it_is_refused_on_another_base_as_when_it_comes_twice():
    base, result = stepped(np.float32, 1000)
    difference, half = made(base, result), np.concatenate([result[:500], base[500:]])
    for wrong in result, half, base[:-1]:
        with pytest.raises(differences.Misapplied, match="old weights"):
            applied(difference, wrong)


@pytest.mark.parametrize("codes", [True, False])
def test_no_damage_gives_other_weights(codes):
    base, result = stepped(bfloat16, 300)
    difference, refused = made(base, result, codes=codes), 0
    damaged = [difference[:stop] for stop in range(16, len(difference))]
    for bit in range(8 * len(difference)):
        damaged.append(difference.copy())
        damaged[-1][bit // 8] ^= 1 << bit % 8
    for each in damaged:
        try:
            assert applied(each, base) == result.tobytes()
        except differences.Misapplied:
            refused += 1
    assert refused > 0.95 * len(damaged)


@pytest.mark.parametrize(("out", "given", "width"), [(8, 16, 2), (6, 6, 4), (8, 8, 0), (9, 9, 3)])
def test_buffers_that_do_not_fit_are_refused(out, given, width):
    with pytest.raises(ValueError, match="as many words"):
        _planes.add(bytearray(out), bytes(given), width)
    with pytest.raises(ValueError, match="as many words"):
        _planes.subtract(bytearray(out), bytes(out), bytes(given), width)
