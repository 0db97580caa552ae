"""Finds archives that hold different members of the same samples, such as images and labels."""

import os
import re
import tarfile
from collections import Counter
from collections.abc import Hashable, Iterable
from contextlib import suppress
from functools import cached_property, lru_cache
from itertools import islice
from string import digits
from typing import NamedTuple

from samestep.data import compression, pool
from samestep.data.discovery import splits
from samestep.data.discovery.selection import Selection, in_order
from samestep.data.formats.base import Unsound
from samestep.data.formats.tar import fields

SAMPLED_MEMBERS, FEW_ARCHIVES = 32, 256


class _Start(NamedTuple):
    """What an archive's first members show."""

    extensions: frozenset[str]  # Those that recur, which a README's does not.
    words: frozenset[str]  # Those that most keys have.


def check(selection: Selection, jobs: int) -> None:
    """Asks the user to choose if the keys of two sets of archives pair up.

    Extensions set archives apart, and so do the words of their names and keys. Shards that differ
    in none of those may reuse keys.
    """
    paths = in_order(selection.listed)
    sampled = pool.for_files(_start, paths, _Start, jobs) if paths else []
    starts = dict(zip(paths, sampled, strict=True))

    @lru_cache(4 * splits.NEIGHBOURS)
    def keys(files: tuple[str, ...]) -> _Keys:
        if len(files) == 1:
            return _Keys(_keys(files[0]))
        return _Keys(set[str]().union(*pool.for_files(_keys, files, set[str], jobs)))

    def extensions(files: tuple[str, ...]) -> set[str]:
        return {each for path in files for each in starts[path].extensions}

    def name(path: str) -> Hashable:
        return splits.words_of(selection.relative(path))

    def words(path: str) -> Hashable:
        return name(path), starts[path].words

    @lru_cache(4 * splits.NEIGHBOURS)
    def held(files: tuple[str, ...], sought: frozenset[str]) -> set[str]:
        found = pool.for_files(lambda x: _Keys(_keys(x)).among(sought), files, set[str], jobs)
        return set[str]().union(*found)

    @lru_cache(1)
    def probes(sets: tuple[tuple[str, ...], ...]) -> frozenset[str]:
        return frozenset(key for files in sets for key in keys(files[:1]).sample())

    def shared(
        one: tuple[str, ...], other: tuple[str, ...], sets: tuple[tuple[str, ...], ...]
    ) -> set[str]:
        if extensions(one).isdisjoint(extensions(other)):
            return keys(one).whole & keys(other).whole or keys(one).paired(keys(other))
        if extensions(one) == extensions(other) and len(starts[one[0]].extensions) > 1:
            return set()  # Their samples are whole.
        # Large corpora often have such sets, so a few keys decide whether all are held in memory.
        if len(one + other) <= FEW_ARCHIVES or keys(one[:1]).among(held(other, probes(sets))):
            return keys(one).paired(keys(other))
        return set()

    for choice in selection.choices:
        files = [path for path in choice if starts[path].extensions]
        for key in (lambda path: starts[path].extensions), name, words:
            sets = tuple(splits.grouped(files, key))
            for one, other in splits.neighbours(sets):
                if found := shared(one, other, sets):
                    ours, theirs = ("." + " .".join(sorted(extensions(x))) for x in (one, other))
                    parts = {ours: one, f"other {theirs}" if theirs == ours else theirs: other}
                    cause = f"different members of the same samples, such as {min(found)!r}, apart"
                    selection.ask_to_choose(cause, parts, is_guess=True)


class _Keys:
    def __init__(self, keys: set[str]) -> None:
        self.whole, self._stems = keys, _stems(keys)

    def sample(self) -> list[str]:
        forms = map(sorted, (self.whole, self._stems, self._numbers))
        return [key for keys in forms for key in keys[:: 1 + len(keys) // SAMPLED_MEMBERS]]

    def among(self, sought: Iterable[str]) -> set[str]:
        forms = self.whole, self._stems, self._numbers
        return {key for key in sought if any(key in each for each in forms)}

    @cached_property
    def _numbers(self) -> set[str]:
        """Unlike stems, these do not depend on which keys lie together."""
        return {" ".join(re.findall(r"\d+", key)) for key in self.whole} - {""}

    def paired(self, other: "_Keys") -> set[str]:
        """Any two numbered series have some keys in common, so none count below nine in ten."""
        found = max(self.whole & other.whole, self._stems & other._stems, key=len)
        return found if len(found) >= 0.9 * max(len(self.whole), len(other.whole)) else set()


def _start(path: str) -> _Start:
    members = _members(path, SAMPLED_MEMBERS)
    extensions = Counter(extension for _, extension in members)
    words = Counter(word for key, _ in members for word in set(splits.words_of(key)))
    return _Start(
        frozenset([each for each, count in extensions.items() if count > 1] or extensions),
        frozenset(word for word, count in words.items() if 2 * count > len(members)),
    )


def _keys(path: str) -> set[str]:
    """Without their folders, which may be named for the column."""
    return {os.path.basename(key) for key, _ in _members(path, None)}


def _stems(keys: set[str]) -> set[str]:
    """Each key without the words that all begin and end with, as `7` for `img_7_left`."""
    head, tail = (
        len(os.path.commonprefix([key[::way] for key in keys]).rstrip(digits))  # noqa: RUF071
        for way in (1, -1)
    )
    return {key[head : len(key) - tail] for key in keys} - {""}


def _members(path: str, most: int | None) -> list[tuple[str, str]]:
    """The key and the extension of each. The scan reports any fault."""
    if not os.path.isfile(path):
        return []
    with (
        suppress(Unsound, OSError, tarfile.TarError, ValueError, OverflowError, RecursionError),
        compression.opened(path) as stream,
        tarfile.open(fileobj=stream, mode="r|", encoding="utf-8", errors="backslashreplace")
        if compression.suffix(path)
        else tarfile.open(
            None, "r:", stream, encoding="utf-8", errors="backslashreplace"
        ) as archive,
    ):
        return [(key, extension) for key, extension, _ in islice(fields(archive), most)]
    return []
