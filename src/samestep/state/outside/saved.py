"""What a snapshot of the state would reach, as things stand."""

from bisect import bisect_right
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import fields, is_dataclass
from functools import cached_property
from itertools import chain
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from samestep.state.contents import parts
from samestep.state.outside.kinds import is_a
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.tensors import imported_torch, is_module, is_optimizer
from samestep.state.tree import Flattener, Node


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
        self._filled: dict[int, Any] = {}
        for each in filter(is_optimizer, (part.get() for part in parts(values))):
            self._filled |= {id(x): x for x in (each.state, each.param_groups, *each.param_groups)}
        self._met |= self._filled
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

    def holds(self, value: Any) -> bool:
        """Like `has`, but also true of a view of its memory, and of a layer with such a view."""
        torch = imported_torch()
        if self.has(value):
            return True
        if is_a(value, np.ndarray):
            return self.has_address(np.ndarray.view(value, np.ndarray).ctypes.data)
        if torch and type(value) in (torch.Tensor, torch.nn.Parameter):
            return value.layout is torch.strided and self.has_address(value.data_ptr())
        if torch and is_a(value, torch.nn.Module):
            tables = (vars(value).get(x, {}) for x in ("_parameters", "_buffers", "_modules"))
            return any(x is not None and self.holds(x) for each in tables for x in each.values())
        return False

    @cached_property
    def in_objects(self) -> set[int]:
        """The ids of the arrays and containers that a `load_state_dict` may write into."""
        arrays = (self.sources[name] for name in self.owners)
        mutable = (self.mutable[name] for name in self.mutable_owners)
        return {*map(id, chain(arrays, mutable)), *self._filled}

    @cached_property
    def by_name(self) -> dict[str, Any]:
        """The program's own values in the state. An object and its `state_dict` share a name."""
        tables = {"array": self.sources, "container": self.mutable, "object": self.code}
        tables["jax"] = self.jax_arrays | {name: x.value for name, x in self.jax_nodes.items()}
        tables["field"] = {  # A copy of a `TrainState` has the same optimizer.
            f"{name}.{each.name}": value
            for name, node in self.jax_nodes.items()
            for each in (fields(node.value) if is_dataclass(node.value) else ())
            if each.metadata.get("pytree_node") is False or each.metadata.get("static")
            if plain_node(value := getattr(node.value, each.name, None)) is NOT_PLAIN
        }
        modules = {name: x for name, x in self.code.items() if is_module(x)}
        tables["member"] = {
            f"{name}.{label}": x
            for name, module in modules.items()
            for label, x in chain(
                module.named_modules(), module.named_parameters(), module.named_buffers()
            )
            if label and (is_module(x) or self.holds(x))
        }
        return {f"{kind} {name}": x for kind, each in tables.items() for name, x in each.items()}

    @cached_property
    def names(self) -> dict[int, str]:
        """The keys of `by_name`, by the ids of its values."""
        return {id(value): name for name, value in self.by_name.items()}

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
