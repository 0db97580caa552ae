"""Token files laid end to end without their headers, so that a window may span several of them.

A window belongs to the file in which it starts. All places and lengths are in bytes.
"""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple


class Span(NamedTuple):
    file: int
    offset: int
    length: int


class JoinedFiles:
    def __init__(self, sizes: Sequence[int], headers: Sequence[int]) -> None:
        self._sizes, self._headers = sizes, headers
        bodies = (size - header for size, header in zip(sizes, headers, strict=True))
        self._starts = [0, *accumulate(bodies)]

    def offsets(self, file: int, length: int, stride: int) -> range:
        """Where in this file the windows start, if the corpus has one every `stride` bytes."""
        first, stop, total = self._starts[file], self._starts[file + 1], self._starts[-1]
        shift = self._headers[file] - first
        return range(first + -first % stride + shift, min(stop, total - length + 1) + shift, stride)

    def spans(self, file: int, offset: int, length: int) -> Iterator[Span]:
        """The parts of a run of bytes that starts in `file`, one for each file that it is in."""
        for each in range(file, len(self._sizes)):
            start = offset if each == file else self._headers[each]
            if (taken := min(length, self._sizes[each] - start)) > 0:
                yield Span(each, start, taken)
                length -= taken
            if not length:
                return
