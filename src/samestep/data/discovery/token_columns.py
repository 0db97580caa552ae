"""Finds token files that describe others, as labels do, by what they hold.

Files whose names differ only in numbers are the shards of one series. Two series are columns of
one table if their values are of different kinds, or if they pair up token by token, row by row or
document by document.
"""

from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.data import pool, stand_ins
from samestep.data.discovery import splits
from samestep.data.discovery.selection import Selection
from samestep.data.formats.token_headers import known_header
from samestep.data.formats.token_types import FEWEST_TOKENS, spread_sample
from samestep.data.survey import Input, naming

_FEWEST_RECORDS = 16  # Fewer are too often as many by chance.
_MOST_SERIES = 32  # More are documents with names of their own, of which some are alike.
_HEAD_TOKENS, _READ_TOKENS = 1 << 16, 1 << 22
_IGNORED = -100  # The label that PyTorch's losses leave out.


def check(selection: Selection, inputs: Sequence[Input], jobs: int) -> None:
    files = {each.path: _File(each) for each in inputs}
    for choice in selection.choices:
        paths = [path for path in choice if files[path].count]
        series = splits.grouped(paths, lambda path: splits.words_of(selection.relative(path)))
        if len(series) > _MOST_SERIES:
            continue
        columns = [_Series({path: files[path] for path in each}, jobs) for each in series]
        for one, other in splits.neighbours(columns):
            for first, second in (one, other), (other, one):
                if sign := _sign(first, second):
                    parts = {"tokens": first.files, sign: second.files}
                    selection.ask_to_choose(
                        "arrays of several kinds, by their contents", parts, is_guess=True
                    )


class _File:
    def __init__(self, file: Input) -> None:
        self.path, self._size, self._start = file.path, file.size, file.survey.header_bytes or 0
        self._dtype = np.dtype(file.survey.layout.dtype)
        self.count = (self._size - self._start) // self._dtype.itemsize

    def read(self, first: int, most: int) -> NDArray[Any]:
        count, offset = min(most, self.count - first), self._start + first * self._dtype.itemsize
        with naming(self.path), stand_ins.opened(self.path) as stream:
            stream.seek(offset)
            return np.frombuffer(stream.read(max(count, 0) * self._dtype.itemsize), self._dtype)

    def sample(self) -> NDArray[Any]:
        with naming(self.path):
            return np.frombuffer(spread_sample(self.path, self._start), self._dtype)

    def rows(self) -> int:
        with naming(self.path), stand_ins.opened(self.path) as stream:
            header = known_header(stream, self._size) if self._start else None
        return self.count // header.row if header and header.row else 0

    def occurrences(self, token: Any) -> int:
        pieces = (self.read(at, _READ_TOKENS) for at in range(0, self.count, _READ_TOKENS))
        return sum(int(np.count_nonzero(piece == token)) for piece in pieces)


class _Series:
    def __init__(self, files: Mapping[str, _File], jobs: int) -> None:
        self.files, self._jobs = files, jobs
        self.count = sum(each.count for each in files.values())
        sample = max(files.values(), key=lambda each: each.count).sample()
        values, moves = np.unique(sample), np.count_nonzero(sample[1:] != sample[:-1])
        self.is_telling = moves >= FEWEST_TOKENS
        self.has_ignored = bool((values == _IGNORED).any())
        self.rises = self.is_telling and np.count_nonzero(sample[1:] > sample[:-1]) > 0.9 * moves
        self.top = float(values[len(values) * 9 // 10])  # The very largest may be padding.
        self._documents: dict[Any, int] = {}

    def head(self) -> NDArray[Any]:
        return next(iter(self.files.values())).read(0, _HEAD_TOKENS)

    @cached_property
    def rows(self) -> int:
        return sum(each.rows() for each in self.files.values())

    @cached_property
    def edges(self) -> tuple[Any, Any]:
        """Its first token and its last. One of them marks each document, if any does."""
        files = list(self.files.values())
        return files[0].read(0, 1)[0], files[-1].read(files[-1].count - 1, 1)[0]

    def documents(self, mark: Any) -> int:
        if mark not in self._documents:
            paths, files = list(self.files), self.files
            counts = pool.for_files(lambda x: files[x].occurrences(mark), paths, int, self._jobs)
            self._documents[mark] = sum(counts)
        return self._documents[mark]


def _sign(tokens: _Series, other: _Series) -> str | None:
    """What shows that `other` describes `tokens`."""
    if other.has_ignored and not tokens.has_ignored:
        return f"labels, by their {_IGNORED}"
    if tokens.is_telling and not tokens.rises:
        if other.rises:
            return "rising numbers, like positions or offsets"
        if other.is_telling and 16 * other.top < tokens.top:
            return "small numbers, like classes or lengths"
        if _are_copies(tokens.head(), other.head()):
            return "the same tokens again, like targets"
    # Sound corpora are often cut to equal counts, so those need a second sign.
    by_name = splits.differ_by_role(min(tokens.files), min(other.files))
    if tokens.rows == other.rows >= _FEWEST_RECORDS and (by_name or tokens.count != other.count):
        return f"as many, {other.rows:,} rows"
    for mark, theirs in zip(tokens.edges, other.edges, strict=True):
        if mark != theirs or not (by_name or _vary_together(tokens, other, mark)):
            continue
        if tokens.documents(mark) == other.documents(mark) >= _FEWEST_RECORDS:
            return f"as many, {other.documents(mark):,} documents"
    return None


def _vary_together(one: _Series, other: _Series, mark: Any) -> bool:
    """Whether their first documents grow and shrink alike, beyond chance."""
    ours, theirs = (np.sign(np.diff(np.flatnonzero(x.head() == mark), 2)) for x in (one, other))
    signs = ours[: len(theirs)] * theirs[: len(ours)]
    return bool(signs.sum() > 5 * np.count_nonzero(signs) ** 0.5)


def _are_copies(tokens: NDArray[Any], other: NDArray[Any]) -> bool:
    """Whether `other` has those tokens in their places, or each one's next, but for its padding."""
    values, counts = np.unique(other, return_counts=True)
    for shift in 0, 1:
        places = np.flatnonzero(other[: len(tokens) - shift] != values[counts.argmax()])
        if (
            len(places) >= 4 * FEWEST_TOKENS
            and (tokens[places + shift] == other[places]).mean() > 0.9
        ):
            return True
    return False
