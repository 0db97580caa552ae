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

from samestep.state.outside.waits import is_gathering
from samestep.worker.leaving.cycles import LoopLines
from samestep.worker.leaving.statements import (
    calls_next,
    enters_handler,
    instruction,
    is_a_prompts,
    is_lazy,
    is_program,
    loops_around,
    may_repeat,
)
from samestep.worker.leaving.tracing import Tracing


class Departure:
    """Make it inside `join`. It calls `on_left` with the exception, or else with None.

    A call such as `any` may drive the loop. When that returns, the program may be done with the
    loop or may yet ask for a step, so `on_doubt` is called. So it is at a line that may lie either
    in the loop or after it.
    """

    def __init__(
        self, on_left: Callable[[BaseException | None], None], on_doubt: Callable[[], None]
    ) -> None:
        self._on_left, self._on_doubt = on_left, on_doubt
        self._joined_at = [(frame.f_code, line) for frame, line in walk_stack(sys._getframe())]
        self._tracing = Tracing(self._event)
        self._lines = range(0)  # The traced frame is in the loop while it is on one of these.
        self._doubtful = range(0)  # Those of them that may come after it.
        self._handled: BaseException | None = None  # The loop may lie in an `except` block.
        self._raised: BaseException | None = None
        self._unwinding: FrameType | None = None
        self._calls: dict[FrameType, int] = {}  # Where each frame was when the step was asked for.
        self._driver: tuple[FrameType, range] | None = None  # With its comprehension's lines.

    @property
    def is_blind(self) -> bool:
        """Whether the loop's statement may have been left unseen."""
        return bool(self._lines) and not self._calls and self._tracing.was_displaced

    def pass_begins(self, caller: FrameType, *, will_drop: bool) -> None:
        """`will_drop` means that `dropped` is sure to be called when the loop is left."""
        self._handled = sys.exception()
        if will_drop:
            return
        frames = list(self._frames_since_join(caller))
        loops = [(frame, loop) for frame in frames for loop in self._loops_in(frame)]
        holder = loops[0][0] if any(loop.body for _, loop in loops) else None
        if holder is not None and is_a_prompts(holder.f_code) and not self._has_joined(holder):
            # The next statement that is typed may ask for more steps.
            whole, _, doubtful = loops[0][1]
            sure = whole[: len(whole) - len(doubtful)]
            self._calls, self._driver = {holder: holder.f_lasti}, (holder, sure)
            self._tracing.add(holder, opcodes=False)
            return
        if holder is not None:
            self._lines, _, self._doubtful = loops[0][1]
            self._tracing.add(holder, opcodes=False)
            if not is_lazy(holder):
                return
        stack = (frame for frame, _ in walk_stack(holder or caller) if frame is not holder)
        self._calls = {frame: frame.f_lasti for frame in stack if is_program(frame.f_code)}
        for frame in self._calls:
            self._tracing.add(frame, opcodes=False)
        drivers = [frame for frame in frames if frame in self._calls and not is_lazy(frame)]
        if drivers and not calls_next(driver := drivers[-1]):
            is_inlined = instruction(driver) == "FOR_ITER" and loops_around(driver)
            self._driver = driver, loops_around(driver)[-1].whole if is_inlined else range(0)
            self._tracing.add(driver, opcodes=not is_inlined)

    def dropped(self, caller: FrameType) -> None:
        """The program has let go of the loop. What its frames do next shows why."""
        raised = self._raised
        self.stop()
        self._raised = raised
        for frame, _ in walk_stack(caller):
            self._tracing.add(frame, opcodes=True)

    def stop(self) -> None:
        self._tracing.stop()
        self._raised, self._unwinding, self._driver = None, None, None
        self._lines, self._doubtful, self._calls = range(0), range(0), {}

    def _frames_since_join(self, caller: FrameType) -> Iterator[FrameType]:
        """The outermost first. They end at a library's loop, whose end cannot be seen."""
        for frame, _ in reversed(list(walk_stack(caller))):
            code = frame.f_code
            if not (self._has_joined(frame) or is_program(code)) and may_repeat(
                code, frame.f_lasti
            ):
                return
            if self._is_mapped(frame):
                return
            yield frame

    def _is_mapped(self, frame: FrameType) -> bool:
        """Whether a loop in C calls it, as in `list(map(epoch, ...))`."""
        if not is_program(frame.f_code) or self._has_joined(frame) or is_lazy(frame):
            return False
        return frame.f_back is not None and is_gathering(frame.f_back)

    def _has_joined(self, frame: FrameType) -> bool:
        return any(code is frame.f_code for code, _ in self._joined_at)

    def _loops_in(self, frame: FrameType) -> list[LoopLines]:
        """Those that began after `join`."""
        joins = [line for code, line in self._joined_at if code is frame.f_code]
        return [x for x in loops_around(frame) if not any(n in (x.body or x.whole) for n in joins)]

    def _event(self, frame: FrameType, event: str, argument: Any) -> None:
        if frame in self._calls:
            in_call = event == "exception" and frame.f_lasti == self._calls.get(frame)
            if in_call and not isinstance(argument[1], StopIteration | GeneratorExit):
                self._left(frame, argument[1])
            elif self._driver and self._driver[0] is frame and event != "exception":
                is_past = event == "return" or frame.f_lineno not in self._driver[1]
                if is_past:
                    self._driver = None
                    self._tracing.add(frame, opcodes=False)
                    self._on_doubt()
        elif event == "exception":
            self._raised = None if isinstance(argument[1], GeneratorExit) else argument[1]
        elif event == "return":
            last = instruction(frame)
            if last.startswith("RETURN"):
                self._left(frame, None)
            elif self._raised is not None and last not in ("YIELD_VALUE", "RESUME"):
                self._left(frame, self._raised)
        elif frame.f_lineno in self._doubtful:
            self._doubtful = range(0)
            self._on_doubt()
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
