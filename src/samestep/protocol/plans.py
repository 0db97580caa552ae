"""One machine's part in each reduction. It is worked out once, and serves for many steps."""

from dataclasses import dataclass

from samestep.core import schedule, tree
from samestep.core.combine import Adding, Copying, combiner
from samestep.core.entries import Machine, digest_of
from samestep.core.spec import Spec
from samestep.protocol.layout import Layout

_MAX_PLANS = 4096
LARGE_BYTES = 1 << 20  # Reading and writing less than this takes no longer than waking a thread.


@dataclass(frozen=True, slots=True)
class Plan:
    """One machine's part in every reduction of one spec."""

    machines: list[Machine]  # Those that get the result. Routes refer to places in this list.
    me: int
    own_leaves: int
    routes: list[schedule.Route]
    order: list[int]  # The chunks, in the order in which this machine begins them.
    combiner: Adding | Copying
    result_bytes: int
    balanced: bool  # Whether all the view's machines own a slice, sized by their shares.
    large: bool  # Whether it runs on the data threads. All machines agree on this.


class Plans:
    def __init__(self, layout: Layout) -> None:
        self.layout = layout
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
        layout = self.layout
        places = [place for place, held in enumerate(layout.slots_by_place) if spec.reaches(held)]
        spans = [spec.leaves_of(layout.slots_by_place[place]) for place in places]
        me, how = places.index(layout.place), combiner(spec)
        size, salt = how.elements * how.itemsize, digest_of(spec.name)
        everyone = len(places) == len(layout.view.machines)
        balanced = everyone and schedule.can_balance(len(places), size)
        shares = self._shares if balanced else b""
        routes = schedule.routes(spans, spec.leaves, me, how.elements, how.itemsize, salt, shares)
        inputs = 1 if spec.copies else -(-spec.leaves // len(places))
        return Plan(
            machines=[layout.view.machines[place] for place in places],
            me=me,
            own_leaves=tree.size(spans[me]),
            routes=routes,
            order=schedule.order(routes, me, len(places)),
            combiner=how,
            result_bytes=spec.result_bytes,
            balanced=balanced,
            large=size * (inputs + 1) >= LARGE_BYTES,
        )
