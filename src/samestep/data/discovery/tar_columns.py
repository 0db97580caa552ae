"""Finds archives that hold different members of the same samples, such as images and labels."""

import os
import tarfile
from collections import Counter, defaultdict
from contextlib import suppress
from functools import cache
from itertools import combinations, islice
from string import digits

from samestep.data import compression, pool
from samestep.data.discovery.selection import Selection, in_order
from samestep.data.formats.base import Unsound
from samestep.data.formats.tar import fields

SAMPLED_MEMBERS = 32


def check(selection: Selection, jobs: int) -> None:
    """Asks the user to choose if two archives share a key and no extension.

    Their first members show the extensions. Only archives that differ in those are read through.
    """
    paths = in_order(selection.listed)
    sampled = pool.for_files(_extensions, paths, frozenset[str], jobs) if paths else []
    kinds = dict(zip(paths, sampled, strict=True))

    @cache
    def keys(files: tuple[str, ...]) -> set[str]:
        return set[str]().union(*pool.for_files(_keys, files, set[str], jobs))

    for choice in selection.choices:
        files = defaultdict[frozenset[str], list[str]](list)
        for path in in_order(choice):
            files[kinds[path]].append(path)
        for one, other in combinations(filter(None, files), 2):
            if one.isdisjoint(other) and (
                shared := _shared(keys(tuple(files[one])), keys(tuple(files[other])))
            ):
                parts = {"." + " .".join(sorted(each)): files[each] for each in (one, other)}
                cause = f"different members of the same samples, such as {min(shared)!r}, apart"
                selection.ask_to_choose(cause, parts)


def _extensions(path: str) -> frozenset[str]:
    """Those that recur among its first members, which a README's does not."""
    counts = Counter(extension for _, extension in _members(path, SAMPLED_MEMBERS))
    return frozenset([extension for extension, count in counts.items() if count > 1] or counts)


def _keys(path: str) -> set[str]:
    """Without their folders, which may be named for the column."""
    return {os.path.basename(key) for key, _ in _members(path, None)}


def _shared(ours: set[str], theirs: set[str]) -> set[str]:
    """Any two numbered series have some stems in common, so those count only if nearly all do."""
    stems = _stems(ours) & _stems(theirs)
    return ours & theirs or (stems if len(stems) >= 0.9 * max(len(ours), len(theirs)) else set())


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
        else tarfile.open(path, "r:", encoding="utf-8", errors="backslashreplace") as archive,
    ):
        return [(key, extension) for key, extension, _ in islice(fields(archive), most)]
    return []
