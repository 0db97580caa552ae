"""What a worker tells its agent when its program returns or raises."""

import os
import sys
import traceback
from contextlib import suppress
from typing import NoReturn

from samestep.core.errors import Exit, UsageError
from samestep.core.messages.workers import Crashing, PassFailed
from samestep.system import audit
from samestep.worker.leaving.signals import Stopped
from samestep.worker.self_check import StateChanged
from samestep.worker.session import is_success, session
from samestep.worker.start.environment import started_as
from samestep.worker.start.unported import explained

_LONGEST_TEXT = 20_000
# A note on the error of a program that cannot begin after the last step, as with `next`.
NEEDS_A_STEP = "This worker began after the job's last step, so the job goes back to run that again"


def end_program(error: BaseException | None) -> None:
    """Call it last of all, with the exception that the program did not catch, if any."""
    link = session()
    if is_success(error):
        try:
            # The program may not have used the job in a `with`, which does this too.
            link.on_end(error)
        except BaseException as later:
            error = later
    link.note_ending(on=False)
    if error is None:
        return
    if is_success(error) or not isinstance(error, Exception | SystemExit):
        raise error
    if NEEDS_A_STEP in getattr(error, "__notes__", ()):
        link.tell(PassFailed())
    if link.open:
        _fail(_crash_report(explained(error) if link.state is None else error))
    if isinstance(error, SystemExit) or link.forked:
        raise error
    _fail(None)  # The job has ended, and the agent prints why, once.


def go_back_a_step() -> NoReturn:
    go_back(f"{NEEDS_A_STEP}. A fork cannot at its first step, so do not skip the loop")


def go_back(why: str) -> NoReturn:
    """None of the program's code runs any more, since a `finally` may save the state too."""
    session().tell(PassFailed())
    _fail(Crashing(why, None))


def be_replaced(why: str) -> NoReturn:
    """Likewise, but the next worker begins at the same step."""
    _fail(Crashing(why, None))


def hear_refusals() -> None:
    """Each ends the job at once, since the program could catch the error that it would get."""
    audit.listen([audit.REFUSAL], lambda _, why: _fail(_crash_report(UsageError(*why))))


def _crash_report(error: BaseException) -> Crashing:
    if isinstance(error, Stopped):
        return Crashing(error.reason, Exit.STOPPED)
    if isinstance(error, SystemExit):
        return Crashing(_sendable([f"the program called sys.exit({error.code!r})"]), Exit.FAILED)
    if isinstance(error, StateChanged):
        return Crashing(_sendable([str(error)]), Exit.NOT_REPRODUCIBLE)
    frames, script = error.__traceback__, started_as()[0][0]
    while frames and frames.tb_next and frames.tb_frame.f_code.co_filename != script:
        frames = frames.tb_next
    trace = _sendable(traceback.format_exception(type(error), error, frames))
    if isinstance(error, UsageError):
        return Crashing(_sendable([str(error)]), Exit.USAGE, trace)
    return Crashing(_sendable(traceback.format_exception_only(error)), None, trace)


def _fail(report: Crashing | None) -> NoReturn:
    if report is not None:
        try:
            session().tell(report)  # The agent prints it, unless it has printed the same error.
        except OSError:
            print(report.traceback or report.detail, file=sys.stderr)
    with suppress(OSError, ValueError):
        sys.stdout.flush()
    os._exit(Exit.FAILED)  # A thread that the program left running must not delay the recovery.


def _sendable(lines: list[str]) -> str:
    """Valid UTF-8 that is short enough for the ledger. A long text loses its middle."""
    text = "".join(lines).rstrip().encode(errors="replace").decode()
    half = _LONGEST_TEXT // 2
    return text if len(text) <= _LONGEST_TEXT else f"{text[:half]}\n[...]\n{text[-half:]}"
