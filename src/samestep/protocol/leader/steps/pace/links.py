"""Which machines of a sharded job have slow links, and how much each is to own for that.

Every machine sends every owner its gradients, so one slow owner holds up all. A slow machine's
pieces go to their other holders, and no state moves. No result depends on it. See
journal/slow-links.md.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from math import inf

import numpy as np
from msgspec.structs import replace

from samestep.core.entries import Machine, Placement, View
from samestep.core.messages.agents import Directive
from samestep.core.reduce.teams import Routing
from samestep.core.shards.budget import Sizes
from samestep.core.shards.placement import holders, holders_of
from samestep.protocol.history import History
from samestep.protocol.layout import contributors, placement_of
from samestep.protocol.leader.recovery import shards
from samestep.protocol.leader.steps.pace.counts import Sending
from samestep.protocol.leader.steps.pace.rates import Rates
from samestep.protocol.tally import Tally

_LEAST_GAIN = 0.03  # The fraction of a step that other owners must be forecast to save.
# Owners change once the old ones have lost this part of the slots' time, and these seconds. Both
# double with each change. A step's whole time would not do, since the first includes the start.
_PATIENCE, _LEAST_PATIENCE_S = 0.15, 2.0
_CALM_STEPS = 16  # After so many with nothing to gain, the patience halves.
_ASIDE = 0.5  # A link that has carried so much of a subtree besides still shows its rate.
_EQUAL_SHARE = 64  # In `Routing.shares`.


class Links:
    def __init__(self) -> None:
        self.speeds: dict[int, float] = {}  # By agent id, the slow ones that views are to spare.
        self.moves_owners = False  # Whether they have changed enough for a view of their own.
        self.sending: Sending | None = None  # With `balance`, once the links are known.
        self.has_news = False  # Whether other machines send slowly now. `Pace` takes the news.
        self._rates = Rates()
        self._node = 0  # The bytes of one subtree.
        self._width, self._busy_s = 1 << 30, 0.0
        self._lost_s, self._changes, self._calm = 0.0, 0, 0

    @property
    def has_slow_sender(self) -> bool:
        return bool(self._rates.slow_senders)

    @property
    def usual_rate(self) -> float:
        """In bytes a second. It is 0 until a step has shown it."""
        return self._rates.usual

    def enter_view(self, machines: Sequence[Machine]) -> None:
        self.moves_owners = False
        if self.sending is not None:
            self.sending = self._sending(machines, self.sending.width)

    def learn(
        self, history: History, view: View, directive: Directive, tally: Tally, step_s: float
    ) -> None:
        """Call when the step has passed."""
        if (sharding := history.sharding) is None or not tally.rates:
            return
        self._node, self._busy_s = Sizes.of(sharding).node, max(tally.busy_s.values())
        busy = self._laden(history, view) if directive.step == view.start > 0 else ()
        was_slow, at_work = {*self._rates.slow_senders}, contributors(view, directive.following)
        rates = {at_work[place].id: pair for place, pair in tally.rates.items()}
        measured = {each.id: rates.get(each.id, (0.0, 0.0)) for each in view.machines}
        self._rates.learn(measured, self.speeds, busy)
        if not self._rates.usual:
            return
        self.has_news |= was_slow != self._rates.slow_senders.keys()
        if budget := shards.budget(history, view, directive.step + 1, history.slots):
            self._width, self.sending = budget.width, self._sending(view.machines, budget.width)
        self._review_owners(history, view, step_s)

    def spared(self, routing: Routing, view: View) -> Routing:
        """With less for the slow machines to pass on.

        What they pass on has also waited its turn on their way in, so their speed counts twice.
        """
        if not self.speeds:
            return routing
        shares = list(routing.shares) or [_EQUAL_SHARE] * len(view.machines)
        for place, machine in enumerate(view.machines):
            if speed := self.speeds.get(machine.id):
                shares[place] = min(shares[place], max(round(_EQUAL_SHARE * speed**2), 1))
        return replace(routing, shares=bytes(shares))

    def _laden(self, history: History, view: View) -> set[int]:
        """The agents whose links state and pieces have filled, in the view's first step."""
        assert history.sharding is not None
        lengths, machines = history.sharding.lengths, contributors(view, view.behind)
        moved = Counter[int]()  # Elements. Any source may have been the one to give a piece.
        if view.shards:
            had = {each.machine: {*each.pieces} for each in view.shards.stock}
            for piece in set[int]().union(*had.values()):
                now = {machines[place] for place in holders_of(view.shards.placement, piece)}
                sources = {machine for machine, pieces in had.items() if piece in pieces}
                for machine in (now | sources) if now - sources else ():
                    moved[machine.id] += lengths[piece]
        each_bytes = (history.footprint.state if history.footprint else inf) / sum(lengths)
        laden = {agent for agent, size in moved.items() if size * each_bytes > _ASIDE * self._node}
        if _ASIDE * len(view.donors) < len(view.needy):
            laden |= {each.id for each in view.donors}
        return laden | {*view.needy}

    def _sending(self, machines: Sequence[Machine], width: int) -> Sending:
        speeds = np.array([self._rates.slow_senders.get(each.id, 1.0) for each in machines])
        return Sending(width, self._node / self._rates.usual / speeds)

    def _review_owners(self, history: History, view: View, step_s: float) -> None:
        speeds = self._rates.slow
        gain_s = self._gain_s(history, view, speeds) if speeds or self.speeds else 0.0
        if gain_s < _LEAST_GAIN * step_s:
            self._lost_s, self._calm = 0.0, (self._calm + 1) % _CALM_STEPS
            self._changes = max(self._changes - (not self._calm), 0)
            self.speeds = {x: speed for x, speed in self.speeds.items() if x in speeds}
        elif not self.moves_owners:
            self._lost_s, self._calm = self._lost_s + gain_s, 0
            if self._lost_s >= max(_PATIENCE * self._busy_s, _LEAST_PATIENCE_S) * 2**self._changes:
                self.speeds, self.moves_owners = speeds, True
                self._lost_s, self._changes = 0.0, self._changes + 1

    def _gain_s(self, history: History, view: View, speeds: Mapping[int, float]) -> float:
        assert history.sharding is not None
        machines, lengths = contributors(view, view.behind), history.sharding.lengths
        whole, rest = divmod(-(-history.slots // len(machines)), self._width)
        subtrees = len(machines) * (whole + rest.bit_count())

        def tail_s(placement: Placement) -> float:
            """How long the last owner receives after the slots. Each machine's last comes then."""
            owners = [places[0] for places in holders(placement)]
            owned = np.bincount(owners, lengths, len(machines)) / sum(lengths)
            fullest = float(max(owned / [speeds.get(each.id, 1.0) for each in machines]))
            each_s = fullest * self._node / self._rates.usual
            return max(each_s * len(machines), each_s * subtrees - self._busy_s)

        now = placement_of(view, history.sharding)
        return tail_s(now) - tail_s(shards.with_owners_for(history, now, machines, speeds))
