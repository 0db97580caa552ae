"""One audit hook for all listeners, since each hook slows every `id()` and cannot be removed.

This module imports only the standard library.
"""

import sys
from collections.abc import Callable, Iterable
from typing import Any

NATIVE_WRITE = "samestep.native_write"  # With each argument of a library's writer of weights.
REFUSAL = "samestep.refusal"  # With the reason, from a callback whose exceptions are dropped.
Listener = Callable[[str, tuple[Any, ...]], None]
_listeners: dict[str, list[Listener]] = {}


def listen(events: Iterable[str], listener: Listener) -> None:
    """The first to listen is the last to hear, just before the audited call."""
    if not _listeners:
        sys.addaudithook(_hook)
    for event in events:
        _listeners[event] = [listener, *_listeners.get(event, ())]


def _hook(event: str, arguments: tuple[Any, ...]) -> None:
    if _listeners and event in _listeners:  # It is None while Python shuts down.
        for listener in _listeners[event]:
            listener(event, arguments)
