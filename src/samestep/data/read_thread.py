"""The thread that reads ahead. A read that hangs, and that nobody needs, cannot hold up the exit.

The standard library's pool will not do, since Python joins its threads with no limit.
"""

import atexit
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any


class ReadThread:
    def __init__(self, close_s: float) -> None:
        self._close_s, self._is_closed = close_s, False
        self._reads = SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]()
        self._thread = threading.Thread(target=self._run, name="samestep-prefetch", daemon=True)
        self._thread.start()
        # A thread that returns from pyarrow while Python shuts down can abort the process.
        atexit.register(self.close)

    def submit(self, read: Callable[[], Any]) -> Future[Any]:
        future = Future[Any]()
        self._reads.put((future, read))
        return future

    def close(self) -> bool:
        """Cancels the reads that have not begun. Returns whether the last one ended in time."""
        atexit.unregister(self.close)
        self._is_closed = True
        self._reads.put(None)
        self._thread.join(self._close_s)
        return not self._thread.is_alive()

    def _run(self) -> None:
        while item := self._reads.get():
            self._carry_out(*item)
            del item  # It would keep the records until the next read.

    def _carry_out(self, future: Future[Any], read: Callable[[], Any]) -> None:
        if self._is_closed:
            future.cancel()
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(read())
            except BaseException as error:
                future.set_exception(error)
