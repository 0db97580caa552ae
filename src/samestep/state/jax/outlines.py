"""A JAX tree that a step function returns, as keyed leaves and an outline, and back.

A rank that computed no slot needs the tree too, so the outline is JSON. It names a node's form by
the place where the state had it, since every rank has that.
"""

import sys
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np

from samestep.core.errors import UsageError
from samestep.state.jax import values as jax
from samestep.state.jax.forms import Forms, place_of
from samestep.state.tree import FACTORIES, class_name

Outline = Any
# A gradient's mapping may have only some keys of the state's, so these are made from a dict.
_WITH_DEFAULT = {f"collections.defaultdict of {name}": kind for name, kind in FACTORIES.items()}
_MAPPINGS = (
    "builtins.dict",
    "collections.OrderedDict",
    "flax.core.frozen_dict.FrozenDict",
    "flax.nnx.statelib.State",
    *_WITH_DEFAULT,
)


def is_tree(value: object) -> bool:
    module = sys.modules.get("jax")
    if module is None or not jax.is_node(value):
        return False
    return any(map(jax.is_array, module.tree.leaves(value)))


def taken_apart(value: Any, key: str, forms: Forms, leaves: dict[str, Any]) -> Outline:
    """Adds its leaves to `leaves`. A leaf's outline is its key."""
    kind = type(value)
    if value is None:
        return None
    if not jax.is_node(value):
        if key in leaves:
            raise UsageError(f"two values that the function returned both have the key {key!r}")
        leaves[key] = value
        return key
    form, children = jax.opened(value)
    factory = value.default_factory if kind is defaultdict else None
    tag = next((x for x, each in _WITH_DEFAULT.items() if each is factory), class_name(kind))
    if tag in _MAPPINGS:
        if not all(type(each) in (str, int) for each in value):
            raise UsageError(f"key {key!r} has a dict whose keys are not all strings or integers")
        own = {str(each): each for each in value}
        children = [(own[label], child) for label, child in children]
    elif kind not in (list, tuple):
        if (place := place_of(form, forms.of_results)) is None:
            raise UsageError(
                f"key {key!r} is a {kind.__name__}, and the state had none like it at join; "
                "return dicts, lists and tuples, or trees like those in the state"
            )
        tag = f"@{place}"
    return [tag, [[x, taken_apart(each, f"{key}/{x}", forms, leaves)] for x, each in children]]


def put_together(outline: Outline, forms: Forms, leaf: Callable[[str], Any]) -> Any:
    if not isinstance(outline, list):
        return None if outline is None else _as_jax(leaf(outline))
    tag, items = outline
    built = {key: put_together(each, forms, leaf) for key, each in items}
    if tag.startswith("@"):
        return forms.of_results[tag[1:]].unflatten(built.values())
    if tag in _WITH_DEFAULT:
        return defaultdict(_WITH_DEFAULT[tag], built)
    module, _, name = tag.rpartition(".")
    return getattr(sys.modules[module], name)(built if tag in _MAPPINGS else built.values())


def keys_in(outline: Outline) -> list[str]:
    if isinstance(outline, list):
        return [key for _, each in outline[1] for key in keys_in(each)]
    return [] if outline is None else [outline]


def _as_jax(result: Any) -> Any:
    """A sum of 64 bits stays NumPy's, unless JAX is set to keep so many."""
    module = sys.modules["jax"]
    is_kept = isinstance(result, np.ndarray | np.generic) and (
        module.dtypes.canonicalize_dtype(result.dtype) == result.dtype
    )
    return module.numpy.asarray(result) if is_kept else result
