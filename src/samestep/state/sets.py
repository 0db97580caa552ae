"""Gives each set of the state an order that depends on its members alone.

Python's order also depends on a set's history, and `pop` on a hidden position. No snapshot can hold
those, so every worker forgets them at the same moments: after each pass, and after a restore.
"""

from collections import deque
from collections.abc import Iterable
from typing import Any

from samestep.state.tensors import is_module, is_optimizer
from samestep.state.tree import CONTAINERS, in_one_order, is_stateful, items_of

_LEAVES = {int, float, str, bool, bytes, type(None)}


def settle_sets(values: dict[Any, Any]) -> None:
    objects: list[Any] = []
    for holder, key in _sets_in(values, objects):
        _settle(holder, key)
    for each in objects:  # The list grows.
        # An object's other sets are its own business. A thread may be using them.
        if own := _sets_in(getattr(each, "__dict__", {}), objects):
            saved = [holder[key] for holder, key in _sets_in(each.state_dict(), [])]
            for holder, key in own:
                if holder[key] in saved:
                    _settle(holder, key)


def _sets_in(value: Any, objects: list[Any]) -> list[tuple[Any, Any]]:
    """The container and key of each set. It adds the objects that it meets to `objects`."""
    found, todo, seen = [], [value] if type(value) in CONTAINERS else [], {id(value)}
    for holder in todo:
        if set(map(type, holder.values() if isinstance(holder, dict) else holder)) <= _LEAVES:
            continue
        for key, item in items_of(holder):
            if type(item) in (set, frozenset):
                found.append((holder, key))
            elif type(item) in CONTAINERS and id(item) not in seen:
                seen.add(id(item))
                todo.append(item)
            elif is_stateful(item) and not (is_module(item) or is_optimizer(item)):
                objects += [] if any(item is each for each in objects) else [item]
    return found


def _settle(holder: Any, key: Any) -> None:
    members = holder[key]
    ordered = _ordered(members)
    if type(members) is set:
        members.clear()
        members.add(0)
        members.pop()  # This resets the position, which `clear` does not.
        members.clear()
        members.update(ordered)
    elif isinstance(holder, dict | list | deque):
        holder[key] = frozenset(ordered)


def _ordered(members: Iterable[Any]) -> list[Any]:
    if set(map(type, members)) in ({int}, {str}):  # Far quicker than by their text.
        return sorted(members)
    return in_one_order(members)
