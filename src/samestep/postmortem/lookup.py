"""Looks up in a ledger what one step held, or which steps consumed one record."""

from collections.abc import Iterator
from datetime import datetime
from typing import Any

import msgspec
import numpy as np

from samestep.core.entries import Start, View
from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.core.order.steps import cut_holding
from samestep.data.manifest import Manifest
from samestep.data.table import record_offset
from samestep.postmortem.ledger_reader import LedgerReader

MAX_EPOCHS = 1000
Facts = dict[str, Any]


def step_facts(ledger: LedgerReader, corpus: Manifest, step: int, slot: int | None) -> Facts:
    """What the ledger says of a step, and the records of one of its slots or of all."""
    order = ledger.order(corpus)
    facts = _step(ledger, order, step)
    facts["records"] = [
        {"slot": each, **_stored(corpus, record_id)}
        for each in (range(facts["slots"]) if slot is None else [slot])
        for record_id in order.slot_ids(step, each, facts["slots"]).tolist()
    ]
    return facts


def record_facts(
    ledger: LedgerReader, corpus: Manifest, record_id: int, epoch: int | None
) -> Facts:
    """Where a record is stored, and the steps that take it in one epoch or in all so far."""
    order = ledger.order(corpus)
    return _stored(corpus, record_id) | {"steps": list(_uses(ledger, order, record_id, epoch))}


def _step(ledger: LedgerReader, order: Order, step: int) -> Facts:
    facts: Facts = {"step": step, "epoch": order.epoch(step), "state": _fate(ledger, step)}
    # The next step has no commit, but it is shown because it may be the one that keeps crashing.
    if step == ledger.history.cursor < ledger.start.limit:
        if ledger.start.program != (ledger.history.start or ledger.start).program:
            facts["plan"] = "that of the last run, which failed before it committed a step"
        return facts | {"slots": ledger.slots(step)}
    commit, view = ledger.commit(step), ledger.in_force(View, step)
    return facts | {
        "time": datetime.fromtimestamp(commit.time).astimezone().isoformat(timespec="milliseconds"),
        "slots": commit.slots,
        "world_size": view.world_size,
        "view": view.number,
        "digest": f"{commit.digest:016x}",
        "chain": f"{commit.chain:016x}",
        "keys": ledger.keys(step),
        "scalars": {key: _spelled(value) for key, value in ledger.scalars(step).items()},
        "timing": msgspec.structs.asdict(commit.timing),
    }


def _spelled(value: int | float) -> int | float | str:
    """Spells NaN and infinities as strings. JSON lacks them, and they are what a user looks for."""
    return value if np.isfinite(value) else str(value)


def _stored(corpus: Manifest, record_id: int) -> Facts:
    place = corpus.place(record_id)
    if place.path is None:
        return {"id": record_id}
    where = {"index": place.index, "offset": record_offset(corpus, record_id), "file": place.path}
    return {"id": record_id, **where}


def _uses(ledger: LedgerReader, order: Order, record_id: int, epoch: int | None) -> Iterator[Facts]:
    begun = order.epoch(max(0, min(ledger.history.cursor, ledger.start.limit - 1))) + 1
    if epoch is None and begun > MAX_EPOCHS:
        raise UsageError(f"this job has {begun:,} epochs, so choose one with --epoch")
    for each in range(begun) if epoch is None else [epoch]:
        for step, slot in order.occurrences(record_id, each, ledger.slots):
            rank = None
            if (fate := _fate(ledger, step)) == "committed":
                world_size = ledger.in_force(View, step).world_size
                # With `balance`, workers claim slots as they go, and the ledger is not told.
                if world_size == 1 or not ledger.in_force(Start, step).balance:
                    rank = int(cut_holding(ledger.slots(step), world_size, np.array(slot)))
            yield {"epoch": each, "step": step, "slot": slot, "rank": rank, "state": fate}


def _fate(ledger: LedgerReader, step: int) -> str:
    if step >= ledger.history.cursor:
        return "not committed"
    return "skipped" if ledger.history.skips(step) else "committed"
