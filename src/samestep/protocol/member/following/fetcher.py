"""Gets a follower the results of its next steps, or a state, from the machines that contribute.

Each step is asked of another machine, so that none has much to send. Team-mates are asked first,
since no narrow link parts them. A request that brings nothing is repeated to the next of all the
machines, after a wait that doubles.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from samestep.core.entries import Machine
from samestep.core.messages.following import Fetch, FetchSoon, Gone, Piece, StateAt
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.teams import form
from samestep.protocol.layout import contributors
from samestep.protocol.member.context import Context
from samestep.protocol.member.following.parcels import Inbox, Parcel
from samestep.protocol.member.following.supplier import keeper_of, label_of_state

# How far a follower asks ahead, so that it need not wait for a round trip at each step.
_AHEAD_BYTES, _LEAST_AHEAD, _MOST_AHEAD = 64 << 20, 2, 32


class State(NamedTuple):
    step: int
    data: Bytes


class Fetcher:
    """`changed` is called when something has come, and `damaged(sender)` if it was unsound."""

    def __init__(
        self, context: Context, changed: Callable[[], None], damaged: Callable[[int], None]
    ) -> None:
        self.results: dict[int, Parcel] = {}  # By step.
        self.state: State | None = None
        self.state_step: int | None = None  # It is known while the state is on its way.
        self.heard_at = -float("inf")  # When a piece last came.
        self._context, self._port, self._changed = context, context.port, changed
        self._inbox = Inbox(context.port, self._arrived, damaged)
        self._asked: set[int | None] = set()  # The steps that are asked for. None is the state.
        self._lacking: defaultdict[int | None, set[int]] = defaultdict(set)  # Agents, by step.
        self._ahead, self._misses, self._turn, self._quiet_since = _LEAST_AHEAD, 0, 0, 0.0
        self._told: Machine | None = None  # The one that expects to be asked for the state.

    @property
    def asked_for_state(self) -> bool:
        return None in self._asked

    def begin_view(self) -> None:
        """Whatever was on its way may be lost."""
        self._asked.clear()
        self._lacking.clear()
        self.state = self.state_step = self._told = None
        self.results = {at: each for at, each in self.results.items() if at == self._context.step}

    def move_to(self, step: int) -> None:
        if self._context.local_workers.have_state:
            self.state = self.state_step = None
            self._asked.discard(None)
        self._inbox.drop_before(step)
        self._asked = {at for at in self._asked if at is None or at >= step}
        for held in self.results, self._lacking:
            for at in [at for at in held if at is not None and at < step]:
                del held[at]

    def expect_state(self) -> None:
        """Gives the donor time to get ready, since fresh memory is most of a copy's cost."""
        if (donor := self._supplier(None)) and donor != self._told:
            self._told = donor
            self._port.network.to_peer(donor, FetchSoon(self._context.me.id))

    def want_state(self) -> None:
        self._ask(None)

    def want_results(self) -> bool:
        """Returns False if no machine has those of the current step."""
        first, newest = self._context.step, self._context.directive.step
        for step in range(first, min(first + self._ahead, newest + 1)):
            if step not in self.results:
                self._ask(step)
        return first in self.results or first in self._asked

    def reject(self, sender: int, step: int) -> None:
        """That machine lacks some of the step's results, so another is to be asked."""
        if step >= self._context.step:
            self._lacking[step].add(sender)
            self._asked.discard(step)
            self.results.pop(step, None)

    def receive(self, message: Piece | Gone | StateAt, payload: Bytes) -> None:
        if isinstance(message, Gone):
            self.reject(message.sender, message.step)
            self._changed()
        elif isinstance(message, StateAt):
            self._get_state(message)
        elif message.step in self._asked:
            self.heard_at = self._port.now()
            # Later steps keep coming even if the request for this one was lost.
            if message.step == self._context.step:
                self._quiet_since = self.heard_at
            self._inbox.receive(message, payload)

    def tick(self) -> None:
        context, now = self._context, self._port.now()
        is_due = context.step < context.directive.step and context.step not in self.results
        if self.state_step is not None and self.state is None:
            quiet_s = context.swarm.quiet_s(label_of_state(self.state_step))
            self.heard_at = self._quiet_since = now - quiet_s
        if self.state or self._inbox.unpacking or not (is_due or self.asked_for_state):
            self._quiet_since = now
        policy = context.policy
        patience_s = policy.machine_timeout_s if self.asked_for_state else policy.heartbeat_s
        if now - self._quiet_since > patience_s * 2**self._misses:
            self._misses, self._turn, self._quiet_since = self._misses + 1, self._turn + 1, now
            self._asked.clear()
            if self.state_step is not None:
                context.swarm.drop(label_of_state(self.state_step))
                self.state_step = None
            self._changed()

    def _get_state(self, offer: StateAt) -> None:
        context, is_awaited = self._context, self.asked_for_state and self.state_step is None
        if is_awaited and offer.view == context.directive.view:
            self.state_step, label = offer.step, label_of_state(offer.step)
            then = partial(self._state_arrived, offer.step)
            context.swarm.withdraw(label)  # Workers that have since been replaced may have had it.
            context.swarm.want(label, offer.source, then, workers=context.local_workers)
            self._changed()

    def _state_arrived(self, step: int, data: Bytes) -> None:
        self._misses, self.state = 0, State(step, data)

    def _ask(self, step: int | None) -> None:
        if step not in self._asked and (supplier := self._supplier(step)):
            if not self._asked:
                self._quiet_since = self._port.now()
            self._asked.add(step)
            self._port.network.to_peer(supplier, Fetch(self._context.me, step))

    def _supplier(self, step: int | None) -> Machine | None:
        able = [each for each in self._suppliers() if each.id not in self._lacking[step]]
        view, directive = self._context.view, self._context.directive
        if view and step is None and not self._misses:
            named = directive.donors.get(self._context.me.id)
            if donor := next((each for each in view.machines if each.id == named), None):
                return donor
        if view and step is not None and step < directive.all_keep_from and not self._misses:
            keeper = keeper_of(step, contributors(view, directive.following))
            able = [keeper] if keeper in able else able
        able = able if self._misses else self._team_mates(able) or able
        turn = (step or 0) + self._turn + (self._context.place or 0)
        return able[turn % len(able)] if able else None

    def _suppliers(self) -> list[Machine]:
        """Those that began the view with its state have kept the most."""
        view, me = self._context.view, self._context.me
        assert view is not None
        others = [x for x in contributors(view, self._context.directive.following) if x != me]
        return [each for each in others if each.id not in view.behind] or others

    def _team_mates(self, machines: list[Machine]) -> list[Machine]:
        view, schedule = self._context.view, self._context.directive.routing.schedule
        assert view is not None
        teams = form(schedule, tuple(each.zone for each in view.machines)).smallest()
        team = next(each.members for each in teams if self._context.place in each.members)
        mates = {view.machines[place].id for place in team}
        return [each for each in machines if each.id in mates]

    def _arrived(self, parcel: Parcel) -> None:
        if parcel.step == self._context.step:
            self._misses = 0
        if parcel.step in self._asked:
            self.results.setdefault(parcel.step, parcel)
            fits = _AHEAD_BYTES // sum(len(each.data) for each in parcel.items)
            self._ahead = min(max(fits, _LEAST_AHEAD), _MOST_AHEAD)
        self._changed()
