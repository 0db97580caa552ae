"""Checkpoint files. Each names its step, digest and job, and appears whole or not at all.

A file is trusted only if its bytes hash to the digest that the ledger names. It holds a small
state, or lists the blocks of a large one, which were all durable before it was written.
Carried data may hold a token, so only its owner can read a file with any.
"""

import logging
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path
from threading import get_ident

import numpy as np

from samestep.core.blocks import Block, block_of
from samestep.core.errors import DataError, trying_to
from samestep.core.listing import LOOSE, TELLING_BYTES, Lacking, Listing, is_listing, listing_in
from samestep.core.reduce.combine import Bytes
from samestep.protocol.retention import File
from samestep.state.safetensors_file import CARRIED, METADATA
from samestep.storage.block_files import BLOCKS, EDITION, BlockFile, BlockFiles, edition_mark
from samestep.storage.checkpoint_reader import (
    CheckpointFile,
    CheckpointReader,
    checksum_of_parts,
    first_sound,
    new_bytes,
)
from samestep.storage.traffic import Traffic, files_in
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

log = logging.getLogger(__name__)
FOLDER = "checkpoints"
"""Where checkpoints lie inside an agent's own folder."""

# Version 0.2 put no job's id in a name, and put `.fork` in that of a fork's first checkpoint.
_NAME = re.compile(
    rf"step-(\d+)-([0-9a-f]{{16}})(?:\.([0-9a-f]{{16}})|\.fork)?{EDITION}\.safetensors"
)


class _NotWritten(Exception):
    """A copy has failed on the side that writes. The `DataError` is its argument."""


