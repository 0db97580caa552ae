"""One machine's part in one small reduction: which chunk to compute, and where to send it.

A chunk is computed once, when this machine's leaves and each child's payload are there. Payloads
are keyed by their senders, so a repeated one cannot count twice. Inputs are never written to, so
that a later attempt can use them again. The data threads follow the same plans for large ones.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import cached_property

import numpy as np

from samestep.core.entries import Machine
from samestep.core.messages.peers import Chunk
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes, Recipe
from samestep.core.reduce.schedule import Route
from samestep.core.shards.specs import zeros
from samestep.protocol.member.plans import Parts, Plan
from samestep.protocol.ports import MemberPort


class Garbled(Exception):
    """A payload does not match its checksum."""

    def __init__(self, sender: Machine) -> None:
        self.sender = sender


class Reduction:
    """`done(result, checksum)` is called once, when this machine has the whole result."""

    def __init__(
        self,
        port: MemberPort,
        attempt: tuple[int, int],
        plan: Plan,
        done: Callable[[Bytes, int], None],
    ) -> None:
        self.heard_at = [0.0] * len(plan.machines)  # When each owner's results last came.
        self._port, self._attempt, self._plan, self._done = port, attempt, plan, done
        self._own: dict[int, Bytes] = {}
        self._recipes: list[Recipe] = []
        self._received: defaultdict[int, dict[int, Bytes]] = defaultdict(dict)
        self._computed: set[int] = set()
        self._finished: set[int] = set()
        self._checksum = 0

    def start(self, own: Parts) -> None:
        """Takes all of this machine's contributions."""
        spans = tuple(sorted(own))
        self._own = dict(enumerate(own[span] for span in spans))
        self._recipes = self._plan.recipes(spans)
        self.heard_at[self._plan.me] = self._port.data.now()
        # Each machine begins with another owner, so that no receiver is everyone's first.
        count = len(self._plan.routes)
        for turn in range(count):
            self._try((self._plan.me + 1 + turn) % count)

    def cancel(self) -> None:
        """Does nothing, since a small reduction has no work going on in the background."""

    def receive(self, chunk: Chunk, payload: Bytes) -> None:
        route = self._plan.routes[chunk.index]
        offset = route.start * self._plan.combiner.itemsize if chunk.is_result else 0
        if not (payload.size or chunk.is_result):
            subtrees = dict(route.sources)[chunk.sender]
            payload = zeros(self._plan.combiner.payload_bytes(route, subtrees))
        if checksum(payload, offset) != chunk.checksum:
            raise Garbled(self._plan.machines[chunk.sender])
        if chunk.is_result and chunk.index not in self._finished:
            self._result_of(route)[:] = payload
            self.heard_at[chunk.sender] = self._port.data.now()
            self._finish(chunk.index, chunk.checksum)
        elif not chunk.is_result and chunk.index not in self._computed:
            self._received[chunk.index][~chunk.sender] = payload
            self._try(chunk.index)

    @cached_property
    def _result(self) -> Bytes:
        """Allocated late, so that it can reuse memory that workers return as they contribute."""
        spec, data = self._plan.spec, self._port.data
        return (data.allocate if spec.piece is None else data.arena.take)(spec.result_bytes)

    def _result_of(self, route: Route) -> Bytes:
        itemsize = self._plan.combiner.itemsize
        return self._result[route.start * itemsize : route.stop * itemsize]

    def _try(self, index: int) -> None:
        route = self._plan.routes[index]
        started = self._recipes and route.subtrees
        if not started or len(self._received[index]) < len(route.sources):
            return
        self._computed.add(index)
        recipe, held = self._recipes[index], self._own | self._received.pop(index)
        if route.parent is None:
            out = self._result_of(route)
            self._finish(index, self._plan.combiner.compute(out, route, recipe, held))
        else:
            out = np.empty(recipe.output_bytes, np.uint8)
            total = self._plan.combiner.compute(out, route, recipe, held)
            is_blank = self._plan.spec.piece is not None and not out.any()
            self._send(route.parent, index, out[:0] if is_blank else out, total, is_result=False)

    def _finish(self, index: int, total: int) -> None:
        route = self._plan.routes[index]
        for child in route.children:
            self._send(child, index, self._result_of(route), total, is_result=True)
        self._finished.add(index)
        self._checksum = (self._checksum + total) % 2**64
        if len(self._finished) == len(self._plan.routes):
            self._done(self._result, self._checksum)

    def _send(self, place: int, index: int, data: Bytes, total: int, *, is_result: bool) -> None:
        chunk = Chunk(*self._attempt, self._plan.spec, index, self._plan.me, is_result, total)
        self._port.network.to_peer(self._plan.machines[place], chunk, data)
