"""Tells that a variable of the running code has changed for the first time.

Searches grow ever more seldom, and a rank is no keeper until one has named its data.
This only calls for a search, which then decides. See journal/keepers.md.
"""

from collections import defaultdict, deque
from contextlib import suppress
from itertools import islice
from types import CodeType
from typing import Any

import numpy as np

from samestep.state.outside.frames import running_frames
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts.running import variables
from samestep.system.own_code import is_own

_MOST_ITEMS = 64
_SIZED: tuple[Any, ...] = dict, list, set, deque, str, bytes
_address = object.__hash__  # `id` would call the audit hooks, which are Python code.


class Glance:
    def __init__(self) -> None:
        # By code and then by name, since each hash of a code object reads all of it.
        self._marks: dict[CodeType, dict[str, Any]] = {}
        self._told: dict[CodeType, set[str]] = defaultdict(set)

    def sees_news(self) -> bool:
        """Call it while the loop waits for a step. Each variable tells once."""
        before, self._marks, has_news = self._marks, {}, False
        for frame in running_frames():
            if is_own(code := frame.f_code):
                with suppress(CannotSave, RuntimeError):  # Another thread may be changing a dict.
                    found = variables(frame)
                    marks = {name: _mark(found[name]) for name in found.keys() - self._told[code]}
                    self._marks.setdefault(code, {}).update(marks)
        for code, marks in self._marks.items() if any(before.values()) else ():
            last = before.get(code, {})
            if news := {name for name, mark in marks.items() if last.get(name) != mark}:
                self._told[code] |= news
                has_news = True
        return has_news


def _mark(value: Any) -> list[Any]:
    """Of the value, and of its first items or attributes. It keeps none of them alive."""
    if type(value) is np.ndarray and value.size <= _MOST_ITEMS and value.flags.owndata:
        return [value.tobytes()]
    table = value if is_a(value, dict) else attributes_of(value)
    inner = value if type(value) is list else dict.values(table) if is_a(table, dict) else ()
    return [_outline(value), *map(_outline, islice(inner, _MOST_ITEMS))]


def _outline(value: Any) -> Any:
    if (kind := type(value)) in _SIZED:
        return _address(value), len(value)
    if issubclass(kind, np.number):
        return value.tobytes()
    return value if kind is int or kind is float else _address(value)
