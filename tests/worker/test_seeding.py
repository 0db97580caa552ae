import random

import numpy as np

from samestep.worker.seeding import loop_seed, part_seed, seed_generators


def test_seeds_are_pinned():
    # Changing these would change the result of every run that is resumed after an upgrade.
    assert (part_seed(7, 1, 2), loop_seed(7, 1)) == (6441998255177656841, 7111630564697664884)


def test_neighbouring_arguments_give_different_seeds():
    grid = [(seed, step) for seed in (-1, 0, 1, 11, 2**70) for step in range(12)]
    seeds = [loop_seed(*x) for x in grid] + [part_seed(*x, n) for x in grid for n in range(12)]
    assert len(set(seeds)) == len(seeds)


def test_seeding_forgets_earlier_draws():
    def draws(value):
        seed_generators(value)
        return random.gauss(), np.random.randn()  # Each keeps a spare value for its next call.

    first, again, other = (draws(part_seed(7, step, 0)) for step in (0, 0, 1))
    assert first == again
    assert not set(first) & set(other)
