"""A job's ledger in memory, and the questions that the post-mortem commands ask of it."""

import logging
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar, overload

from samestep.core import entries
from samestep.core.entries import Commit, DataPhase, Entry, Start, StateCheck, View
from samestep.core.errors import DataError, UsageError
from samestep.core.next_views import with_whole_views
from samestep.core.order.order import ORDER_VERSION, Order
from samestep.core.order.steps import slots_at
from samestep.core.os_text import as_given
from samestep.data.manifest import Manifest, Source
from samestep.data.phases import Phases
from samestep.protocol.history import History
from samestep.storage.run_files import RunFiles

log = logging.getLogger(__name__)
Kind = TypeVar("Kind", Start, View)


class _Encoded(Sequence[Entry]):
    """Decodes an entry at each use. Decoded, a ledger would take six times the memory."""

    def __init__(self, payloads: list[bytes]) -> None:
        self._payloads = payloads

    def __len__(self) -> int:
        return len(self._payloads)

    def __iter__(self) -> Iterator[Entry]:
        return with_whole_views(map(entries.decode, self._payloads))

    @overload
    def __getitem__(self, index: int) -> Entry: ...
    @overload
    def __getitem__(self, index: slice) -> Sequence[Entry]: ...
    def __getitem__(self, index: int | slice) -> Entry | Sequence[Entry]:
        found = self._payloads[index]
        return _Encoded(found) if isinstance(found, list) else entries.decode(found)


class LedgerReader:
    def __init__(self, ledger: Sequence[Entry], *, last_run: bool = False) -> None:
        """With `last_run`, the steps to come are as planned by the last run, failed or not."""
        self._last_run = last_run
        self.entries, self.history = ledger, History()
        self._turns: list[tuple[int, Entry]] = []  # Each `Start` and `View`, by its first commit.
        for index, entry in enumerate(ledger):
            self.history.apply(index, entry)
            if isinstance(entry, (Start, View)):
                self._turns.append((self.history.cursor, entry))

    @classmethod
    def decode(cls, payloads: Iterable[bytes]) -> "LedgerReader":
        return cls(_Encoded(list(payloads)))

    @classmethod
    def read(cls, folder: Path, *, last_run: bool = False) -> "LedgerReader":
        return cls(_Encoded(list(RunFiles(folder).payloads())), last_run=last_run)

    @property
    def start(self) -> Start:
        start = self.history.last_recorded if self._last_run else self.history.start
        if start is None:
            raise UsageError("this job never got as far as `samestep.join`, so it has no steps")
        return start

    def commit(self, step: int) -> Commit:
        if not 0 <= step < self.history.cursor:
            raise UsageError(
                f"step {step} is not committed: the job has {self.history.cursor} steps, from 0"
            )
        commit = self.entries[self.history.commits.index_of(step)]
        assert isinstance(commit, Commit)
        return commit

    def state(self, step: int) -> StateCheck | None:
        """What was recorded of the state on entering this step. Most steps have nothing."""
        commit = self.commit(step) if step < self.history.cursor else None
        found = commit, self.history.checkpoints.get(step)
        return next((each.state for each in found if each and each.state), None)

    def before(self, step: int) -> Sequence[Entry]:
        """The entries that precede this step's commit, or all if it has none."""
        history = self.history
        return self.entries[: history.commits.index_of(step) if step < history.cursor else None]

    def in_force(self, kind: type[Kind], step: int) -> Kind:
        """The latest `Start` or `View` entry before this step's commit."""
        return next(x for at, x in reversed(self._turns) if at <= step and isinstance(x, kind))

    def programs(self) -> list[tuple[int, Start, View]]:
        """Each program that has committed a step: its first, and the view that recorded it."""
        found, view = {}, None
        for step, entry in self._turns:
            if isinstance(entry, View):
                view = entry
            elif isinstance(entry, Start) and view and step < self.history.cursor:
                found[step] = step, entry, view
        return list(found.values())

    def slots(self, step: int) -> int:
        if step < self.history.cursor:
            return self.commit(step).slots
        return slots_at(self.start.settings.slots, step) or self.history.slots

    def keys(self, step: int) -> tuple[str, ...]:
        return self.history.commits.keys_at(step, self.entries.__getitem__)

    def scalars(self, step: int) -> dict[str, int | float]:
        keys = self.keys(step)
        return {keys[place]: value for place, value in self.commit(step).scalars.items()}

    def manifest(self, given: Sequence[Path]) -> Manifest:
        """The job's manifests, from among `given` or else from the paths in the ledger.

        If one cannot be loaded, manifests without files stand in for them where that gives the same
        order of record ids.
        """
        phases, found = self.start.phases, {}
        for path in given:
            manifest = _load(path, [phase.manifest for phase in phases])
            found[manifest.fingerprint] = manifest
        try:
            return Phases(
                [
                    (
                        each.step,
                        found.get(each.manifest)
                        or _load(as_given(each.manifest_path), [each.manifest]),
                    )
                    for each in phases
                ]
            )
        except DataError as problem:
            if not all(each.sources and not any(s[2] for s in each.sources) for each in phases):
                message = f"this needs the job's manifest, so give --manifest: {problem}"
                raise UsageError(message) from None
            if any(each.manifest_path for each in phases):
                log.warning(
                    "going on with record ids alone; --manifest adds their files: %s", problem
                )
            return Phases([(each.step, _without_files(each)) for each in phases])

    def order(self, manifest: Manifest) -> Order:
        settings, version = self.start.settings, self.history.order_version
        if version > ORDER_VERSION:
            raise DataError(
                f"this job has order version {version} and this samestep has "
                f"{ORDER_VERSION}; use the release that ran it"
            )
        return Order(
            manifest,
            seed=settings.seed,
            global_batch=settings.global_batch,
            slots=settings.slots,
            version=version,
        )


def _load(path: Path | str, fingerprints: list[str]) -> Manifest:
    if not path:
        raise DataError("the program built its manifest in memory")
    manifest = Manifest.load(path)
    if manifest.fingerprint not in fingerprints:
        raise DataError(f"{manifest.path} does not describe the data that this job read")
    return manifest


def _without_files(phase: DataPhase) -> Manifest:
    return Manifest(
        Source(name=str(number), counts=[records], weight=weight)
        for number, (records, weight, _) in zip(phase.numbers, phase.sources, strict=True)
    )


def spell_runs(runs: Iterable[tuple[int, int]]) -> str:
    """Spells half-open ranges of steps as `A:B`, which is how `fork --skip` takes them."""
    return ", ".join(f"{start}:{stop}" for start, stop in runs)
