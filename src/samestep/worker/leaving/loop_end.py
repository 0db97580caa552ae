"""Decides what it means that the program has left its loop before the last step.

Only a pass that it left on purpose ends the job: by `break`, `return` or `sys.exit(0)`, with no
signal before. The program then waits at that place until the job has ended, as it does after the
last step. Anything else is a failure, even if the program catches it, and its state is not saved.
"""

import sys
from collections.abc import Generator
from types import FrameType
from typing import Any, ClassVar, TypeVar

from samestep.core.errors import UsageError
from samestep.state.digest import digests
from samestep.worker.ending import NEEDS_A_STEP, end_program
from samestep.worker.leaving.departure import Departure
from samestep.worker.leaving.signals import Signals, Stopped
from samestep.worker.loop import Loop, second_loop
from samestep.worker.seen import seen
from samestep.worker.session import Session, is_success

Item = TypeVar("Item")


class LoopEnd:
    """Make it inside `join`."""

    current: ClassVar["LoopEnd"]

    def __init__(self, session: Session, loop: Loop) -> None:
        self.in_with = False  # Whether the job's `with` will pass on a `SystemExit`.
        self._session, self._loop = session, loop
        self._departure, self._signals = Departure(self.leave, self._may_have_left), Signals()
        self._steps: Generator[Any, None, None] | None = None
        self._left_early = False
        self._at_doubt: dict[str, int] | None = None  # The state where the loop may have ended.
        LoopEnd.current, session.on_end = self, self.end

    def next(self, steps: Generator[Item, None, None], *, will_drop: bool) -> Item:
        """The program asks for a step. `will_drop` means that `dropped` follows a `break`."""
        self._departure.stop()
        self._at_doubt = None
        if self._left_early or self._steps not in (None, steps):
            if self._loop.failure is not None and self._session.launched:
                end_program(self._loop.failure)  # A program that tries again might never give up.
            raise second_loop() from self._loop.failure
        is_first, self._steps = self._steps is None, steps
        self._signals.pass_ended()
        try:
            item = next(steps)
        except StopIteration as end:
            if is_first and seen.steps:
                end.add_note(NEEDS_A_STEP)
            self._signals.loop_ended(stopped=False)
            raise
        except BaseException as error:
            self.leave(error)
            raise
        # With neither a `with` nor a launcher, only a trace can see the code of a `sys.exit`.
        hears_exit = self.in_with or self._session.launched
        self._departure.pass_begins(sys._getframe(1), will_drop=will_drop and hears_exit)
        return item

    def dropped(self, steps: object, caller: FrameType) -> None:
        in_pass = steps is self._steps and self._loop.in_pass
        if in_pass and self._session.open and not sys.is_finalizing():
            self._departure.dropped(caller)

    def leave(self, error: BaseException | None) -> None:
        """The program has left its loop by `error`, or else by none. Only the first call counts."""
        was_blind = error is None and self._departure.is_blind
        self._departure.stop()
        loop, session = self._loop, self._session
        if self._left_early or session.forked:
            return
        if self._steps is not None and not loop.over:
            self._left_early = True
            self._steps.close()
        stop = self._signals.stop(exits=error is not None)
        self._signals.loop_ended(stopped=not session.open)
        if loop.over or not session.open:
            return
        if isinstance(error, KeyboardInterrupt):
            loop.give_up(Stopped.by_ctrl_c())
        elif not is_success(error):
            assert error is not None
            loop.give_up(error)
        elif failure := loop.failure or (self._left_early and (stop or self._doubt(was_blind))):
            loop.give_up(failure)
            raise failure
        else:
            loop.finish()

    def end(self, error: BaseException | None) -> None:
        """The program is done with the job. Raises what it has caught, if the job has not ended."""
        if isinstance(error, GeneratorExit):  # The job's `with` is in a generator, which is closed.
            return
        self.leave(error)
        if is_success(error) and self._session.open and self._loop.failure is not None:
            raise self._loop.failure

    def _digests(self) -> dict[str, int]:
        assert self._session.state is not None
        return digests(self._session.state.values)

    def _may_have_left(self) -> None:
        if not self._session.forked:
            self._at_doubt = self._digests()

    def _doubt(self, was_blind: bool) -> UsageError | None:
        """The refusal, if the state may hold changes from after the loop."""
        if was_blind:
            why = "a debugger took over the tracing of its last pass. Run the same command again"
        elif self._at_doubt is not None and self._at_doubt != self._digests():
            why = (
                "`state` changed after the call that took the last step had returned, or at the "
                "end of a `while True` whose source is not at hand. Drive the loop by a `for` "
                "statement, or make that change after the job's `with`"
            )
        else:
            return None
        return UsageError(f"samestep cannot tell where the program left its loop, since {why}")
