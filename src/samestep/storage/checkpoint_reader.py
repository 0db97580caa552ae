"""One checkpoint as a source of blocks, whether its file lists them or holds them.

A small state's file holds them, and so does every file of versions up to 0.4. Everything here may
block, and raises `Unreadable` for a disk's error, and `DataError` for what is damaged or missing.
"""

import json
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import accumulate
from threading import Lock
from typing import TypeVar

import numpy as np

from samestep.core.blocks import Block, block_of, cuts
from samestep.core.errors import DataError
from samestep.core.listing import TELLING_BYTES, Listing, listing_in
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes
from samestep.state.safetensors_file import sizes_in
from samestep.storage.block_files import BlockFile, BlockFiles, by_digest
from samestep.storage.traffic import Traffic, Unreadable
from samestep.system.anchors import require_present
from samestep.system.parallel import in_threads
from samestep.system.paths import Location

Value = TypeVar("Value")


def new_bytes(size: int) -> Bytes:
    return np.empty(size, np.uint8)


def first_sound(
    paths: Iterable[Location], read: Callable[[Location], Value | None], absent: str
) -> Value:
    """`read` gives None for a damaged file, and may raise OSError."""
    problem = DataError(absent)
    for path in paths:
        try:
            with suppress(FileNotFoundError, NotADirectoryError):
                if (value := read(path)) is not None:
                    return value
                if not isinstance(problem, Unreadable):
                    problem = DataError(f"{path} is damaged")
            require_present(path.parent)
        except OSError as error:
            problem = Unreadable(f"cannot read {path}: {error.strerror}")
    raise problem


def checksum_of_parts(parts: Iterable[Bytes]) -> int:
    """The `checksum` of the parts end to end. A word of 8 bytes may lie in several of them."""
    digest = offset = 0
    word = b""
    for part in parts:
        head = min(-len(word) % 8, len(part))
        tail = len(part) - (len(part) - head) % 8
        word += part[:head].tobytes()
        if len(word) % 8 == 0:
            digest += checksum(word, offset) + checksum(part[head:tail], offset + len(word))
            offset, word = offset + len(word) + tail - head, part[tail:].tobytes()
    return (digest + checksum(word, offset)) % 2**64


class CheckpointFile:
    """A file that the ledger may name. Its methods raise OSError, and give None for damage."""

    def __init__(self, path: Location, digest: int, traffic: Traffic) -> None:
        self.path, self._digest, self._traffic = path, digest, traffic
        self._size = path.stat().st_size

    def beginning(self) -> bytes:
        return self._read(range(min(TELLING_BYTES, self._size))).tobytes()

    def content(self, allocate: Callable[[int], Bytes] = new_bytes) -> Bytes | None:
        data = allocate(self._size)
        is_whole = self._traffic.read(self.path, data)
        return data if is_whole and checksum(data) == self._digest else None

    def listed(self) -> Listing | None:
        data = self.content()
        return None if data is None else listing_in(data.tobytes())

    def held(self) -> Listing | None:
        """Reads a block at a time, so the state need not fit in memory."""
        blocks = []

        def parts() -> Iterator[Bytes]:
            for data in map(self._read, self._cuts()):
                blocks.append(block_of(data))
                yield data

        return Listing(tuple(blocks)) if checksum_of_parts(parts()) == self._digest else None

    def _cuts(self) -> list[range]:
        header = 8 + int.from_bytes(self.beginning()[:8], "little")
        try:
            text = self._read(range(8, header if header <= self._size else 8)).tobytes()
            sizes = sizes_in(json.loads(text))
            if header + sum(map(abs, sizes)) == self._size:
                return cuts(header, sizes)
        except (ValueError, KeyError, TypeError, AttributeError):
            pass  # The checksum is the judge.
        return cuts(self._size, ())

    def _read(self, span: range) -> Bytes:
        self._traffic.read(self.path, data := np.zeros(len(span), np.uint8), span.start)
        return data


class CheckpointReader:
    """Any thread may use it. `holder` is the file that holds the blocks, if one does."""

    def __init__(
        self,
        listing: Listing,
        holder: Location | None,
        folders: Sequence[Location],
        traffic: Traffic,
        *,
        step: int,
        job: int,
    ) -> None:
        self.listing, self.holder = listing, holder
        self.size = sum(block.size for block in listing.whole)
        self._traffic, self._step, self._job = traffic, step, job
        self._folders = [BlockFiles(each, traffic) for each in folders]
        self._copies: dict[bytes, list[BlockFile]] | None = None
        self._lock = Lock()

    def read_block(self, block: Block, offset: int, into: Bytes) -> None:
        """`offset` is where it lies among the listing's blocks, end to end."""

        def read(path: Location) -> bool | None:
            is_whole = self._traffic.read(path, into, offset if self.holder else 0)
            return (is_whole and block_of(into) == block) or None

        absent = f"block {block.digest.hex()} of the checkpoint of step {self._step} is missing"
        first_sound(self._paths(block), read, f"{absent} from {self._folders[0].folder}")

    def read(self, into: Bytes, spans: Sequence[range] | None = None) -> None:
        """Fills `into`, which stands for the whole file, or just the blocks that `spans` touch."""
        wanted = [
            (block, at, into[at : at + block.size])
            for block, at in _placed(self.listing.whole)
            if spans is None or any(x.start < at + block.size and at < x.stop for x in spans)
        ]
        in_threads(lambda each: self.read_block(*each), wanted, self._folders[0].threads)

    def header_only(self) -> Bytes:
        """The whole file, in which the bytes past the header may be unset, and take no memory."""
        self.read(file := new_bytes(self.size), [range(8)])
        self.read(file, [range(8 + int.from_bytes(file[:8].tobytes(), "little"))])
        return file

    def stream(self) -> Iterator[Bytes]:
        """The whole file, a block at a time."""
        return (self._fetched(*each) for each in _placed(self.listing.whole))

    def pieces(self) -> Iterator[Bytes]:
        """Those of the sharded state, one at a time."""
        placed = list(_placed(self.listing.blocks))[len(self.listing.whole) :]
        return (self._fetched(*each) for each in placed)

    def visit(
        self,
        take: Callable[[Block, Bytes], None] = lambda *_: None,
        only: Container[Block] | None = None,
    ) -> None:
        """Reads and checks each distinct block, on several threads."""
        distinct = [
            x for x in dict(_placed(self.listing.blocks)).items() if only is None or x[0] in only
        ]
        in_threads(lambda x: take(x[0], self._fetched(*x)), distinct, self._folders[0].threads)

    def _fetched(self, block: Block, offset: int) -> Bytes:
        self.read_block(block, offset, data := new_bytes(block.size))
        return data

    def _paths(self, block: Block) -> Iterator[Location]:
        if self.holder:
            yield self.holder
            return
        yield (likeliest := self._folders[0].path(block, self._step, self._job))
        with self._lock:
            if self._copies is None:
                self._copies = by_digest(x for folder in self._folders for x in folder.all())
        yield from (x.path for x in self._copies.get(block.digest, ()) if x.path != likeliest)


def _placed(blocks: Sequence[Block]) -> Iterator[tuple[Block, int]]:
    return zip(blocks, accumulate((each.size for each in blocks), initial=0), strict=False)
