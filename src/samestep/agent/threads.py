"""The data threads. Each waits on sockets of its own, and runs the work that is posted to it.

They hold the interpreter's lock only for bookkeeping, since system calls, sums and checksums all
release it. A thread starts when it is first needed.
"""

import os
import select
import threading
from asyncio import AbstractEventLoop
from collections import deque
from collections.abc import Callable
from functools import cache

from samestep.agent.cores import CORES, confine
from samestep.core.arithmetic import help_fold

THREADS = min(len(CORES), 8)
# Sixteen use up the memory's bandwidth. On a large machine each is confined to its own cores.
_FOLD_HELPERS = min(len(CORES), max(len(CORES) // 2, 8), 16)


class DataThread:
    """An exception on the thread is raised again on `loop`, which ends the process."""

    def __init__(self, loop: AbstractEventLoop, index: int) -> None:
        self._loop, self._index = loop, index
        self._poll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._work: deque[Callable[[], None]] = deque()
        self._asleep = False
        self._alarm = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        self.watch(self._alarm, select.EPOLLIN | select.EPOLLET, lambda _events: None)
        threading.Thread(target=self._serve, name=f"data-{index}", daemon=True).start()

    def post(self, work: Callable[[], None]) -> None:
        """Any thread may call this."""
        self._work.append(work)
        if self._asleep:
            self._asleep = False
            os.eventfd_write(self._alarm, 1)

    def watch(self, descriptor: int, events: int, handler: Callable[[int], None]) -> None:
        """Only the thread itself may call this or `forget`."""
        self._handlers[descriptor] = handler
        self._poll.register(descriptor, events)

    def forget(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        self._poll.unregister(descriptor)

    def _serve(self) -> None:
        confine(0, self._index, THREADS)
        try:
            while True:
                self._turn()
        except BaseException as error:
            self._loop.call_soon_threadsafe(_raise, error)

    def _turn(self) -> None:
        self._asleep = True  # This comes before the look at `_work`, so that no post is missed.
        ready = self._poll.poll(0 if self._work else -1, 64)
        self._asleep = False
        for descriptor, events in ready:
            self._handlers[descriptor](events)
        for _ in range(len(self._work)):
            self._work.popleft()()


@cache
def start_fold_helpers() -> None:
    """Lends threads to the kernel, which shares each long sum among them without leaving C."""
    for index in range(_FOLD_HELPERS):
        threading.Thread(target=_help, args=[index], daemon=True).start()


def _help(index: int) -> None:
    confine(0, index, _FOLD_HELPERS)
    help_fold()


def _raise(error: BaseException) -> None:
    raise error
