"""Random numbers depend only on the seed, step and slot, so any rerun draws the same ones."""

import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import numpy as np
import xxhash

from samestep.device import cuda
from samestep.state.tensors import imported_torch


def part_seed(seed: int, step: int, slot: int) -> int:
    return _hash(b"part %d %d %d" % (seed, step, slot))


def prepare_seed(seed: int, step: int, slot: int) -> int:
    """It is not the part's own, or an augmentation and dropout would draw the same numbers."""
    return _hash(b"prepare %d %d %d" % (seed, step, slot))


def loop_seed(seed: int, step: int) -> int:
    """The seed for the code that follows a step's commit. It is the same on every rank."""
    return _hash(b"loop %d %d" % (seed, step))


def seed_generators(value: int) -> None:
    """Seed Python's, NumPy's and, if the program has imported it, torch's global generators."""
    # All three are Mersenne Twisters. Each is seeded from different bits of the value, or they
    # would draw the same numbers.
    random.seed(value)
    np.random.seed((value >> 31) & 0xFFFF_FFFF)
    if (torch := imported_torch()) is not None:
        # torch.manual_seed also visits every kind of accelerator, at 100 times the cost.
        torch.default_generator.manual_seed(value)
        cuda.seed(value)


@contextmanager
def generators_kept() -> Iterator[None]:
    """Restores the global random generators afterwards, as if nothing had been seeded or drawn."""
    with ExitStack() as stack:
        stack.callback(random.setstate, random.getstate())
        stack.callback(np.random.set_state, np.random.get_state())
        if (torch := imported_torch()) is not None:
            stack.callback(torch.set_rng_state, torch.get_rng_state())
        for generator in cuda.generators():
            stack.callback(generator.set_state, generator.get_state())
        yield


def _hash(label: bytes) -> int:
    return xxhash.xxh3_64_intdigest(label) >> 1  # 63 bits, so that it fits an int64 array.
