"""Weighs the machines' opinions on a step's slots.

Two opinions are compared at the stages that both have. A machine is *outvoted* only by one that
differed from it in the same attempt, and whose bits another machine has given too.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from samestep.core.entries import Machine, Opinion

Said = tuple[Machine, Opinion]


@dataclass
class Verdict:
    outvoted: dict[Machine, int] = field(default_factory=dict)  # Each with a wrong slot.
    upheld: set[Machine] = field(default_factory=set)
    undecided: list[int] = field(default_factory=list)  # The slots that have no majority.
    machines: set[Machine] = field(default_factory=set)  # All that gave an opinion.

    @property
    def blames_program(self) -> bool:
        """Whether faults in a few machines would not explain the differences."""
        is_mixed = not self.upheld.isdisjoint(self.outvoted)
        are_many = 2 * len(self.outvoted) >= len(self.machines) > 0
        return bool(self.undecided) or is_mixed or are_many


def by_slot(opinions: Iterable[Said]) -> dict[int, list[Said]]:
    slots = defaultdict(list)
    for machine, opinion in opinions:
        slots[opinion.slot].append((machine, opinion))
    return dict(sorted(slots.items()))


def first_difference(said: Sequence[Said]) -> int | None:
    """The first stage at which one attempt's opinions on a slot differ."""
    stages = {stage for _, opinion in said for stage in opinion.stages}
    return min((stage for stage in stages if len(_sides(said, stage)) > 1), default=None)


def has_passed(said: Sequence[Said]) -> Machine | None:
    """The slot's holder, if another machine has given the same for at least half of its bytes."""
    holder = next((machine for machine, opinion in said if opinion.is_own), None)
    if holder is None or first_difference(said) is not None:
        return None
    compared, given = _sizes(said)
    return holder if 2 * compared >= given else None


def is_self_audited(said: Sequence[Said]) -> bool:
    """Whether the slot's holder has repeated it, in the place of another machine."""
    holders = {machine for machine, opinion in said if opinion.is_own}
    return any(machine in holders for machine, opinion in said if not opinion.is_own)


def unchecked(slots: dict[int, list[Said]], *, is_by_step: bool) -> list[int]:
    """The slots that were repeated to no avail, since nothing of their two runs could be compared.

    A function of whole steps may also give most of its bytes after a wait. Those are weighed
    against the largest slot, since an empty one gives few before it.
    """
    tried = {x: said for x, said in slots.items() if len({each.is_own for _, each in said}) > 1}
    sizes = {slot: _sizes(said) for slot, said in tried.items()}
    largest = max((given for _, given in sizes.values()), default=0)
    return [
        slot
        for slot, (compared, given) in sizes.items()
        if not compared or (is_by_step and 2 * (given - compared) > largest)
    ]


def unseconded(slots: dict[int, list[Said]], *, is_by_step: bool) -> set[Machine]:
    """The holders of the slots that were not repeated, or to no avail."""
    in_vain = unchecked(slots, is_by_step=is_by_step)
    lone = (said for slot, said in slots.items() if len(said) == 1 or slot in in_vain)
    return {machine for said in lone for machine, opinion in said if opinion.is_own}


def _sizes(said: Sequence[Said]) -> tuple[int, int]:
    """The last stage that the holder shares with another machine, and the last of all its own."""
    holder, own = next(each for each in said if each[1].is_own)
    others = {stage for machine, each in said if machine != holder for stage in each.stages}
    return max(others & own.stages.keys(), default=0), max(own.stages)


def weigh(now: dict[int, list[Said]], before: dict[int, list[Said]]) -> Verdict:
    """`before` has the opinions that were disputed, and `now` those of the step's retry."""
    verdict = Verdict()
    agents = {machine.home: machine for x in (*before.values(), *now.values()) for machine, _ in x}
    for slot, heard in (*before.items(), *now.items()):
        said = [(agents[machine.home], each) for machine, each in heard]  # It may have restarted.
        verdict.machines.update(machine for machine, _ in said)
        if (stage := first_difference(said)) is None:
            continue
        sides, latest = _sides(said, stage), _sides(now.get(slot, ()), stage)
        right = [x for x, machines in latest.items() if len({*machines, *sides.get(x, ())}) > 1]
        if len(right) != 1:
            verdict.undecided.append(slot)
        elif upheld := sides.pop(right[0], None):
            verdict.upheld.update(upheld)
            verdict.outvoted |= {machine: slot for side in sides.values() for machine in side}
    return verdict


def _sides(said: Sequence[Said], stage: int) -> dict[int, list[Machine]]:
    sides = defaultdict(list)
    for machine, opinion in said:
        if stage in opinion.stages:
            sides[opinion.stages[stage]].append(machine)
    return dict(sides)
