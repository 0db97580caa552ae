"""Turning a full tally into a ledger entry, and comparing two runs of one step."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from samestep.core.carried import READ
from samestep.core.entries import (
    MAX_SCALARS,
    MAX_SHORT_DIGESTS,
    Commit,
    Entry,
    StateCheck,
    Timing,
    chained,
    digest_of,
)
from samestep.core.reduce.spec import label
from samestep.protocol.commit_index import distinct
from samestep.protocol.history import History
from samestep.protocol.leader.recovery import donors
from samestep.protocol.old_runs import ADDED_RESULTS, TALLY, is_of_first_release
from samestep.protocol.tally import Tally

_MAX_NAMED = 5
_HAS_CHANGED = "is not what it was when the job first came to this step"


def make_commit(
    tally: Tally, history: History, *, slots: int, next_slots: int, commit_us: int, time: float
) -> Commit:
    """A step's digest covers its results' names, types and bits, and nothing about placement."""
    outcomes = tally.results()
    digests = [each.digest for each in outcomes]
    scalars = [(i, each.scalar) for i, each in enumerate(outcomes) if each.scalar is not None]
    keys = distinct([label(each.name) for each in outcomes])
    digest, common = digest_of(digests), donors.found_in(tally, history)
    return Commit(
        tally.step,
        slots,
        next_slots,
        digest,
        chained(history.chain, tally.step, digest),
        0,
        keys if keys != history.commits.keys else None,
        _short_digests(digests),
        dict(scalars[:MAX_SCALARS]),
        replace(tally.timing or Timing(), commit_us=commit_us),
        time,
        state_check(tally, history),
        metrics=tally.findings.metrics,
        late_metrics=tally.late_metrics,
        carried=() if tally.checked or READ in history.checks.saved else _if_read(tally),
        common=None if tally.checked or common == history.checks.common else common,
        dealing=tally.dealing,
    )


def _if_read(tally: Tally) -> tuple[str, ...]:
    return tally.findings.saved if READ in tally.findings.saved else ()


def state_check(tally: Tally, history: History) -> StateCheck | None:
    """What may be recorded of the state, which takes every rank's digests."""
    if not tally.checked:
        return None
    unmatched = not history.is_matched(tally.step, tally.admitted_at.values())
    alone = len(tally.admitted_at) < 2
    return replace(_found_state(tally, history), unmatched=unmatched, alone=alone)


def _found_state(tally: Tally, history: History) -> StateCheck:
    digests = sorted(tally.findings.state.items())
    parts = _short_digests([digest for _, digest in digests])
    found, tidy = tally.findings, tally.step >= history.checks.tidy_from
    mixed = len(found.saved_modes) > 1 and not found.modes
    kept = bool(found.saved_modes) and not found.modes_set
    return StateCheck(
        digest_of(digests),
        parts,
        found.nans,
        found.unsaved,
        tidy,
        mixed,
        found.searched,
        kept,
        found.saved,
        keepers={name: each.first for name, each in found.keepers.items()},
        last_keepers={name: each.last for name, each in found.keepers.items()},
        needed=tuple(each.last_needed for each in found.keepers.values()),
        pieces=tally.pieces_digest,
        names_all=True,
        common=donors.found_in(tally, history),
    )


def differing_keys(
    first: Commit, first_keys: Sequence[str], second: Commit, second_keys: Sequence[str]
) -> list[str]:
    """The keys whose results differ between two commits of one step.

    A commit keeps only two bytes for each key, so on rare occasions no key can be named.
    """
    if first_keys == second_keys:
        return _differing_names(first_keys, first.key_digests, second.key_digests)
    if max(len(first_keys), len(second_keys)) > MAX_SHORT_DIGESTS:  # Keys share their bytes.
        return sorted(set(first_keys) ^ set(second_keys))
    ours, theirs = (
        {(key, commit.key_digests[2 * at : 2 * at + 2]) for at, key in enumerate(keys)}
        for commit, keys in ((first, first_keys), (second, second_keys))
    )
    return sorted({key for key, _ in ours ^ theirs})


def state_mismatch(history: History, recorded: StateCheck | None, tally: Tally) -> str:
    """How the ranks' state differs from the recorded one, or an empty string.

    The digests of some ranks are enough, since others may follow.
    """
    if recorded is None or not tally.findings.state:
        return ""
    if (found := _found_state(tally, history)).digest == recorded.digest:
        return f"the sharded state {_HAS_CHANGED}" * found.has_other_pieces(recorded)
    old, new = recorded.part_digests, found.part_digests
    names = _differing_names(sorted(tally.findings.state), old, new) if len(old) == len(new) else []
    what = f"the state's key {_listed(names)}" if names else "the state"
    return f"{what} {_HAS_CHANGED}"


def result_mismatch(
    history: History, recorded: Commit, repeated: Commit, tally: Tally, read: Callable[[int], Entry]
) -> str:
    """How a step's results differ from what the ledger holds, or an empty string."""
    if recorded.digest == repeated.digest:
        return ""
    was = history.commits.keys_at(recorded.step, read) if recorded.keys is None else recorded.keys
    now = history.commits.keys if repeated.keys is None else repeated.keys
    found = differing_keys(recorded, was, repeated, now)
    if is_of_first_release(history, was, now):
        # Its digest cannot be made again, but the ledger has two bytes for each of the gradients.
        old = [each.digest for each in tally.results() if label(each.name) not in ADDED_RESULTS]
        short = _short_digests(old)
        found = _differing_names(was, recorded.key_digests, short)
        if set(found) <= set(was[was.index(TALLY) % MAX_SHORT_DIGESTS :: MAX_SHORT_DIGESTS]):
            return ""
    named = f" for key {_listed(found)}" if found else ""
    return f"the replay gave other bits{named} than the ledger holds"


def _short_digests(digests: Sequence[int]) -> bytes:
    """Two bytes of each digest, in the form of `Commit.key_digests`."""
    pairs = [0] * min(len(digests), MAX_SHORT_DIGESTS)
    for index, each in enumerate(digests):
        pairs[index % MAX_SHORT_DIGESTS] ^= each & 0xFFFF
    return b"".join(pair.to_bytes(2, "little") for pair in pairs)


def _differing_names(names: Sequence[str], first: bytes, second: bytes) -> list[str]:
    """The names whose short digests differ between `first` and `second`."""
    places = (2 * (index % MAX_SHORT_DIGESTS) for index in range(len(names)))
    pairs = zip(names, places, strict=True)
    return [name for name, at in pairs if first[at : at + 2] != second[at : at + 2]]


def _listed(names: Sequence[str]) -> str:
    return ", ".join(map(repr, names[:_MAX_NAMED]))
