"""Checkpoint files, handled in order on one thread, so that no step ever waits for the disk.

Nothing is written to a shared folder, or deleted from it, unless its claim names this job. If it
names another, the agent ends with a `UsageError`.
"""

import logging
from asyncio import AbstractEventLoop
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from samestep.core.errors import DataError
from samestep.storage.checkpoints import FOLDER, Checkpoints
from samestep.storage.claims import FolderClaim, claim_shared
from samestep.system.atomic import write_durably
from samestep.system.paths import Location
from samestep.transport.memory import Bytes, allocate

log = logging.getLogger(__name__)
Outcome = TypeVar("Outcome")
_LOOK_EVERY_S = 5.0  # Other machines may write to a shared folder.


class BackgroundDisk:
    def __init__(self, loop: AbstractEventLoop, folder: Path, shared: Location | None) -> None:
        self._loop, self._shared, self._claim = loop, shared, FolderClaim(folder)
        self._checkpoints = Checkpoints([shared, folder / FOLDER] if shared else [folder / FOLDER])
        self.job, self._spare_mark = self._claim.owner(), folder / "samestep.spare"
        self.spare = self._spare_mark.exists()
        self.admitted = False  # Whether this agent has been told of a view, if only as a spare.
        self._thread = ThreadPoolExecutor(1, "checkpoints")
        self._files = set(self._checkpoints.paths())
        self._old_drafts = self._checkpoints.drafts()  # Nobody is still writing these.
        self._hidden: set[tuple[int, int]] = set()  # Files that are damaged or cannot be deleted.
        self._leaving: set[tuple[int, int]] = set()
        self._queued: list[Bytes] = []
        self._shares = self._has_shared = False
        self._timer = loop.call_later(_LOOK_EVERY_S, self._look)

    def claim(self, job: int, *, spare: bool) -> None:
        def work() -> None:
            with suppress(OSError):
                if spare:
                    write_durably(self._spare_mark, b"")
                else:
                    self._spare_mark.unlink(missing_ok=True)
            with suppress(DataError):  # The next save tries again, and reports what is wrong.
                self._make_claims()

        if not self.admitted or spare != self.spare:
            self.job, self.spare, self.admitted = job, spare, True
            self._do(work, lambda _: None)

    def share(self) -> None:
        if self._shared and self.admitted and not self._shares:
            self._shares = True
            self._do(self._share_own, lambda _: None)

    def files(self) -> Sequence[tuple[int, int]]:
        return sorted(self._files - self._hidden - self._leaving)

    def load(self, step: int, digest: int, then: Callable[[Bytes | None], None]) -> None:
        def work() -> Bytes | None:
            try:
                return self._checkpoints.load(step, digest, allocate)
            except DataError as error:
                log.warning("%s; looking for another checkpoint", error)
                self._hidden = self._hidden | {(step, digest)}
                return None

        self._do(work, then)

    def save(self, step: int, state: Bytes, then: Callable[[int, str], None]) -> None:
        """Drops any earlier save that has yet to begin, so states cannot pile up on a slow disk."""
        self._queued.clear()
        self._queued = queued = [state]

        def work() -> tuple[int, str]:
            try:
                taken = queued.pop()
            except IndexError:
                return 0, "a later checkpoint displaced it"
            try:
                self._make_claims()
                self._share_own()
                self._remove_abandoned_drafts(step)
                digest = self._checkpoints.save(step, taken, job=self.job)
            except DataError as error:
                log.warning("the checkpoint of step %d was not saved here: %s", step, error)
                return 0, str(error)
            self._hidden = self._hidden - {(step, digest)}
            return digest, ""

        self._do(work, lambda outcome: then(*outcome))

    def discard(self, files: Sequence[tuple[int, int]]) -> None:
        def work() -> None:
            with suppress(DataError):
                self._make_claims()
                self._hidden = self._hidden | self._checkpoints.discard(fresh, job=self.job)

        if self.admitted and (fresh := set(files) - self._leaving):
            self._leaving |= fresh
            self._do(work, lambda _: self._leaving.difference_update(fresh))

    def close(self) -> None:
        self._timer.cancel()
        self._thread.shutdown()

    def _make_claims(self) -> None:
        if self._shared:
            claim_shared(self._shared, self.job)
        with suppress(OSError):  # If this fails, so will the save, which reports the error.
            self._claim.make(self.job)

    def _share_own(self) -> None:
        """Copies what was saved before the job had its shared folder, whose history names it."""
        if not self._shares or self._has_shared:
            return
        try:
            for step, digest in self._checkpoints.only_in_later_folders(job=self.job):
                if self._checkpoints.sound_copy(step, digest):
                    self._make_claims()
                    state = self._checkpoints.load(step, digest, allocate)
                    self._checkpoints.save(step, state, job=self.job)
            self._has_shared = True
        except DataError as error:
            log.warning("an earlier checkpoint is not yet in the shared folder: %s", error)

    def _remove_abandoned_drafts(self, step: int) -> None:
        """Deletes half-written files, except new ones of this step, which a peer may be writing."""
        for path, of_step in self._checkpoints.drafts().items():
            if of_step < step or path in self._old_drafts:
                with suppress(OSError):
                    path.unlink()

    def _look(self) -> None:
        def again(_: None) -> None:
            self._timer = self._loop.call_later(_LOOK_EVERY_S, self._look)

        self._do(self._share_own, again)

    def _do(self, work: Callable[[], Outcome], then: Callable[[Outcome], None]) -> None:
        def job() -> Outcome:
            outcome = work()
            self._files = set(self._checkpoints.paths())
            return outcome

        future = self._loop.run_in_executor(self._thread, job)
        future.add_done_callback(lambda done: then(done.result()))
