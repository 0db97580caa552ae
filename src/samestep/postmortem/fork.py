"""Makes the folder of a fork, which is a new job that begins with another job's steps.

A fork gets a checkpoint of its own at the step where it begins. So it never has to replay its
parent's steps: its program may differ, and its parent may be deleted. It gets that of step 0 too,
only for `join` to show.
"""

import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samestep.core.carried import HARMLESS, listed
from samestep.core.entries import (
    Break,
    Checkpoint,
    Entry,
    Evaluation,
    Fork,
    LateMetrics,
    Start,
    View,
)
from samestep.core.errors import UsageError
from samestep.core.keepers import of_higher_ranks
from samestep.postmortem.doubts import doubt_about
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.rerun import (
    DEFAULT_WORKERS,
    refuse_parents_steps,
    rerun_to,
    shared_entries,
    write_history,
)
from samestep.postmortem.series import rows_of
from samestep.protocol.history import History, forked_job_id
from samestep.protocol.leader.steps.stopping import UNRECORDED
from samestep.protocol.old_runs import lacks_modes
from samestep.protocol.retention import File
from samestep.state.state import has_changed_modes
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location


def create_fork(
    files: RunFiles,
    ledger: LedgerReader,
    folder: Location,
    *,
    at: int,
    skips: tuple[tuple[int, int], ...],
    script: list[str] | None,
    workers: int | None,
    trust: bool,
) -> None:
    """Writes to `folder` a stopped job that has the steps before `at` of the job in `files`.

    `skips` are half-open ranges of steps to leave out. If the parent has no checkpoint of step
    `at`, one is rebuilt by running steps again, with the last three arguments.
    """
    if at > ledger.history.cursor:
        raise UsageError(f"--at is at most {ledger.history.cursor}, the number of committed steps")
    with suppress(FileNotFoundError):
        if any(folder.iterdir()):
            raise UsageError(f"{folder} is not empty: give the fork a new folder")
    refuse_parents_steps(ledger, at)
    if doubt := doubt_about(ledger.history, at, files.location):
        raise UsageError(f"{doubt.story}. {doubt.remedy}")

    def kept() -> Iterator[Entry]:
        # From its first step on, the fork's program may evaluate something else.
        steps = shared_entries(ledger.before(at))
        return (each for each in steps if not (isinstance(each, Evaluation) and each.step >= at))

    entry = Fork(str(files.location), at, skips, time.time(), _metrics_left_out(ledger, kept()))
    added: list[Checkpoint] = []
    job = forked_job_id(ledger.history.job, entry)
    checks = ledger.history.checks
    if not ledger.start.settings.stateless or (checks.saved and at > checks.untouched):
        checkpoint = _copy_checkpoint(files, ledger.history, at, folder, job)
        if checkpoint is None:
            if at == ledger.history.origin > 0:
                raise UsageError(
                    f"{files.given} has lost its first checkpoint: fork its parent instead"
                )
            _require_record(ledger, at)
            workers = _size_of_rerun(ledger, at, workers)
            with rerun_to(at, files, ledger, script, workers, trust=trust) as rebuilt:
                source = rebuilt.files
                checkpoint = _copy_checkpoint(source, source.history(), at, folder, job)
        elif _doubts_modes(ledger, checkpoint, folder) and _is_of_old_release(ledger, at):
            # Its ledger does not say which pass changed a mode. A rerun of the last one does.
            try:
                with rerun_to(at, files, ledger, script, workers, trust=trust) as rebuilt:
                    source, old = rebuilt.files, checkpoint
                    if rebuilt.checked or rebuilt.same_program:
                        new = _copy_checkpoint(source, source.history(), at, folder, job)
                        checkpoint = new or old
                    if checkpoint.digest != old.digest:
                        Checkpoints([folder]).discard({(at, old.digest)}, job=job)
            except (UsageError, SystemExit) as failure:
                _tell_of_doubt(at, failure)
        assert checkpoint is not None
        entry = replace(entry, doubts_modes=_doubts_modes(ledger, checkpoint, folder))
        names, metrics = ledger.history.names_of(at), entry.metrics.get(at - 1, {})
        added.append(replace(checkpoint, names=names, metrics=metrics, late_metrics={}))
    entry = replace(entry, carried=_carried(ledger, at, added[0] if added else None))
    entry = replace(entry, collects=ledger.history.collects)
    first = _copy_checkpoint(files, ledger.history, 0, folder, job) if at and added else None
    firsts = [replace(first, names=(), metrics={}, late_metrics={})] if first else []
    why = f"forked from {files.location} at step {at}"
    write_history(folder, kept(), [*firsts, entry, *added], why)
    FolderClaim(folder).make(job)


