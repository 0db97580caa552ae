"""Hears of calls that Python's audit hook does not report, without importing their libraries.

This module imports only the standard library.
"""

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import wraps
from typing import Any

Watcher = Callable[..., AbstractContextManager[object]]


class Patches:
    def __init__(self) -> None:
        self._waiting: dict[tuple[str, str], Callable[[Any], Any]] = {}  # From old to new.

    def around(self, module: str, name: str, watcher: Watcher) -> None:
        """Each call will run inside `watcher(*arguments)`. A method's name is `Class.method`."""
        self._waiting[module, name] = lambda old: _wrapped(old, watcher, module)

    def instead(self, module: str, name: str, function: object) -> None:
        self._waiting[module, name] = lambda _: function

    def apply(self) -> None:
        """Call whenever a module is loaded. It wraps the functions that exist by now."""
        for module, name in [each for each in list(self._waiting) if each[0] in sys.modules]:
            kind, _, last = name.rpartition(".")
            owner = getattr(sys.modules[module], kind, None) if kind else sys.modules[module]
            if hasattr(owner, last) and (change := self._waiting.pop((module, name), None)):
                setattr(owner, last, change(getattr(owner, last)))


def _wrapped(function: Callable[..., Any], watcher: Watcher, module: str) -> Callable[..., Any]:
    @wraps(function)
    def watched(*arguments: Any, **keywords: Any) -> Any:
        with watcher(*arguments):
            return function(*arguments, **keywords)

    watched.__module__ = module  # Pickle looks for it there.
    return watched
