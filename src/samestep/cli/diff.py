"""`samestep diff`: the first step at which two jobs differ, and the keys that differ there."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from samestep.cli.options import Json
from samestep.postmortem.comparison import Comparison, compare, lone_keys
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.storage.run_files import RunFiles

_DIFFERENT = 1  # The exit code with which diff(1) reports a difference.
_MOST_NAMED = 10


def diff(
    first: Annotated[Path, typer.Argument(metavar="A", help="A --dir or a --checkpoint-dir.")],
    second: Annotated[Path, typer.Argument(metavar="B", help="Another.")],
    json: Json = False,
) -> None:
    """Find the first step and key at which two jobs differ. Exits 1 if there is one."""
    comparison = compare(LedgerReader.read(first), LedgerReader.read(second))
    if comparison.step is not None and comparison.state_differs:
        comparison.lone_keys = lone_keys(RunFiles(first), RunFiles(second), comparison.step)
    print(msgspec.json.encode(comparison).decode() if json else _text(comparison))
    raise typer.Exit(0 if comparison.step is None else _DIFFERENT)


def _text(comparison: Comparison) -> str:
    ours, theirs = comparison.committed_steps
    if comparison.step is None:
        rest = f"; A has {ours:,} and B has {theirs:,}" if ours != theirs else ""
        if (at := comparison.states_agree_at) != min(ours, theirs):
            rest += "\ntheir states are unchecked" + ("" if at is None else f" after step {at:,}")
        return f"the jobs agree on their first {min(ours, theirs):,} steps{rest}"
    lines = [f"the jobs part at step {comparison.step}"]
    if comparison.state_differs:
        lines.append("their states differ on entering it")
        if (at := comparison.states_agree_at) is not None and at + 1 < comparison.step:
            lines.append(f"they were last compared on entering step {at}, and may part sooner")
    for job, names in zip("AB", comparison.lone_keys, strict=True):
        more = f" and {len(names) - _MOST_NAMED:,} more" * (len(names) > _MOST_NAMED)
        lines += [f"only the state of {job} has: {', '.join(names[:_MOST_NAMED])}{more}"] * bool(
            names
        )
    if comparison.keys:
        lines.append(f"keys that differ: {', '.join(comparison.keys)}")
    lines += (f"{name}: {a} in A, {b} in B" for name, (a, b) in comparison.differences.items())
    return "\n".join(lines)
