"""Saves and loads a torch optimizer so that neither reading it nor referring to it does harm."""

import copy
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

from samestep.state.contents import Content
from samestep.state.tensors import imported_torch, is_optimizer, is_sparse, is_tensor, parameters_of


class Lookups:
    """Keeps look-ups in `optimizer.state` out of what is saved and compared.

    That is a `defaultdict`. A rank that only reads the entry of a parameter that has had no
    gradient yet leaves an empty entry, and later has its entries in another order than the others.
    """

    def __init__(self, parts: list[Content]) -> None:
        """Make it when all ranks have the same filled entries. Those keep their order."""
        self._parts = [part for part in parts if is_optimizer(part.get())]
        # By optimizer, the ids of the keys whose entries have their final place.
        self._placed: WeakKeyDictionary[Any, set[int]] = WeakKeyDictionary()
        self.settle(reorder=False)

    def settle(self, *, reorder: bool = True) -> None:
        """Puts the entries that were filled since the last call in the order of the parameters."""
        for optimizer in filter(is_optimizer, (part.get() for part in self._parts)):
            if optimizer not in self._placed:
                optimizer.register_state_dict_post_hook(_leave_out_empty_entries)
            state, placed = optimizer.state, self._placed.get(optimizer, set())
            order = [id(key) for key in _filled(state) if is_tensor(key)]
            fresh, self._placed[optimizer] = set(order) - placed, set(order)
            new = [each for each in parameters_of(optimizer) if id(each) in fresh] if fresh else []
            if reorder and order[len(order) - len(new) :] != list(map(id, new)):
                for parameter in new:
                    state[parameter] = state.pop(parameter)


def mere_lookups(parts: list[Content]) -> set[int]:
    """The ids of the empty entries that only their optimizers hold. No snapshot lists those."""
    return {
        id(state[key])
        for state in (part.get().state for part in parts if is_optimizer(part.get()))
        for key in state.keys() - _filled(state).keys()
        if sys.getrefcount(state[key]) == 2  # The optimizer's reference, and the call's.
    }


def _leave_out_empty_entries(_optimizer: Any, saved: dict[str, Any]) -> None:
    saved["state"] = _filled(saved["state"])


def _filled(state: dict[Any, Any]) -> dict[Any, Any]:
    return {key: entry for key, entry in state.items() if not isinstance(entry, dict) or entry}


@contextmanager
def optimizer_kept(
    optimizer: Any, parameters: list[list[Any]] | None, places: list[int] | None
) -> Iterator[None]:
    """Inside this block, `load_state_dict` keeps the optimizer's own lists and dicts.

    torch would replace them, and a wrapper or variable that refers to them would go stale. If
    `parameters` is given, the optimizer first gets one group for each list in it. What is
    no tensor in a parameter's entry comes back as it was saved. `places` says where `params`
    stands among each group's keys. Without it, that key stays where it is.
    """
    groups, state = optimizer.param_groups, optimizer.state
    own_groups: list[Any] = []
    entries: dict[Any, Any] = {}  # The saved ones, by parameter.

    def before(_: object, saved: dict[str, Any]) -> dict[str, Any]:
        if parameters is not None:
            del groups[len(parameters) :]
            groups.extend({"params": []} for _ in parameters[len(groups) :])
            for group, members in zip(groups, parameters, strict=True):
                group["params"][:] = members
        own_groups[:] = groups
        keys = (key for group in saved["param_groups"] for key in group["params"])
        shielded = dict(saved["state"])
        entries.clear()
        for key, parameter in zip(keys, parameters_of(optimizer), strict=False):
            if key in shielded:
                entries[parameter], shielded[key] = shielded[key], _shielded(shielded[key])
        return saved | {"state": shielded}

    def after(*_: object) -> None:
        for parameter in entries.keys() & optimizer.state.keys():
            optimizer.state[parameter] = _mended(optimizer.state[parameter], entries[parameter])
        at = places or [list(group).index("params") for group in own_groups]
        ordered = map(_in_order, at, optimizer.param_groups)
        pairs = [*zip(own_groups, ordered, strict=True), (state, optimizer.state)]
        for own, loaded in pairs:
            if own is not loaded:
                own.clear()
                own.update(loaded)
        optimizer.param_groups, optimizer.state = groups, state

    with (
        optimizer.register_load_state_dict_pre_hook(before),
        optimizer.register_load_state_dict_post_hook(after, prepend=True),
    ):
        yield


def _in_order(place: int, loaded: dict[str, Any]) -> dict[str, Any]:
    """A `state_dict` lists a group's parameters last, wherever the program has put them."""
    keys = [key for key in loaded if key != "params"]
    keys.insert(place, "params")
    return {key: loaded[key] for key in keys}


@dataclass(frozen=True)
class _Shield:
    value: Any


def _shielded(value: Any) -> Any:
    """To reach the tensors, torch rebuilds each iterable as `type(value)(items)`, even a text."""
    if isinstance(value, dict):
        return {key: _shielded(item) for key, item in value.items()}
    if type(value) in (list, tuple, deque):
        return type(value)(map(_shielded, value))
    return _Shield(value) if isinstance(value, Iterable) and not is_tensor(value) else value


def _mended(loaded: Any, saved: Any) -> Any:
    """Takes the shields off, and gives back each mapping's class and each deque's `maxlen`."""
    if isinstance(loaded, _Shield):
        return loaded.value
    if isinstance(loaded, dict):
        was = saved if isinstance(saved, dict) else loaded
        mended = copy.copy(was)
        mended.clear()
        for key, item in loaded.items():
            mended[key] = _mended(item, was.get(key))
        return mended
    if type(loaded) in (list, tuple, deque):
        # The optimizer's `__setstate__` may have changed it.
        was = saved if type(saved) is type(loaded) and len(saved) == len(loaded) else loaded
        items = map(_mended, loaded, was)
        return deque(items, was.maxlen) if type(was) is deque else type(was)(items)
    return loaded


def lay_out_like_parameters(optimizer: Any) -> None:
    """Gives each tensor of the optimizer's state the strides of its parameter.

    Fused kernels assume that, and a snapshot of version 1 does not record strides.
    """
    for parameter, values in optimizer.state.items():
        if is_tensor(parameter) and not parameter.is_contiguous():
            for key, value in values.items():
                if is_tensor(value) and not is_sparse(value) and value.shape == parameter.shape:
                    like = imported_torch().empty_like(parameter, dtype=value.dtype)
                    values[key] = like.copy_(value)
