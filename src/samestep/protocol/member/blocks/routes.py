"""Whom each machine asks for each block of a view's first state. All work it out from the view.

The machines that get one copy form two binary trees, and half of the bytes go through each. A
machine that has children in one tree is a leaf of the other, so none sends more than it receives.
However many they are, that takes the time of one copy, and of two blocks for each level.

Each zone has its own two trees, and only their roots talk across a border. A block spreads from the
machine where it enters, so a machine always asks its neighbour on the way there.

A sharded job's donors copy nothing, and need their links for gradients. So there all of a zone's
donors give one copy together, each a few blocks. See journal/weights-from-everybody.md.
"""

from collections.abc import Sequence
from heapq import heapreplace
from typing import NamedTuple

from samestep.core.entries import Machine, StateSource, View

_Zones = list[list[Machine]]  # In each, the machine at `n` is the child of that at `n // 2`.


class Route(NamedTuple):
    """The blocks are dealt to lanes. A machine that is its own source reads a checkpoint."""

    lanes: tuple[Machine, ...]
    origin: Machine | None = None  # The donor that makes the list, and so has what others lack.

    @property
    def lister(self) -> Machine:
        """Ranks' headers may differ, so all that share a copy take its list from one machine."""
        return self.lanes[0]

    def sources(self, sizes: Sequence[int]) -> list[Machine]:
        """Each block goes to the lane that has had the fewest bytes."""
        loads = [(0, lane) for lane in range(len(self.lanes))]
        return [self.lanes[heapreplace(loads, (loads[0][0] + x, loads[0][1]))[1]] for x in sizes]


def route(view: View, me: Machine) -> Route:
    """For a machine that is needy, or has the view's checkpoint."""
    readers = [each for each in view.donors if each in view.machines]
    if view.source is StateSource.CHECKPOINT and view.shared and readers:
        trees = _trees(view.machines)
        return Route(tuple(_towards(tree, me, reader) for reader in readers for tree in trees))
    for donors, takers in _copies(view).items():
        if me in takers:
            # A lone donor outside the view is asked by the first alone, as no other link may work.
            is_far = len(view.donors) == 1 and not readers
            first = next((each for each in takers if each.id == view.needy[0]), me)
            hops = [_towards(x, me, first if is_far else x[0][0]) for x in _trees(takers)]
            return Route(tuple(x if hop == me else hop for x in donors for hop in hops), donors[0])
    return Route((me,))


def takers_by_donor(view: View) -> dict[Machine, list[Machine]]:
    return {donor: takers for donors, takers in _copies(view).items() for donor in donors}


def _copies(view: View) -> dict[tuple[Machine, ...], list[Machine]]:
    """A zone's needy machines take its donors in turn. If it has none, all share one copy."""
    machines = {each.id: each for each in view.machines}
    takers: dict[tuple[Machine, ...], list[Machine]] = {}
    zones, served = _by_zone([machines[x] for x in view.needy]), {x.zone for x in view.donors}
    lends = view.shards is not None and view.source is StateSource.LIVE
    lenders = [x for x in view.donors if lends and x.id in machines and x.id not in view.behind]
    for number, zone in enumerate(sorted(zones, key=lambda zone: zone[0].zone not in served)):
        givers = [each for each in view.donors if each.zone == zone[0].zone]
        givers = givers or [view.donors[-1 - number % len(view.donors)]]
        together = tuple(x for x in lenders if x.zone == givers[0].zone)
        donors = [together] if together else [(each,) for each in givers]
        for turn, machine in enumerate(zone):
            takers.setdefault(donors[turn % len(donors)], []).append(machine)
    return takers


def _by_zone(machines: Sequence[Machine]) -> _Zones:
    zones: dict[str, list[Machine]] = {}
    for machine in machines:
        zones.setdefault(machine.zone, []).append(machine)
    return list(zones.values())


def _trees(machines: Sequence[Machine]) -> tuple[_Zones, _Zones]:
    zones = _by_zone(machines)
    return zones, [zone[::-1] for zone in zones]


def _towards(zones: _Zones, me: Machine, goal: Machine) -> Machine:
    """The next machine on the way to `goal`, or `me` if that is the goal."""
    names = [zone[0].zone for zone in zones]
    here, there = names.index(me.zone), names.index(goal.zone)
    zone = zones[here]
    mine, other = zone.index(me), zone.index(goal) if here == there else 0
    if mine == other:
        return me if here == there else zones[here + (1 if there > here else -1)][0]
    while other // 2 > mine:
        other //= 2
    return zone[other if other // 2 == mine else mine // 2]
