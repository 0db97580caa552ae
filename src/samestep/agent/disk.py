"""Checkpoint files, handled in order on one thread, so that no step ever waits for the disk."""

import logging
from asyncio import AbstractEventLoop
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from samestep.core.errors import DataError
from samestep.storage.checkpoints import Checkpoints
from samestep.transport.memory import Bytes, allocate

log = logging.getLogger(__name__)
Outcome = TypeVar("Outcome")
_LOOK_EVERY_S = 5.0  # Other machines may write to a shared folder.


class BackgroundDisk:
    def __init__(self, loop: AbstractEventLoop, checkpoints: Checkpoints) -> None:
        self.job = 0
        self._loop, self._checkpoints = loop, checkpoints
        self._thread = ThreadPoolExecutor(1, "checkpoints")
        self._files = set(checkpoints.paths())
        self._unsound: set[tuple[int, int]] = set()
        self._queued: list[Bytes] = []
        self._timer = loop.call_later(_LOOK_EVERY_S, self._look)

    def files(self) -> Sequence[tuple[int, int]]:
        return sorted(self._files - self._unsound)

    def load(self, step: int, digest: int, then: Callable[[Bytes | None], None]) -> None:
        def work() -> Bytes | None:
            try:
                return self._checkpoints.load(step, digest, allocate)
            except DataError as error:
                log.warning("%s; looking for another checkpoint", error)
                self._unsound = self._unsound | {(step, digest)}
                return None

        self._do(work, then)

    def save(self, step: int, state: Bytes, then: Callable[[int, str], None]) -> None:
        """It displaces a save that has yet to begin, so states cannot pile up for a slow disk."""
        self._queued.clear()
        self._queued = queued = [state]

        def work() -> tuple[int, str]:
            try:
                taken = queued.pop()
            except IndexError:
                return 0, "a later checkpoint displaced it"
            try:
                digest = self._checkpoints.save(step, taken)
            except DataError as error:
                log.warning("the checkpoint of step %d was not saved here: %s", step, error)
                return 0, str(error)
            self._unsound = self._unsound - {(step, digest)}
            return digest, ""

        self._do(work, lambda outcome: then(*outcome))

    def claim(self, job: int) -> None:
        self.job = job

    def discard(self, files: Sequence[tuple[int, int]]) -> None:
        self._do(lambda: self._checkpoints.discard(files), lambda _: None)

    def close(self) -> None:
        self._timer.cancel()
        self._thread.shutdown()

    def _look(self) -> None:
        def again(_: None) -> None:
            self._timer = self._loop.call_later(_LOOK_EVERY_S, self._look)

        self._do(lambda: None, again)

    def _do(self, work: Callable[[], Outcome], then: Callable[[Outcome], None]) -> None:
        def job() -> Outcome:
            outcome = work()
            self._files = set(self._checkpoints.paths())
            return outcome

        future = self._loop.run_in_executor(self._thread, job)
        future.add_done_callback(lambda done: then(done.result()))
