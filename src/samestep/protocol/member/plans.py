"""One machine's part in each reduction. It is worked out once, and serves for many steps."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from samestep.core.entries import Machine, Placement, digest_of
from samestep.core.reduce import schedule, teams, tree
from samestep.core.reduce.combine import Adding, Bytes, Copying, Recipe, combiner
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.teams import Learned, Routing, Schedule
from samestep.core.reduce.tree import Span, Spans
from samestep.core.shards.placement import holders_of
from samestep.core.shards.specs import EVERY_PIECE
from samestep.protocol.layout import MachineLayout

_MAX_PLANS = 4096
LARGE_BYTES = 1 << 20  # Reading and writing less than this takes no longer than waking a thread.
_PIECE_BYTES = 32 << 10  # Pieces come by the hundred, and only the data threads compress.
_FRAME_BYTES = 1 << 30
_WIDEST_PARTIAL = 8  # The bytes to which a narrower element may grow.
_FAN_OUT = 8

Parts = Mapping[Span, Bytes]
"""Contributions, keyed by the range of the sum tree's leaves that each one covers."""


@dataclass(frozen=True, eq=False)
class Plan:
    """One machine's part in every reduction of one spec."""

    spec: Spec
    machines: list[Machine]  # The machines that take part. Routes refer to them by index.
    me: int  # This machine's index in `machines`.
    own_leaves: int
    routes: list[schedule.Route]
    combiner: Adding | Copying
    balanced: bool  # Whether all the view's machines have a slice, sized by their shares.
    team: Sequence[int]  # The smallest team that this machine is in.
    large: bool  # Whether it runs on the data threads. All machines agree on this.
    to_tell: list[Machine]  # Machines that contribute nothing, and hear of its start from us.
    receives: bool = True  # If not, this machine only sends, and its part never completes.
    _recipes: dict[Spans, list[Recipe]] = field(default_factory=dict)

    def recipes(self, own: Spans) -> list[Recipe]:
        """How to compute each chunk, given the leaves that each local contribution covers."""
        if own not in self._recipes:
            self._recipes.clear()
            self._recipes[own] = [self.combiner.recipe(route, own) for route in self.routes]
        return self._recipes[own]


