"""JAX's values taken apart, and made again. See journal/jax.md.

A *node* is one level of a tree that is no plain container, such as a `TrainState` or a named tuple
of optax. Its *form* is all that it has besides its children, which may include functions.
"""

import sys
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError


@dataclass(frozen=True)
class FunctionForm:
    """A function among a node's children, as in Equinox, counts as a node that is all form."""

    function: Any
    num_leaves = 0

    def unflatten(self, _children: Iterable[Any]) -> Any:
        return self.function


def is_array(value: object) -> bool:
    kind = type(value)
    return kind.__name__ in ("ArrayImpl", "PRNGKeyArray") and kind.__module__.startswith("jax")


def elements_of(array: Any, name: str) -> tuple[NDArray[Any], str | bool]:
    """Its elements, and a key's algorithm or else whether its type is weak."""
    jax = sys.modules["jax"]
    if array.is_deleted():
        raise UsageError(f"state {name!r} was donated to a JAX function; put its result there")
    if array.devices() != set(jax.devices("cpu")[:1]):
        raise UsageError(f"state {name!r} is not on JAX's first CPU device, the only one supported")
    if jax.dtypes.issubdtype(array.dtype, jax.dtypes.prng_key):
        return np.asarray(jax.random.key_data(array)), str(jax.random.key_impl(array))
    return np.asarray(array), bool(array.weak_type)


def array_from(elements: NDArray[Any], detail: str | bool) -> Any:
    """A copy. It is NumPy's if the program has not imported JAX, or if JAX would narrow it."""
    jax = sys.modules.get("jax")
    if jax is None or jax.dtypes.canonicalize_dtype(elements.dtype) != elements.dtype:
        return elements.copy()
    array = jax.numpy.array(elements)
    if isinstance(detail, str):
        return jax.random.wrap_key_data(array, impl=detail)
    if detail:  # Only a Python number makes a weak array, and an update keeps it so.
        return jax.numpy.full(array.shape, elements.dtype.type().item()).at[...].set(array)
    return array


def is_node(value: object) -> bool:
    """Call it only for what is no plain container."""
    jax = sys.modules.get("jax")
    return jax is not None and bool(jax.tree_util.is_tree_node(type(value)))


def opened(node: Any) -> tuple[Any, list[tuple[str, Any]]]:
    """Its form, whose `unflatten` makes such a node, and its children with their names."""
    util = sys.modules["jax"].tree_util
    children, form = util.tree_flatten_with_path(node, is_leaf=lambda each: each is not node)
    return form, [(util.keystr(path, simple=True), child) for path, child in children]


def forms_in(tree: Any) -> list[Any]:
    """Of all its nodes. It may contain itself, as an object of nnx can."""
    todo, forms = [tree], {}
    for each in todo:
        if each is not None and is_node(each) and id(each) not in forms:
            forms[id(each)], children = opened(each)
            todo += (child for _, child in children)
    return list(forms.values())


def nnx_of(value: object) -> Any:
    """Flax's `nnx` if this is one of its objects, which change in place. Otherwise None."""
    nnx = sys.modules.get("flax.nnx")
    return nnx if nnx is not None and issubclass(type(value), nnx.Pytree) else None


def nnx_members(value: Any) -> list[Any]:
    """The objects and variables inside an object of nnx."""
    nnx = sys.modules["flax.nnx"]
    found = (each for path, each in nnx.iter_graph(value) if path)
    return [each for each in found if isinstance(each, nnx.Pytree | nnx.Variable)]


def nnx_arrays(value: Any) -> list[tuple[Any, list[Any]]]:
    """Each variable of an object of nnx, with its arrays."""
    leaves = sys.modules["jax"].tree.leaves
    variables = (each for each in nnx_members(value) if not nnx_of(each))
    return [(x, [y for y in leaves(x) if is_array(y) and not y.is_deleted()]) for x in variables]
