"""Finds one file under two names, whose records would count twice in every epoch."""

import os
import stat
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from itertools import pairwise
from typing import NoReturn

import xxhash

from samestep.core.errors import UsageError
from samestep.data import compression, stand_ins
from samestep.data.discovery import endings
from samestep.data.discovery.selection import Selection, in_order

COPY_BYTES = 1 << 20
"""Smaller files may be equal by chance, so they count as copies only if their names are alike."""
SAMPLE_BYTES = 4096


def check(selection: Selection) -> None:
    statuses = {
        path: status
        for path in selection.files
        if (status := selection.status(path)) and stat.S_ISREG(status.st_mode) and status.st_size
    }
    for first, second, *_ in _sharing(statuses, lambda p: (statuses[p].st_dev, statuses[p].st_ino)):
        _refuse(selection, first, second, "the same file, reached by a link")
    for first, second, *_ in _sharing(statuses, compression.without_suffix):
        _refuse(selection, first, second, "named as one file, compressed in different ways")
    has_code = any(map(endings.is_source_code, statuses))
    for same_size in _sharing(statuses, lambda path: statuses[path].st_size):
        is_big = statuses[same_size[0]].st_size >= COPY_BYTES
        alike = same_size if is_big else _named_alike(same_size)
        suspects = (path for path in alike if endings.format_of(path) or not has_code)
        for same_sample in _sharing(suspects, _sample):
            for same in _sharing(same_sample, _digest):
                copies = same if is_big else in_order(_named_alike(same))
                if not selection.named.issuperset(copies):
                    _refuse(selection, copies[0], copies[1], "copies, with the same content")


def _sharing(paths: Iterable[str], key: Callable[[str], Hashable]) -> list[list[str]]:
    """The groups of two or more files that have the same key."""
    groups = defaultdict(list)
    for path in paths:
        groups[key(path)].append(path)
    return sorted(in_order(group) for group in groups.values() if len(group) > 1)


def _named_alike(paths: list[str]) -> set[str]:
    """The files whose names start alike, as `a.txt`, `old/a.txt` and `a (1).txt` do."""
    pairs = pairwise(sorted((_stem(path), path) for path in paths))
    return {path for (start, a), (stem, b) in pairs if stem.startswith(start) for path in (a, b)}


def _stem(path: str) -> str:
    return compression.without_suffix(path).rpartition(os.sep)[2].rpartition(".")[0]


def _sample(path: str) -> Hashable:
    """A cheap key that is equal for copies: the file's partition, and a hash of its middle.

    The same rows in two partitions, such as `lang=en/` and `lang=de/`, are different records.
    """
    partition = tuple(name for name in os.path.dirname(path).split(os.sep) if "=" in name)
    with stand_ins.opened(path) as stream:
        stream.seek(max(stream.seek(0, os.SEEK_END) - SAMPLE_BYTES, 0) // 2)
        return partition, xxhash.xxh3_64_intdigest(stream.read(SAMPLE_BYTES))


def _digest(path: str) -> int:
    digest = xxhash.xxh3_128()
    with stand_ins.opened(path) as stream:
        while chunk := stream.read(1 << 20):
            digest.update(chunk)
    return digest.intdigest()


def _refuse(selection: Selection, first: str, second: str, relation: str) -> NoReturn:
    raise UsageError(
        f"{selection.relative(first)} and {selection.relative(second)} in {selection.root} are "
        f"{relation}, so the same records would count twice. Leave one out with --exclude or "
        "--include. To give data more weight, use --mix"
    )
