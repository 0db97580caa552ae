"""Turning a full tally into a ledger entry, and comparing two runs of one step."""

from collections.abc import Sequence

from msgspec.structs import replace

from samestep.core.entries import MAX_MARKS, MAX_SCALARS, Commit, Timing, chained, digest_of
from samestep.core.spec import label
from samestep.protocol.history import History
from samestep.protocol.tally import Tally


def make_commit(
    tally: Tally, history: History, *, slots: int, next_slots: int, commit_us: int, time: float
) -> Commit:
    """A step's digest covers its results' names, types and bits, and nothing about placement."""
    outcomes = sorted(tally.outcomes.values(), key=lambda each: each.spec.name)
    digests = [
        digest_of((each.spec.name, each.spec.dtype, each.spec.result_shape, each.checksum))
        for each in outcomes
    ]
    marks = [0] * min(len(digests), MAX_MARKS)
    for index, each in enumerate(digests):
        marks[index % MAX_MARKS] ^= each & 0xFFFF
    scalars = [(i, each.scalar) for i, each in enumerate(outcomes) if each.scalar is not None]
    keys = tuple(label(each.spec.name) for each in outcomes)
    digest = digest_of(digests)
    return Commit(
        tally.step,
        slots,
        next_slots,
        digest,
        chained(history.chain, tally.step, digest),
        tally.state_sample,
        keys if keys != history.keys else None,
        b"".join(mark.to_bytes(2, "little") for mark in marks),
        dict(scalars[:MAX_SCALARS]),
        replace(tally.timing or Timing(), commit_us=commit_us),
        time,
    )


def differing_keys(
    first: Commit, first_keys: Sequence[str], second: Commit, second_keys: Sequence[str]
) -> list[str]:
    """The keys on which two commits part. Rarely none, although their digests differ."""
    if first_keys != second_keys:
        return sorted(set(first_keys) ^ set(second_keys))
    marks = [
        (first.marks[at : at + 2], second.marks[at : at + 2]) for at in range(0, 2 * MAX_MARKS, 2)
    ]
    return [key for i, key in enumerate(first_keys) if len(set(marks[i % MAX_MARKS])) > 1]


def replay_mismatch(
    history: History, recorded: Commit, replayed: Commit, environments: Sequence[dict[str, str]]
) -> str:
    """How a replay differs from what the ledger holds, or an empty string."""
    if recorded.state_sample != replayed.state_sample:
        what = "the state is not what it was when the step was committed"
    elif recorded.digest != replayed.digest:
        keys = history.keys if replayed.keys is None else replayed.keys
        found = differing_keys(recorded, history.keys_at(recorded.step), replayed, keys)
        named = " for key " + ", ".join(map(repr, found[:5])) if found else ""
        what = f"the replay gave other bits{named} than the ledger holds"
    else:
        return ""
    then = history.first_start.environment if history.first_start else {}
    changes = {
        f"{name} was {value} and is now {now.get(name)}"
        for now in environments
        for name, value in then.items()
        if now.get(name) != value
    }
    cause = "; ".join(sorted(changes)) or (
        "the program has changed, its compute is not deterministic, or something that it "
        "depends on is missing from `state`"
    )
    return f"step {recorded.step}: {what}. Likely cause: {cause}."
