"""What a view means for one machine: its ranks, its slots, and its place in each tree."""

from dataclasses import dataclass
from itertools import accumulate

from samestep.core import schedule, tree
from samestep.core.combine import Adding, Copying, combiner
from samestep.core.entries import Machine, View, digest_of
from samestep.core.spec import Spec

VOTE_FAN_IN = 32
CHECKPOINT_COPIES = 3
_MAX_PLANS = 4096


def vote_team(place: int, machines: int) -> range:
    """The places whose votes merge with this one's. The first of them tells the leader."""
    size = VOTE_FAN_IN if machines > VOTE_FAN_IN else 1
    first = place - place % size
    return range(first, min(first + size, machines))


def vote_heads(view: View) -> tuple[Machine, ...]:
    return view.machines[:: len(vote_team(0, len(view.machines)))]


def checkpoint_writers(view: View) -> tuple[Machine, ...]:
    return view.machines[:CHECKPOINT_COPIES]


def ranks_by_place(view: View) -> list[range]:
    ends = accumulate(machine.workers for machine in view.machines)
    return [range(end - each.workers, end) for each, end in zip(view.machines, ends, strict=True)]


@dataclass(frozen=True, slots=True)
class Plan:
    """One machine's part in every reduction of one spec."""

    machines: list[Machine]  # Those that get the result. Routes refer to places in this list.
    me: int
    own_leaves: int
    routes: list[schedule.Route]
    combiner: Adding | Copying
    result_bytes: int
    balanced: bool  # Whether all the view's machines own a slice, sized by their shares.


class Layout:
    def __init__(self, view: View, place: int, slots: int) -> None:
        self.view, self.place, self.slots = view, place, slots
        self.world_size = view.world_size
        ranks = ranks_by_place(view)
        self.ranks = ranks[place]
        self.slots_by_seat = [tree.cut(slots, self.world_size, rank) for rank in self.ranks]
        self._slots_by_place = [
            range(
                tree.cut(slots, self.world_size, run[0]).start,
                tree.cut(slots, self.world_size, run[-1]).stop,
            )
            for run in ranks
        ]
        self.own_slots = self._slots_by_place[place]
        self._plans: dict[Spec, Plan] = {}
        self._shares = b""

    def share_out(self, shares: bytes) -> None:
        """Call between attempts."""
        if shares != self._shares:
            self._shares = shares
            self._plans = {spec: plan for spec, plan in self._plans.items() if not plan.balanced}

    def plan(self, spec: Spec) -> Plan:
        """Only for a spec that reaches this machine."""
        plan = self._plans.get(spec)
        if plan is None:
            if len(self._plans) == _MAX_PLANS:
                self._plans.clear()
            plan = self._plans[spec] = self._make_plan(spec)
        return plan

    def _make_plan(self, spec: Spec) -> Plan:
        places = [place for place, held in enumerate(self._slots_by_place) if spec.reaches(held)]
        spans = [spec.leaves_of(self._slots_by_place[place]) for place in places]
        me, how = places.index(self.place), combiner(spec)
        size, salt = how.elements * how.itemsize, digest_of(spec.name)
        everyone = len(places) == len(self.view.machines)
        balanced = everyone and schedule.can_balance(len(places), size)
        shares = self._shares if balanced else b""
        return Plan(
            machines=[self.view.machines[place] for place in places],
            me=me,
            own_leaves=spans[me][1] - spans[me][0],
            routes=schedule.routes(spans, me, how.elements, how.itemsize, salt, shares),
            combiner=how,
            result_bytes=spec.result_bytes,
            balanced=balanced,
        )
