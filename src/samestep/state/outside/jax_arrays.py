"""JAX's arrays and keys, as NumPy's arrays and back. It never imports JAX."""

import sys
from typing import Any

import numpy as np

from samestep.state.outside.interpreter import CannotSave


def is_one(value: Any) -> bool:
    kind = type(value)
    return kind.__name__ in ("ArrayImpl", "PRNGKeyArray") and kind.__module__.startswith("jax")


def taken_apart(value: Any) -> tuple[Any, str | bool]:
    """Its elements, and a key's algorithm or else whether its type is weak."""
    jax = sys.modules["jax"]
    if value.devices() != set(jax.devices()[:1]):
        raise CannotSave
    if jax.dtypes.issubdtype(value.dtype, jax.dtypes.prng_key):
        return np.asarray(jax.random.key_data(value)), str(jax.random.key_impl(value))
    if value.weak_type and value.ndim:
        raise CannotSave
    return np.asarray(value), bool(value.weak_type)


def made(elements: Any, detail: str | bool) -> Any:
    jax = sys.modules["jax"]
    if isinstance(detail, str):
        return jax.random.wrap_key_data(jax.numpy.array(elements), impl=detail)
    return jax.numpy.array(elements.item() if detail else elements)
