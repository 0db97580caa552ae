"""Finds the first step at which two jobs' ledgers differ, and what may explain it."""

import msgspec

from samestep.core.entries import Commit, Settings, Start
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.leader.commits import differing_keys


class Comparison(msgspec.Struct):
    """What `samestep diff --json` prints. A pair has the first job's value, then the second's."""

    committed_steps: tuple[int, int]
    step: int | None = None  # None if they agree on every step that both have.
    # Whether their states differ on entering that step, as far as both jobs checked them.
    state_differs: bool = False
    keys: list[str] = []
    differences: dict[str, tuple[str, str]] = {}


def compare(a: LedgerReader, b: LedgerReader) -> Comparison:
    cursors = a.history.cursor, b.history.cursor
    for step in range(min(cursors)):
        ours, theirs = a.commit(step), b.commit(step)
        state_differs = _states_differ(ours, theirs)
        if state_differs or ours.digest != theirs.digest:
            keys = differing_keys(ours, a.keys(step), theirs, b.keys(step))
            facts = _facts(a, step), _facts(b, step)
            pairs = {name: (facts[0][name], facts[1].get(name, "none")) for name in facts[0]}
            differences = {name: pair for name, pair in pairs.items() if pair[0] != pair[1]}
            return Comparison(cursors, step, state_differs, keys, differences)
    return Comparison(cursors)


def _states_differ(ours: Commit, theirs: Commit) -> bool:
    if ours.state and theirs.state:
        return ours.state.digest != theirs.state.digest
    samples = ours.state_sample, theirs.state_sample  # Version 0.2 recorded these instead.
    return all(samples) and samples[0] != samples[1]


def _facts(ledger: LedgerReader, step: int) -> dict[str, str]:
    """The step's scalar results, and everything in the ledger that could explain a difference."""
    start = ledger.in_force(Start, step)
    facts = {f"result {key}": value for key, value in ledger.scalars(step).items()} | {
        **{name: getattr(start.settings, name) for name in Settings.__struct_fields__},
        "manifest": [phase for phase in start.phases if phase.step <= step][-1].manifest,
        "slots": ledger.slots(step),
        "skipped": ledger.history.skips(step),
        "command": " ".join(start.command),
        **{f"file {name}": f"{digest:016x}" for name, digest in start.code.items()},
        **start.environment,
    }
    return {name: str(value) for name, value in facts.items()}
