"""`samestep show`: what one step held, or where one record went. It needs no cluster."""

from collections.abc import Iterator
from datetime import datetime
from typing import Annotated, Any

import msgspec
import numpy as np
from typer import Option

from samestep.cli.options import Folder, Json, ManifestFile
from samestep.core.entries import View
from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.core.order.steps import cut_holding
from samestep.data.manifest import Manifest
from samestep.data.table import record_offset
from samestep.postmortem.ledger_reader import LedgerReader

MAX_EPOCHS = 1000
Facts = dict[str, Any]


def show(
    folder: Folder,
    step: Annotated[int | None, Option(min=0, help="A step, up to the next to commit.")] = None,
    slot: Annotated[int | None, Option(min=0, help="With --step: only this slot.")] = None,
    record: Annotated[int | None, Option(min=0, metavar="ID", help="Or a record.")] = None,
    epoch: Annotated[int | None, Option(min=0, help="With --record: only this epoch.")] = None,
    manifest: ManifestFile = None,
    json: Json = False,
) -> None:
    """Show a step's records, digests and results, or the steps that consumed a record."""
    if (step is None) == (record is None) or (slot if step is None else epoch) is not None:
        raise UsageError("give either --step N [--slot K] or --record ID [--epoch E]")
    past = LedgerReader.read(folder)
    corpus = past.manifest(manifest)
    order = past.order(corpus)
    if step is not None:
        facts = _step(past, order, step)
        facts["records"] = [
            {"slot": each, **_stored(corpus, record_id)}
            for each in (range(facts["slots"]) if slot is None else [slot])
            for record_id in order.slot_ids(step, each, facts["slots"]).tolist()
        ]
    else:
        assert record is not None
        facts = _stored(corpus, record)
        facts["steps"] = list(_uses(past, order, record, epoch))
    print(msgspec.json.encode(facts).decode() if json else "\n".join(_lines(facts)))


def _step(past: LedgerReader, order: Order, step: int) -> Facts:
    facts: Facts = {"step": step, "epoch": order.epoch(step), "state": _fate(past, step)}
    if step == past.history.cursor < past.start.limit:  # It may be the one that keeps crashing.
        return facts | {"slots": past.slots(step)}
    commit, view = past.commit(step), past.in_force(View, step)
    return facts | {
        "time": datetime.fromtimestamp(commit.time).astimezone().isoformat(timespec="milliseconds"),
        "slots": commit.slots,
        "world_size": view.world_size,
        "view": view.number,
        "digest": f"{commit.digest:016x}",
        "chain": f"{commit.chain:016x}",
        "keys": past.keys(step),
        "scalars": {key: _spelled(value) for key, value in past.scalars(step).items()},
        "timing": msgspec.structs.asdict(commit.timing),
    }


def _spelled(value: int | float) -> int | float | str:
    """JSON has no NaN, which is the very value that a post-mortem looks for."""
    return value if np.isfinite(value) else str(value)


def _stored(corpus: Manifest, record_id: int) -> Facts:
    place = corpus.place(record_id)
    if place.path is None:
        return {"id": record_id}
    where = {"index": place.index, "offset": record_offset(corpus, record_id), "file": place.path}
    return {"id": record_id, **where}


def _uses(past: LedgerReader, order: Order, record_id: int, epoch: int | None) -> Iterator[Facts]:
    begun = order.epoch(max(0, min(past.history.cursor, past.start.limit - 1))) + 1
    if epoch is None and begun > MAX_EPOCHS:
        raise UsageError(f"this job has {begun:,} epochs, so choose one with --epoch")
    for each in range(begun) if epoch is None else [epoch]:
        for step, slot in order.occurrences(record_id, each, past.slots):
            rank = None
            if (fate := _fate(past, step)) == "committed":
                world_size = past.in_force(View, step).world_size
                rank = int(cut_holding(past.slots(step), world_size, np.array(slot)))
            yield {"epoch": each, "step": step, "slot": slot, "rank": rank, "state": fate}


def _fate(past: LedgerReader, step: int) -> str:
    if step >= past.history.cursor:
        return "not committed"
    return "skipped" if past.history.skips(step) else "committed"


def _lines(facts: Facts) -> Iterator[str]:
    for name, value in facts.items():
        if isinstance(value, list):
            yield from _table(value) if value else [f"no {name}"]
        elif isinstance(value, dict):
            yield f"{name:11} " + ", ".join(f"{key} {each}" for key, each in value.items())
        elif value is not None:
            yield f"{name:11} {', '.join(value) if isinstance(value, tuple) else value}"


def _table(rows: list[Facts]) -> Iterator[str]:
    names = list({name: None for row in rows for name in row})
    cells = [["-" if row.get(name) is None else str(row[name]) for name in names] for row in rows]
    widths = [max(map(len, column)) for column in zip(names, *cells, strict=True)]
    yield ""
    for row in names, *cells:
        yield "  ".join(map(str.ljust, row, widths)).rstrip()
