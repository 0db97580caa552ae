"""The signals that ask a program to stop, whatever handlers it has for them.

A program that leaves its loop after one does not mean to end the job. A batch scheduler sends
SIGTERM to every process, and the agent then saves a checkpoint, for which it needs its workers. So
under a launcher, the program's own handler of SIGTERM waits until that is done.
"""

import atexit
import os
import signal
import sys
import threading
from contextlib import suppress
from functools import cache
from signal import SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU
from typing import Any, NamedTuple

from samestep.core.errors import Exit

_STOPPING = {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU}
_has_agent = _terminated = False
_unread: set[int] = set()
_handlers: dict[int, Any] = {}


class Stopped(SystemExit):
    """The program has left its loop because of a signal."""

    def __init__(self, number: signal.Signals) -> None:
        super().__init__(int(Exit.INTERRUPTED if number is SIGINT else Exit.STOPPED))
        self.reason = f"the program left its loop after {number.name}. The same command resumes it"
        if number is SIGALRM:
            self.reason += ". If the alarm was no time limit, leave by `break` to end the job"

    @classmethod
    def by_ctrl_c(cls) -> "Stopped":
        return cls(SIGINT)


def leave_sigterm_to_the_agent() -> None:
    global _has_agent
    _has_agent = True
    signal.signal(SIGTERM, _note_sigterm)


def _note_sigterm(*_: object) -> None:
    global _terminated
    _terminated = True


class _Guarded(NamedTuple):
    """A handler that exits may have cut an export short. So that is not the program's result."""

    handler: Any

    def __call__(self, *arguments: Any) -> None:
        plain_exit = os._exit
        vars(os)["_exit"] = lambda _code: _die()
        try:
            self.handler(*arguments)
        except SystemExit:
            atexit.register(_die)
            raise SystemExit from None
        finally:
            vars(os)["_exit"] = plain_exit


def _die() -> None:
    signal.raise_signal(signal.SIGKILL)


@cache
def guard_sigterm() -> None:
    """Guards this process's handler of SIGTERM, and each later one. The program sees its own."""
    inner = sys.modules["_signal"]  # The program may have imported the outer functions by name.
    plain_set, plain_get, pid = inner.signal, inner.getsignal, os.getpid()

    def shown(handler: Any) -> Any:
        return handler.handler if isinstance(handler, _Guarded) else handler

    def set_handler(number: int, handler: Any) -> Any:
        may_cut = number == SIGTERM and callable(handler) and os.getpid() == pid
        return shown(plain_set(number, _Guarded(handler) if may_cut else handler))

    vars(inner).update(signal=set_handler, getsignal=lambda number: shown(plain_get(number)))
    if _in_main_thread() and callable(present := plain_get(SIGTERM)):
        set_handler(SIGTERM, present)


def listen() -> int:
    """Returns a pipe into which Python writes the number of each signal that has a handler."""
    reader, writer = _pipe()
    if _in_main_thread():
        other = signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
        if other not in (-1, writer):
            signal.set_wakeup_fd(other)  # An event loop depends on it.
    return reader


@cache
def _pipe() -> tuple[int, int]:
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def forget() -> None:
        _pipe.cache_clear()
        if (current := signal.set_wakeup_fd(-1)) != writer:
            signal.set_wakeup_fd(current)

    os.register_at_fork(after_in_child=forget)
    return reader, writer


def handlers_that_ran() -> list[Any]:
    with suppress(BlockingIOError):
        _unread.update(numbers := os.read(_pipe()[0], 1 << 16))
        _handlers.update({x: signal.getsignal(x) for x in _STOPPING.union([SIGALRM]) & {*numbers}})
    return list(_handlers.values())


class Signals:
    """Only the main thread can handle signals. If the loop is in another, this sees none."""

    def __init__(self) -> None:
        self._seen: set[int] = set()
        self._held: Any = None  # The program's own handler of SIGTERM.
        listen()
        self.pass_ended()

    def pass_ended(self) -> None:
        self._read()
        self._seen.discard(SIGALRM)  # It may have been a time-out that the pass has dealt with.
        if _has_agent and _in_main_thread() and signal.getsignal(SIGTERM) is not _note_sigterm:
            self._held = signal.signal(SIGTERM, _note_sigterm)

    def stop(self, *, exits: bool) -> Stopped | None:
        """The stop that a signal has asked for. `exits` means that `sys.exit` ends the loop."""
        self._read()
        causes = self._seen & (_STOPPING | {SIGALRM} if exits else _STOPPING)
        return Stopped(signal.Signals(min(causes))) if causes else None

    def loop_ended(self, *, stopped: bool) -> None:
        """Gives the program its handler back, and calls it if SIGTERM has stopped the job."""
        self._read()
        held, self._held = self._held, None
        if _has_agent and not stopped:
            guard_sigterm()
        if held is not None and _in_main_thread() and signal.getsignal(SIGTERM) is _note_sigterm:
            signal.signal(SIGTERM, held)
            if stopped and _terminated and callable(held):
                signal.raise_signal(SIGTERM)

    def _read(self) -> None:
        handlers_that_ran()
        hidden = signal.getsignal(SIGTERM) is _note_sigterm  # The program has not seen it.
        self._seen |= _unread - {SIGTERM} if hidden else _unread
        _unread.clear()


def _in_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
