"""`samestep export`: a checkpoint's arrays, as one plain safetensors file."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from samestep.core.errors import UsageError
from samestep.postmortem.export import export_state


def export(
    parent: Annotated[Path, Argument(metavar="RUN", help="A job's --dir or --checkpoint-dir.")],
    output: Annotated[Path, Option("--output", "-o", help="The file to write.")],
    step: Annotated[
        int | None, Option(min=0, help="The checkpoint. By default, the newest.")
    ] = None,
    name: Annotated[str | None, Option(help="A name that was given to job.checkpoint.")] = None,
    key: Annotated[str | None, Option(help="Only this key of the state, such as model.")] = None,
) -> None:
    """Write a checkpoint's arrays as one safetensors file, which needs no samestep to read."""
    if step is not None and name is not None:
        raise UsageError("give --step or --name, not both")
    count = export_state(parent, step if name is None else name, key, output)
    print(f"wrote {count:,} arrays to {output}")
