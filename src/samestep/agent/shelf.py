"""The checkpoints that an agent can offer, and the reading of one.

A file is given up for good only if its bytes are wrong. One that cannot be read, or whose read
hangs, is withdrawn for a time, and the leader is told why, so that it takes no disk for empty.
"""

import logging
from asyncio import AbstractEventLoop, Future, TimerHandle
from collections import Counter
from collections.abc import Callable
from typing import TypeVar

from samestep.core.errors import DataError
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.traffic import Traffic, Unreadable
from samestep.system.event_loop import on_a_thread

log = logging.getLogger(__name__)
File = tuple[int, int]
Value = TypeVar("Value")
_FIRST_PAUSE_S = 5.0
_STILL_S = 10.0
_LOOKS = 16  # At the progress of a read, within the time that it may go without any.


class Shelf:
    def __init__(
        self, loop: AbstractEventLoop, checkpoints: Checkpoints, patience_s: float
    ) -> None:
        """`patience_s` is how long a read may go without progress, until one has needed longer."""
        self.checkpoints = checkpoints
        self.hidden: set[File] = set()  # Files that are damaged or cannot be deleted.
        self._loop, self._patience_s = loop, patience_s
        self._listed: set[File] = set()
        self._saved: set[File] = set()  # Since the last listing.
        self._unlisted = self._unanswered = "its checkpoint folder has not answered"
        self._withdrawn: dict[File, str] = {}
        self._failures: Counter[File] = Counter()
        self._still: set[object] = set()  # The open reads that have not moved for `_still_s`.
        self._still_s = min(_STILL_S, patience_s)

    @property
    def files(self) -> set[File]:
        return self._listed - self.hidden - self._withdrawn.keys()

    @property
    def trouble(self) -> str:
        """Why `files` may lack a sound checkpoint."""
        listed = (why for file, why in self._withdrawn.items() if file in self._listed)
        return self._unlisted or next(listed, "")

    @property
    def hangs(self) -> bool:
        """Whether a job that can do without a checkpoint for now should not wait for this disk.

        A disk that is merely slow gets twice the time at its next read.
        """
        return bool(self._still)

    def saved(self, file: File) -> None:
        """Call from the thread that calls `look`."""
        self._saved, self.hidden = self._saved | {file}, self.hidden - {file}
        self._loop.call_soon_threadsafe(self._withdrawn.pop, file, None)

    def look(self) -> None:
        """Lists the files again. It blocks, so call it from a thread."""
        try:
            self._listed, self._unlisted = set(self.checkpoints.paths()), ""
            self._saved = set()
        except DataError as error:
            if self._unlisted in ("", self._unanswered):
                log.warning("%s", error)
            self._unlisted, self._listed = str(error), set(self._saved)

    def read(
        self,
        file: File,
        work: Callable[[Checkpoints], Value],
        then: Callable[[Value | None], None],
        store: Checkpoints | None = None,
    ) -> None:
        """Each read has its own thread, so that none waits behind one that hangs.

        Reads that are given the same `store`, from `watched`, count as one in their progress.
        """
        store = store or self.watched()
        traffic, moved_at = store.traffic, self._loop.time()
        moved, is_late = traffic.moved, False
        timer: TimerHandle

        def read() -> Value:
            try:
                return work(store)
            except DataError:
                self.look()
                raise

        def watch() -> None:
            nonlocal is_late, moved, moved_at, timer
            if traffic.moved != moved:
                moved, moved_at = traffic.moved, self._loop.time()
                self._still.discard(read)
            elif self._loop.time() - moved_at >= self._still_s:
                self._still_s *= 1 if self._still else 2
                self._still.add(read)
            if is_late := self._loop.time() - moved_at >= self._patience_s:
                self._withdraw(file, f"reading the checkpoint of step {file[0]} hangs")
                then(None)
            else:
                timer = self._loop.call_later(self._patience_s / _LOOKS, watch)

        def ended(reading: Future[Value]) -> None:
            nonlocal watch
            timer.cancel()
            del watch  # It refers to itself, so all that was read would wait for the collector.
            self._still.discard(read)
            if is_late:
                self._withdrawn.pop(file, None)
                self._patience_s = max(self._patience_s, 2 * (self._loop.time() - moved_at))
            value = self._outcome(file, reading)
            if not is_late:
                then(value)

        timer = self._loop.call_later(self._patience_s / _LOOKS, watch)
        on_a_thread(read).add_done_callback(ended)

    def watched(self) -> Checkpoints:
        return Checkpoints(self.checkpoints.folders, Traffic(self._patience_s / _LOOKS))

    def _outcome(self, file: File, reading: Future[Value]) -> Value | None:
        try:
            return reading.result()
        except Unreadable as error:
            if file in self._listed and file not in self._withdrawn:
                # Its return ends a replay from an older one, so the pauses must grow.
                pause_s = _FIRST_PAUSE_S * 2 ** self._failures[file]
                self._failures[file] += 1
                self._withdraw(file, str(error))
                self._loop.call_later(pause_s, self._withdrawn.pop, file, None)
        except DataError as error:
            log.warning("%s; looking for another checkpoint", error)
            if file in self._listed:  # One that has gone may come back, as with its mount.
                self.hidden = self.hidden | {file}
        return None

    def _withdraw(self, file: File, why: str) -> None:
        log.warning("%s; looking for another checkpoint", why)
        self._withdrawn[file] = why
