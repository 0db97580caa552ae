"""`load_state`: a job's checkpoint as plain values, for any program, with no cluster."""

import os
import sys
import warnings
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Any

from numpy.lib.array_utils import byte_bounds

from samestep.core.errors import DataError, Exit, UsageError, trying_to
from samestep.core.order.steps import whole_number
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import spell
from samestep.postmortem.doubts import doubt_about
from samestep.protocol.history import History
from samestep.protocol.leader.integrity.proofs import fork_before
from samestep.protocol.retention import File
from samestep.state import piece_file
from samestep.state.state import arrays_under, decode, sharded_axes, sharded_names, unversioned
from samestep.state.torch.outline import optimizers_in
from samestep.state.torch.packed import entry_of
from samestep.storage.archive import Archive
from samestep.storage.checkpoint_reader import CheckpointReader, new_bytes
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location
from samestep.system.patience import tries
from samestep.worker.seen import seen


def load_state(
    run: str | os.PathLike[str], step: int | str | None = None, *, keys: Iterable[Any] | None = None
) -> dict[Any, Any]:
    """The state as of entering `step`, or else the newest that the ledger names.

    `run` is a job's `--dir` or `--checkpoint-dir`. A string for `step` is a name that the program
    gave to `job.checkpoint`. Each object's `state_dict()` stands in its place. Tensors come back
    as tensors if torch has been imported, and as arrays otherwise. With `keys`, only those keys of
    the state are read, and a sharded optimizer among them comes with all of its state.
    """
    if isinstance(keys, str):
        raise UsageError(f"keys must be a list, such as [{keys!r}]")
    keys = None if keys is None else list(keys)
    store, file = find_checkpoint(run, step)
    snapshot = _snapshot(store, file, keys)
    if lacking := [x for x in unversioned(snapshot) if keys is None or x in map(str, keys)]:
        print(
            f"samestep: the release that wrote this checkpoint did not save the layers' versions "
            f"of {lacking}. Some layers, such as quantization observers, load other values without "
            "them, so first set `saved._metadata = model.state_dict()._metadata`",
            file=sys.stderr,
        )
    values = decode(snapshot, keys)
    emptied = [name for name, each in optimizers_in(values) if lacks_entries(each)]
    if emptied and (reader := store.open(*file)).listing.pieces:
        if keys is not None and add_sharded_entries(values, reader):
            return values
        how = "name their keys in `keys`, or " if sharded_names(snapshot) else ""
        print(
            f"samestep: {emptied} come without the state that the job had sharded. To get that, "
            f"{how}use `samestep.load_sharded`",
            file=sys.stderr,
        )
    return values


def add_sharded_entries(values: dict[Any, Any], reader: CheckpointReader) -> bool:
    """Completes the optimizers among these values. False if the checkpoint does not say how."""
    names = sharded_names(header := reader.header_only())
    found = [(names[at], each) for at, each in optimizers_in(values) if at in names]
    wanted = {name for own, _ in found for name in own if name}
    held = piece_file.joined(reader.pieces(), wanted, sharded_axes(header)) if wanted else {}
    for own, saved in found:
        numbers = (each for group in saved["param_groups"] for each in group["params"])
        entries = ((x, entry_of(held[name])) for x, name in zip(numbers, own, strict=True) if name)
        saved["state"].update({number: entry for number, entry in entries if entry})
    return bool(names)


def lacks_entries(value: Any) -> bool:
    """Whether it is a torch optimizer's `state_dict`, with no state for some parameter."""
    match value:
        case {"state": {**state}, "param_groups": [{"params": _}, *_] as groups}:
            return len(state) < sum(len(group["params"]) for group in groups)
    return False


def read_snapshot(
    run: str | os.PathLike[str], step: int | str | None, keys: Sequence[Any] | None
) -> Bytes:
    """With `keys`, the other keys' bytes are left unset, and take no memory."""
    return _snapshot(*find_checkpoint(run, step), keys)


def _snapshot(store: Checkpoints, file: File, keys: Sequence[Any] | None) -> Bytes:
    if keys is None:
        return store.load(*file, new_bytes)
    reader = store.open(*file)
    snapshot = reader.header_only()
    base, bounds = snapshot.ctypes.data, map(byte_bounds, arrays_under(snapshot, keys).values())
    reader.read(snapshot, [range(low - base, high - base) for low, high in bounds])
    return snapshot


