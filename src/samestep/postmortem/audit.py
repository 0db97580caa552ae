"""The checks of `samestep verify`. Each returns what it has shown, or raises `DataError`."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import groupby

import numpy as np

from samestep.core.entries import (
    Break,
    Checkpoint,
    Commit,
    Compared,
    Finish,
    Fork,
    Start,
    Trial,
    View,
    chained,
    digest_of,
)
from samestep.core.errors import DataError, UsageError, trying_to
from samestep.core.order.order import Order
from samestep.core.reduce.spec import spell
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.history import History
from samestep.storage.checkpoints import Checkpoints

ENUMERATED_RECORDS = 1 << 24
"""The latest epochs are checked record by record, for up to this many records in all."""
_ENUMERATED_EPOCHS = 100
_SAMPLED_STEPS = 64


def check_chain(ledger: LedgerReader) -> str:
    """Applies the entries in order, and checks that a correct leader could have appended each."""
    history = History()
    for index, entry in enumerate(ledger.entries):
        if flaw := _flaw(history, entry):
            raise DataError(f"entry {index}, at step {history.cursor}: {flaw}")
        history.apply(index, entry)
    return f"{history.cursor:,} steps, each committed once, chain to digest {history.chain:016x}"


def _flaw(history: History, entry: object) -> str:
    limit, cursor = history.limit, history.cursor
    match entry:
        case Commit() if limit is None or history.view is None or cursor >= limit:
            return "a commit lies outside the job's steps"
        case Commit() if entry.step != cursor:
            return f"step {entry.step} is committed out of turn"
        case Commit() if entry.chain != chained(history.chain, cursor, entry.digest):
            return "the chain of digests is broken"
        case Commit() if entry.slots != history.slots:
            return f"it has {entry.slots} slots, where the entry before fixed {history.slots}"
        case Commit() if history.skips(cursor) and entry.digest != digest_of([]):
            return "a skipped step has results"
        case Commit() if any(at >= len(entry.keys or history.commits.keys) for at in entry.scalars):
            return "a result has no key"
        case View() if not entry.world_size:
            return f"view {entry.number} has no workers"
        case Start() if history.objection(entry):
            return "the job's settings change"
        case View() if history.view and entry.number != history.view.number + 1:
            return f"view {entry.number} follows view {history.view.number}"
        case View(start=step) | Checkpoint(step=step) | Compared(step=step) if step > cursor:
            return f"it names step {step}, which lies ahead"
        case Fork(step=step) | Finish(step=step) | Break(step=step) | Trial(Commit(step=step)) if (
            step != cursor
        ):
            return f"it claims step {step}"
    return ""


def check_checkpoints(
    history: History,
    store: Checkpoints,
    *,
    later: Callable[[], History] | None,
    private: bool = False,
) -> str:
    """Checks each checkpoint file against the digest that the ledger names.

    Give `later` if the store holds all that the job has. It reads the ledger again. An absent file
    is a lost one unless the job has released it by then, so it does not matter if the job runs.
    `private` says that no other ledger can have added to the store, so that a checkpoint of a step
    beyond the ledger's end means that the ledger has lost steps.
    """
    sound: list[int] = []
    for (step, digest), paths in sorted(store.paths().items()):
        if private and step > history.cursor:
            raise DataError(f"{paths[0]} lies ahead of the ledger, which has lost its last steps")
        named = history.checkpoints.get(step)
        for path in paths if named and (step, digest) in named.files else ():
            with trying_to(f"read {path}"), suppress(FileNotFoundError):  # It was just pruned.
                store.check(path)
                sound.append(step)
    found = f"every file of steps [{spell(sound)}] has the digest that the ledger names"
    found = found if sound else "no file was found"
    absent = [(what, at) for at, what in _promised(history) if at not in sound]
    if absent and later:
        kept = later().retention.kept
        if lost := [f"{what}, of step {at}," for what, at in absent if at in kept]:
            raise DataError(f"{' and '.join(lost)} is missing; {found}")
    told = "; ".join([found, *(f"{what}, of step {at}, is not here" for what, at in absent)])
    if absent and not sound:
        raise UsageError(told)
    return told


def _promised(history: History) -> Iterator[tuple[int, str]]:
    """The steps of the checkpoints that a user may count on, and what each one is."""
    if history.checkpoints:
        yield max(history.checkpoints), "the newest"
    yield from ((step, f"the one named {name!r}") for name, step in history.named.items())
    for step, each in history.retention.kept.items():
        if step == history.origin:
            yield step, "the first"
        elif each.lasting and step > history.origin:
            yield step, "one that is kept for good"


def check_coverage(ledger: LedgerReader, order: Order) -> str:
    """Checks that the committed steps take each record once in an epoch.

    The ledger stores no record ids. A step's ids follow from its number, so they are worked out
    again here.
    """
    cursor, records = ledger.history.cursor, order.epoch_records(0)
    may_end_early = {cursor, *(phase.step for phase in ledger.start.phases)}
    epochs: list[range] = []
    taken = 0
    for epoch, group in groupby(range(cursor), order.epoch):
        steps = list(group)
        epochs.append(range(steps[0], steps[-1] + 1))
        taken, records = sum(map(order.size, steps)), order.epoch_records(epoch)
        if taken > records or (taken < records and epochs[-1].stop not in may_end_early):
            raise DataError(f"the steps of epoch {epoch} take {taken:,} of {records:,} records")
    whole = len(epochs) - (0 < taken < records)
    told = f"an epoch has {records:,} records; whole epochs: {whole:,}"
    if ledger.start.later_phases:
        told = f"the latest phase's epoch has {records:,} records; epochs that ended: {whole:,}"
    told += f"; records of the next: {taken:,}" if whole < len(epochs) else ""
    # A mixture draws a record as often as the weights say, and a later phase may begin in the
    # middle of a pass, so repeats are no fault there. They get only the check further down.
    plain = len(ledger.start.sources) <= 1 and not ledger.start.later_phases
    fit = ENUMERATED_RECORDS // records if plain else 0
    listed = epochs[::-1][: min(fit, _ENUMERATED_EPOCHS)]
    for steps_of_epoch in listed:
        _check_distinct(order, steps_of_epoch)
    told += f"; epochs listed id by id, with no repeat: {len(listed)}" if listed else ""
    sampled = range(cursor - 1, -1, -max(1, -(-cursor // _SAMPLED_STEPS)))
    for step in sampled:
        _check_inverse(ledger, order, step)
    return f"{told}; steps sampled, whose ids lead back to them: {len(sampled)}"


def _check_distinct(order: Order, steps: range) -> None:
    seen, listed, step = np.zeros(order.records, bool), 0, steps.start
    while step < steps.stop:
        most = max(1, (1 << 20) // order.size(step))
        ids = order.ahead(step, min(most, steps.stop - step), range(1), 1)
        seen[ids] = True
        listed, step = listed + ids.size, step + len(ids)
    if np.count_nonzero(seen) != listed:
        raise DataError(f"epoch {order.epoch(steps.start)} holds a record twice")


def _check_inverse(ledger: LedgerReader, order: Order, step: int) -> None:
    slots = ledger.slots(step)
    slot = step % min(slots, order.size(step))
    for record in order.slot_ids(step, slot, slots)[[0, -1]].tolist():
        if (step, slot) not in order.occurrences(record, order.epoch(step), ledger.slots):
            raise DataError(f"record {record} does not lead back to step {step}, slot {slot}")
