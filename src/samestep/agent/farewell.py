"""How long a worker that has been told to exit may go on, since it may be writing its own files.

    The worker                                         gets            and while it is at work
    is in a `finally` block, or past the loop          30 deadlines    ten times as long
    ...and in `job.unhurried()`                        any time
    is in `job.unhurried()` in its loop                a deadline      ten times as long
    has only threads or exit handlers left             a grace         ten times as long
    has not heard, since it hangs or is slow           a grace
    is paused                                          a deadline at most

The grace is five seconds. It is a deadline for a worker that has the state, if nothing has failed.
The time starts anew as the program begins to end, leaves `job.unhurried()`, and is through.
"""

import logging

from samestep.agent.process import Process
from samestep.core.messages.workers import Ending, FromWorker, Unhurried
from samestep.protocol.leader.steps.deadlines import SILENT_DEADLINES, Wait
from samestep.protocol.member.worker import Worker
from samestep.system.effort import Efforts, is_paused

log = logging.getLogger(__name__)
GRACE_S = 5.0


class Farewell:
    """Each worker has one from its start, since its program may begin to end before it is told."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._ending: bool | None = None  # Its last `Ending`.
        self._unhurried = 0
        self._is_named = False

    def hear(self, message: FromWorker) -> None:
        if isinstance(message, Ending):
            self._ending = message.on
        elif isinstance(message, Unhurried):
            self._unhurried += 1 if message.on else -1

    def begin(self, now: float, known: Worker | None, deadline_s: float, *, failed: bool) -> None:
        self._wait, self._awake_at, self._told_at = Wait(now), now, now
        self._timed = self._ending  # What `_wait` is for.
        self._deadline_s = max(deadline_s, GRACE_S)
        self._silent_s = max(SILENT_DEADLINES * deadline_s, GRACE_S)
        has_state = known is not None and known.step is not None
        self._grace_s = self._deadline_s if has_state and not failed else GRACE_S
        if known and known.exited:  # Its handlers have had all their time.
            self._ending = None
        elif known and known.finished:
            self._ending = self._ending is not False

    def is_over(self, now: float, efforts: Efforts) -> bool:
        """Whether the worker has exited, or is to be killed. Call it several times a second."""
        is_exempt = self._ending and self._unhurried > 0
        if is_exempt or self._timed != self._ending:
            self._wait, self._timed = Wait(now), self._ending
        process, wait = self._process, self._wait
        if process.exited.done():
            return True
        waited_s, is_heard = now - self._told_at, self._ending is not None or self._unhurried > 0
        if not is_paused(process.pid):
            self._awake_at = now
        if is_heard and waited_s > GRACE_S / 2 and efforts.is_at_work(process.pid):
            wait.worked_at = now
        limit_s = self._deadline_s if self._unhurried > 0 else self._grace_s
        is_late = wait.is_over(now, self._silent_s if self._ending else limit_s)
        if is_late or now - self._awake_at > self._deadline_s:
            log.warning("%s did not exit within %.0f s, and is killed", process.label(), waited_s)
            return True
        if waited_s > 2 * GRACE_S and not self._is_named:
            self._is_named = True
            log.warning("waiting for the program of %s to end (SIGINT kills it)", process.label())
        return False
