"""The ledger's copy in a shared checkpoint folder, from which new machines continue a job.

Its files are immutable. Each holds a run of entries that a majority had, and its name ends with
the digest of all entries up to its last. So a listing tells whether a ledger agrees with the copy,
and a deposed leader that is still writing can spoil nothing.

Each set of a pool's own coordinators has a copy of its own there. See `pool_sets`.
"""

import re
import time
from array import array
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import reduce
from itertools import accumulate
from typing import NamedTuple

import msgspec

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.protocol.consensus.lineage import extended
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

FOLDER = "history"
FORMAT_VERSION = 1
_NAME = re.compile(r"(?:set(\d+)\.)?entries-(\d+)-(\d+)-([0-9a-f]{16})\.v(\d+)")
_MARK = re.compile(r"set(\d+)\.(claimed|formed)")
# Releases before pools see no set's files, but they refuse a history with this one in it.
_FENCE = f"entries-0-0-{0:016x}.v{FORMAT_VERSION + 1}"


class Superseded(UsageError):
    """A later set of coordinators has been given the history."""


class Sets(NamedTuple):
    """The numbers of the latest. Both are 0 unless a pool has had its own coordinators."""

    claimed: int
    formed: int


class Segment(NamedTuple):
    start: int
    stop: int
    digest: int


class Archive:
    """Every method may block."""

    def __init__(
        self, checkpoint_dir: Location, own_set: int | None = None, *, stays: bool = False
    ) -> None:
        """A reader follows the latest set. A writer has its `own_set`, or `stays` with the first
        that it finds, and then each listing raises `Superseded` if there is a later one.
        """
        self._own = None if own_set is None else Sets(own_set, own_set)
        self._stays, self._set = stays, own_set or 0
        self.path = checkpoint_dir / FOLDER
        self.moved_at = 0.0  # When a file was last read or written, by `time.monotonic`.

    def segments(self) -> list[Segment]:
        names = self._names()
        sets = _sets_among(names)
        own = self._own = self._own or (sets if self._stays else None)
        if own and (sets.claimed > own.claimed or sets.formed > own.formed):
            raise Superseded(
                f"these coordinators were taken for lost, and the job has gone on with set "
                f"{sets.claimed} of its pool from the history in {self.path}. Give a new --dir"
            )
        self._set = number = (own or sets).formed
        matches = (match for name in names if (match := _NAME.fullmatch(name)))
        found = [match for match in matches if int(match[1] or 0) == number]
        if other := {int(match[5]) for match in found} - {FORMAT_VERSION}:
            raise DataError(
                f"{self.path} has format {max(other)} and this samestep reads format "
                f"{FORMAT_VERSION}; use the release that wrote it"
            )
        segments = (Segment(int(match[2]), int(match[3]), int(match[4], 16)) for match in found)
        return sorted(segments, key=lambda segment: (segment.start, -segment.stop))

    def sets(self) -> Sets:
        return _sets_among(self._names())

    def mark(self, number: int, kind: str) -> Location:
        return self.path / f"set{number}.{kind}"

    def keep_earlier_releases_out(self) -> None:
        """They would go on from the history as it was before the pool, and prune all since."""
        with trying_to(f"write to {self.path}"):
            write_durably(self.path / _FENCE, b"a pool has this history\n")

    def remove_sets_before(self, number: int) -> None:
        """Their marks stay, so that no number is claimed twice."""
        with trying_to(f"write to {self.path}"):
            for name in self._names():
                if (match := _NAME.fullmatch(name)) and int(match[1] or 0) < number:
                    (self.path / name).unlink(missing_ok=True)

    def length(self) -> int:
        return max((segment.stop for segment in self.segments()), default=0)

    def last(self, known: int) -> bytes | None:
        """The last entry, if there are more than `known`. Those before it are not checked."""
        later = (segment for segment in self.segments() if segment.stop > known)
        newest = max(later, key=lambda segment: segment.stop, default=None)
        return next(reversed(self.load(newest)), None) if newest else None

    def read(self, *, keep: bool = True) -> list[bytes]:
        """All the entries. Raises `DataError` unless they are whole, and one history.

        Without `keep` it only checks them, and holds one segment at a time.
        """
        return [payload for payload in self._joined() if keep]

    def write(self, segment: Segment, payloads: Sequence[bytes]) -> None:
        """Durably adds a segment, and removes those that it covers."""
        with trying_to(f"write to {self.path}"):
            write_durably(self._file(segment), msgspec.msgpack.encode(payloads))
        self.moved_at = time.monotonic()
        others = (old for old in self.segments() if old != segment)
        self.remove(old for old in others if segment.start <= old.start <= old.stop <= segment.stop)

    def remove(self, segments: Iterable[Segment]) -> None:
        with trying_to(f"write to {self.path}"):
            for segment in segments:
                self._file(segment).unlink(missing_ok=True)

    def create(self, payloads: Sequence[bytes]) -> None:
        self.write(Segment(0, len(payloads), reduce(extended, payloads, 0)), payloads)

    def _names(self) -> list[str]:
        with trying_to(f"read {self.path}"), suppress(FileNotFoundError, NotADirectoryError):
            return [file.name for file in self.path.iterdir() if file.name != _FENCE]
        return []

    def _joined(self) -> Iterator[bytes]:
        """A leader merges the last files every second, so it goes on from a new listing."""
        digests, segments = array("Q", [0]), self.segments()
        while True:
            try:
                for segment in segments:
                    yield from self._rest_of(segment, digests)
                return
            except DataError:
                if segments == (segments := self.segments()):
                    raise

    def _rest_of(self, segment: Segment, digests: "array[int]") -> list[bytes]:
        """Checks a segment, and extends `digests` by the entries that are new, if it is sound."""
        length = len(digests) - 1
        if segment.start > length:
            raise DataError(f"{self.path} lacks entries {length} to {segment.start - 1}")
        rest = self.load(segment)[length - segment.start :] if segment.stop > length else []
        more = list(accumulate(rest, extended, initial=digests[min(length, segment.stop)]))
        if more[-1] != segment.digest:
            raise DataError(f"{self._file(segment)} is damaged, or belongs to another job")
        digests.extend(more[1:])
        return rest

    def load(self, segment: Segment) -> list[bytes]:
        path = self._file(segment)
        try:
            with trying_to(f"read {path}"):
                payloads = msgspec.msgpack.decode(path.read_bytes(), type=list[bytes])
        except msgspec.DecodeError as error:
            raise DataError(f"{path} is damaged ({error})") from None
        self.moved_at = time.monotonic()
        return payloads[: segment.stop - segment.start]

    def _file(self, segment: Segment) -> Location:
        start, stop, digest = segment
        name = f"entries-{start:09d}-{stop:09d}-{digest:016x}.v{FORMAT_VERSION}"
        return self.path / (f"set{self._set}.{name}" if self._set else name)


def _sets_among(names: Iterable[str]) -> Sets:
    marks = [(int(match[1]), match[2]) for name in names if (match := _MARK.fullmatch(name))]
    formed = (number for number, kind in marks if kind == "formed")
    return Sets(max(marks, default=(0, ""))[0], max(formed, default=0))
