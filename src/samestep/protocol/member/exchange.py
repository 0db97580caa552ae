"""One attempt's reductions on one machine, as the rest of the protocol sees them.

The exchange starts a reduction once all of this machine's contributions to it have come, and passes
its result on. A large reduction runs on the data threads, and none of its chunks comes through
here. A small one runs in the calling thread, since waking another would take longer than the work.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np

from samestep.core.messages.peers import Chunk, Started
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span
from samestep.protocol.member.link_meter import LinkMeter
from samestep.protocol.member.plans import Plan, Plans
from samestep.protocol.member.reduction import Reduction
from samestep.protocol.ports import MemberPort, RunningReduction

TIMED_BYTES = 256 << 10  # If a step's slices are smaller, their time is latency and not bandwidth.
_NOTHING: Bytes = np.empty(0, np.uint8)


class Exchange:
    """`on_result(spec, data, checksum)` is called once for each reduction that completes."""

    def __init__(
        self,
        port: MemberPort,
        plans: Plans,
        step: int,
        on_result: Callable[[Spec, Bytes, int], None],
    ) -> None:
        self._port, self._plans = port, plans
        self._attempt = plans.layout.dealing, step
        self._on_result: Callable[[Spec, Bytes, int], None] | None = on_result
        self._own: defaultdict[Spec, dict[Span, Bytes]] = defaultdict(dict)
        self._own_leaves: Counter[Spec] = Counter()
        self._small: dict[Spec, Reduction] = {}
        self._running: dict[Spec, RunningReduction] = {}
        # Only the result is kept. To collect or free more would hold up heartbeats.
        self._finished: dict[Spec, Bytes] = {}
        self._balanced: list[tuple[Plan, RunningReduction]] = []
        self._began_at = port.data.now()
        self._out, self._in = LinkMeter(port.data.now), LinkMeter(port.data.now)

    @property
    def rates(self) -> tuple[float, float]:
        """At which the pieces' subtrees have left and come. See `LinkMeter`."""
        return self._out.rate, self._in.rate

    @property
    def arrivals(self) -> dict[int, dict[int, float]]:
        """How long into the attempt each team-mate's last result came, keyed by this one's place.

        The leader sizes the machines' slices by these times. Only balanced reductions count, and
        this machine's own entry is when it started the first of them.
        """
        if not self._balanced:
            return {}
        plans, me = [plan for plan, _ in self._balanced], self._balanced[0][0].me
        team = plans[0].team
        if (
            len(team) <= 2
            or sum(each.spec.result_bytes for each in plans) < len(team) * TIMED_BYTES
        ):
            return {}
        heard_at = np.array([running.heard_at for _, running in self._balanced])
        times = heard_at.max(axis=0)
        times[me] = heard_at[:, me].min()
        found = {mate: float(times[mate] - self._began_at) for mate in team if times[mate]}
        return {me: found} if len(found) == len(team) else {}

    def close(self) -> None:
        """Cancels every reduction, and lets go of all memory."""
        self._on_result = None
        for running in self._running.values():
            running.cancel()
        for held in (self._own, self._small, self._running, self._finished, self._balanced):
            held.clear()

    def contribute(self, spec: Spec, span: Span, data: Bytes) -> None:
        self._own[spec][span] = data
        self._own_leaves[spec] += span[1] - span[0]
        plan = self._plans.plan(spec)
        if self._own_leaves[spec] == plan.own_leaves:
            self._start(plan)

    def send(self, spec: Spec, data: Bytes, sent: Callable[[], None]) -> None:
        """Sends a piece's subtree to its owner, and calls `sent` once it has let go of `data`."""

        def spent() -> None:
            self._running.pop(spec).cancel()
            self._out.end(plan.machines[0].id, len(data))
            sent()

        plan, own, done = self._plans.plan(spec), {(0, 1): data}, partial(self._done, spec)
        if plan.large:
            self._out.begin(plan.machines[0].id)
            self._running[spec] = self._port.data.start(self._attempt, plan, own, done, spent)
        else:
            Reduction(self._port, self._attempt, plan, done).start(own)
            sent()

    def withdraw(self, spec: Spec) -> dict[Span, Bytes]:
        """Gives back this machine's contributions to a reduction that can never complete."""
        self._small.pop(spec, None)
        if running := self._running.pop(spec, None):
            running.cancel()
        return self._own.pop(spec)

    def receive(self, message: Chunk | Started, payload: Bytes) -> None:
        """Raises `Garbled` if the payload is damaged."""
        if message.spec in self._finished:
            return
        plan = self.expect(message.spec)
        if isinstance(message, Chunk):
            self._small_one(plan).receive(message, payload)

    def expect(self, spec: Spec) -> Plan:
        """Starts a reduction that has begun elsewhere, unless this machine must contribute."""
        plan = self._plans.plan(spec)
        if not (plan.own_leaves or spec in self._running or spec in self._finished):
            self._start(plan)
        return plan

    def _start(self, plan: Plan) -> None:
        own = self._own[plan.spec]
        if plan.large:
            for machine in plan.to_tell:
                self._port.network.to_peer(machine, Started(*self._attempt, plan.spec))
            done = partial(self._done, plan.spec)
            spent = partial(self._spent, plan.spec) if own and plan.spec.piece is not None else None
            self._note(plan, self._port.data.start(self._attempt, plan, own, done, spent))
        else:
            small = self._small_one(plan)
            self._note(plan, small)
            small.start(own)

    def _note(self, plan: Plan, running: RunningReduction) -> None:
        self._running[plan.spec] = running
        if plan.spec.piece is not None and plan.spec.members:
            self._in.begin(self._plans.layout.place_of(plan.spec.members[0][0]))
        if plan.balanced:
            self._balanced.append((plan, running))

    def _small_one(self, plan: Plan) -> Reduction:
        """Makes it on first use, since a peer's chunk may come before our own contributions."""
        if plan.spec not in self._small:
            done = partial(self._done, plan.spec)
            self._small[plan.spec] = Reduction(self._port, self._attempt, plan, done)
        return self._small[plan.spec]

    def _spent(self, spec: Spec) -> None:
        del self._own[spec]

    def _done(self, spec: Spec, result: Bytes, checksum: int) -> None:
        if self._small.pop(spec, None):
            self._finished[spec] = result
            del self._running[spec]
        if spec.piece is not None and spec.members:  # A subtree is freed once it has been added.
            self._finished[spec] = _NOTHING
            self._in.end(self._plans.layout.place_of(spec.members[0][0]), len(result))
            self._own.pop(spec, None)
            if running := self._running.pop(spec, None):
                running.cancel()
        if self._on_result is not None:
            self._on_result(spec, result, checksum)
