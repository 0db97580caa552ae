"""Gives each set of the state an order that depends on its members alone.

Python's order also depends on a set's history, and `pop` on a hidden position. No snapshot can hold
those, so every worker forgets them at the same moments: after each pass, and after a restore.
"""

from collections import deque
from collections.abc import Iterable
from itertools import chain
from typing import Any

from samestep.state.outside.kinds import has_state_dict
from samestep.state.tensors import is_module, is_optimizer
from samestep.state.tree import CONTAINERS, in_one_order, items_of

_LEAVES = {int, float, str, bool, bytes, type(None)}
_SETS = set, frozenset


def settle_sets(values: dict[Any, Any]) -> list[Any]:
    """Returns the objects with a `state_dict` that it has met on its way."""
    objects: list[Any] = []
    for holder, key in _sets_in(values, objects):
        _settle(holder, key)
    for each in objects:  # The list grows.
        if is_module(each) or is_optimizer(each):
            continue
        # An object's other sets are its own business. A thread may be using them.
        if own := _sets_in(getattr(each, "__dict__", {}), objects):
            saved = [holder[key] for holder, key in _sets_in(each.state_dict(), [])]
            for holder, key in own:
                if holder[key] in saved:
                    _settle(holder, key)
    return objects


def _sets_in(value: Any, objects: list[Any]) -> list[tuple[Any, Any]]:
    """The container and key of each set. It adds the objects that it meets to `objects`."""
    found, level, seen = [], [value] if type(value) in CONTAINERS else [], {id(value)}
    while level:
        # A replay buffer has many small containers, so each level's types are first seen in bulk.
        items = list(chain.from_iterable(x.values() if isinstance(x, dict) else x for x in level))
        kinds = set(map(type, items)) - _LEAVES
        if not kinds.isdisjoint(_SETS):
            found += [(x, key) for x in level for key, item in items_of(x) if type(item) in _SETS]
        for kind in kinds - CONTAINERS:
            if has_state_dict(kind):
                known = set(map(id, objects))
                objects += {
                    id(x): x for x in items if type(x) is kind and id(x) not in known
                }.values()
        inner = [x for x in items if type(x) in CONTAINERS] if kinds & CONTAINERS else []
        # A container may hold itself, but not through tuples alone.
        level = [x for x in inner if type(x) is tuple or id(x) not in seen]
        seen.update(id(x) for x in level if type(x) is not tuple)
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
