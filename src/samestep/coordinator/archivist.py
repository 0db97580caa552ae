"""Keeps the ledger in step with its copy in the shared checkpoint folder.

Either may be ahead, and is then copied to the other. If neither is a prefix of the other, nothing
is written. The disk is only touched from a thread, and the ledger only read a page at a time. One
file holds a fixed number of entries at most, called a volume, so memory does not grow with the
history.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial, reduce
from typing import Protocol

from samestep.core.errors import DataError, UsageError
from samestep.protocol.consensus.lineage import extended
from samestep.storage.archive import Archive, Segment
from samestep.storage.claims import claim_shared
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location

log = logging.getLogger(__name__)
_PAGE = 512
_VOLUME = 16 * _PAGE


class LearnedLog(Protocol):
    @property
    def learned(self) -> int: ...

    def digest_of_first(self, count: int) -> int: ...

    def read_range(self, start: int, stop: int) -> list[tuple[int, bytes]]: ...


class Archivist:
    """Its methods raise `UsageError` if the two have diverged, and `DataError` for a bad disk."""

    def __init__(
        self,
        checkpoint_dir: Location,
        ledger: LearnedLog,
        *,
        job: Callable[[], int],
        check: Callable[[Location], None] = lambda _: None,
        own_set: int | None = None,
        tenure: Callable[[], int] = int,
    ) -> None:
        """`job` gives the id of the ledger's job, which is 0 until it has a view.

        `check` may block, and raises `DataError` if the folder is not the one to save in.
        `tenure` is that of `Tenancy`.
        """
        self._tenure, self._agreed_in = tenure, 0  # The tenure in which the copy last agreed.
        self._check = check
        self.checkpoint_dir, self._ledger, self._job = checkpoint_dir, ledger, job
        self._archive = Archive(checkpoint_dir, own_set, stays=True)
        self.saved = 0  # How many entries the copy is known to hold.
        self._turn = asyncio.Lock()
        # The copy is read back at first, and before a good halt, while the ledger can still repair
        # it. That can take long.
        self._audit: asyncio.Future[str] | None = None
        self._is_sound = False

    @property
    def moved_at(self) -> float:
        return self._archive.moved_at

    async def is_ahead(self) -> bool:
        length = _length(await self._segments())
        self.saved = 0 if length > self._ledger.learned else length
        return length > self._ledger.learned

    async def missing(self) -> list[bytes]:
        """The entries that only the copy has."""
        tenure = self._tenure()
        copy, learned = await on_a_thread(self._archive.read), self._ledger.learned
        if copy[:learned] != await self._own(0, min(learned, len(copy))):
            raise self._diverged()
        self._is_sound, self._agreed_in = True, tenure
        return copy[learned:]

    async def save(self, count: int, *, audited: bool) -> None:
        """Returns once the copy has so many of the learned entries.

        With `audited`, its older files have just been found undamaged too, or written again.
        """
        if audited:
            await asyncio.wait([audit := on_a_thread(self._damage)])
        async with self._turn:
            if audited:
                self._audit, self._is_sound = audit, False
            elif not self._is_sound:
                self._audit = self._audit or on_a_thread(self._damage)
            if self._job():  # Otherwise there is nothing to continue elsewhere.
                await self._save(count)

    async def _save(self, count: int) -> None:
        segments = await self._segments()
        start, stop = _length(segments), max(_length(segments), count)
        if start > self._ledger.learned:
            raise self._diverged()  # If a later leader wrote it, this one can halt nothing.
        await on_a_thread(partial(self._check, self.checkpoint_dir))
        is_audited = self._audit is not None and self._audit.done()
        if self._audit and is_audited and not self._is_sound and (damage := self._audit.result()):
            log.warning("%s; writing it again", damage)
            start = 0
        elif (whole := _whole_length(segments)) < start:
            log.warning(
                "%s lacks entries from %d on; writing them again", self._archive.path, whole
            )
            start = whole
        if start < stop:
            await on_a_thread(partial(claim_shared, self.checkpoint_dir, self._job()))
            await self._write(segments, start, stop)
        self._is_sound, self.saved = self._is_sound or is_audited, stop

    async def _write(self, segments: list[Segment], start: int, stop: int) -> None:
        volume_start = start - start % _VOLUME
        if stop >= volume_start + _VOLUME:
            start = volume_start
        # The new file takes in each file before it that is no larger. So the number of files in the
        # last volume grows only with the logarithm of its entries.
        for segment in reversed(segments):
            smaller = segment.stop - segment.start <= stop - start
            if segment.stop == start and smaller and segment.start >= volume_start:
                start = segment.start
        for first in range(start, stop, _VOLUME):
            last = min(first + _VOLUME, stop)
            segment = Segment(first, last, self._ledger.digest_of_first(last))
            await on_a_thread(partial(self._archive.write, segment, await self._own(first, last)))
        # A fork begins with one file that may span several volumes. Writing a volume removes only
        # the files inside it, so that long file, which may be the damaged one, is removed here.
        long = [old for old in segments if old.start >= start and _spans_volumes(old)]
        await on_a_thread(partial(self._archive.remove, long))

    def _damage(self) -> str:
        try:
            self._archive.read(keep=False)
        except DataError as error:
            return str(error)
        return ""

    async def _segments(self) -> list[Segment]:
        """A file of another history is a former holder's late write, if nobody else has had the
        lease since the copy last agreed, or if the files show that it came second. It is removed,
        and the next save fills the gap.
        """
        tenure, ledger = self._tenure(), self._ledger
        segments = await on_a_thread(self._archive.segments)
        late: list[Segment] = []
        if self._agreed_in and self._agreed_in == self._tenure():
            late = [each for each in segments if await self._differs(each)]
        if not self._agreed_in or self._agreed_in != self._tenure():
            late = await self._overtaken(segments)
        if late:
            log.warning("removing an earlier run's late write from %s", self._archive.path)
            await on_a_thread(partial(self._archive.remove, late))
            segments = [each for each in segments if each not in late]
        for _, stop, digest in segments:
            if stop <= ledger.learned and digest != ledger.digest_of_first(stop):
                raise self._diverged()
        if _length(segments) <= ledger.learned:
            self._agreed_in = tenure
        return segments

    async def _overtaken(self, segments: list[Segment]) -> list[Segment]:
        """The one file of another history, if that parts from this one before a file of it begins.

        A file that begins within a volume follows a listing which had all before it, and no other
        history. Whoever listed the copy after that has written nothing that differs.
        """
        ledger = self._ledger
        known = (each for each in segments if each.stop <= ledger.learned)
        own = {each for each in known if each.digest == ledger.digest_of_first(each.stop)}
        listed = max((each.start for each in own if each.start % _VOLUME), default=0)
        others = [each for each in segments if each not in own and each.start < listed]
        if len(others) != 1 or len(own) != len(segments) - 1:
            return []
        start, _, digest = others[0]
        before, ours = (
            ledger.digest_of_first(start),
            await self._own(start, min(listed, others[0].stop)),
        )
        with suppress(DataError):  # It has been merged, or whoever needs it says what is wrong.
            theirs = await on_a_thread(partial(self._archive.load, others[0]))
            if reduce(extended, theirs, before) == digest and theirs[: len(ours)] != ours:
                return others if start or theirs[0] == ours[0] else []
        return []

    async def _differs(self, segment: Segment) -> bool:
        """One that only goes on from the ledger may be a later leader's."""
        if segment.stop <= (learned := self._ledger.learned):
            return segment.digest != self._ledger.digest_of_first(segment.stop)
        own = await self._own(segment.start, learned) if segment.start < learned else []
        return own != (await on_a_thread(partial(self._archive.load, segment)))[: len(own)]

    async def _own(self, start: int, stop: int) -> list[bytes]:
        payloads: list[bytes] = []
        for at in range(start, stop, _PAGE):
            try:
                page = self._ledger.read_range(at, min(at + _PAGE, stop))
                payloads += (payload for _, payload in page)
            finally:
                # If the read found the ledger corrupt, the lead is lost here, which cancels this
                # task.
                await asyncio.sleep(0)
        if len(payloads) != stop - start:
            raise DataError("this coordinator's own ledger is being repaired")
        return payloads

    def _diverged(self) -> UsageError:
        return UsageError(
            f"the history in {self._archive.path} and the coordinators' ledger have diverged: "
            "it is another job's, or this job also ran elsewhere. Neither was changed. Give a new "
            "--dir to continue the shared history, or a new --checkpoint-dir to continue this one"
        )


def _length(segments: list[Segment]) -> int:
    return max((each.stop for each in segments), default=0)


def _whole_length(segments: list[Segment]) -> int:
    """Up to the first gap. The segments are in the order of their starts."""
    length = 0
    for each in segments:
        length = max(length, each.stop) if each.start <= length else length
    return length


def _spans_volumes(segment: Segment) -> bool:
    return segment.start // _VOLUME != (segment.stop - 1) // _VOLUME
