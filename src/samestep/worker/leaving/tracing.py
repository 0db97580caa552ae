"""Traces a few frames, while a debugger or a coverage tool goes on getting its own events."""

import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

# A frame's own trace function is called only while there is a global one. This one does nothing,
# and is no Python function, which would slow every call and be seen by `torch.compile`.
_TRACE_NOTHING: Any = ().__init__  # type: ignore[misc]


class Tracing:
    def __init__(self, on_event: Callable[[FrameType, str, Any], None]) -> None:
        self._on_event = on_event
        self._frames: dict[FrameType, tuple[Any, bool]] = {}  # With their own trace settings.
        self._ours: Any = None
        self._other: Any = None

    @property
    def was_displaced(self) -> bool:
        """A debugger does that when it attaches or leaves."""
        is_lost = sys.gettrace() is not self._ours
        return any(is_lost or frame.f_trace != self._event for frame in self._frames)

    def add(self, frame: FrameType, *, opcodes: bool) -> None:
        if frame not in self._frames:
            self._frames[frame] = frame.f_trace, frame.f_trace_opcodes
        frame.f_trace, frame.f_trace_opcodes = self._event, opcodes
        self._take_over()

    def stop(self) -> None:
        if self._frames:
            for frame, (function, opcodes) in self._frames.items():
                if frame.f_trace == self._event:
                    frame.f_trace, frame.f_trace_opcodes = function, opcodes
            self._frames = {}
            if sys.gettrace() is self._ours:
                sys.settrace(self._other)
            self._ours = None

    def _take_over(self) -> None:
        if (current := sys.gettrace()) is None or current is not self._ours:
            self._other, self._ours = current, _TRACE_NOTHING if current is None else self._call
        sys.settrace(self._ours)

    def _call(self, frame: FrameType, event: str, argument: Any) -> Any:
        function = self._other(frame, event, argument)
        self._take_over()  # A tracer that is written in C puts itself back at each call.
        if frame in self._frames:  # A generator goes on.
            self._frames[frame] = function, self._frames[frame][1]
            return self._event
        return function

    def _event(self, frame: FrameType, event: str, argument: Any) -> None:
        function, opcodes = self._frames.get(frame, (None, False))
        if self._other is not None and function is not None and (opcodes or event != "opcode"):
            self._frames[frame] = function(frame, event, argument) or function, opcodes
            frame.f_trace = self._event
            self._take_over()
        self._on_event(frame, event, argument)
