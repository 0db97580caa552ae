"""Checkpoint files. Each names its step, digest and job, and appears whole or not at all.

A file is trusted only if its bytes hash to the digest that the ledger names.
"""

import re
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError, trying_to
from samestep.core.reduce.arithmetic import checksum
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

FOLDER = "checkpoints"
"""Where checkpoints lie inside an agent's own folder."""

_PIECE_BYTES = 1 << 20
# Version 0.2 put no job's id in a name, and put `.fork` in that of a fork's first checkpoint.
_NAME = re.compile(r"step-(\d+)-([0-9a-f]{16})(?:\.([0-9a-f]{16})|\.fork)?\.safetensors")


class Unreadable(DataError):
    """A disk gave an error, so a checkpoint may be there, and sound."""


def file_digest(path: Location) -> int:
    """Reads a piece at a time, so the state need not fit in memory. Raises OSError."""
    digest = offset = 0
    with path.open("rb") as file:
        while piece := file.read(_PIECE_BYTES):
            digest, offset = digest + checksum(piece, offset), offset + len(piece)
    return digest % 2**64


class Checkpoints:
    """Reads from all of `folders`, and writes to the first. Every method may block.

    A folder that is missing is empty, and any other error of a listing raises `Unreadable`.
    """

    def __init__(self, folders: Sequence[Location]) -> None:
        self._folders = folders

    def paths(self) -> dict[tuple[int, int], list[Location]]:
        """The copies of each checkpoint, by step and digest."""
        found: dict[tuple[int, int], list[Location]] = {}
        for path in self._listing():
            if match := _NAME.fullmatch(path.name):
                found.setdefault(_key(match), []).append(path)
        return found

    def sound_copy(self, step: int, digest: int) -> Location | None:
        for path in self.paths().get((step, digest), ()):
            with suppress(OSError):
                if file_digest(path) == digest:
                    return path
        return None

    def save(self, step: int, *parts: NDArray[np.uint8], job: int) -> int:
        digest = _digest(parts)
        path = self._folders[0] / f"step-{step:09d}-{digest:016x}.{job:016x}.safetensors"
        with trying_to(f"write {path}"):
            write_durably(path, *(part.data for part in parts))
        return digest

    def load(
        self, step: int, digest: int, allocate: Callable[[int], NDArray[np.uint8]]
    ) -> NDArray[np.uint8]:
        """Reads the first undamaged copy. Raises `DataError` if there is none."""
        problem = DataError(f"there is no checkpoint of step {step} in {self._folders[0]}")
        for path in self.paths().get((step, digest), ()):
            try:
                with path.open("rb") as file:
                    state = allocate(path.stat().st_size)
                    file.readinto(state.data)
            except OSError as error:
                if not isinstance(error, FileNotFoundError):
                    problem = Unreadable(f"cannot read {path}: {error.strerror}")
                continue
            if checksum(state) == digest:
                return state
            if not isinstance(problem, Unreadable):
                problem = DataError(f"{path} is damaged")
        raise problem

    def only_in_later_folders(self, *, job: int) -> list[tuple[int, int]]:
        """This job's checkpoints that the first folder lacks."""
        first = Checkpoints(self._folders[:1]).paths()
        matches = (_NAME.fullmatch(path.name) for path in Checkpoints(self._folders[1:])._listing())
        return sorted({_key(each) for each in matches if each and _is_of(each, job)} - first.keys())

    def fetch(
        self, files: Collection[tuple[int, int]], source: "Checkpoints", *, job: int
    ) -> dict[tuple[int, int], DataError]:
        """Copies the files from `source`, which is only read. Returns why it did not give some."""
        problems = {}
        for file in sorted(files):
            try:
                state = source.load(*file, lambda size: np.empty(size, np.uint8))
            except DataError as error:
                problems[file] = error
            else:
                self.save(file[0], state, job=job)
        return problems

    def discard(self, files: Collection[tuple[int, int]], *, job: int) -> set[tuple[int, int]]:
        """Removes these checkpoints, unless they are another job's. Returns those that stay."""
        for path in self._listing():
            match = _NAME.fullmatch(path.name)
            if match and _key(match) in files and _is_of(match, job):
                with suppress(OSError):
                    path.unlink()
        return self.paths().keys() & files

    def drafts(self) -> dict[Location, int]:
        """The files that are being written, or whose writers were killed, with their steps."""
        found = ((path, _NAME.match(path.name)) for path in self._listing())
        return {
            path: int(match[1]) for path, match in found if match and path.name.endswith(".draft")
        }

    def _listing(self) -> list[Location]:
        paths: list[Location] = []
        for folder in self._folders:
            try:
                paths += (path for path in folder.iterdir() if path.name.startswith("step-"))
            except (FileNotFoundError, NotADirectoryError):
                pass
            except OSError as error:
                raise Unreadable(f"cannot list {folder}: {error.strerror}") from error
        return paths


def _digest(parts: Sequence[NDArray[np.uint8]]) -> int:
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


def _is_of(name: re.Match[str], job: int) -> bool:
    return name[3] in (None, f"{job:016x}")


def _key(name: re.Match[str]) -> tuple[int, int]:
    return int(name[1]), int(name[2], 16)
