"""When every rank waits, tells a mistake in the program from a mere delay.

Each machine reports what it waits for, and then what its ranks have contributed to the few keys
that the leader asks about, so no report grows with the step's keys. The reports were made
at different times, but a contribution is never taken back. So if none of the awaited reductions has
all its contributions, no rank can ever wake, and stopping is safe. The same goes for a reduction
that lacks a rank whose body has returned. A rank whose other threads may yet contribute can wake
by itself, so it gets as long as a late rank.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

from samestep.core.errors import Exit
from samestep.core.messages.agents import Stall
from samestep.core.reduce.spec import KEY_LIST, Name, Spec, describe_kind, label, spell
from samestep.core.reduce.tree import Spans, joined
from samestep.protocol.halt import MustHalt, left_early

_MAX_NAMED = 5
SAMPLED_KEYS = 32


def suspects(stalls: Sequence[Stall], doubled: Sequence[Name]) -> tuple[Name, ...]:
    """Every key that a rank waits for, and some of those that only hold up a vote or the commit."""
    awaited = [each for stall in stalls for each in stall.awaited]
    sample = sorted({*doubled, *(name for name, _ in awaited)})[:SAMPLED_KEYS]
    return tuple(sorted({*sample, *(name for name, ranks in awaited if ranks)}))


def diagnose(stalls: Sequence[Stall], *, step: int) -> None:
    """Raises `MustHalt` if the ranks' reductions can never match. All are about `suspects`."""
    if any(stall.awaiting_state for stall in stalls):
        return
    if exited := [rank for stall in stalls for rank in stall.exited]:
        raise left_early(step, exited)
    specs: defaultdict[Name, dict[Spec, dict[int, Spans]]] = defaultdict(dict)
    awaited: defaultdict[Name, set[int]] = defaultdict(set)
    for stall in stalls:
        for spec, ranks in stall.contributed:
            specs[spec.name].setdefault(spec, {}).update(ranks)
        for name, waiters in stall.awaited:
            awaited[name].update(waiters)
    for name, variants in sorted(specs.items()):
        if len(variants) > 1:
            raise MustHalt(Exit.MISMATCH, f"step {step}: {_disagreement(name, variants)}")
    held = {rank: slots for stall in stalls for rank, slots in stall.held.items()}
    returned = {rank for stall in stalls for rank in stall.returned}
    complaints, never_completes, coming = [], False, any(x.threads_at_work for x in stalls)
    unexamined = awaited.keys() - stalls[0].about
    coming |= bool(unexamined) and any(stall.threaded for stall in stalls)
    for name, waiting in sorted(each for each in awaited.items() if each[0] not in unexamined):
        key = repr(label(name)) if name != KEY_LIST else "the keys of `map_reduce`"
        if name not in specs:
            complaints.append(f"key {key}, which no rank contributed, holds up {_ranks(waiting)}")
            continue
        ((spec, ranks),) = specs[name].items()
        lacking = {r: ranks[r] if r in ranks else spec.leaves_of(held[r]) for r in held}
        if owing := [rank for rank, leaves in lacking.items() if leaves]:
            never_completes |= not returned.isdisjoint(owing)
            complaints.append(
                f"key {key} came from {_ranks(ranks)}, but not from every slot of {_ranks(owing)}"
                f" (it lacks {_slots(spec, joined(x for r in owing for x in lacking[r]))})"
            )
        elif outside := [rank for rank in waiting if not spec.reaches(held[rank])]:
            complaints.append(f"key {key} holds up {_ranks(outside)}, outside its group")
        else:
            coming = True
    if complaints and (never_completes or not coming):
        more = len(complaints) - _MAX_NAMED
        rest = "; and more" if unexamined else f"; and {more} more" if more > 0 else ""
        listed = "; ".join(complaints[:_MAX_NAMED]) + rest
        raise MustHalt(
            Exit.MISMATCH, f"step {step}: every rank waits, and none can go on: {listed}"
        )


def _disagreement(name: Name, variants: dict[Spec, dict[int, Spans]]) -> str:
    (first, first_ranks), (second, second_ranks), *_ = sorted(
        variants.items(), key=lambda variant: min(variant[1])
    )
    aspects = _aspects(first), _aspects(second)
    aspect = next(each for each in aspects[0] if aspects[0][each] != aspects[1][each])
    return (
        f"the ranks disagree on the {aspect} of key {label(name)!r}: "
        f"{aspects[0][aspect]} on {_ranks(first_ranks)}, "
        f"but {aspects[1][aspect]} on {_ranks(second_ranks)}"
    ) + (", whose own slots differ" if first_ranks.keys() & second_ranks.keys() else "")


def _aspects(spec: Spec) -> dict[str, str]:
    members = spell(slot for run in spec.members for slot in range(*run))
    return {
        "op": spec.op,
        "dtype": spec.dtype,
        "shape": str(spec.shape),
        "type": describe_kind(spec.tensor),
        "membership": f"slots [{members}]",
        "contributors": f"the group's slots [{spell(range(spec.first, spec.first + spec.leaves))}]",
    }


def _slots(spec: Spec, leaves: Spans) -> str:
    members = [slot for run in spec.members for slot in range(*run)]
    places = [spec.first + leaf for run in leaves[:_MAX_NAMED] for leaf in range(*run)]
    listed = spell(members[each] if members else each for each in places)
    return f"slot{'s' * (len(places) > 1)} {listed}{' and more' * (len(leaves) > _MAX_NAMED)}"


def _ranks(ranks: Collection[int]) -> str:
    return f"rank{'s' if len(ranks) > 1 else ''} {spell(ranks)}"
