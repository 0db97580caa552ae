"""Finds the numbers that a series of files lacks, as after a download that broke off.

A gap is only remarked on, since people also download subsets on purpose.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

# What Spark and Hugging Face put into each file's name. It differs within one series.
_HASH = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|(?=\d*[a-f])[0-9a-f]{16,}")
_NUMBER = re.compile(r"[0-9]+")
_OF_TOTAL = re.compile(r"[0-9]+(?=[-_]of[-_]([0-9]+)[^/]*$)")


class Gap(NamedTuple):
    series: str  # The files' path, with `*` for the number.
    present: int
    missing: list[range]


class _Series(NamedTuple):
    numbers_after: int  # How many other numbers follow its own in the path.
    name: str
    total: int | None  # The 8 of `3-of-8`.


def gaps(paths: Collection[str], left_out: Iterable[str]) -> list[Gap]:
    """The gaps among `paths`. A file that was `left_out` is there, and so leaves none.

    A file counts in the series of the last number that varies, so `2024-02-31` is not missed.
    """
    members = defaultdict[_Series, dict[str, int]](dict)
    for path in (*paths, *left_out):
        for series, number in _places(path):
            members[series][path] = number
    found, data, placed = [], set(paths), set[str]()
    for series, files in sorted(members.items(), key=lambda item: item[0].numbers_after):
        if (len(files) > 1 or series.total) and placed.isdisjoint(files):
            placed.update(files)
            numbers = set(files.values())
            if (missing := _missing(numbers, series.total)) and not data.isdisjoint(files):
                found.append(Gap(series.name, len(numbers), missing))
    return found


def _places(path: str) -> Iterator[tuple[_Series, int]]:
    """Each series to which the file may belong, and its number there."""
    path = _HASH.sub("*", path)
    counted = _OF_TOTAL.search(path)
    for after, number in enumerate([counted] if counted else list(_NUMBER.finditer(path))[::-1]):
        name = f"{path[: number.start()]}*{path[number.end() :]}"
        yield _Series(after, name, int(counted[1]) if counted else None), int(number[0])


def _missing(numbers: set[int], total: int | None) -> list[range]:
    edges = set(numbers)
    if total:  # Series count from 0, unless they reach the total.
        edges |= {0 if total in numbers else -1, total}
    missing = [range(low + 1, high) for low, high in pairwise(sorted(edges)) if high > low + 1]
    # Ids and dates are numbers too, but are sparse.
    is_series = total or sum(run.stop - run.start for run in missing) < len(numbers)
    return missing if is_series else []
