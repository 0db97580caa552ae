"""Which machines of a sharded job have slow links, and how much each is to own for that.

Every machine sends every owner its gradients, so one slow owner holds up all. A slow machine's
pieces go to their other holders, and no state moves. No result depends on it. See
journal/slow-links.md.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from math import inf
from statistics import median

import numpy as np
from msgspec.structs import replace

from samestep.core.entries import Machine, Placement, View
from samestep.core.messages.agents import Directive
from samestep.core.reduce.teams import Routing
from samestep.core.shards.budget import Sizes
from samestep.core.shards.placement import holders
from samestep.protocol.history import History
from samestep.protocol.layout import contributors, placement_of
from samestep.protocol.leader.recovery import shards
from samestep.protocol.leader.steps.pace.counts import Sending
from samestep.protocol.tally import Tally

# A link turns slow below the first part of the usual rate, and counts as usual above the second.
_SLOW, _WELL = 0.65, 0.8
_FORGOTTEN_AFTER = 64  # Steps in which a link carried nothing. It then counts as usual again.
_LEAST_GAIN = 0.03  # The fraction of a step that other owners must be forecast to save.
# Owners change once the old ones have lost so much. That doubles with each change, for a while.
_PATIENCE, _LEAST_PATIENCE_S = 0.1, 2.0
_CALM_STEPS = 16  # After so many with nothing to gain, the patience halves.
_EQUAL_SHARE = 64  # In `Routing.shares`.


class _Rates:
    """One direction's, by agent id. A link is as fast as the better of its last two steps."""

    def __init__(self) -> None:
        self.usual = 0.0
        self.slow: dict[int, float] = {}  # Each one's part of the usual rate.
        self._last: dict[int, deque[float]] = {}
        self._idle: dict[int, int] = {}

    def learn(self, measured: Mapping[int, float]) -> None:
        """Takes a rate for each machine of the view, which is 0 if it has none."""
        self._idle = {x: 0 if rate else self._idle.get(x, 0) + 1 for x, rate in measured.items()}
        known = (agent for agent, idle in self._idle.items() if idle <= _FORGOTTEN_AFTER)
        self._last = {agent: self._last.get(agent, deque(maxlen=2)) for agent in known}
        for agent in filter(measured.get, measured):
            self._last[agent].append(measured[agent])
        rates = {agent: max(last) for agent, last in self._last.items() if last}
        self.usual = usual = median(rates.values()) if rates else 0.0
        parts = ((agent, rate / usual) for agent, rate in rates.items())
        self.slow = {x: part for x, part in parts if part < (_WELL if x in self.slow else _SLOW)}


class Links:
    def __init__(self) -> None:
        self.speeds: dict[int, float] = {}  # By agent id, the slow ones that views are to spare.
        self.moves_owners = False  # Whether they have changed enough for a view of their own.
        self.sending: Sending | None = None  # With `balance`, once the links are known.
        self.has_news = False  # Whether the last step changed which machines send slowly.
        self._out, self._in = _Rates(), _Rates()
        self._node = 0  # The bytes of one subtree.
        self._width, self._busy_s = 1 << 30, 0.0
        self._lost_s, self._changes, self._calm = 0.0, 0, 0

    @property
    def has_slow_sender(self) -> bool:
        return bool(self._out.slow)

    def enter_view(self, machines: Sequence[Machine]) -> None:
        self.moves_owners = False
        if self.sending is not None:
            self.sending = self._sending(machines, self.sending.width)

    def learn(
        self, history: History, view: View, directive: Directive, tally: Tally, step_s: float
    ) -> None:
        """Call when the step has passed."""
        self.has_news, sharding = False, history.sharding
        is_moving = (
            view.shards and directive.step == view.start and (view.needy or view.piece_sources)
        )
        if sharding is None or not tally.rates or is_moving:  # That fills links too.
            return
        was_slow, at_work = {*self._out.slow}, contributors(view, directive.following)
        rates = {at_work[place].id: pair for place, pair in tally.rates.items()}
        for side, each in enumerate([self._out, self._in]):
            each.learn({x.id: rates.get(x.id, (0.0, 0.0))[side] for x in view.machines})
        self.has_news, self._node = was_slow != {*self._out.slow}, Sizes.of(sharding).node
        if budget := shards.budget(history, view, directive.step + 1, history.slots):
            self._width, self.sending = budget.width, self._sending(view.machines, budget.width)
        self._busy_s = max(tally.busy_s.values())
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

    def _sending(self, machines: Sequence[Machine], width: int) -> Sending | None:
        speeds = np.array([self._out.slow.get(each.id, 1.0) for each in machines])
        return Sending(width, self._node / self._out.usual / speeds) if self._out.usual else None

    def _review_owners(self, history: History, view: View, step_s: float) -> None:
        slow = self._in.slow.keys() | self._out.slow.keys()
        speeds = {x: min(self._in.slow.get(x, 1.0), self._out.slow.get(x, 1.0)) for x in slow}
        gain_s = self._gain_s(history, view, speeds) if speeds or self.speeds else 0.0
        if gain_s < _LEAST_GAIN * step_s:
            self._lost_s, self._calm = 0.0, (self._calm + 1) % _CALM_STEPS
            self._changes = max(self._changes - (not self._calm), 0)
            self.speeds = {agent: speed for agent, speed in self.speeds.items() if agent in slow}
        elif not self.moves_owners:
            self._lost_s, self._calm = self._lost_s + gain_s, 0
            if self._lost_s >= max(_PATIENCE * step_s, _LEAST_PATIENCE_S) * 2**self._changes:
                self.speeds, self.moves_owners = speeds, True
                self._lost_s, self._changes = 0.0, self._changes + 1

    def _gain_s(self, history: History, view: View, speeds: Mapping[int, float]) -> float:
        assert history.sharding is not None
        machines, lengths = contributors(view, view.behind), history.sharding.lengths
        subtrees = max(history.slots / self._width, len(machines))

        def tail_s(placement: Placement) -> float:
            """How long the last owner receives after the slots. Each machine's last comes then."""
            owners = [places[0] for places in holders(placement)]
            owned = np.bincount(owners, lengths, len(machines)) / sum(lengths)
            fullest = float(max(owned / [speeds.get(each.id, 1.0) for each in machines]))
            each_s = fullest * self._node / (self._in.usual or inf)
            return max(each_s * len(machines), each_s * subtrees - self._busy_s)

        now = placement_of(view, history.sharding)
        return tail_s(now) - tail_s(shards.with_owners_for(history, now, machines, speeds))
