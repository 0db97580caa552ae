"""Finds the numbers that a series of files lacks, as after a download that broke off.

A gap is only remarked on, since people also download subsets on purpose.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

# What Spark and Hugging Face put into each file's name. It differs within one series.
_HASH = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|(?=\d*[a-f])[0-9a-f]{16,}")
_NUMBER = re.compile(r"([0-9]+)((?:[-_]of[-_]([0-9]+))?)")
_PART = re.compile(r"(\*[-_]of[-_][0-9]+[^/]*?)[-_.][0-9]+\b(?=[^/]*$)")


class Gap(NamedTuple):
    series: str  # The files' path, with `*` for the number.
    present: int
    missing: list[range]
    unit: str  # What a number stands for.
    last: int | None  # What is missing in place of 0, if the series may count from 1.


class _Series(NamedTuple):
    rank: int  # How many other numbers follow its own, or -1 for `3-of-8` in a file's name.
    name: str
    total: int | None  # The 8 of `3-of-8`.
    group: str  # The name, with `*` for the later numbers too.


def gaps(paths: Collection[str], left_out: Iterable[str]) -> list[Gap]:
    """The gaps among `paths`. A file that was `left_out` is there, and so leaves none.

    A file counts in the series of the last number that varies, so `2024-02-31` is not missed.
    An earlier number stands for a group of files, and is missed only if the whole group is.
    """
    members = defaultdict[_Series, dict[str, int]](dict)
    for path in (*paths, *left_out):
        for series, number in _places(path):
            members[series][path] = number
    data, placed = set(paths), set[str]()
    counted = defaultdict[tuple[str, int | None, str], dict[str, int]](dict)
    for series, files in sorted(members.items(), key=lambda item: item[0].rank):
        if not placed.isdisjoint(files):
            counted[series.group, series.total, "groups of files"].update(files)
        elif len(files) > 1 or series.total:
            placed.update(files)
            counted[series.name, series.total, "files"] = files
    _join_parts(counted)
    found = []
    for (name, total, unit), files in counted.items():
        numbers = set(files.values())
        if (missing := _missing(numbers, total)) and not data.isdisjoint(files):
            found.append(Gap(name, len(numbers), missing, unit, total if 0 in missing[0] else None))
    return found


def _join_parts(counted: defaultdict[tuple[str, int | None, str], dict[str, int]]) -> None:
    """`t-2-of-5.1` is a part of `t-2-of-5`, unless most of the five have a `.1`."""
    wholes = {key: (_PART.sub(r"\1", key[0]), *key[1:]) for key in counted}
    kinds = Counter(wholes.values())
    for key, whole in wholes.items():
        if key != whole and kinds[whole] > 1 and 2 * len(counted[key]) <= (key[1] or 0):
            counted[whole].update(counted.pop(key))


def _places(path: str) -> Iterator[tuple[_Series, int]]:
    """Each series to which the file may belong, and its number there."""
    path = _HASH.sub("*", path)
    for after, number in enumerate(list(_NUMBER.finditer(path))[::-1]):
        head, tail = f"{path[: number.start()]}*", path[number.end(1) :]
        total = int(number[3]) if number[3] else None
        group = head + number[2] + _NUMBER.sub("*", path[number.end() :])
        rank = -1 if total and "/" not in tail else after
        yield _Series(rank, head + tail, total, group), int(number[1])


def _missing(numbers: set[int], total: int | None) -> list[range]:
    edges = set(numbers)
    if total:  # Series count from 0, unless they reach the total.
        edges |= {0 if total in numbers else -1, total}
    missing = [range(low + 1, high) for low, high in pairwise(sorted(edges)) if high > low + 1]
    # Ids and dates are numbers too, but are sparse.
    is_series = total or sum(run.stop - run.start for run in missing) < len(numbers)
    return missing if is_series else []
