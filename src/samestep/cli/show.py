"""`samestep show`: what one step held, or where one record went. It needs no cluster."""

from collections.abc import Iterator
from typing import Annotated

import msgspec
from typer import Option

from samestep.cli.options import Folder, Json, ManifestFile
from samestep.core.errors import UsageError
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.lookup import Facts, record_facts, step_facts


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
    ledger = LedgerReader.read(folder, last_run=True)
    corpus = ledger.manifest(manifest or [])
    if step is not None:
        facts = step_facts(ledger, corpus, step, slot)
    else:
        assert record is not None
        facts = record_facts(ledger, corpus, record, epoch)
    print(msgspec.json.encode(facts).decode() if json else "\n".join(_lines(facts)))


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