def load_sharded(
    run: str | os.PathLike[str], step: int | str | None = None, names: Collection[str] | None = None
) -> dict[str, dict[str, Any]]:
    """What the job's `Sharded` holds for the tensors with these names, or for all, by key.

    The arguments are as in `load_state`. State with an element for each weight has the tensor's
    shape. Any other is a list, with an array for each piece.
    """
    store, file = find_checkpoint(run, step)
    if not (reader := store.open(*file)).listing.pieces:
        raise DataError(f"the checkpoint of step {file[0]} in {run} holds no sharded state")
    found = piece_file.joined(reader.pieces(), names, sharded_axes(reader.header_only()))
    if unknown := [name for name in names or () if name not in found]:
        raise UsageError(f"the sharded state in {run} has no tensor named {unknown[0]!r}")
    return found


def find_checkpoint(
    run: str | os.PathLike[str], step: int | str | None
) -> tuple[Checkpoints, File]:
    files = RunFiles(Path(run))
    history, store = _current_history(files, step), files.checkpoints()
    known = history.checkpoints
    if not known:
        raise DataError(f"{files.location} has no checkpoint yet")
    is_in_doubt = not history.halt and files.is_cut_short and files.shared() is None
    if is_in_doubt and (step is None or isinstance(step, str)):
        raise UsageError(
            f"the job may have gone on without the ledger in {files.given}, whose host did not see "
            "it end. Use a host that did, or ask for a step by number. This ledger has "
            f"checkpoints of steps [{spell(set(known))}], and the names {history.named}"
        )
    asked, step = step, _step_meant(history, step, files.location)
    # The job's own workers may read it, since the job does not finish while it is in doubt.
    if seen.job != history.job and (doubt := doubt_about(history, step, files.location)):
        if asked is None or isinstance(asked, str):
            raise UsageError(f"{doubt.story}. {doubt.remedy}. Or ask for a step by number")
        warnings.warn(doubt.story, stacklevel=3)
    holding = {at: each.files + history.retention.former.get(at, []) for at, each in known.items()}
    found = [file for file in store.paths() if file in holding.get(file[0], ())]
    kept = {at for at, _ in found}
    if step not in kept:  # It is an error, so that an older model never passes for the newest.
        rest = f", if you run it with --until {step}" * (history.fork_point(step) < step)
        raise DataError(
            f"{files.location} holds no checkpoint of step {step}. Its checkpoints are of steps "
            f"[{spell(kept)}]; {fork_before(history, step)} makes a job that has one{rest}"
        )
    *firsts, last = (file for file in holding[step] if file in found)
    file = next((each for each in firsts if store.sound_copy(*each)), last)
    return store, file


def _current_history(files: RunFiles, step: int | str | None) -> History:
    """In a worker of that very job, it waits for the copy at hand to have all that it has seen."""
    for _ in tries():
        if seen.job and not files.ledgers() and _lacks_history(files.location):
            continue
        history = files.history()
        # One that has halted is a backup, and never catches up.
        is_own = seen.job and history.job == seen.job and (files.live or not history.halt)
        is_behind = history.cursor < seen.steps or (
            seen.finished and history.finished_at != seen.steps
        )
        if not (is_own and is_behind) or step in history.checkpoints:
            return history
    raise DataError(
        f"the history in {files.location} is behind this job, which has committed {seen.steps} "
        "steps, so it may name an older checkpoint. Mend that folder, or ask for a step by number"
    )


def _lacks_history(shared: Location) -> bool:
    """Whether it is this worker's job's, and has yet to get its first entries."""
    with trying_to(f"read {shared}"):
        return not Archive(shared).segments() and FolderClaim(shared).owner() == seen.job


def _step_meant(history: History, step: int | str | None, run: Location) -> int:
    if step is None:
        finished = history.halt is not None and history.halt.code is Exit.FINISHED
        return history.cursor if finished else max(history.checkpoints)
    if not isinstance(step, str):
        return whole_number("step", step, 0)
    if step not in history.named:
        problem = f"{run} has no checkpoint named {step!r}. Its names are {sorted(history.named)}"
        if history.forks:
            problem += f". Those from before it was forked stay in {history.forks[-1].parent}"
        raise DataError(problem)
    return history.named[step]
