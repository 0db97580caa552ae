"""Finds the first step at which two jobs' ledgers differ, and what may explain it."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import msgspec

from samestep.core.entries import Settings, Start
from samestep.core.errors import DataError, UsageError
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.leader.steps.commits import differing_keys
from samestep.state.state import decode
from samestep.storage.checkpoint_reader import CheckpointReader
from samestep.storage.run_files import RunFiles


class Comparison(msgspec.Struct):
    """What `samestep diff --json` prints. A pair has the first job's value, then the second's."""

    committed_steps: tuple[int, int]
    step: int | None = None  # None if they agree on every step that both have.
    # Whether their states differ on entering that step, as far as both jobs checked them.
    state_differs: bool = False
    # The last step before any difference on entering which their states are known to agree.
    states_agree_at: int | None = None
    keys: list[str] = []
    differences: dict[str, tuple[str, str]] = {}
    lone_keys: tuple[list[str], list[str]] = msgspec.field(default_factory=lambda: ([], []))
    """What only one of the states has, by the last checkpoints up to that step which both keep."""


def compare(a: LedgerReader, b: LedgerReader) -> Comparison:
    cursors = a.history.cursor, b.history.cursor
    agreed_at = blind_at = None
    for step in range(min(cursors) + 1):  # A checkpoint has the state that follows the last step.
        same_state, keys, same_results = _same_state(a, b, step), [], True
        if step < min(cursors):
            ours, theirs = a.commit(step), b.commit(step)
            same_results = ours.digest == theirs.digest
            keys = [] if same_results else differing_keys(ours, a.keys(step), theirs, b.keys(step))
        if same_state is not False and (_lacks_pieces(a, step) or _lacks_pieces(b, step)):
            blind_at = step
        elif same_state:
            agreed_at, blind_at = step, None
        if same_state is False or not same_results:
            facts = [_facts(each, step, results=step < min(cursors)) for each in (a, b)]
            names = facts[0] | facts[1]
            pairs = {x: (facts[0].get(x, "none"), facts[1].get(x, "none")) for x in names}
            differences = {name: pair for name, pair in pairs.items() if pair[0] != pair[1]}
            return Comparison(cursors, step, same_state is False, agreed_at, keys, differences)
    if blind_at is not None:
        raise UsageError(
            f"the jobs' results agree on their first {min(cursors):,} steps, but their sharded "
            f"states cannot be compared: a ledger has no digest of them at step {blind_at:,}, as "
            "none of 0.5.0 has. Compare what `samestep.load_sharded` returns"
        )
    return Comparison(cursors, states_agree_at=agreed_at)


def lone_keys(a: RunFiles, b: RunFiles, step: int) -> tuple[list[str], list[str]]:
    """A ledger has no names of the state's parts, so this reads two checkpoints' headers."""
    with suppress(DataError, UsageError):
        ours, theirs = _checkpoints(a), _checkpoints(b)
        if both := [at for at in ours.keys() & theirs.keys() if at <= step]:
            first, second = (decode(each[max(both)]().header_only()) for each in (ours, theirs))
            return list(_only_in(first, second)), list(_only_in(second, first))
    return [], []


def _checkpoints(job: RunFiles) -> dict[int, Callable[[], CheckpointReader]]:
    store, named = job.checkpoints(), job.history().checkpoints
    own = (file for file in store.paths() if file[0] in named and file in named[file[0]].files)
    return {file[0]: partial(store.open, *file) for file in own}


def _only_in(ours: object, theirs: object, above: str = "") -> Iterator[str]:
    if isinstance(ours, dict) and isinstance(theirs, dict):
        for key, value in ours.items():
            name = f"{above}{key}"
            yield from _only_in(value, theirs[key], f"{name}.") if key in theirs else [name]


def _lacks_pieces(ledger: LedgerReader, step: int) -> bool:
    state = ledger.state(step) if step and ledger.history.sharding else None  # Step 0 has none.
    return state is not None and not state.pieces


def _same_state(a: LedgerReader, b: LedgerReader, step: int) -> bool | None:
    """Whether the jobs entered the step with one state. None if the ledgers do not show that."""
    ours, theirs = a.state(step), b.state(step)
    if ours and theirs:
        if ours.has_other_pieces(theirs):
            return False
        # A release that was not `tidy` may have another digest for the same state.
        return ours.digest == theirs.digest or (False if ours.tidy == theirs.tidy else None)
    if step >= min(a.history.cursor, b.history.cursor):
        return None
    samples = a.commit(step).state_sample, b.commit(step).state_sample  # Version 0.2 had these.
    return False if all(samples) and samples[0] != samples[1] else None


def _has_blocks(start: Start) -> bool:
    return any(in_blocks for phase in start.phases for _, _, in_blocks in phase.sources)


def _facts(ledger: LedgerReader, step: int, *, results: bool) -> dict[str, str]:
    """The step's scalar results, and everything in the ledger that could explain a difference."""
    start = ledger.in_force(Start, step)
    scalars = ledger.scalars(step) if results else {}
    facts = {f"result {key}": value for key, value in scalars.items()} | {
        **{name: getattr(start.settings, name) for name in Settings.__struct_fields__},
        # Only an order in blocks depends on the version.
        "order_version": ledger.history.order_version if _has_blocks(start) else "any",
        "manifest": [phase for phase in start.phases if phase.step <= step][-1].manifest,
        **({"slots": ledger.slots(step), "skipped": ledger.history.skips(step)} if results else {}),
        "command": " ".join(start.command),
        **{f"file {name}": f"{digest:016x}" for name, digest in start.code.items()},
        **start.environment,
    }
    return {name: str(value) for name, value in facts.items()}
