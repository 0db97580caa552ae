"""Several manifests that take over from one another, as one manifest of all their sources.

Sources are numbered in the order in which they first appear. So adding a later phase changes no
earlier record's id, and no earlier source's shuffle.

Records that come back with other settings of the block order get new ids, as they did under version
1 of the order. But they go on with their passes, and with the shuffle that those began with.
"""

import os
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import msgspec

from samestep.core.errors import UsageError
from samestep.core.order.steps import whole_number
from samestep.data.manifest import Manifest, Source, StrPath
from samestep.data.retry import of_the_job

MAX_PHASES = 100
PhaseList = Sequence[tuple[int, Manifest | StrPath]]


class Phases(Manifest):
    """`[(first_step, manifest), ...]`. A source that several phases share keeps its place."""

    def __init__(self, phases: PhaseList) -> None:
        self.manifests = {step: as_manifest(given) for step, given in _checked(phases)}
        numbers: dict[tuple[object, ...], int] = {}
        by_content: dict[tuple[bytes, int], int] = {}
        sources: dict[int, Source] = {}
        self._lineages: dict[int, dict[int, tuple[int, int]]] = {}
        self._own: dict[int, dict[int, Source]] = {}
        for step, manifest in self.manifests.items():
            own = self._own[step] = {}
            lineages = self._lineages[step] = {}
            seen = Counter[object]()  # A mixture may list the same records twice.
            for source in manifest.sources:
                settings = (content := _content(source), source.blocks)
                seen.update([content, settings])
                number = numbers.setdefault((settings, seen[settings]), len(numbers))
                sources.setdefault(number, source)
                original = by_content.setdefault((content, seen[content]), number)
                own[number], lineages[number] = source, (original, seen[content])
        super().__init__(sources.values())

    @property
    def weights(self) -> Mapping[int, Mapping[int, float]]:
        return {step: {n: s.weight for n, s in own.items()} for step, own in self._own.items()}

    @property
    def lineages(self) -> Mapping[int, Mapping[int, tuple[int, int]]]:
        return self._lineages

    def names_at(self, step: int) -> Mapping[int, str]:
        own = self._own[max(first for first in self._own if first <= step)]
        return {number: source.name for number, source in own.items()}

    def save(self, path: StrPath) -> None:
        raise UsageError("phases are not saved as one manifest; save each phase's own")


def as_manifest(given: Manifest | StrPath) -> Manifest:
    with of_the_job():
        return given if isinstance(given, Manifest) else Manifest.load(given)


def as_phases(given: Manifest | StrPath | PhaseList) -> Phases:
    if isinstance(given, Phases):
        return given
    return Phases([(0, given)] if isinstance(given, Manifest | str | os.PathLike) else given)


def _checked(phases: PhaseList) -> Iterator[tuple[int, Manifest | StrPath]]:
    example = 'as in [(0, "mix.json"), (120_000, "anneal.json")]'
    if not isinstance(phases, list | tuple):
        raise UsageError(f"the data must be a manifest, its path or phases, not {phases!r}")
    if not 0 < len(phases) <= MAX_PHASES:
        raise UsageError(f"a job has 1 to {MAX_PHASES} phases, not {len(phases)}")
    previous = -1
    for pair in phases:
        if not isinstance(pair, list | tuple) or len(pair) != 2 or isinstance(pair[1], Phases):
            raise UsageError(f"phases are (first_step, manifest) pairs, {example}, not {pair!r}")
        step = whole_number("the first step of a phase", pair[0], 0)
        if step <= previous or (previous < 0 < step):
            raise UsageError(f"the phases' first steps must begin at 0 and rise, {example}")
        if not isinstance(pair[1], Manifest | str | os.PathLike):
            raise UsageError(f"a phase needs a manifest or its path, not {pair[1]!r}")
        yield (previous := step), pair[1]


def _content(source: Source) -> bytes:
    """What tells a source from the others: its records, or its name if it has no files."""
    files = source.files
    content = (files.layout, files.digest, files.partitions) if files else source.name
    return msgspec.json.encode((source.counts, content))
