"""Keeps the ledger and its copy in the shared checkpoint folder one history.

Either may be ahead, and is then copied to the other. If neither is a prefix of the other, nothing
is written. The disk is only touched from a thread, and the ledger only read a page at a time.
"""

import asyncio
import logging
from array import array
from collections.abc import Callable
from pathlib import Path

from samestep.core.errors import DataError, UsageError
from samestep.storage.archive import Archive, Segment, extended

log = logging.getLogger(__name__)
_PAGE = 512


class Archivist:
    def __init__(
        self, checkpoint_dir: Path, read_range: Callable[[int, int], list[tuple[int, bytes]]]
    ) -> None:
        self.checkpoint_dir = checkpoint_dir
        self._archive, self._read_range = Archive(checkpoint_dir), read_range
        self._digests = array("Q", [0])  # Of the ledger's first 0, 1, 2, ... entries.
        self._turn = asyncio.Lock()
        self._audited = False

    @property
    def learned(self) -> int:
        return len(self._digests) - 1

    def add(self, payload: bytes) -> None:
        self._digests.append(extended(self._digests[-1], payload))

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
        if not await self._sound():
            start = 0
        # Swallowing every smaller neighbour keeps the files to the logarithm of the length.
        for segment in reversed(segments):
            if segment.stop == start and segment.stop - segment.start <= stop - start:
                start = segment.start
        if start < stop:
            segment = Segment(start, stop, self._digests[stop])
            await asyncio.to_thread(self._archive.write, segment, await self._own(start, stop))
        self._audited = True

    async def _sound(self) -> bool:
        """Reads the copy back once, while there is still a ledger to repair it from."""
        try:
            if not self._audited:
                await asyncio.to_thread(self._archive.read)
        except DataError as error:
            log.warning("%s; writing it again", error)
            return False
        return True

    async def _segments(self) -> list[Segment]:
        segments = await asyncio.to_thread(self._archive.segments)
        for segment in segments:
            if segment.stop <= self.learned and segment.digest != self._digests[segment.stop]:
                raise self._diverged()
        return segments

    async def _own(self, start: int, stop: int) -> list[bytes]:
        payloads: list[bytes] = []
        for at in range(start, stop, _PAGE):
            payloads += (payload for _, payload in self._read_range(at, min(at + _PAGE, stop)))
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
