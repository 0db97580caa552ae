"""Notes whether the program's own code reads RANK before `join`. It may then have kept it."""

import os
import sys
from traceback import walk_stack
from typing import Any

from samestep.system.own_code import is_own

_ENVIRON: Any = type(os.environ)
_plain_get = _ENVIRON.__getitem__
_read: list[int] = []


def watch() -> None:
    rank = int(os.environ.get("RANK", "0"))

    def get(environment: Any, name: Any) -> Any:
        if name == "RANK":
            callers = (frame for frame, _ in walk_stack(sys._getframe(1)))
            outer = (
                x for x in callers if x.f_globals.get("__name__") not in ("os", "collections.abc")
            )
            if (caller := next(outer, None)) and is_own(caller.f_code):
                _read[:] = [rank]
        return _plain_get(environment, name)

    _ENVIRON.__getitem__ = get


def as_read() -> int | None:
    """Ends the watch."""
    _ENVIRON.__getitem__ = _plain_get
    return next(iter(_read), None)
