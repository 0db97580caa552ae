"""Finds a copy of the model that the loop keeps in a plain variable, for the code after the loop.

An average of the weights, or the best ones so far, has no effect on any step. So no proof can see
that a restore lost it, and the program would export another model. Such a variable has its value
from before the loop, is read after it, and comes to hold arrays that are shaped like the state's.
"""

import dis
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import dropwhile, pairwise
from types import FrameType
from typing import Any

from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.worker.own_code import is_own
from samestep.worker.state_digest import array_digest
from samestep.worker.state_tree import array_of, is_array

_MOST_ITEMS = 10_000
_MISSING = object()
_SCOPES = "FAST", "NAME", "GLOBAL", "DEREF"


class ModelCopies:
    """Make it while the program's `for` waits for its first step."""

    def __init__(
        self, state: dict[str, NDArray[Any]], is_saved: Callable[[NDArray[Any]], bool]
    ) -> None:
        self._shapes = {array.shape for array in state.values() if array.size > 1}
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        self._frame = next((each for each in frames if is_own(each.f_code)), None)
        paths = _read_after_loop(self._frame) if self._frame and self._shapes else ()
        values = {path: self._value(path) for path in paths}
        self._lengths = {path: len(x) for path, x in values.items() if isinstance(x, list)}
        self._first = {
            path: {array_digest(array) for array in self._arrays(path) if not is_saved(array)}
            for path, value in values.items()
            if value is not _MISSING
        }

    def first_changed(self, is_saved: Callable[[NDArray[Any]], bool]) -> str | None:
        """A variable that has come to hold such an array, which the state does not."""
        for path, first in self._first.items():
            outside = (array for array in self._arrays(path) if not is_saved(array))
            if any(array_digest(array) not in first for array in outside):
                return ".".join(path)
        return None

    def _value(self, path: tuple[str, ...]) -> Any:
        assert self._frame is not None
        name, *attributes = path
        value = self._frame.f_locals.get(name, self._frame.f_globals.get(name, _MISSING))
        for attribute in attributes:
            value = getattr(value, "__dict__", {}).get(attribute, _MISSING)
        return value

    def _arrays(self, path: tuple[str, ...]) -> Iterator[NDArray[Any]]:
        """A list that grows, or a dict by step, is a record of training and no model."""
        value = self._value(path)
        items = [value]
        if isinstance(value, dict):
            items = [item for key, item in value.items() if isinstance(key, str)]
        elif isinstance(value, list) and self._lengths.get(path, len(value)) == len(value):
            items = value
        for item in items[:_MOST_ITEMS]:
            if is_array(item) and tuple(item.shape) in self._shapes:
                with suppress(UsageError):
                    yield array_of(item, "")


def _read_after_loop(frame: FrameType) -> set[tuple[str, ...]]:
    """The variables, and their attributes, that the code after the frame's `for` reads first."""
    code = list(dis.get_instructions(frame.f_code))
    waiting = next((each for each in reversed(code) if each.offset <= frame.f_lasti), None)
    if waiting is None or waiting.opname != "FOR_ITER":
        return set()
    read: set[tuple[str, ...]] = set()
    assigned = _always_assigned([x for x in code if waiting.offset < x.offset < waiting.argval])
    for this, following in pairwise(dropwhile(lambda each: each.offset < waiting.argval, code)):
        for verb, name in _accesses(this):
            if verb == "STORE":
                assigned.add(name)
            elif name not in assigned:
                read.add((name,))
                read.update([(name, following.argval)] * (following.opname == "LOAD_ATTR"))
    return read


def _always_assigned(body: list[dis.Instruction]) -> set[str]:
    """The variables that each pass sets before it reads them, so that they carry nothing over."""
    first_verbs: dict[str, str] = {}
    skippable_until = 0
    for each in body:
        for verb, name in _accesses(each):
            if verb == "LOAD" or each.offset >= skippable_until:
                first_verbs.setdefault(name, verb)
        if each.opcode in dis.hasjrel:
            skippable_until = max(skippable_until, each.argval)
    return {name for name, verb in first_verbs.items() if verb == "STORE"}


def _accesses(instruction: dis.Instruction) -> Iterator[tuple[str, str]]:
    """Each LOAD or STORE of a variable. Python 3.13 joins two neighbours into one instruction."""
    if any(scope in instruction.opname for scope in _SCOPES):
        names = instruction.argval
        verbs = [word for word in instruction.opname.split("_") if word in ("LOAD", "STORE")]
        yield from zip(verbs, names if isinstance(names, tuple) else (names,), strict=False)
