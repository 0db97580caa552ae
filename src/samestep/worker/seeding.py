"""Random numbers depend only on the seed, step and slot, so any rerun draws the same ones."""

import random
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import xxhash

from samestep.device import cuda
from samestep.state.tensors import imported_torch
from samestep.system.late_imports import around_import

_latest: int | None = None  # The seed from which the global generators have come to their state.


def part_seed(seed: int, step: int, slot: int) -> int:
    return _hash(b"part %d %d %d" % (seed, step, slot))


def prepare_seed(seed: int, step: int, slot: int) -> int:
    """It is not the part's own, or an augmentation and dropout would draw the same numbers."""
    return _hash(b"prepare %d %d %d" % (seed, step, slot))


def loop_seed(seed: int, step: int) -> int:
    """The seed for the code that follows a step's commit. It is the same on every rank."""
    return _hash(b"loop %d %d" % (seed, step))


def piece_seed(seed: int, step: int, piece: int) -> int:
    """The seed for an update of one piece of sharded state. It is the same on every holder."""
    return _hash(b"piece %d %d %d" % (seed, step, piece))


def seed_generators(value: int) -> None:
    """Seeds Python's, NumPy's and torch's global generators, the last as soon as it is imported."""
    global _latest
    _latest = value
    # All three are Mersenne Twisters. Each is seeded from different bits of the value, or they
    # would draw the same numbers.
    random.seed(value)
    np.random.seed((value >> 31) & 0xFFFF_FFFF)
    _seed_torch()


class SavedGenerators:
    """The state of the global generators at the time when this was made."""

    def __init__(self) -> None:
        self._seed, torch = _latest, imported_torch()
        self._python, self._numpy = random.getstate(), np.random.get_state()
        generators = [torch.default_generator, *cuda.generators()] if torch else []
        self._torch = [(each, each.get_state()) for each in generators]

    def are_current(self) -> bool:
        """Whether nothing has been drawn since."""
        return (
            self._python == random.getstate()
            and all(map(np.array_equal, self._numpy, np.random.get_state()))
            and all(state.equal(generator.get_state()) for generator, state in self._torch)
        )

    def restore(self) -> None:
        global _latest
        _latest = self._seed
        random.setstate(self._python)
        np.random.set_state(self._numpy)
        _seed_torch()  # Those of its generators that have come since then were not drawn from.
        for generator, state in self._torch:
            generator.set_state(state)


@contextmanager
def generators_kept() -> Iterator[None]:
    """Restores the global random generators afterwards, as if nothing had been seeded or drawn."""
    saved = SavedGenerators()
    try:
        yield
    finally:
        saved.restore()


def _seed_torch() -> None:
    if (torch := imported_torch()) is None:
        around_import("torch", _importing_torch)
    elif _latest is not None:
        # torch.manual_seed also visits every kind of accelerator, at 100 times the cost.
        torch.default_generator.manual_seed(_latest)
        cuda.seed(_latest)


@contextmanager
def _importing_torch() -> Iterator[None]:
    """Leaves the generators, after an import of torch, as if that had come before `join`."""
    python, numpy = random.getstate(), np.random.get_state()
    yield
    random.setstate(python)
    np.random.set_state(numpy)
    cuda.make_deterministic()
    _seed_torch()


def _hash(label: bytes) -> int:
    return xxhash.xxh3_64_intdigest(label) >> 1  # 63 bits, so that it fits an int64 array.
