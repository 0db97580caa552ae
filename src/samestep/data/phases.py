"""Several manifests that take over from one another, as one manifest of all their sources.

Sources are numbered in the order in which they first appear. So adding a later phase changes no
earlier record's id, and no earlier source's shuffle.
"""

import os
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import msgspec

from samestep.core.errors import UsageError
from samestep.core.order.steps import whole_number
from samestep.data.manifest import Manifest, Source, StrPath

MAX_PHASES = 100
PhaseList = Sequence[tuple[int, Manifest | StrPath]]


class Phases(Manifest):
    """`[(first_step, manifest), ...]`. A source that several phases share keeps its place."""

    def __init__(self, phases: PhaseList) -> None:
        self.manifests = {step: as_manifest(given) for step, given in _checked(phases)}
        numbers: dict[tuple[bytes, int], int] = {}
        sources: dict[int, Source] = {}
        self._weights: dict[int, dict[int, float]] = {}
        for step, manifest in self.manifests.items():
            weights = self._weights[step] = {}
            for identity, source in _identified(manifest):
                number = numbers.setdefault(identity, len(numbers))
                sources.setdefault(number, source)
                weights[number] = source.weight
        super().__init__(sources.values())

    @property
    def weights(self) -> Mapping[int, Mapping[int, float]]:
        return self._weights

    def save(self, path: StrPath) -> None:
        raise UsageError("phases are not saved as one manifest; save each phase's own")


def as_manifest(given: Manifest | StrPath) -> Manifest:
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


def _identified(manifest: Manifest) -> Iterator[tuple[tuple[bytes, int], Source]]:
    """Each source, with what tells it from the others: its records, or its name if it has no files.

    A mixture may list the same records twice, so equal sources are also counted.
    """
    seen: Counter[bytes] = Counter()
    for source in manifest.sources:
        files = source.files
        content = (files.layout, files.digest, files.partitions) if files else source.name
        key = msgspec.json.encode((source.counts, source.blocks, content))
        seen[key] += 1
        yield (key, seen[key]), source
