"""Each edition of a job's program, kept beside its checkpoints for `replay` and `fork`.

A source file is stored once, under the digest by which the ledger knows it. An edition's list says
where each file lay. No job ever reads them. See journal/editions.md.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path

import msgspec

from samestep.core.entries import SourceFile, Start, digest_of
from samestep.core.errors import trying_to
from samestep.storage.sources import digest_of_source
from samestep.system.anchors import making
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

FOLDER = "programs"


class _Listed(msgspec.Struct):
    module: str
    path: str  # From the job's directory, if it lies there.
    digest: str


def edition_of(start: Start) -> int:
    return digest_of((start.directory, start.command[0], sorted(start.code.items())))


class Programs:
    """It reads from all these checkpoint folders, and writes to the first. Any call may block."""

    def __init__(self, folders: Sequence[Location]) -> None:
        self._folders = [each / FOLDER for each in folders]

    def keep(self, start: Start, files: Sequence[SourceFile]) -> None:
        """Also mends a damaged copy. Raises `DataError`."""
        listed, inside = [], os.path.join(start.directory, "")
        for file in files:
            digest = f"{digest_of_source(file.source):016x}"
            self._write(f"{digest}.py", file.source)
            listed.append(_Listed(file.module, file.path.removeprefix(inside), digest))
        self._write(_list_name(start), msgspec.json.encode(listed))

    def load(self, start: Start) -> list[SourceFile] | None:
        """None unless every file that the ledger names is here, with its digest.

        The ledger has one host's directory. Another host has listed the same files from its own.
        """
        others = {x for each in self._folders for x in _names(each) if x.endswith(".json")}
        names = _list_name(start), *sorted(others)
        for content in chain.from_iterable(map(self._copies, names)):
            with suppress(ValueError, msgspec.DecodeError):
                listed = msgspec.json.decode(content, type=list[_Listed])
                digests = [int(each.digest, 16) for each in listed]
                if set(digests) != set(start.code.values()):
                    continue
                files = [
                    SourceFile(each.module, os.path.join(start.directory, each.path), source)
                    for each, digest in zip(listed, digests, strict=True)
                    if (source := self._source(digest)) is not None
                ]
                if len(files) == len(listed):
                    return files
        return None

    def gather(self) -> None:
        """Copies to the first folder what only the others have. Raises `DataError`."""
        present = _names(self._folders[0])
        for name in {name for each in self._folders[1:] for name in _names(each)} - present:
            if (content := next(self._copies(name), None)) is not None:
                self._write(name, content)

    def _source(self, digest: int) -> bytes | None:
        copies = self._copies(f"{digest:016x}.py")
        return next((each for each in copies if digest_of_source(each) == digest), None)

    def _copies(self, name: str, folders: slice = slice(None)) -> Iterator[bytes]:
        for folder in self._folders[folders]:
            with suppress(OSError):
                yield (folder / name).read_bytes()

    def _write(self, name: str, content: bytes) -> None:
        folder = self._folders[0]
        if content not in self._copies(name, slice(1)):
            with trying_to(f"write {folder / name}"):
                if isinstance(folder, Path):  # The originals may be for their owner's eyes only.
                    with making(folder):
                        folder.mkdir(0o700, exist_ok=True)
                write_durably(folder / name, content, is_private=True)


def _list_name(start: Start) -> str:
    return f"{edition_of(start):016x}.json"


def _names(folder: Location) -> set[str]:
    with suppress(OSError):
        return {each.name for each in folder.iterdir() if each.name.endswith((".py", ".json"))}
    return set()
