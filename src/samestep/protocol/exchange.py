"""One attempt's reductions on one machine: which chunk to compute, and where to send it.

A chunk is computed once, when this machine's leaves and each child's payload are there. Inputs
are keyed by the leaves that they stand for, so a repeated one cannot count twice, and they are
never written to, so that a later attempt can use them again.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import cached_property

import numpy as np

from samestep.core.arithmetic import checksum
from samestep.core.combine import Bytes
from samestep.core.messages import Chunk
from samestep.core.schedule import Route
from samestep.core.spec import Spec
from samestep.core.tree import Span, Spans
from samestep.protocol.plans import Plan, Plans
from samestep.protocol.ports import MemberPort


class Garbled(Exception):
    """A payload does not match its checksum."""


class _Reduction:
    def __init__(self, spec: Spec, plan: Plan, port: MemberPort) -> None:
        self.spec, self.plan, self._port = spec, plan, port
        self.own: dict[Span, Bytes] = {}
        self.missing_leaves = plan.own_leaves
        self.received: defaultdict[int, dict[Spans, Bytes]] = defaultdict(dict)
        self.started: set[int] = set()
        self.finished: set[int] = set()
        self.checksum = 0

    @cached_property
    def result(self) -> Bytes:
        """Made late, since workers give back an older result's memory as they contribute."""
        return self._port.allocate(self.plan.result_bytes, reused=True)

    def result_of(self, route: Route) -> Bytes:
        itemsize = self.plan.combiner.itemsize
        return self.result[route.start * itemsize : route.stop * itemsize]


class Exchange:
    """`on_result(spec, data, checksum)` is called once for each reduction that completes."""

    def __init__(
        self,
        port: MemberPort,
        plans: Plans,
        step: int,
        on_result: Callable[[Spec, Bytes, int], None],
    ) -> None:
        self.computing = 0
        self._port, self._plans, self._layout, self._step = port, plans, plans.layout, step
        self._on_result: Callable[[Spec, Bytes, int], None] | None = on_result
        self._reductions: dict[Spec, _Reduction] = {}
        self._began_at = port.now()
        self._heard_s: dict[int, float] = {}

    @property
    def arrivals(self) -> dict[int, list[float]]:
        """This machine's part of `balance.Arrivals`, if it took part in a large reduction."""
        heard, places = self._heard_s, range(len(self._layout.view.machines))
        if len(heard) < len(places):
            return {}
        return {self._layout.place: [heard[place] for place in places]}

    def close(self) -> None:
        """Lets go of all memory. Sums that are under way will be ignored."""
        self._on_result = None
        self._reductions.clear()

    def contribute(self, spec: Spec, span: Span, data: Bytes) -> None:
        reduction = self._reduction(spec)
        reduction.own[span] = data
        reduction.missing_leaves -= span[1] - span[0]
        if not reduction.missing_leaves:
            self._hear(reduction.plan, reduction.plan.me)
            count, machines = len(reduction.plan.routes), len(reduction.plan.machines)
            # Begin with another owner on each machine, so that no receiver is everyone's first.
            for wave in range(0, count, machines):
                width = min(machines, count - wave)
                for turn in range(width):
                    self._try(reduction, wave + (reduction.plan.me + 1 + turn) % width)

    def withdraw(self, spec: Spec) -> dict[Span, Bytes]:
        """Gives back this machine's contributions to a reduction that can never complete."""
        return self._reductions.pop(spec).own

    def place(self, chunk: Chunk) -> Bytes | None:
        """Where a chunk of a result belongs, so that it can be received with no copy."""
        if chunk.subtrees is not None:
            return None
        reduction = self._reduction(chunk.spec)
        if chunk.index in reduction.finished:
            return None
        return reduction.result_of(reduction.plan.routes[chunk.index])

    def receive(self, chunk: Chunk, payload: Bytes) -> None:
        reduction = self._reduction(chunk.spec)
        route = reduction.plan.routes[chunk.index]
        offset = 0 if chunk.subtrees else route.start * reduction.plan.combiner.itemsize
        if checksum(payload, offset) != chunk.checksum:
            raise Garbled("a chunk of a reduction was damaged on its way")
        if chunk.subtrees is None:
            if chunk.index not in reduction.finished:
                reduction.result_of(route)[:] = payload  # Free if it is there already.
                self._hear(reduction.plan, route.parent)
                self._finish(reduction, chunk.index, chunk.checksum)
        elif chunk.index not in reduction.started:
            reduction.received[chunk.index][chunk.subtrees] = payload
            self._try(reduction, chunk.index)

    def _hear(self, plan: Plan, place: int | None) -> None:
        if plan.balanced and place is not None:
            self._heard_s[place] = self._port.now() - self._began_at

    def _reduction(self, spec: Spec) -> _Reduction:
        reduction = self._reductions.get(spec)
        if reduction is None:
            reduction = _Reduction(spec, self._plans.plan(spec), self._port)
            self._reductions[spec] = reduction
        return reduction

    def _try(self, reduction: _Reduction, index: int) -> None:
        plan = reduction.plan
        route = plan.routes[index]
        if reduction.missing_leaves or len(reduction.received[index]) < route.sources:
            return
        reduction.started.add(index)
        received = reduction.received.pop(index)
        if route.parent is None:
            out = reduction.result_of(route)
        else:
            out = np.empty(plan.combiner.payload_bytes(route), np.uint8)

        def computed(total: int) -> None:
            self.computing -= 1
            if self._on_result is None:
                return
            if route.parent is None:
                self._finish(reduction, index, total)
            else:
                chunk = self._chunk(reduction, index, route.subtrees, total)
                self._port.network.to_peer(plan.machines[route.parent], chunk, out)

        self.computing += 1
        self._port.compute(
            lambda: plan.combiner.combine(out, route, reduction.own, received),
            plan.result_bytes * (len(reduction.own) + 1),  # All its chunks may come at once.
            computed,
        )

    def _finish(self, reduction: _Reduction, index: int, total: int) -> None:
        plan = reduction.plan
        route = plan.routes[index]
        if route.children:
            chunk, data = self._chunk(reduction, index, None, total), reduction.result_of(route)
            for child in route.children:
                self._port.network.to_peer(plan.machines[child], chunk, data)
        reduction.finished.add(index)
        reduction.checksum = (reduction.checksum + total) % 2**64
        if len(reduction.finished) == len(plan.routes) and self._on_result is not None:
            self._on_result(reduction.spec, reduction.result, reduction.checksum)

    def _chunk(
        self, reduction: _Reduction, index: int, subtrees: Spans | None, total: int
    ) -> Chunk:
        return Chunk(self._layout.view.number, self._step, reduction.spec, index, subtrees, total)
