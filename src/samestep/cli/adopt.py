"""`samestep adopt`: go on from a ledger that cannot be shown to hold every commit."""

from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.launcher.run_folder import RunFolder


def adopt(
    folder: Annotated[Path, Option("--dir", help="The --dir of a run, a host or a coordinator.")],
) -> None:
    """Let the next start go on from this ledger, though the job may have committed more."""
    steps = RunFolder(folder).adopt()
    print(
        f"the next start goes on from the {steps:,} steps in {folder}. Any later step that was "
        "committed elsewhere is given up, and may get other bits"
    )
