"""Notes whether the program's own code reads its rank before the loop. It may then have kept it."""

import os
import sys
from traceback import walk_stack
from typing import Any

from samestep.system.own_code import is_own

_ENVIRON: Any = type(os.environ)
_PASSING_ON = "os", "collections.abc"
_plain_get = _ENVIRON.__getitem__
_read: list[int] = []


def watch() -> None:
    rank = int(os.environ.get("RANK", "0"))

    def get(environment: Any, name: Any) -> Any:
        if name == "RANK":
            note(rank)
        return _plain_get(environment, name)

    _ENVIRON.__getitem__ = get


def note(rank: int) -> int:
    """The caller is about to give this rank to its own caller."""
    if _ENVIRON.__getitem__ is not _plain_get:
        callers = (frame for frame, _ in walk_stack(sys._getframe(1).f_back))
        outer = (x for x in callers if x.f_globals.get("__name__") not in _PASSING_ON)
        if (caller := next(outer, None)) and is_own(caller.f_code):
            _read[:] = [rank]
    return rank


def as_read() -> int | None:
    return next(iter(_read), None)


def stop() -> None:
    _ENVIRON.__getitem__ = _plain_get
