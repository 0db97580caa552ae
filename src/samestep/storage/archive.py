"""The ledger's copy in a shared checkpoint folder, from which new machines continue a job.

Its files are immutable. Each holds a run of entries that a majority had, and its name ends with
the digest of all entries up to its last. So a listing tells whether a ledger agrees with the copy,
and a deposed leader that is still writing can spoil nothing.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import reduce
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.errors import DataError, trying_to
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

FOLDER = "history"
FORMAT_VERSION = 1
_NAME = re.compile(r"entries-(\d+)-(\d+)-([0-9a-f]{16})\.v(\d+)")


def extended(digest: int, payload: bytes) -> int:
    """The digest of a history, from that of all but its last entry. An empty one has 0."""
    return xxh3_64_intdigest(payload, digest)


class Segment(NamedTuple):
    start: int
    stop: int
    digest: int


class Archive:
    """Every method may block."""

    def __init__(self, checkpoint_dir: Location) -> None:
        self.path = checkpoint_dir / FOLDER

    def segments(self) -> list[Segment]:
        names = []
        with trying_to(f"read {self.path}"), suppress(FileNotFoundError, NotADirectoryError):
            names = [file.name for file in self.path.iterdir()]
        found = [match for name in names if (match := _NAME.fullmatch(name))]
        if other := {int(match[4]) for match in found} - {FORMAT_VERSION}:
            raise DataError(
                f"{self.path} has format {max(other)} and this samestep reads format "
                f"{FORMAT_VERSION}; use the release that wrote it"
            )
        segments = (Segment(int(match[1]), int(match[2]), int(match[3], 16)) for match in found)
        return sorted(segments, key=lambda segment: (segment.start, -segment.stop))

    def length(self) -> int:
        return max((segment.stop for segment in self.segments()), default=0)

    def read(self, *, keep: bool = True) -> list[bytes]:
        """All the entries. Raises `DataError` unless they are whole, and one history.

        Without `keep` it only checks them, and holds one segment at a time.
        """
        while True:
            segments = self.segments()
            try:
                return [payload for payload in self._joined(segments) if keep]
            except DataError:
                # If the listing changed, a leader has merged files, so read again.
                if segments == self.segments():
                    raise

    def write(self, segment: Segment, payloads: Sequence[bytes]) -> None:
        """Durably adds a segment, and removes those that it covers."""
        with trying_to(f"write to {self.path}"):
            write_durably(self._file(segment), msgspec.msgpack.encode(payloads))
        others = (old for old in self.segments() if old != segment)
        self.remove(old for old in others if segment.start <= old.start <= old.stop <= segment.stop)

    def remove(self, segments: Iterable[Segment]) -> None:
        with trying_to(f"write to {self.path}"):
            for segment in segments:
                self._file(segment).unlink(missing_ok=True)

    def create(self, payloads: Sequence[bytes]) -> None:
        self.write(Segment(0, len(payloads), reduce(extended, payloads, 0)), payloads)

    def _joined(self, segments: list[Segment]) -> Iterator[bytes]:
        length = digest = 0
        stops, digests = {segment.stop for segment in segments}, {0: 0}
        for segment in segments:
            if segment.start > length:
                raise DataError(f"{self.path} lacks entries {length} to {segment.start - 1}")
            if segment.stop > length:
                for payload in self._load(segment)[length - segment.start :]:
                    length, digest = length + 1, extended(digest, payload)
                    if length in stops:
                        digests[length] = digest
                    yield payload
            if digests.get(segment.stop) != segment.digest:
                raise DataError(f"{self._file(segment)} is damaged, or belongs to another job")

    def _load(self, segment: Segment) -> list[bytes]:
        path = self._file(segment)
        try:
            with trying_to(f"read {path}"):
                payloads = msgspec.msgpack.decode(path.read_bytes(), type=list[bytes])
        except msgspec.DecodeError as error:
            raise DataError(f"{path} is damaged ({error})") from None
        return payloads[: segment.stop - segment.start]

    def _file(self, segment: Segment) -> Location:
        start, stop, digest = segment
        return self.path / f"entries-{start:09d}-{stop:09d}-{digest:016x}.v{FORMAT_VERSION}"
