"""Keeps the ledger in step with its copy in the shared checkpoint folder.

Either may be ahead, and is then copied to the other. If neither is a prefix of the other, nothing
is written. The disk is only touched from a thread, and the ledger only read a page at a time. One
file holds a fixed number of entries at most, called a volume, so memory does not grow with the
history.
"""

import asyncio
import logging
from array import array
from collections.abc import Callable
from functools import reduce

from samestep.core.errors import DataError, UsageError
from samestep.storage.archive import Archive, Segment, extended
from samestep.storage.shared_folder import claim_shared
from samestep.system.paths import Location

log = logging.getLogger(__name__)
_PAGE = 512
_VOLUME = 16 * _PAGE


class Archivist:
    def __init__(
        self,
        checkpoint_dir: Location,
        read_range: Callable[[int, int], list[tuple[int, bytes]]],
        *,
        job: Callable[[], int],
    ) -> None:
        """`job` gives the id of the ledger's job, which is 0 until it has a view."""
        self.checkpoint_dir, self._job = checkpoint_dir, job
        self._archive, self._read_range = Archive(checkpoint_dir), read_range
        self.learned = self._digest = 0
        self.saved = 0  # How many entries the copy is known to hold.
        self._page_digests = array("Q", [0])  # The digests of the first 0, 1, 2, ... pages.
        self._turn = asyncio.Lock()
        self._audited = False

    def add(self, payload: bytes) -> None:
        self.learned, self._digest = self.learned + 1, extended(self._digest, payload)
        if not self.learned % _PAGE:
            self._page_digests.append(self._digest)

    async def missing(self) -> list[bytes]:
        """The entries that only the copy has. Raises `UsageError` if this ledger may not lead."""
        try:
            if max((each.stop for each in await self._segments()), default=0) <= self.learned:
                return []
            copy = await asyncio.to_thread(self._archive.read)
        except DataError as error:
            raise UsageError(f"the job cannot continue from its shared folder: {error}") from None
        if copy[: self.learned] != await self._own(0, self.learned):
            raise self._diverged()
        return copy[self.learned :]

    async def save(self) -> None:
        """Returns once the copy has all that is learned, or the failure is logged."""
        async with self._turn:
            try:
                await self._save()
            except (DataError, UsageError) as error:
                log.error("the shared copy of the ledger falls behind: %s", error)

    async def _save(self) -> None:
        segments = await self._segments()
        start, stop = max((each.stop for each in segments), default=0), self.learned
        if start > stop:
            return  # A later leader wrote it.
        if not self._job():
            return  # No job has begun, so there is nothing to continue elsewhere.
        await asyncio.to_thread(claim_shared, self.checkpoint_dir, self._job())
        if not await self._sound():
            start = 0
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
            segment = Segment(first, last, await self._digest_of_first(last))
            await asyncio.to_thread(self._archive.write, segment, await self._own(first, last))
        # A fork begins with one file that may span several volumes. Writing a volume removes only
        # the files inside it, so that long file, which may be the damaged one, is removed here.
        long = [old for old in segments if old.start >= start and _spans_volumes(old)]
        await asyncio.to_thread(self._archive.remove, long)
        self._audited, self.saved = True, stop

    async def _sound(self) -> bool:
        """Whether the copy is undamaged.

        It is read back once, while the ledger can still repair it.
        """
        try:
            if not self._audited:
                await asyncio.to_thread(self._archive.read, keep=False)
        except DataError as error:
            log.warning("%s; writing it again", error)
            return False
        return True

    async def _segments(self) -> list[Segment]:
        segments = await asyncio.to_thread(self._archive.segments)
        for segment in segments:
            stop = segment.stop
            if stop <= self.learned and segment.digest != await self._digest_of_first(stop):
                raise self._diverged()
        return segments

    async def _digest_of_first(self, count: int) -> int:
        pages, rest = divmod(count, _PAGE)
        return reduce(extended, await self._own(count - rest, count), self._page_digests[pages])

    async def _own(self, start: int, stop: int) -> list[bytes]:
        payloads: list[bytes] = []
        for at in range(start, stop, _PAGE):
            try:
                payloads += (payload for _, payload in self._read_range(at, min(at + _PAGE, stop)))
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


def _spans_volumes(segment: Segment) -> bool:
    return segment.start // _VOLUME != (segment.stop - 1) // _VOLUME
