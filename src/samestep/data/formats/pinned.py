"""A view of a file in which each byte is read once, so that it cannot change between two uses.

A block is hashed and then decoded. Two reads of a file that is being replaced, or of a cache that
holds an earlier version, could give sound bytes to the hash and others to the decoder.
"""

import io
from copy import copy
from itertools import groupby

import pyarrow as pa

from samestep.data.objects import open_file, size_of
from samestep.system.stores import RangeFile

PAGE_BYTES = 16 << 10


class Pinned:
    """Holds no descriptor between reads."""

    def __init__(self, path: str) -> None:
        self._path, self.size = path, size_of(path)
        self._pages: dict[int, bytes] = {}
        self._pins = True

    def copy(self, *, pins: bool = True) -> "Pinned":
        """A view that has what this one has read so far, and keeps its further reads to itself.

        Unless it `pins`, it keeps nothing more, and so suits a pass over a whole file.
        """
        view = copy(self)
        view._pages, view._pins = dict(self._pages), pins
        return view

    def read(self, start: int, stop: int) -> bytes:
        if not 0 <= start < (stop := min(stop, self.size)):
            return b""
        if not self._pins:
            return self.copy().read(start, stop)
        numbers = range(start // PAGE_BYTES, -(-stop // PAGE_BYTES))
        for held, run in groupby(numbers, self._pages.__contains__):
            if not held:
                self._fetch(list(run))
        pages = [self._pages[number] for number in numbers]
        pages[-1] = pages[-1][: stop - numbers[-1] * PAGE_BYTES]
        pages[0] = pages[0][start % PAGE_BYTES :]
        return b"".join(pages)

    def overwrite(self, start: int, data: bytes) -> None:
        """From now on this view has `data` at `start`. The file stays as it is."""
        first, stop = start - start % PAGE_BYTES, start + len(data)
        after = self.read(stop, stop + -stop % PAGE_BYTES)
        self._keep(first // PAGE_BYTES, self.read(first, start) + data + after)

    def stream(self) -> pa.NativeFile:
        return pa.PythonFile(io.BufferedReader(RangeFile(self.size, self.read), 1), "r")

    def _fetch(self, numbers: list[int]) -> None:
        with open_file(self._path) as file:
            file.seek(start := numbers[0] * PAGE_BYTES)
            data = file.read(length := min(len(numbers) * PAGE_BYTES, self.size - start))
        if len(data) < length:
            raise EOFError(f"it ends at byte {start + len(data):,}")
        self._keep(numbers[0], data)

    def _keep(self, first: int, data: bytes) -> None:
        for number, at in enumerate(range(0, len(data), PAGE_BYTES), first):
            self._pages[number] = data[at : at + PAGE_BYTES]
