"""`samestep diff`: the first step, and the keys, at which two jobs part."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from samestep.cli.options import Json
from samestep.core.entries import Commit, Settings, Start
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.leader.commits import differing_keys

_DIFFERENT = 1  # As diff(1) exits.


class Parting(msgspec.Struct):
    """What `--json` prints. Each pair holds the first job's value, then the second's."""

    committed_steps: tuple[int, int]
    step: int | None = None  # None if they agree on every step that both have.
    state_differs: bool = False  # On entering that step, as far as both jobs checked it.
    keys: list[str] = []
    differences: dict[str, tuple[str, str]] = {}


def diff(
    first: Annotated[Path, typer.Argument(metavar="A", help="A --dir or a --checkpoint-dir.")],
    second: Annotated[Path, typer.Argument(metavar="B", help="Another.")],
    json: Json = False,
) -> None:
    """Find the first step and key at which two jobs differ. Exits 1 if there is one."""
    parting = _compare(LedgerReader.read(first), LedgerReader.read(second))
    print(msgspec.json.encode(parting).decode() if json else _text(parting))
    raise typer.Exit(0 if parting.step is None else _DIFFERENT)


def _compare(a: LedgerReader, b: LedgerReader) -> Parting:
    cursors = a.history.cursor, b.history.cursor
    for step in range(min(cursors)):
        ours, theirs = a.commit(step), b.commit(step)
        state_differs = _states_differ(ours, theirs)
        if state_differs or ours.digest != theirs.digest:
            keys = differing_keys(ours, a.keys(step), theirs, b.keys(step))
            facts = _facts(a, step), _facts(b, step)
            pairs = {name: (facts[0][name], facts[1].get(name, "none")) for name in facts[0]}
            differences = {name: pair for name, pair in pairs.items() if pair[0] != pair[1]}
            return Parting(cursors, step, state_differs, keys, differences)
    return Parting(cursors)


def _states_differ(ours: Commit, theirs: Commit) -> bool:
    if ours.state and theirs.state:
        return ours.state.digest != theirs.state.digest
    samples = ours.state_sample, theirs.state_sample  # Version 0.2 recorded these instead.
    return all(samples) and samples[0] != samples[1]


def _facts(past: LedgerReader, step: int) -> dict[str, str]:
    """The step's scalar results, and all that the ledger knows which could explain them."""
    start = past.in_force(Start, step)
    facts = {f"result {key}": value for key, value in past.scalars(step).items()} | {
        **{name: getattr(start.settings, name) for name in Settings.__struct_fields__},
        "slots": past.slots(step),
        "skipped": past.history.skips(step),
        "command": " ".join(start.command),
        **{f"file {name}": f"{digest:016x}" for name, digest in start.code.items()},
        **start.environment,
    }
    return {name: str(value) for name, value in facts.items()}


def _text(parting: Parting) -> str:
    ours, theirs = parting.committed_steps
    if parting.step is None:
        rest = f"; A has {ours:,} and B has {theirs:,}" if ours != theirs else ""
        return f"the jobs agree on their first {min(ours, theirs):,} steps{rest}"
    lines = [f"the jobs part at step {parting.step}"]
    if parting.state_differs:
        lines.append("their states differ on entering it")
    if parting.keys:
        lines.append(f"keys that differ: {', '.join(parting.keys)}")
    lines += (f"{name}: {a} in A, {b} in B" for name, (a, b) in parting.differences.items())
    return "\n".join(lines)
