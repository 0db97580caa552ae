"""`samestep timeline`: the ledger as a trace in Chrome's JSON format, which Perfetto opens."""

from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.cli.options import Folder
from samestep.core.errors import UsageError
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.trace import write_trace


def timeline(
    folder: Folder,
    output: Annotated[Path, Option("--output", "-o", help="The file to write.")] = Path(
        "timeline.json"
    ),
    first: Annotated[int, Option("--from", min=0, metavar="STEP", help="The first step.")] = 0,
    last: Annotated[int | None, Option("--to", min=0, metavar="STEP", help="The last.")] = None,
) -> None:
    """Write the steps, faults and checkpoints as a file for ui.perfetto.dev."""
    ledger = LedgerReader.read(folder)
    steps = range(first, (ledger.history.cursor if last is None else last) + 1)
    if not steps:
        raise UsageError(f"there are no steps from {first} to {steps.stop - 1}")
    write_trace(ledger, steps, output)
    print(f"wrote {output}; open it at https://ui.perfetto.dev")