class Plans:
    def __init__(
        self, layout: MachineLayout, placement: Callable[[], Placement | None] = lambda: None
    ) -> None:
        self.layout, self._placement = layout, placement
        self._plans: dict[Spec, Plan] = {}
        self._routing = Routing()

    @property
    def learned(self) -> Learned:
        schedule, shares = self._routing.schedule, self._routing.shares
        return Learned(schedule, shares[self.layout.seats[self.layout.place]] if shares else 0)

    def follow(self, routing: Routing) -> None:
        """Call it only between attempts."""
        old, self._routing = self._routing, routing
        if (old.schedule, old.trial) != (routing.schedule, routing.trial):
            self._plans = {spec: plan for spec, plan in self._plans.items() if _is_tiny(spec)}
        if old.shares != routing.shares:
            self._plans = {spec: plan for spec, plan in self._plans.items() if not plan.balanced}

    def plan(self, spec: Spec) -> Plan:
        """The plan for a spec, whose result must be one that this machine gets."""
        if spec.piece is not None and spec.members:  # There are too many of these to keep.
            sender, owner = self.layout.place_of(spec.members[0][0]), self.holders(spec.piece)[0]
            return self._plan_for_piece(spec, [owner, sender], source=1)
        if spec.is_difference:  # Each has a size of its own.
            return self._make_plan(spec)
        plan = self._plans.get(spec)
        if plan is None:
            if len(self._plans) == _MAX_PLANS:
                self._plans.clear()
            plan = self._plans[spec] = self._make_plan(spec)
        return plan

    def holders(self, piece: int) -> tuple[int, ...]:
        placement = self._placement()
        assert placement is not None
        return holders_of(placement, piece)

    def _make_plan(self, spec: Spec) -> Plan:
        layout = self.layout
        if spec.piece is not None and spec.piece != EVERY_PIECE and not spec.is_difference:
            return self._plan_for_piece(spec, self.holders(spec.piece), source=0)
        places = [place for place, held in enumerate(layout.slots_by_place) if spec.reaches(held)]
        spans = [spec.leaves_of(layout.slots_by_place[place]) for place in places]
        root, salt = None, digest_of(spec.name)
        if spec.piece is not None and spec.is_difference:
            root, salt = self.holders(spec.piece)[0], digest_of(spec)
            spans = [((0, 1),) if place == root else () for place in places]
        elif spec.piece is not None:
            placement = self._placement()
            assert placement is not None
            leaves = {place: ((seat, seat + 1),) for seat, place in enumerate(placement.seats)}
            spans = [leaves.get(place, ()) for place in places]
        me, how = places.index(layout.place), combiner(spec)
        machines = [layout.view.machines[place] for place in places]
        everyone, seats = len(places) == len(layout.seats), tuple(layout.seats[x] for x in places)
        routes, balanced, routing = [], False, Routing() if _is_tiny(spec) else self._routing
        if spec.is_difference:  # Gradients go between all anyway, and a slow relay holds up many.
            whole_zones = replace(routing.schedule, team=1 << len(layout.zones).bit_length())
            routing = Routing(whole_zones, routing.shares)
        for rule, elements in _parts(routing, how.elements):
            team = teams.form(rule, layout.zones, seats)
            router = schedule.Router(team, spans, spec.leaves, me, root)
            by_shares = everyone and router.gives_all_a_slice(len(elements) * how.itemsize)
            given = self._routing.shares
            shares = bytes(given[seat] for seat in seats) if by_shares and given else b""
            routes += router.routes(elements, how.itemsize, salt, shares)
            balanced |= by_shares and root is None
        return Plan(
            spec=spec,
            machines=machines,
            me=me,
            own_leaves=tree.size(spans[me]),
            routes=routes,
            combiner=how,
            balanced=balanced,
            team=router.team,
            large=_is_large(spec, how, len(places)),
            to_tell=[machines[place] for place in _to_tell(spans, me)],
        )

    def _plan_for_piece(self, spec: Spec, places: Sequence[int], *, source: int) -> Plan:
        """The first place is the owner's. It gets a copy from the `source`, or gives one to all."""
        me, how = places.index(self.layout.place), combiner(spec)
        machines = [self.layout.view.machines[place] for place in places]
        spans = [((0, 1),) if at == source else () for at in range(len(places))]
        receivers, salt = range(1 if source else len(places)), digest_of(spec)
        return Plan(
            spec=spec,
            machines=machines,
            me=me,
            own_leaves=tree.size(spans[me]),
            routes=schedule.star(how.elements, how.itemsize, spans, 1, me, receivers, salt),
            combiner=how,
            balanced=False,
            team=(),
            large=_is_large(spec, how, len(places)),
            to_tell=[] if me or source else machines[1:],
            receives=me in receivers,
        )


def _is_large(spec: Spec, how: Adding | Copying, machines: int) -> bool:
    size, inputs = how.elements * how.itemsize, 1 if spec.copies else -(-spec.leaves // machines)
    if spec.piece not in (None, EVERY_PIECE) and size >= _PIECE_BYTES and machines > 1:
        return True
    if spec.is_difference:  # It is written once for each machine, and there are many.
        inputs = machines
    # A payload may hold a row for each leaf.
    most = size if spec.copies else spec.leaves * max(size, how.elements * _WIDEST_PARTIAL)
    return size * (inputs + 1) >= LARGE_BYTES or most > _FRAME_BYTES


def _is_tiny(spec: Spec) -> bool:
    return spec.result_bytes < teams.TINY_BYTES


def _parts(routing: Routing, elements: int) -> list[tuple[Schedule, range]]:
    """The elements that follow each schedule. The larger part is last."""
    trial = routing.trial
    if trial is None or trial.parts == 1:
        return [(trial.schedule if trial else routing.schedule, range(elements))]
    cut = elements // trial.parts // schedule.GRAIN * schedule.GRAIN
    return [(trial.schedule, range(cut))] * bool(cut) + [(routing.schedule, range(cut, elements))]


def _to_tell(spans: list[Spans], me: int) -> list[int]:
    """Which machines this one tells that the reduction has begun.

    A machine with no leaves cannot know that by itself. The news reaches all such machines down a
    tree, whose root is the first machine that has leaves.
    """
    first = next(place for place, held in enumerate(spans) if held)
    told = [first, *(place for place, held in enumerate(spans) if not held)]
    return told[1 + told.index(me) * _FAN_OUT :][:_FAN_OUT] if me in told else []
