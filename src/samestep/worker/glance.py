"""Tells that a variable of the running code has changed for the first time.

Searches grow ever more seldom, and a rank is no keeper until one has named its data.
This only calls for a search, which then decides. See journal/keepers.md.
"""

from collections import deque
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


class Glance:
    def __init__(self) -> None:
        self._marks: dict[tuple[CodeType, str], Any] = {}
        self._told: set[tuple[CodeType, str]] = set()

    def sees_news(self) -> bool:
        """Call it while the loop waits for a step. Each variable tells once."""
        before, self._marks = self._marks, {}
        for frame in running_frames():
            if is_own(code := frame.f_code):
                with suppress(CannotSave, RuntimeError):  # Another thread may be changing a dict.
                    found = {(code, name): x for name, x in variables(frame).items()}
                    self._marks |= {key: _mark(found[key]) for key in found.keys() - self._told}
        news = {key for key, mark in self._marks.items() if before and before.get(key) != mark}
        self._told |= news
        return bool(news)


def _mark(value: Any) -> tuple[Any, ...]:
    """Of the value, and of its first items or attributes. It keeps none of them alive."""
    if type(value) is np.ndarray and value.size <= _MOST_ITEMS and value.flags.owndata:
        return (value.tobytes(),)
    table = value if is_a(value, dict) else attributes_of(value)
    inner = value if type(value) is list else dict.values(table) if is_a(table, dict) else ()
    return _outline(value), *map(_outline, islice(inner, _MOST_ITEMS))


def _outline(value: Any) -> Any:
    if (kind := type(value)) in _SIZED:
        return id(value), len(value)
    if is_a(value, np.number):
        return value.tobytes()
    return value if kind is int or kind is float else id(value)
