"""Finds the moment at which the program leaves its loop, and the exception that made it leave.

Python tells an iterator neither. It only drops it, for a `break` and an exception alike, and not
even that if a variable holds a wrapper. So the program's frames are traced, as a debugger would:
for a few instructions after the drop, and through each pass if the drop may never come. An error
raised here appears in the program, at the place where it left the loop. See journal/loop-end.md.
"""

import sys
from collections.abc import Callable, Iterator
from traceback import walk_stack
from types import FrameType
from typing import Any

from samestep.system.own_code import is_own
from samestep.worker.leaving.statements import (
    LoopLines,
    enters_handler,
    instruction,
    loops_around,
    may_repeat,
)

# A frame's own trace function is called only while there is a global one. This one does nothing,
# and is no Python function, which would slow every call and be seen by `torch.compile`.
_TRACE_NOTHING: Any = ().__init__  # type: ignore[misc]


class Departure:
    """Make it inside `join`. It calls `on_left` with the exception, or else with None."""

    def __init__(self, on_left: Callable[[BaseException | None], None]) -> None:
        self._on_left = on_left
        self._joined_at = [(frame.f_code, line) for frame, line in walk_stack(sys._getframe())]
        self._traced: dict[FrameType, tuple[Any, bool]] = {}  # With their own trace settings.
        self._other_tracer: Any = None
        self._lines = range(0)  # The traced frame is in the loop while it is on one of these.
        self._handled: BaseException | None = None  # The loop may lie in an `except` block.
        self._raised: BaseException | None = None
        self._unwinding: FrameType | None = None
        self._calls: dict[FrameType, int] = {}  # Where each frame was when the step was asked for.

    def pass_begins(self, caller: FrameType, *, will_drop: bool) -> None:
        """`will_drop` means that `dropped` is sure to be called when the loop is left."""
        self._handled = sys.exception()
        if will_drop or sys.gettrace() is not None:  # A debugger must go on working in the pass.
            return
        loops = list(self._loops_since_join(caller))
        if any(loop.body for _, loop in loops):
            frame, outermost = loops[0]
            self._trace([frame], outermost.whole)
            return
        # A call drives the loop, such as `any`. If that returns, another may yet ask for a step.
        self._calls = {x: x.f_lasti for x, _ in walk_stack(caller) if is_own(x.f_code)}
        if self._calls:
            self._trace(list(self._calls), range(sys.maxsize))

    def dropped(self, caller: FrameType) -> None:
        """The program has let go of the loop. What its frames do next shows why."""
        raised = self._raised
        self.stop()
        self._raised = raised
        self._trace([frame for frame, _ in walk_stack(caller)], range(0))

    def stop(self) -> None:
        if self._traced:
            for frame, (function, opcodes) in self._traced.items():
                if frame.f_trace == self._event:
                    frame.f_trace, frame.f_trace_opcodes = function, opcodes
            self._traced, self._raised, self._unwinding, self._calls = {}, None, None, {}
            if sys.gettrace() is _TRACE_NOTHING:
                sys.settrace(self._other_tracer)

    def _loops_since_join(self, caller: FrameType) -> Iterator[tuple[FrameType, LoopLines]]:
        """The outermost first. They end at a library's loop, whose end cannot be seen."""
        for frame, _ in reversed(list(walk_stack(caller))):
            code = frame.f_code
            joins = [line for each, line in self._joined_at if each is code]
            if not (joins or is_own(code)) and may_repeat(code, frame.f_lasti):
                return
            for loop in loops_around(frame):
                if not any(line in (loop.body or loop.whole) for line in joins):
                    yield frame, loop

    def _trace(self, frames: list[FrameType], lines: range) -> None:
        self._lines, self._other_tracer = lines, sys.gettrace()
        for frame in frames:
            self._traced[frame] = frame.f_trace, frame.f_trace_opcodes
            frame.f_trace, frame.f_trace_opcodes = self._event, not lines
        sys.settrace(_TRACE_NOTHING)

    def _event(self, frame: FrameType, event: str, argument: Any) -> None:
        if self._calls:
            in_call = event == "exception" and frame.f_lasti == self._calls.get(frame)
            if in_call and not isinstance(argument[1], StopIteration | GeneratorExit):
                self._left(frame, argument[1])
        elif event == "exception":
            self._raised = None if isinstance(argument[1], GeneratorExit) else argument[1]
        elif event == "return":
            last = instruction(frame)
            if last.startswith("RETURN"):
                self._left(frame, None)
            elif self._raised is not None and last not in ("YIELD_VALUE", "RESUME"):
                self._left(frame, self._raised)
        elif frame.f_lineno in self._lines or (self._lines and frame.f_lineno is None):
            pass
        elif enters_handler(frame):  # The exception can be read only after this instruction.
            self._unwinding, frame.f_trace_opcodes = frame, True
        elif isinstance(error := sys.exception(), GeneratorExit):
            frame.f_trace = None  # A wrapper is being closed. The frames that use it know why.
        elif error is not None and error is not self._handled:
            self._left(frame, error)
        elif frame is not self._unwinding:
            self._left(frame, None)

    def _left(self, frame: FrameType, error: BaseException | None) -> None:
        self.stop()
        try:
            self._on_left(error)
        finally:
            # Before 3.13, Python now sets the frame's variables from this dict, if it has been
            # read. A search for data outside `state` empties it, so fill it again.
            _ = frame.f_locals
