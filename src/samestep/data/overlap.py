"""Finds a later phase's source that holds an earlier one's records, as after a corpus has grown.

A source is known by its whole content. So such a one begins a pass of its own, under new ids, and
repeats what the job has read. That may be meant, as when the best of a corpus is read again.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

import numpy as np

from samestep.core.errors import DataError
from samestep.data.manifest import Files, Manifest, Source
from samestep.data.table import read_entries

_MOST_PROBES = 8  # Of each source. A probe reads two indexes, which may be in a store.
_PROBED_ENTRIES = 16


class _File(NamedTuple):
    source: Source
    files: Files
    number: int

    @property
    def place(self) -> tuple[str, int]:
        return os.path.normpath(self.files.original(self.number)), self.files.sizes[self.number]

    @property
    def name(self) -> str:
        return os.path.basename(self.files.paths[self.number])

    def first_checksums(self, count: int) -> list[int]:
        first = sum(self.files.entries[: self.number])
        return list(np.asarray(read_entries(self.files, first, count)["checksum"]))


def overlaps(corpus: Manifest) -> Iterator[str]:
    """A remark for each such source, with the remedy."""
    by_place, by_name, known = dict[object, _File](), dict[str, _File](), set[str]()
    for step, numbers in corpus.weights.items() if len(corpus.weights) > 1 else ():
        sources = (corpus.sources[number] for number in numbers)
        new = [(x, x.files) for x in sources if x.files and x.files.digest not in known]
        listed = [
            [_File(source, files, n) for n, entries in enumerate(files.entries) if entries]
            for source, files in new
        ]
        for own in listed:
            unmoved = ((x, by_place[x.place]) for x in own if x.place in by_place)
            namesakes = islice(
                ((x, by_name[x.name]) for x in own if x.name in by_name), _MOST_PROBES
            )
            alike = (pair for pair in unmoved if pair[0].files.layout == pair[1].files.layout)
            if found := next(alike, None) or next(filter(_begin_alike, namesakes), None):
                yield _remark(step, *found)
        for file in (each for own in listed for each in own):
            by_place[file.place] = by_name[file.name] = file
        known.update(files.digest for _, files in new)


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
