"""`samestep fork`: a new job that shares another's steps up to some point."""

import re
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from samestep.cli.options import Script, Trust, Workers
from samestep.core.errors import UsageError
from samestep.postmortem.fork import create_fork
from samestep.postmortem.ledger_reader import LedgerReader, spell_runs
from samestep.storage.run_files import RunFiles
from samestep.system import seals
from samestep.system.paths import is_url, locate


def fork(
    parent: Annotated[Path, Argument(metavar="RUN", help="A job's --dir or --checkpoint-dir.")],
    at: Annotated[int, Option(min=0, metavar="STEP", help="The fork's first step of its own.")],
    folder: Annotated[Path, Option("--dir", help="A new folder or URL for the fork.")],
    skip: Annotated[
        list[str] | None, Option(metavar="A:B", help="Leave out steps A to B - 1. May be repeated.")
    ] = None,
    script: Script = None,
    workers: Workers = None,
    trust: Trust = False,
) -> None:
    """Begin a new job from a step of another, to skip some steps or to change the program."""
    if trust:
        seals.trust()
    files = RunFiles(parent)
    ledger = LedgerReader.decode(files.payloads())
    skips = tuple(_steps(text, at) for text in skip or ())
    place = locate(folder) if is_url(folder) else folder
    create_fork(
        files, ledger, place, at=at, skips=skips, script=script, workers=workers, trust=trust
    )
    skipping = f", to skip steps {spell_runs(skips)}" if skips else ""
    where = f"RUN --checkpoint-dir {place}" if is_url(folder) else folder
    print(f"forked at step {at}{skipping}. Continue with: samestep run --dir {where} SCRIPT")
    print(f"A pool needs `samestep resume --dir {place}` before its machines start")


def _steps(text: str, at: int) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,18}):(\d{1,18})", text)
    if match is None or not at <= int(match[1]) < int(match[2]):
        raise UsageError(
            f"--skip {text} must be A:B with {at} <= A < B. It leaves out steps A to B - 1"
        )
    return int(match[1]), int(match[2])
