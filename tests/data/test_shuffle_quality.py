"""Statistical tests of the shuffle. An affine map is the control: each test must catch it."""

import math

import numpy as np
import pytest

from samestep.core.order.order import Order
from samestep.core.order.shuffle import Blocks, FullShuffle, derive_key
from samestep.data.manifest import Manifest, Source

SAMPLES = 60_000


def ours(size, places, epochs):
    return FullShuffle(size, derive_key("quality", size)).record_at(places, epochs + 0 * places)


def affine(size, places, epochs):
    rng = np.random.default_rng(0)
    slopes = [a for a in rng.integers(1, min(size, 2**30), 999) if math.gcd(int(a), size) == 1]
    slope = rng.choice(slopes, SAMPLES)[epochs]
    return (places * slope + rng.integers(0, size, SAMPLES)[epochs]) % size


def excess(cells, count):
    """How far the cells' chi-square is from that of uniform draws, in standard deviations."""
    seen, expected = np.bincount(cells, minlength=count), len(cells) / count
    chi_square = ((seen - expected) ** 2 / expected).sum()
    return abs(chi_square - (count - 1)) / math.sqrt(2 * (count - 1))


def joint(size, left, right):
    top = left * 32 // size * 32 + right * 32 // size
    return max(excess(top, 1024), excess(left % 32 * 32 + right % 32, 1024))


def neighbours(shuffle, size):
    ids = shuffle(size, np.arange(SAMPLES), 0)
    return max(joint(size, ids[::2], ids[1::2]), excess((ids[1:] ^ ids[:-1]) % 256, 256))


def one_ranks_stream(shuffle, size):
    ids = shuffle(size, np.arange(SAMPLES) * min(size // SAMPLES, 26_700), 0)
    return joint(size, ids[::2], ids[1::2])


def two_epochs(shuffle, size):
    return joint(size, *(shuffle(size, np.arange(SAMPLES), epoch) for epoch in (0, 1)))


def avalanche(shuffle, size):
    """Flip each bit of a place. Each low bit of the record must flip half of the time."""
    bits = size.bit_length() - 1
    places = np.random.default_rng(1).choice(2**bits, 1000, replace=False)
    flips = np.array([shuffle(size, places ^ 1 << bit, 0) for bit in range(bits)])
    flips ^= shuffle(size, places, 0)
    rates = (flips[..., None] >> np.arange(bits - 5) & 1).mean(axis=1)
    return np.abs(rates - 0.5).max() * 2 * math.sqrt(len(places))


@pytest.mark.parametrize("size", [2**20 - 1, 2**20, 2**20 + 1, 2**32, 3_200_000_000])
@pytest.mark.parametrize("statistic", [neighbours, one_ranks_stream, two_epochs, avalanche])
def test_no_structure_shows(statistic, size):
    assert statistic(ours, size) < 5 < statistic(affine, size)


@pytest.mark.parametrize("size", [2, 3, 4, 5, 7, 8, 9, 16, 17, 33])
def test_any_record_is_as_likely_at_any_place_of_a_tiny_epoch(size):
    places, epochs = np.arange(SAMPLES) % size, np.arange(SAMPLES)
    assert excess(places * size + ours(size, places, epochs), size * size) < 5


@pytest.mark.parametrize("size", [5, 7, 8, 9])
def test_a_tiny_epoch_starts_with_any_three_records(size):
    def unevenness(shuffle):
        a, b, c = (shuffle(size, np.full(SAMPLES, at), np.arange(SAMPLES)) for at in range(3))
        b, c = b - (b > a), c - (c > a) - (c > b)
        return excess((a * (size - 1) + b) * (size - 2) + c, math.perm(size, 3))

    assert unevenness(ours) < 5 < unevenness(affine)


def test_seeds_and_epochs_do_not_stand_in_for_each_other():
    manifest = Manifest.from_counts([100])
    orders = [Order(manifest, seed=seed, global_batch=100) for seed in (-1, 0, 1, 2**64, 2**64 + 1)]
    assert len({order.ids(epoch, 0, 1).tobytes() for order in orders for epoch in range(4)}) == 20


def test_a_block_order_step_samples_all_of_a_sorted_corpus():
    blocks = Blocks(rows=100, window=2, lanes=128)
    manifest = Manifest([Source(name="sorted", counts=[10_050] * 100, blocks=blocks)])
    order = Order(manifest, seed=5, global_batch=256)
    steps = order.ahead(0, 3900, range(1), 1) / manifest.records
    independent = math.sqrt(1 / 12 / 256)
    assert steps.mean(axis=1).std() < 1.5 * independent
    assert np.abs(steps.mean(axis=1) - 0.5).max() < 6 * independent
    later = order.ahead(order.steps_in(1), 3900, range(1), 1) / manifest.records
    assert abs(np.corrcoef(steps.ravel(), later.ravel())[0, 1]) < 0.05
