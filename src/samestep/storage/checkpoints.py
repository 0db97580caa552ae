"""Checkpoint files. Each is named after its step and digest, and appears whole or not at all.

A file is trusted only if its bytes hash to the digest that the ledger names.
"""

import os
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from samestep.core.arithmetic import checksum
from samestep.core.errors import DataError
from samestep.data.atomic import write_durably

FOLDER = "checkpoints"
"""Inside an agent's own folder."""

_PIECE_BYTES = 1 << 20
_NAME = re.compile(r"step-(\d+)-([0-9a-f]{16})(\.fork)?\.safetensors")


def file_name(step: int, digest: int, *, fork: bool = False) -> str:
    """`fork` marks the state that a fork began with. Like the initial one, it is never pruned."""
    return f"step-{step:09d}-{digest:016x}{'.fork' * fork}.safetensors"


def file_digest(path: Path) -> int:
    """Reads a piece at a time, so the state need not fit in memory. Raises OSError."""
    digest = offset = 0
    with path.open("rb") as file:
        while piece := file.read(_PIECE_BYTES):
            digest, offset = digest + checksum(piece, offset), offset + len(piece)
    return digest % 2**64


class Checkpoints:
    """Reads from all of `folders`, and writes to the first. Every method may block."""

    def __init__(self, folders: Sequence[Path]) -> None:
        self._folders = folders

    def paths(self) -> dict[tuple[int, int], list[Path]]:
        """The copies of each checkpoint, by step and digest."""
        found: dict[tuple[int, int], list[Path]] = {}
        for path in self._listing():
            if match := _NAME.fullmatch(path.name):
                found.setdefault((int(match[1]), int(match[2], 16)), []).append(path)
        return found

    def sound_copy(self, step: int, digest: int) -> Path | None:
        for path in self.paths().get((step, digest), ()):
            with suppress(OSError):
                if file_digest(path) == digest:
                    return path
        return None

    def save(self, step: int, state: NDArray[np.uint8]) -> int:
        digest = checksum(state)
        path = self._folders[0] / file_name(step, digest)
        try:
            write_durably(path, state.data)
        except OSError as error:
            raise DataError(f"cannot write {path}: {error.strerror}") from error
        return digest

    def load(
        self, step: int, digest: int, allocate: Callable[[int], NDArray[np.uint8]]
    ) -> NDArray[np.uint8]:
        """The first sound copy."""
        problem = f"there is no checkpoint of step {step} in {self._folders[0]}"
        for path in self.paths().get((step, digest), ()):
            try:
                with path.open("rb") as file:
                    state = allocate(os.fstat(file.fileno()).st_size)
                    file.readinto(state.data)
            except OSError as error:
                problem = f"cannot read {path}: {error.strerror}"
                continue
            if checksum(state) == digest:
                return state
            problem = f"{path} is damaged"
        raise DataError(problem)

    def discard(self, files: Sequence[tuple[int, int]]) -> None:
        """Removes these checkpoints, and the abandoned drafts of their steps and earlier ones."""
        newest = max(step for step, _ in files)
        for path in self._listing():
            if match := _NAME.match(path.name):
                step, digest = int(match[1]), int(match[2], 16)
                if (step, digest) in files or (path.suffix == ".draft" and step <= newest):
                    with suppress(OSError):
                        path.unlink()

    def _listing(self) -> list[Path]:
        return [path for folder in self._folders for path in folder.glob("step-*")]
