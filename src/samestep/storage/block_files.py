"""The block files beside a folder's checkpoints. Every method may block.

A file is named by its bytes, and also by the job and the step that wrote it. Readers take any file
with the right bytes. The step is for deleting: an order to delete what one step wrote, however late
it is carried out, cannot hit the same bytes that another step has written since. The *edition* does
the same for a replay that writes one step again. See `leader.checkpoints.checkpoint_schedule`.
"""

import re
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from samestep.core.blocks import Block, block_of
from samestep.core.entries import digest_of
from samestep.core.errors import trying_to
from samestep.core.reduce.combine import Bytes
from samestep.storage.traffic import Traffic, files_in
from samestep.system.atomic import sync_name, write_durably
from samestep.system.parallel import in_threads
from samestep.system.paths import Location

BLOCKS = "blocks"
FOLDER_THREADS, STORE_THREADS = 4, 8
_COPIES = 2  # Of a block that checkpoints share. One bad file must not cost them all.
EDITION = r"(?:\.r(\d+))?"
_NAME = re.compile(rf"([0-9a-f]{{32}})\.(\d+)\.([0-9a-f]{{16}}){EDITION}(\..+\.draft)?")


def edition_mark(edition: int) -> str:
    return f".r{edition}" if edition else ""


class BlockFile(NamedTuple):
    step: int
    job: int
    digest: bytes
    path: Location
    edition: int


class BlockFiles:
    def __init__(self, folder: Location, traffic: Traffic, edition: int = 0) -> None:
        self.folder, self._traffic, self._edition = folder / BLOCKS, traffic, edition
        self.threads = FOLDER_THREADS if isinstance(folder, Path) else STORE_THREADS

    def path(self, block: Block, step: int, job: int) -> Location:
        return self.folder / f"{block.digest.hex()}.{step}.{job:016x}{edition_mark(self._edition)}"

    def all(self, *, drafts: bool = False) -> list[BlockFile]:
        names = sorted(path.name for path in files_in(self.folder))
        return [
            BlockFile(
                int(x[2]), int(x[3], 16), bytes.fromhex(x[1]), self.folder / x[0], int(x[4] or 0)
            )
            for x in map(_NAME.fullmatch, names)
            if x and bool(x[5]) == drafts
        ]

    def read(self, path: Location, block: Block, into: Bytes) -> bool:
        """Whether the file has that block. Raises OSError."""
        return self._traffic.read(path, into) and block_of(into) == block

    def put(
        self,
        parts: Sequence[Sequence[Bytes]],
        *,
        step: int,
        job: int,
        kept: Collection[Block],
        kept_at: int,
        private: int = 0,
    ) -> tuple[Block, ...]:
        """Makes a block of each part, which is in pieces, durable.

        Meanwhile nobody deletes a file of the blocks in `kept` that is from a step up to `kept_at`.
        Only their owner can read the last `private` parts.
        """
        copies = by_digest(x for x in (self.all() if kept or self._edition else ()) if x.job == job)
        superseded: list[BlockFile] = []  # They may be damaged, which is why a replay has come.

        def put_one(number: int) -> Block:
            pieces, is_private = parts[number], number >= len(parts) - private
            data = pieces[0] if len(pieces) == 1 else np.concatenate(pieces)
            block = block_of(data)
            older = [each.path for each in copies.get(block.digest, ()) if each.step <= kept_at]
            if block not in kept or len(older) < _COPIES:
                self.write(self.path(block, step, job), data, is_private=is_private)
                same = (each for each in copies.get(block.digest, ()) if each.step == step)
                superseded.extend([each for each in same if each.edition < self._edition])
            elif not self._is_sound(path := older[digest_of(step) % len(older)], block):
                self.write(path, data, is_private=is_private)  # This mends earlier checkpoints too.
            return block

        blocks = tuple(in_threads(put_one, range(len(parts)), self.threads))
        if blocks:
            self.sync()
        self.remove(superseded)
        return blocks

    def lacking(self, blocks: Sequence[Block], *, step: int, job: int) -> list[Block]:
        """Those that a copy of this step's checkpoint must write. It shares them as `put` does."""
        copies = by_digest(x for x in (self.all() if blocks else ()) if x.job == job)

        def is_lacking(block: Block) -> bool:
            usable = [each for each in copies.get(block.digest, ()) if each.step <= step]
            if len(usable) < _COPIES:
                usable = [each for each in usable if each.step == step]
            return not any(self._is_sound(each.path, block) for each in usable)

        distinct = list(dict.fromkeys(blocks))
        return list(compress(distinct, in_threads(is_lacking, distinct, self.threads)))

    def write(self, path: Location, data: Bytes, *, is_private: bool) -> None:
        """It is durable after `sync`."""
        with trying_to(f"write {path}"):
            write_durably(path, data.data, with_name=False, is_private=is_private)
        self._traffic.moved += len(data)

    def sync(self) -> None:
        if isinstance(self.folder, Path):
            with trying_to(f"write to {self.folder}"):
                sync_name(self.folder / "any")

    def require(self, blocks: Iterable[Block], *, step: int, job: int) -> None:
        """Raises `DataError` unless each has a file. A file server's list may be out of date."""
        listed = {each.digest for each in self.all() if each.job == job and each.step <= step}
        for path in (self.path(x, step, job) for x in blocks if x.digest not in listed):
            with trying_to(f"find the block {path}"):
                path.stat()

    def remove(self, files: Iterable[BlockFile]) -> None:
        def remove_one(file: BlockFile) -> None:
            with suppress(OSError):
                file.path.unlink()

        in_threads(remove_one, files, self.threads)

    def _is_sound(self, path: Location, block: Block) -> bool:
        with suppress(OSError):
            return self.read(path, block, np.empty(block.size, np.uint8))
        return False


def by_digest(files: Iterable[BlockFile]) -> dict[bytes, list[BlockFile]]:
    found: dict[bytes, list[BlockFile]] = {}
    for file in files:
        found.setdefault(file.digest, []).append(file)
    return found
