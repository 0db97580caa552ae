"""What a snapshot of the state would reach, as things stand."""

from bisect import bisect_right
from collections.abc import Iterable
from contextlib import ExitStack
from functools import cached_property
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from samestep.state import generators
from samestep.state.contents import parts
from samestep.state.tensors import is_optimizer, is_size
from samestep.state.tree import CONTAINERS, Flattener, Node, is_array

_IMMUTABLE = type(None), bool, int, float, complex, str, bytes
_CONTAINERS = CONTAINERS | {set, frozenset, bytearray}
_MOST_SETTINGS = 32  # A short container in an object is taken for a setting, such as `betas`.


class Saved(Flattener):
    def __init__(self, values: dict[Any, Any], objects: Iterable[Any] = ()) -> None:
        """Any of `objects` also counts as saved if another object's `state_dict` calls its own."""
        super().__init__()
        self._met: dict[int, Any] = {}  # It holds the values, so that no id is reused.
        with ExitStack() as undo:
            for each in objects:
                self._note_next_call(each, undo)
            self.flatten(values, "")
        # An optimizer's `state_dict` has copies of these, but a restore fills them in place.
        for each in filter(is_optimizer, (part.get() for part in parts(values))):
            self._met |= {id(x): x for x in (each.state, each.param_groups, *each.param_groups)}
        self._ends: list[int] = []  # Where saved memory begins and ends, in turns.
        for low, high in sorted(map(byte_bounds, self.arrays.values())):
            if self._ends and low <= self._ends[-1]:
                self._ends[-1] = max(self._ends[-1], high)
            else:
                self._ends += low, high

    def flatten(self, value: Any, name: str) -> Node:
        self._met[id(value)] = value
        return super().flatten(value, name)

    def has(self, value: Any) -> bool:
        return id(value) in self._met

    def has_address(self, address: int) -> bool:
        return bisect_right(self._ends, address) % 2 == 1

    def would_be_left_alone(self, value: Any) -> bool:
        """Whether a restore is known to write nothing into it, once the state has let it go."""
        kind, is_bare = type(value), id(value) in self._outside_objects
        if kind in _IMMUTABLE or issubclass(kind, np.generic) or is_size(value):
            return True
        if kind not in _CONTAINERS:
            return is_bare and generators.kind_of(value) is not None
        if not is_bare and kind is not tuple and len(value) > _MOST_SETTINGS:
            return False
        spares_arrays = is_bare and kind in CONTAINERS
        items = value.values() if issubclass(kind, dict) else value
        return all(spares_arrays if is_array(x) else self.would_be_left_alone(x) for x in items)

    @cached_property
    def _outside_objects(self) -> set[int]:
        """The ids of the containers and generators that no `load_state_dict` can reach."""
        inside = {id(self.mutable[place]) for place in self.mutable_owners}
        return set(map(id, self.mutable.values())) - inside

    def _note_next_call(self, watched: Any, undo: ExitStack) -> None:
        own = getattr(watched, "__dict__", {})

        def state_dict(*arguments: Any, **keywords: Any) -> Any:
            self._met[id(watched)] = watched
            # Remove the wrapper first, or a scheduler's `state_dict` would include it.
            own.pop("state_dict", None)
            return watched.state_dict(*arguments, **keywords)

        if "state_dict" not in own:
            own["state_dict"] = state_dict
            undo.callback(own.pop, "state_dict", None)