class Checkpoints:
    """Reads from all of `folders`, and writes to the first. Every method may block.

    A folder that is missing is empty, and any other error of a listing raises `Unreadable`.
    """

    def __init__(
        self, folders: Sequence[Location], traffic: Traffic | None = None, edition: int = 0
    ) -> None:
        self.folders, self.traffic, self._edition = folders, traffic or Traffic(), edition

    def in_edition(self, edition: int) -> "Checkpoints":
        """The same folders, for writing files of that edition. See `SavePlan`."""
        return Checkpoints(self.folders, self.traffic, edition)

    def paths(self) -> dict[File, list[Location]]:
        """The copies of each checkpoint, by step and digest."""
        found: dict[File, list[Location]] = {}
        for path in self._listing():
            if match := _NAME.fullmatch(path.name):
                found.setdefault(_key(match), []).append(path)
        return found

    # Reading.

    def open(self, step: int, digest: int, listing: Listing | None = None) -> CheckpointReader:
        """Without `listing`, it reads all of a file that holds its blocks. Raises `DataError`."""
        return first_sound(
            self.paths().get((step, digest), ()),
            partial(self._open, listing=listing),
            self._absent(step),
        )

    def load(self, step: int, digest: int, allocate: Callable[[int], Bytes]) -> Bytes:
        """The whole state, from undamaged copies. Raises `DataError` if there are none."""

        def read(path: Location) -> Bytes | None:
            data = CheckpointFile(path, digest, self.traffic).content(allocate)
            if data is not None and is_listing(data):
                reader = self._reader(path, listing_in(data.tobytes()), None)
                reader.read(data := allocate(reader.size))
            return data

        return first_sound(self.paths().get((step, digest), ()), read, self._absent(step))

    def check(self, path: Location) -> None:
        """Reads a copy, and its blocks in that same folder. Raises `DataError` or OSError."""
        reader = Checkpoints([path.parent], self.traffic)._open(path)
        if reader is None:
            raise DataError(f"{path} does not have the digest that the ledger names")
        try:
            if reader.holder is None:
                reader.visit()
        except DataError:
            path.stat()  # A checkpoint that has just been pruned is not damaged.
            raise

    def sound_copy(self, step: int, digest: int) -> Location | None:
        for path in self.paths().get((step, digest), ()):
            with suppress(OSError, DataError):
                self.check(path)
                return path
        return None

    # Writing.

    def save(self, step: int, *parts: Bytes, job: int) -> int:
        digest = checksum_of_parts(parts)
        path = self._path((step, digest), job, self._edition)
        with trying_to(f"write {path}"):
            write_durably(path, *(part.data for part in parts), is_private=_has_carried(parts[0]))
        for older in self._first.paths().get((step, digest), ()) if self._edition else ():
            if _is_of(name := _name(older), job) and _edition(name) < self._edition:
                with suppress(OSError):  # It may be damaged, which is why a replay has come.
                    older.unlink()
        return digest

    def put(
        self,
        step: int,
        parts: Sequence[Sequence[Bytes]],
        *,
        job: int,
        base: File | None = None,
        carried: int = 0,
    ) -> tuple[Block, ...]:
        """Stores blocks. `base` is an earlier checkpoint, which stays until this one counts.

        The last `carried` parts are of carried data.
        """
        kept: Collection[Block] = ()
        if base and parts:
            assert base[0] < step
            paths = self._first.paths().get(base, [self._path(base, job)])
            kept = self._named_by(paths[-1], base) or ()
        return self._blocks.put(
            parts, step=step, job=job, kept=kept, kept_at=base[0] if base else 0, private=carried
        )

    def publish(self, step: int, listing: Listing, *, job: int) -> int:
        self._blocks.require(listing.blocks, step=step, job=job)
        return self.save(step, np.frombuffer(listing.file(), np.uint8), job=job)

    # Copying.

    def only_in_later_folders(self, *, job: int) -> list[File]:
        """This job's checkpoints that the first folder lacks."""
        first = self._first.paths()
        matches = (_NAME.fullmatch(path.name) for path in Checkpoints(self.folders[1:])._listing())
        return sorted({_key(each) for each in matches if each and _is_of(each, job)} - first.keys())

    def fetch(
        self, files: Collection[File], source: "Checkpoints", *, job: int
    ) -> dict[File, DataError]:
        """Copies the files from `source`, which is only read. Returns why it did not give some."""
        problems = {}
        for file in sorted(files):
            try:
                self._fetch(file, source, job)
            except _NotWritten as failure:
                raise failure.args[0] from failure.args[0].__cause__
            except DataError as error:
                problems[file] = error
        return problems

    def _fetch(self, file: File, source: "Checkpoints", job: int) -> None:
        def write(block: Block | None, data: Bytes) -> None:
            with self._writing():
                self.add(file, lacking[block] if block else None, [data], job=job)

        content = source.stored(file, None)
        with self._writing():
            lacking = {each.block: each for each in self.lacking(file[0], [content], job=job)}
        if lacking:
            source.open(*file).visit(write, lacking)
        write(None, content)

    @contextmanager
    def _writing(self) -> Iterator[None]:
        self.traffic.writers.add(get_ident())
        try:
            yield
        except DataError as error:
            raise _NotWritten(error) from None
        finally:
            self.traffic.writers.remove(get_ident())

    def stored(self, file: File, block: Block | None) -> Bytes:
        """A block that the checkpoint lists, or else its own file. Raises `DataError`."""

        def read(path: Location) -> Bytes | None:
            return CheckpointFile(path, file[1], self.traffic).content()

        if block is None:
            return first_sound(self.paths().get(file, ()), read, self._absent(file[0]))
        self.open(*file, Listing(())).read_block(block, 0, data := new_bytes(block.size))
        return data

    def lacking(self, step: int, content: Sequence[Bytes], *, job: int) -> list[Lacking]:
        """The blocks to `add` before the checkpoint's own file, which has this content."""
        listing = _listing_of(content)
        blocks = self._blocks.lacking(listing.blocks, step=step, job=job)
        return [Lacking(each, each in listing.carried) for each in blocks]

    def add(self, file: File, what: Lacking | None, parts: Sequence[Bytes], *, job: int) -> None:
        """Stores what another folder's `stored` gave. Raises `DataError`."""
        (step, digest), blocks = file, self._blocks
        data = parts[0] if len(parts) == 1 else np.concatenate(parts)
        if (block_of(data) != what.block) if what else (checksum_of_parts([data]) != digest):
            raise DataError(f"the checkpoint of step {step} was damaged on its way")
        if what:
            blocks.write(blocks.path(what.block, step, job), data, is_private=what.is_carried)
            return
        if listed := _listing_of([data]).blocks:
            blocks.require(listed, step=step, job=job)
            blocks.sync()
        self.save(step, data, job=job)

    def link(self, path: Path, scratch: Path) -> None:
        """Makes a copy appear in `scratch`, where deleting it does no harm."""
        (scratch / path.name).symlink_to(path)
        wanted = {each.digest for each in self._named_by(path, _key(_name(path))) or ()}
        for file in BlockFiles(path.parent, self.traffic).all() if wanted else ():
            if file.digest in wanted:
                (scratch / BLOCKS).mkdir(exist_ok=True)
                with suppress(FileExistsError):
                    (scratch / BLOCKS / file.path.name).symlink_to(str(file.path))

    # Deleting.

    def discard(
        self,
        files: Collection[File],
        *,
        job: int,
        needed: Collection[File] = (),
        shared: Location | None = None,
        before: float = inf,
    ) -> set[File]:
        """Removes these checkpoints, unless they are another job's. Returns those that stay.

        The blocks that their steps wrote go too, unless a checkpoint that is there, or one of the
        `needed`, may name them. The folder `shared` is meant to have all of those. Files of edition
        `before` or later are not meant at all.
        """

        def meant(store: Checkpoints) -> list[Location]:
            paths = (
                each for file, copies in store.paths().items() if file in files for each in copies
            )
            return [each for each in paths if _edition(_name(each)) < before]

        for folder in self.folders:
            here = Checkpoints([folder], self.traffic)
            steps = {step for step, digest in files if digest == LOOSE}
            for path in meant(here):
                if _is_of(match := _name(path), job):
                    try:
                        path.unlink(missing_ok=True)
                        steps.add(int(match[1]))
                    except OSError as error:
                        log.warning("cannot delete the old checkpoint %s: %s", path, error.strerror)
            if steps:
                written = [x for x in here._blocks.all() if x.job == job and x.step in steps]
                written = [each for each in written if each.edition < before]
                here._blocks.remove(here._unnamed(written, needed, has_all=folder == shared))
        return {_key(_name(path)) for path in meant(self)}

    def loose(self, *, job: int) -> set[int]:
        """The steps that wrote blocks which no checkpoint names, or none as yet."""
        steps: set[int] = set()
        for here in (Checkpoints([folder], self.traffic) for folder in self.folders):
            listed = {step for step, _ in here.paths()}
            written = [x for x in here._blocks.all() if x.job == job and x.step not in listed]
            steps.update(each.step for each in here._unnamed(written, (), has_all=False))
        return steps

    def _unnamed(
        self, blocks: list[BlockFile], needed: Collection[File], *, has_all: bool
    ) -> list[BlockFile]:
        """Those that no checkpoint can name. One that cannot be read may name any up to its step.

        A needed file is asked for by name, since a folder's list may be out of date.
        """
        if not blocks:
            return []
        paths = self.paths()
        for file in set(needed) - paths.keys():
            if has_all:
                paths[file] = [self._path(file, blocks[0].job)]
        absent = {step for step, _ in set(needed) - paths.keys()}
        blocks = [each for each in blocks if each.step not in absent]
        for file in sorted(paths, reverse=True):
            if any(each.step <= file[0] for each in blocks):
                named = self._named_by(paths[file][0], file)
                digests = {x.digest for x in (blocks if named is None else named)}
                blocks = [x for x in blocks if x.step > file[0] or x.digest not in digests]
        return blocks

    def drafts(self) -> dict[Location, int]:
        """The files that are being written, or whose writers were killed, with their steps."""
        found = ((path, _NAME.match(path.name)) for path in self._listing())
        drafts = {x: int(match[1]) for x, match in found if match and x.name.endswith(".draft")}
        for folder in self.folders:
            drafts |= {x.path: x.step for x in BlockFiles(folder, self.traffic).all(drafts=True)}
        return drafts

    @property
    def _blocks(self) -> BlockFiles:
        return BlockFiles(self.folders[0], self.traffic, self._edition)

    @property
    def _first(self) -> "Checkpoints":
        return Checkpoints(self.folders[:1])

    def _named_by(self, path: Location, file: File) -> set[Block] | None:
        """The block files that a checkpoint needs, or None if that cannot be told."""
        with suppress(OSError, DataError):
            opened = CheckpointFile(path, file[1], self.traffic)
            if not is_listing(beginning := opened.beginning()):
                return set() if METADATA.encode() in beginning else None
            if listing := opened.listed():
                return set(listing.blocks)
        return None

    def _open(self, path: Location, listing: Listing | None = None) -> CheckpointReader | None:
        file = CheckpointFile(path, _key(_name(path))[1], self.traffic)
        holder = None if is_listing(file.beginning()) else path
        listing = listing or (file.held() if holder else file.listed())
        return None if listing is None else self._reader(path, listing, holder)

    def _reader(self, path: Location, found: Listing, holder: Location | None) -> CheckpointReader:
        name, folders = _name(path), list(dict.fromkeys([path.parent, *self.folders]))
        step, job = int(name[1]), int(name[3] or "0", 16)
        return CheckpointReader(found, holder, folders, self.traffic, step=step, job=job)

    def _path(self, file: File, job: int, edition: int = 0) -> Location:
        name = f"step-{file[0]:09d}-{file[1]:016x}.{job:016x}{edition_mark(edition)}"
        return self.folders[0] / f"{name}.safetensors"

    def _absent(self, step: int) -> str:
        return f"there is no checkpoint of step {step} in {self.folders[0]}"

    def _listing(self) -> list[Location]:
        return [x for each in self.folders for x in files_in(each) if x.name.startswith("step-")]


def _has_carried(beginning: Bytes) -> bool:
    """Takes at least a file's whole header."""
    end = 8 + int.from_bytes(beginning[:8].tobytes(), "little")
    return CARRIED.encode() in beginning[:end].tobytes()


def _listing_of(content: Sequence[Bytes]) -> Listing:
    """It is empty for a file that holds its blocks."""
    if not is_listing(b"".join(each[:TELLING_BYTES].tobytes() for each in content[:TELLING_BYTES])):
        return Listing(())
    return listing_in(b"".join(each.tobytes() for each in content))


def _name(path: Location) -> re.Match[str]:
    match = _NAME.fullmatch(path.name)
    assert match is not None
    return match


def _is_of(name: re.Match[str], job: int) -> bool:
    return name[3] in (None, f"{job:016x}")


def _edition(name: re.Match[str]) -> int:
    return int(name[4] or 0)


def _key(name: re.Match[str]) -> File:
    return int(name[1]), int(name[2], 16)
