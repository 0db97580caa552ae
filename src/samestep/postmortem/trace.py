"""Writes a job's ledger as a trace in Chrome's JSON format, which Perfetto opens.

The ledger holds the time at which each step ended and the lengths of its phases, but not their
starts. So the phases are laid end to end before the step's end, and are cut short where they
would reach into the step before.
"""

from collections.abc import Iterator
from math import isfinite
from pathlib import Path
from typing import Any

import msgspec

from samestep.core.entries import Break, Checkpoint, Commit, Evaluation, Fork, Halt, Trial, View
from samestep.core.errors import UsageError
from samestep.postmortem.ledger_reader import LedgerReader

Event = dict[str, Any]
_STEPS, _VIEWS, _CHECKPOINTS, _EVALUATIONS = 1, 2, 3, 4
_TRACKS = {
    _STEPS: "steps",
    _VIEWS: "views",
    _CHECKPOINTS: "checkpoints",
    _EVALUATIONS: "evaluations",
}
_OPENING = b'{"traceEvents":['


def write_trace(ledger: LedgerReader, steps: range, output: Path) -> None:
    """An existing `output` is replaced only if it is empty or is itself a trace."""
    if output.is_file():
        with output.open("rb") as old:
            if old.read(len(_OPENING)) not in (b"", _OPENING):
                raise UsageError(f"{output} exists and is not a timeline; choose a name with -o")
    with output.open("wb") as file:
        file.write(_OPENING + msgspec.json.encode(_event("M", "process_name", 0, name="samestep")))
        for event in _events(ledger, steps):
            file.write(b",\n" + msgspec.json.encode(event))
        file.write(b"]}\n")


def _events(ledger: LedgerReader, steps: range) -> Iterator[Event]:
    for track, name in _TRACKS.items():
        yield _event("M", "thread_name", 0, track, name=name)
    cursor = now_us = began_us = 0
    for entry in ledger.entries:
        date = entry.commit.time if isinstance(entry, Trial) else getattr(entry, "time", 0.0)
        now_us = max(now_us, round(date * 1e6))  # A new leader's clock may be behind.
        if cursor in steps:
            yield from _drawn(ledger, entry, began_us, now_us)
        if isinstance(entry, Commit | View):
            began_us = now_us
        cursor += isinstance(entry, Commit)


def _drawn(ledger: LedgerReader, entry: object, began_us: int, now_us: int) -> Iterator[Event]:
    match entry:
        case Commit():
            yield from _step(ledger, entry, began_us, now_us)
        case View():
            facts = {"from_step": entry.start, "state_from": entry.source.name.lower()}
            yield _event("I", f"view {entry.number}: {entry.reason}", now_us, _VIEWS, **facts)
            yield _event("C", "world size", now_us, value=entry.world_size)
        case Checkpoint():
            name = " ".join([f"checkpoint of step {entry.step}", *map(repr, entry.names)])
            yield _event("I", name, now_us, _CHECKPOINTS)
        case Evaluation():
            yield _event("I", f"evaluation before step {entry.step}", now_us, _EVALUATIONS)
        case Trial():
            yield _event("I", f"step {entry.commit.step} awaits a restored worker", now_us, _VIEWS)
        case Break():
            yield _event("I", f"the program left its loop before step {entry.step}", now_us, _VIEWS)
        case Halt():
            yield _event("I", "halt", now_us, _VIEWS, reason=entry.reason, code=entry.code)
        case Fork():
            yield _event("I", "fork", now_us, _VIEWS, parent=entry.parent)


def _step(ledger: LedgerReader, commit: Commit, began_us: int, end_us: int) -> Iterator[Event]:
    timing = commit.timing
    facts = {"step": commit.step, "digest": f"{commit.digest:016x}"}
    step = _event("X", "step", began_us, **facts, **msgspec.structs.asdict(timing))
    yield step | {"dur": end_us - began_us}
    # `commit_us` is how long the entry before this one took to commit, so it is drawn at the start
    # of this step.
    ready_us = min(began_us + timing.commit_us, end_us)
    yield _event("X", "commit", began_us) | {"dur": ready_us - began_us}
    phases = {"read": timing.read_us, "compute": timing.compute_us, "reduce": timing.reduce_us}
    at_us = end_us - sum(phases.values())
    for name, length_us in phases.items():
        start_us, at_us = max(at_us, ready_us), at_us + length_us
        if at_us > start_us:
            yield _event("X", name, start_us) | {"dur": min(at_us, end_us) - start_us}
    for key, value in ledger.scalars(commit.step).items():
        if isfinite(value):
            yield _event("C", key, end_us, value=value)


def _event(kind: str, name: str, time_us: int, track: int = _STEPS, /, **facts: object) -> Event:
    return {"ph": kind, "name": name, "ts": time_us, "pid": 1, "tid": track, "args": facts}
