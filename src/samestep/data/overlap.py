"""Finds a later phase's source that holds an earlier one's records, as after a corpus has grown.

A source is known by its whole content. So such a one begins a pass of its own, under new ids, and
repeats what the job has read. That may be meant, as when the best of a corpus is read again.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samestep.core.errors import DataError
from samestep.data.manifest import Files, Layout, Manifest, Source
from samestep.data.table import read_entries

_MOST_PROBES = 8  # Of each source. A probe reads two indexes, which may be in a store.
_PROBED_ENTRIES = 16
_DEEPEST_NAME = 5


class _File(NamedTuple):
    source: Source
    files: Files
    number: int

    @property
    def place(self) -> tuple[str, int]:
        return os.path.normpath(self.files.original(self.number)), self.files.sizes[self.number]

    @property
    def names(self) -> list[tuple[int, bool, str, int]]:
        """Each tail of its path, with its size and without. A greater one is a closer match."""
        path, size = self.place
        parts = path.split(os.sep)
        return [
            (depth, sized, os.sep.join(parts[-depth:]), size if sized else 0)
            for depth in range(1, min(len(parts), _DEEPEST_NAME) + 1)
            for sized in (False, True)
        ]

    @property
    def content(self) -> Layout:
        """What is read of it, however that is cut into records."""
        return replace(self.files.layout, window=None, stride=None)

    def first_checksums(self, count: int) -> list[int]:
        first = sum(self.files.entries[: self.number])
        return list(np.asarray(read_entries(self.files, first, count)["checksum"]))


def overlaps(corpus: Manifest, *, within_phases: bool = False) -> Iterator[str]:
    """A remark for each such source, with the remedy.

    Within one mixture, files that have been copied are found only with `within_phases`. That can
    take too many reads for a job's start.
    """
    by_place, by_name, known = dict[object, _File](), dict[object, _File](), set[str]()

    def remember(own: list[_File]) -> None:
        for file in own:
            by_name.update(dict.fromkeys(file.names, file))

    for step, numbers in corpus.weights.items() if len(corpus.sources) > 1 else ():
        sources = (corpus.sources[number] for number in numbers)
        new = [(x, x.files) for x in sources if x.files and x.files.digest not in known]
        listed = [
            [_File(source, files, n) for n, entries in enumerate(files.entries) if entries]
            for source, files in new
        ]
        for own in listed:
            unmoved = ((x, by_place[x.place]) for x in own if x.place in by_place)
            namesakes = _closest_namesakes(own, by_name)
            alike = (pair for pair in unmoved if pair[0].content == pair[1].content)
            if found := next(alike, None) or next(filter(_begin_alike, namesakes), None):
                yield _remark(step, *found)
            by_place.update((file.place, file) for file in own)
            if within_phases:
                remember(own)
        for own in listed if len(corpus.weights) > 1 and not within_phases else ():
            remember(own)
        known.update(files.digest for _, files in new)


def _closest_namesakes(own: list[_File], earlier: dict[object, _File]) -> list[tuple[_File, _File]]:
    shared = [(max(names), x) for x in own if (names := [n for n in x.names if n in earlier])]
    shared.sort(key=lambda each: each[0][:2], reverse=True)
    return [(file, earlier[name]) for name, file in shared[:_MOST_PROBES]]


def _begin_alike(pair: tuple[_File, _File]) -> bool:
    """As a file does that has been copied, or appended to."""
    count = min(_PROBED_ENTRIES, *(each.files.entries[each.number] for each in pair))
    with suppress(DataError):  # Whoever reads its records will report that.
        return pair[0].first_checksums(count) == pair[1].first_checksums(count)
    return False


def _remark(step: int, new: _File, old: _File) -> str:
    return (
        f"from step {step} the source {new.source.name} repeats records of the earlier source "
        f"{old.source.name} under new ids, such as those of {new.place[0]}. To read each once, "
        "index only the new files, and mix that with the earlier manifest: "
        "`samestep index --mix OLD.json=WEIGHT --mix NEW.json=WEIGHT -o BOTH.json`"
    )