def _require_record(ledger: LedgerReader, at: int) -> None:
    """Only a digest of this very state can check a rebuilt one. See journal/rebuilt-states.md."""
    history = ledger.history

    def can_begin(step: int) -> bool:
        kept = history.retention.kept.get(step)
        is_saved = step == history.origin or (kept and not lacks_modes(history, kept))
        return bool(is_saved or ledger.state(step)) and not doubt_about(history, step, "")

    if not at or ledger.state(at):
        return
    earlier = next(filter(can_begin, range(at - 1, -1, -1)))
    later = next(filter(can_begin, range(at + 1, history.cursor + 1)), None)
    raise UsageError(
        f"{UNRECORDED} {at}, so nothing can show that a rerun rebuilds the one that the job had. "
        f"Fork --at {earlier}{f' or {later}' * bool(later)}, whose state it has. A fork at "
        f"{earlier} runs the steps up to {at} as its own, and takes any --skip from there on"
    )


def _doubts_modes(ledger: LedgerReader, checkpoint: Checkpoint, folder: Location) -> bool:
    """Whether the modes in the fork's checkpoint may be from a pass that knew it was the last."""
    at, check = checkpoint.step, checkpoint.state
    if at == ledger.history.origin or (check and check.modes_kept):
        return False
    ends = (each.step for each in ledger.entries if isinstance(each, Break))
    if at != ledger.in_force(Start, at - 1).limit and at not in ends:
        return False
    return has_changed_modes(_load(Checkpoints([folder]), (at, checkpoint.digest)))


def _is_of_old_release(ledger: LedgerReader, at: int) -> bool:
    return ledger.in_force(Start, at - 1).harmless is None


def _tell_of_doubt(at: int, failure: BaseException) -> None:
    why = f" ({failure})" if isinstance(failure, UsageError) else ""
    print(
        f"samestep: step {at - 1} could not be run again{why}, so its pass may have changed a "
        "train or eval mode. The fork trains only if its loss function sets the modes",
        file=sys.stderr,
    )


def _load(store: Checkpoints, file: File) -> NDArray[np.uint8]:
    return store.load(*file, lambda size: np.empty(size, np.uint8))


def _size_of_rerun(ledger: LedgerReader, at: int, workers: int | None) -> int | None:
    """Data in which the ranks differ comes out right only at the size that the job had."""
    size = ledger.in_force(View, max(at - 1, 0)).world_size
    states = filter(None, map(ledger.state, range(at, ledger.history.cursor + 1)))
    state = next((each for each in states if each.searched), ledger.history.checks.last)
    if not (at and state and state.keepers):
        return workers
    if (own := of_higher_ranks(state)) and workers not in (None, size):
        raise UsageError(
            f"the ranks differ in {listed(own)}, outside `state`, so only {size} workers can "
            f"rebuild step {at}. Leave out --workers, or fork at a step that has a checkpoint"
        )
    return workers or (size if own or size <= DEFAULT_WORKERS else None)


def _carried(ledger: LedgerReader, at: int, checkpoint: Checkpoint | None) -> tuple[str, ...]:
    """What the parent had outside its state on entering step `at`, and the checkpoint lacks.

    If no search ran at that step, what the next one found may have been there already.
    """
    if not at:
        return ()
    then, now = LedgerReader(ledger.before(at)).history, ledger.history
    names = then.checks.left_behind * (at == then.origin)
    names += then.checks.unsaved * then.checks.lacks_unsaved(at)
    names += checkpoint.lacks if checkpoint else ()
    if checkpoint and (state := checkpoint.state) and state.searched:
        names += (name for name in state.unsaved if not name.startswith(HARMLESS))
    elif now.checks.lacks_unsaved(at):
        names += now.checks.unsaved
    return tuple(sorted(set(names)))


def _metrics_left_out(ledger: LedgerReader, kept: Iterable[Entry]) -> LateMetrics:
    """A step's metrics travel in later entries, of which the fork takes only some."""
    parents, missing = rows_of(ledger.entries), LateMetrics()
    for step, row in rows_of(kept).items():
        for name, value in parents[step].items():
            if repr(row.get(name)) != repr(value):  # NaN does not equal itself.
                missing.setdefault(step, {})[name] = value
    return missing


def _copy_checkpoint(
    source: RunFiles, history: History, step: int, folder: Location, job: int
) -> Checkpoint | None:
    named, store = history.checkpoints.get(step), source.checkpoints()
    file = next((each for each in named.files if store.sound_copy(*each)), None) if named else None
    if named is None or file is None:
        return None
    if step > history.origin and (named.is_late or lacks_modes(history, named)):
        return None
    if named.state and named.state.mixed_modes:
        raise UsageError(
            f"the job stopped before step {step} with its ranks in different train or eval modes, "
            "so a fork would not know which to train in. "
            f"Fork it --at {history.fork_point(step - 1)}"
        )
    for problem in Checkpoints([folder]).fetch([file], store, job=job).values():
        raise problem
    return replace(named, digest=file[1], other_digests=(), time=time.time())
