"""The edits that a job's program has had, and how a rerun gets the program of earlier steps."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from samestep.core.entries import SourceFile, Start, View
from samestep.core.os_text import as_given
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.agreement import changes_between
from samestep.protocol.history import edited_inputs, is_edit
from samestep.storage import sources
from samestep.storage.programs import FOLDER, Programs
from samestep.storage.run_files import RunFiles


class Edit(NamedTuple):
    step: int  # The first that `now` committed.
    was: Start
    now: Start
    changes: list[str]
    view: View  # The one in which `now` took the job over, by a replay from its start.


def edits_of(ledger: LedgerReader) -> Iterator[Edit]:
    """Leaves out the programs that committed no step, as in a resume that was refused."""
    for (_, was, _), (step, now, view) in pairwise(ledger.programs()):
        if changes := changes_between(was, now, ledger.history.written):
            yield Edit(step, was, now, changes, view)


def kept_program(files: RunFiles, start: Start) -> list[SourceFile] | None:
    return Programs(files.checkpoints().folders).load(start)


def takeover_step(files: RunFiles, ledger: LedgerReader, step: int) -> int | None:
    """The step whose state an earlier program must rebuild, before this step's can be run.

    An edit has only had to repeat the steps from the checkpoint at which it took over. Once that
    is gone, the steps before it are left to the program that ran them.
    """
    edits = [x for x in edits_of(ledger) if x.step <= step and is_edit(x.was, x.now)]
    if not edits:
        return None
    since, history = edits[-1].view.start, ledger.history
    on_disk = (
        at
        for at, _ in files.checkpoints().paths()
        if at in history.checkpoints and history.outdated.get(at, step + 1) > step
    )
    if since <= history.origin or since not in history.checkpoints:
        return None
    if any(since <= at <= step for at in on_disk):
        return None
    was, now = ledger.in_force(Start, since - 1), ledger.in_force(Start, step)
    has_inputs = not edited_inputs(was, now, history.written)  # Those are not kept.
    can_run = has_inputs and Path(as_given(was.directory)).is_dir()
    return since if can_run and kept_program(files, was) is not None else None


@contextmanager
def given_to_workers(program: list[SourceFile], inputs: dict[str, bytes]) -> Iterator[None]:
    """The next job that this process launches gets these, whatever is at their paths."""
    edited = [each for each in program if _on_disk(each) != each.source]
    if edited or inputs:
        log = sources.Sources(sources.new_log())
        for each in edited:
            for spelling in _spellings(as_given(each.path)):
                log.read(as_given(each.module), spelling, each.source)
        for path, content in inputs.items():
            for spelling in _spellings(path):
                log.note_earlier(spelling, content)
        os.environ[sources.VARIABLE] = str(log.log)
    if edited:
        paths = (os.path.relpath(as_given(each.path)) for each in edited)
        names = ", ".join(each if each.isprintable() else ascii(each) for each in paths)
        print(
            f"samestep: running the job's own copy of {names}, from {FOLDER}/ beside its "
            "checkpoints. To run the files as they are now, name the script",
            file=sys.stderr,
        )
    try:
        yield
    finally:
        if unused := os.environ.pop(sources.VARIABLE, None):
            os.close(int(unused))


def _spellings(path: str) -> set[str]:
    """If the project has moved and left a link, workers come to its files by the new path."""
    return {str(file := Path(path)), str(file.parent.resolve() / file.name)}


def _on_disk(file: SourceFile) -> bytes | None:
    with suppress(OSError):
        return Path(as_given(file.path)).read_bytes()
    return None
