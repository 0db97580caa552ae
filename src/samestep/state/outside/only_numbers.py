"""Whether a node of `encoding.py`, or a value, is numbers alone or in arrays and plain containers.

Each form that is allowed is listed here, so a new kind of node is refused. Nothing is built.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from typing import Any

import numpy as np

from samestep.state import generators
from samestep.state.jax import values as jax
from samestep.state.outside.census import Path
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts import containers, iterators
from samestep.state.outside.parts.base import BASES, Elements, Items
from samestep.state.outside.plain import Node, raw_dtype
from samestep.state.outside.saved import Saved
from samestep.state.safetensors_file import DTYPE_NAMES
from samestep.state.tensors import is_tensor

_SCALARS = type(None), bool, int, float, complex, range, slice
_CONTAINERS = *BASES, defaultdict, Counter
_CLASSES = [["named", each.__module__, each.__name__] for each in _CONTAINERS]
_FACTORIES = [*_CLASSES, ["named", "builtins", "int"], ["named", "builtins", "float"]]
_WRAPPERS = {each.__name__ for each in iterators.LAYOUTS}


class Numbers:
    """A dict may have the texts in `keys` as keys. A malformed node may raise anything."""

    def __init__(self, keys: Collection[str], find: Callable[[Path], Any], state: Saved) -> None:
        self._keys, self._find, self._state = keys, find, state
        self._label, self._is_draw, self._numpys_keys = "", False, 0
        self._may_repeat: dict[tuple[str, int], bool] = {}  # Each node that makes an object.

    def are_all(self, node: Node, label: str) -> bool:
        self._label = label
        return self._fits(node)

    def are_items(self, node: Node, label: str, *, is_dict: bool) -> bool:
        """They must be listed. To fill a container from a dict would give it that one's keys."""
        self._label = label
        return node[0] in ("items", "tuple") and self._items_fit(node[1], is_dict=is_dict)

    def are_a_draw(self, kind: str | None, node: Node, label: str) -> bool:
        """Of random generators' states, only NumPy's have texts, which NumPy chooses."""
        is_numpys = kind in (*generators.BIT_GENERATORS, "RandomState")
        was, self._is_draw, self._label = self._is_draw, is_numpys, label
        try:
            return self._fits(node)
        finally:
            self._is_draw = was

    def _fits(self, node: Node) -> bool:
        match node:
            case None | bool() | int() | float():
                return True
            case ["int" | "complex" | "range" | "timedelta" | "memory", *_]:
                return True
            case ["same", label, number]:
                return self._may_repeat[label, number]
            case ["scalar" | "elements", dtype, *_]:
                return _is_numeric(raw_dtype(dtype))
            case ["tuple" | "frozenset", [*items], *_]:
                return self._each(*items)
            case ["first", [*path]]:
                *way, value = (self._find(tuple(path[: at + 1])) for at in range(len(path)))
                is_states = any(map(self._state.has, way))
                return holds_numbers(value) and self._keys_fit(value, is_states=is_states)
            case ["state", name]:
                value = self._state.by_name[name]
                return holds_numbers(value) and self._keys_fit(value, is_states=True)
            case ["new", number, *made] if (self._label, number) not in self._may_repeat:
                self._may_repeat[self._label, number] = not self._is_draw
                before, fits = self._numpys_keys, self._makes_numbers(made)
                # A part of a generator's state would take NumPy's texts along, if it has any.
                self._may_repeat[self._label, number] |= self._numpys_keys == before
                return fits
        return False

    def _keys_fit(self, value: Any, *, is_states: bool) -> bool:
        """The state has been restored already, so its dicts may have any keys."""
        if not (type(value) is Items or is_a(value, BASES)):
            return True
        items = value if type(value) is Items else Items(value)
        held, is_states = items.all(), is_states or self._state.has(value)
        keys, values = held[: len(held) - items.size], held[len(held) - items.size :]
        if is_states and not all(map(self._is_key, keys)):
            return False
        return all(self._keys_fit(each, is_states=is_states) for each in values)

    def _is_key(self, key: Any) -> bool:
        if type(key) is tuple:
            return all(map(self._is_key, key))
        return key in self._keys if type(key) is str else holds_numbers(key)

    def _makes_numbers(self, node: Node) -> bool:
        match node:
            case ["object", kind, option, [*items], dict(attributes), *_] if kind in _CLASSES:
                is_dict = issubclass(_CONTAINERS[_CLASSES.index(kind)], dict)
                is_plain = not attributes and (option in _FACTORIES or self._fits(option))
                return is_plain and self._items_fit(items, is_dict=is_dict)
            case ["array" | "jax", content, _]:
                return self._fits(content)
            case ["tensor", content, _, _, grad, attributes]:
                return not attributes and self._each(content, grad)
            case ["view", base, _, dtype, *_]:
                return self._fits(base) and _is_numeric(raw_dtype(dtype))
            case ["tensor_view", ["view", *_] as view, _, grad, attributes]:
                return not attributes and self._makes_numbers(view) and self._fits(grad)
            case ["copy_or_view", copy, view]:
                return self._makes_numbers(copy) and self._makes_numbers(view)
            case ["iter" | "reversed", source, index]:
                return self._each(source, index)
            case ["blank", str(name), None, {**parts}] if name in _WRAPPERS:
                return self._each(*(x for x in parts.values() if x != ["absent"]))
            case ["random", kind, state]:
                return self.are_a_draw(kind, state, self._label)
            case ["shared", _, *made]:
                return self._makes_numbers(made)
        return False

    def _items_fit(self, items: list[Node], *, is_dict: bool) -> bool:
        if not is_dict:
            return self._each(*items)
        half = len(items) // 2
        return all(self._pair_fits(*x) for x in zip(items[:half], items[half:], strict=True))

    def _each(self, *nodes: Node) -> bool:
        return all(map(self._fits, nodes))

    def _pair_fits(self, key: Node, value: Node) -> bool:
        self._numpys_keys += self._is_draw
        if self._is_draw and key == "bit_generator":
            return value in generators.BIT_GENERATORS
        texts = generators.STATE_KEYS if self._is_draw else self._keys
        return (key in texts if type(key) is str else self._fits(key)) and self._fits(value)


def holds_numbers(value: Any) -> bool:
    """The keys of the program's own dict do not count."""
    if type(value) is Items or (is_a(value, BASES) and not attributes_of(value)):
        items = value if type(value) is Items else Items(value)
        return all(map(holds_numbers, items.all()[-items.size :]))
    if type(value) is Elements:
        return holds_numbers(value.array)
    if is_a(value, np.ndarray | np.generic):
        return _is_numeric(value.dtype)
    if value is ABSENT or type(value) in (*_SCALARS, containers.Drawn) or is_tensor(value):
        return True
    return bool(generators.kind_of(value)) or jax.is_array(value)


def _is_numeric(dtype: np.dtype[Any]) -> bool:
    return dtype.kind in "biufc" or dtype in DTYPE_NAMES
