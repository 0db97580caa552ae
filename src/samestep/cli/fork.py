"""`samestep fork`: a new job that shares another's steps up to some point, and nothing else.

A fork has a checkpoint of its own at that point, and no earlier one. So its program may change,
and its parent may be deleted.
"""

import re
import time
from pathlib import Path
from typing import Annotated

import numpy as np
from msgspec.structs import replace
from typer import Argument, Option

from samestep.core.entries import Checkpoint, Entry, Evaluation, Fork
from samestep.core.errors import UsageError
from samestep.postmortem.ledger_reader import LedgerReader, spell_runs
from samestep.postmortem.rerun import Script, Workers, refuse_parents_steps, rerun_to, write_history
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles


def fork(
    parent: Annotated[Path, Argument(metavar="RUN", help="A job's --dir or --checkpoint-dir.")],
    at: Annotated[int, Option(min=0, metavar="STEP", help="The fork's first step of its own.")],
    folder: Annotated[Path, Option("--dir", help="A new folder for the fork.")],
    skip: Annotated[
        list[str] | None, Option(metavar="A:B", help="Leave out steps A to B - 1. May be repeated.")
    ] = None,
    script: Script = None,
    workers: Workers = None,
) -> None:
    """Begin a new job from a step of another, to skip some steps or to change the program."""
    files = RunFiles(parent)
    past = LedgerReader.decode(files.payloads())
    skips = tuple(_steps(text, at) for text in skip or ())
    if at > past.history.cursor:
        raise UsageError(f"--at is at most {past.history.cursor}, the number of committed steps")
    if folder.exists() and any(folder.iterdir()):
        raise UsageError(f"{folder} is not empty: give the fork a new folder")
    refuse_parents_steps(past, at)
    entry = Fork(str(files.path), at, skips, time.time())
    added: list[Entry] = [entry]
    # From its first step on, the fork's program may evaluate something else.
    kept = [e for e in past.before(at) if not (isinstance(e, Evaluation) and e.step >= at)]
    job = LedgerReader([*kept, entry]).history.job
    if not past.start.settings.stateless:
        checkpoint = _copy_checkpoint(files, at, folder, job)
        if checkpoint is None:
            if at == past.history.origin > 0:
                raise UsageError(f"{parent} has lost its first checkpoint: fork its parent instead")
            with rerun_to(at, files, past, script, workers) as rebuilt:
                checkpoint = _copy_checkpoint(rebuilt, at, folder, job)
        assert checkpoint is not None
        added.append(checkpoint)
    write_history(folder, kept, added, f"forked from {files.path} at step {at}")
    FolderClaim(folder).make(job)
    skipping = f", to skip steps {spell_runs(skips)}" if skips else ""
    print(f"forked at step {at}{skipping}. Continue with: samestep run --dir {folder} SCRIPT")


def _steps(text: str, at: int) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,18}):(\d{1,18})", text)
    if match is None or not at <= int(match[1]) < int(match[2]):
        raise UsageError(
            f"--skip {text} must be A:B with {at} <= A < B. It leaves out steps A to B - 1"
        )
    return int(match[1]), int(match[2])


def _copy_checkpoint(source: RunFiles, step: int, folder: Path, job: int) -> Checkpoint | None:
    named, store = source.history().checkpoints.get(step), source.checkpoints()
    if named is None or store.sound_copy(step, named.digest) is None:
        return None
    state = store.load(step, named.digest, lambda size: np.empty(size, np.uint8))
    Checkpoints([folder]).save(step, state, job=job)
    return replace(named, time=time.time())
