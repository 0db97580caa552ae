"""The state of a random generator as plain values, and back."""

import random
import secrets
from typing import Any

import numpy as np

from samestep.core.errors import DataError
from samestep.device import cuda
from samestep.state.tensors import imported_torch

BIT_GENERATORS = ("PCG64", "PCG64DXSM", "MT19937", "Philox", "SFC64")
_MT19937_WORDS, _PHILOX_WORDS = 624, 4
_TORCH_KINDS = {"cpu": "torch", "cuda": "cuda"}  # By the generator's type of device.

# Those of the dicts in the states of NumPy's generators.
STATE_KEYS = {
    *("bit_generator", "state", "inc", "key", "pos", "counter", "buffer", "buffer_pos"),
    *("has_uint32", "uinteger", "has_gauss", "gauss"),
    *("entropy", "spawn_key", "pool_size", "n_children_spawned"),
}


class _FromSystem(int):
    """The seed of a NumPy generator that was given none. It differs by rank, and is not saved."""


def _system_entropy(bits: int) -> int:
    return _FromSystem(secrets.randbits(bits))


def mark_system_entropy() -> None:
    """Call at `join`, from when each rank makes its own generators, and gets none from rank 0.

    NumPy makes an unseeded generator and then sets its state, as in `jumped()`. Its draws are then
    the same on every rank, although the seed that it remembers is not.
    """
    vars(np.random.bit_generator)["randbits"] = _system_entropy


def kind_of(value: Any) -> str | None:
    """The name of the generator's kind, for `with_state`. None if `value` is not a generator."""
    kind, torch = type(value), imported_torch()
    if kind is np.random.Generator and type(value.bit_generator).__name__ in BIT_GENERATORS:
        return type(value.bit_generator).__name__
    if kind is np.random.RandomState and value.get_state(False)["bit_generator"] == "MT19937":
        return "RandomState"
    if kind is random.Random:
        return "Random"
    return _TORCH_KINDS.get(value.device.type) if torch and kind is torch.Generator else None


def bits_of(value: Any) -> Any:
    """The bit generator of one of NumPy's, which several may share. None for any other value."""
    return getattr(value, "_bit_generator", None) if kind_of(value) else None


def get_state(generator: Any) -> Any:
    match kind_of(generator):
        case "Random":
            return generator.getstate()
        case "RandomState":
            return generator.get_state(legacy=False)
        case "torch" | "cuda":
            return generator.get_state().numpy()
    seeds = generator.bit_generator.seed_seq  # They decide which generators `spawn` makes.
    if seeds and isinstance(seeds.state["entropy"], _FromSystem):
        return generator.bit_generator.state, seeds.state | {"entropy": None}
    return generator.bit_generator.state, seeds and seeds.state


def with_state(kind: str, state: Any, current: Any) -> Any:
    """Sets the state of `current` if it is of this kind, and otherwise that of a new generator."""
    generator = current if kind_of(current) == kind else None
    if kind == "Random":
        generator = generator or random.Random()
        generator.setstate(state)
    elif kind == "RandomState":
        generator = generator or np.random.RandomState()
        generator.set_state(_within_bounds(state))
    elif kind in _TORCH_KINDS.values():
        if (torch := imported_torch()) is None or (kind == "cuda" and not cuda.is_present()):
            return state
        generator = generator or torch.Generator("cuda" if kind == "cuda" else "cpu")
        generator.set_state(torch.from_numpy(state))
    else:
        bits, seeds = state
        classes = {name: getattr(np.random, name) for name in BIT_GENERATORS}
        generator = generator or np.random.Generator(classes[kind]())
        source: Any = generator.bit_generator
        if seeds and seeds["entropy"] is None:
            seeds = seeds | {"entropy": _system_entropy(128)}
        source.__setstate__((_within_bounds(bits), seeds and np.random.SeedSequence(**seeds)))
    return generator


def _within_bounds(bits: dict[str, Any]) -> Any:
    """NumPy would read its buffer at any index."""
    if not (
        0 <= bits["state"].get("pos", 0) <= _MT19937_WORDS
        and 0 <= bits.get("buffer_pos", 0) <= _PHILOX_WORDS
    ):
        raise DataError("a saved random generator is damaged")
    return bits
