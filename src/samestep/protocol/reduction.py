"""One reduction on one machine: which chunk to compute, and where to send it.

A chunk is computed once, when this machine's leaves and each child's payload are there. Inputs
are keyed by the leaves that they stand for, so a repeated one cannot count twice, and they are
never written to, so that a later attempt can use them again.

Any number of threads may call at once. The lock covers the bookkeeping, and never a sum or a
checksum. Cancelling waits for nobody: a thread that is still writing holds a view of this
reduction's own result, and memory is not used again while a view of it exists.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from samestep.core.arithmetic import checksum
from samestep.core.combine import Bytes, Parts, Payloads
from samestep.core.peer_messages import Chunk
from samestep.core.schedule import Route
from samestep.core.spec import Spec
from samestep.core.tree import Spans
from samestep.protocol.plans import Plan
from samestep.protocol.ports import DataPath, Parcel


class Reduction:
    """`done(result, checksum)` is reported once, when this machine has the whole result."""

    def __init__(
        self,
        path: DataPath,
        attempt: tuple[int, int],
        spec: Spec,
        plan: Plan,
        done: Callable[[Bytes, int], None],
    ) -> None:
        self.path, self.plan = path, plan
        self.adding: set[int] = set()  # The chunks that are being computed right now.
        self.moved = False  # Set whenever a chunk is computed or arrives.
        self.heard_at: dict[int, float] = {}  # When each owner's results last came.
        self._attempt, self._spec = attempt, spec
        self._done: Callable[[Bytes, int], None] | None = done
        self._lock, self._allocating = path.lock(), path.lock()
        self._own: Parts | None = None if plan.own_leaves else {}
        self._result: Bytes | None = None
        self._received: defaultdict[int, dict[Spans, Bytes]] = defaultdict(dict)
        self._claimed: set[int] = set()
        self._finished: set[int] = set()
        self._checksum = 0

    def start(self, own: Parts) -> None:
        """Takes all of this machine's contributions."""
        with self._lock:
            self._own = own
            ready = [index for index in self.plan.order if self._claim(index)]
        self.heard_at[self.plan.me] = self.path.now()
        for index in ready:
            route = self.plan.routes[index]
            if route.parent is None:
                self.path.run(route.stripe, partial(self._compute_result, index))
            else:
                self._send_up(index, route.parent)

    def cancel(self) -> None:
        """Lets go of all memory. Whatever is still queued or arriving is ignored."""
        with self._lock:
            self._done = self._own = self._result = None
            self._received.clear()

    def place(self, chunk: Chunk) -> Bytes | None:
        """Where a chunk of the result belongs, so that it can be received with no copy."""
        if chunk.subtrees is not None or chunk.index in self._finished:
            return None
        return self._result_of(self.plan.routes[chunk.index])

    def receive(self, chunk: Chunk, payload: Bytes) -> bool:
        """Returns False if the payload does not match its checksum."""
        index, route = chunk.index, self.plan.routes[chunk.index]
        offset = 0 if chunk.subtrees else route.start * self.plan.combiner.itemsize
        if checksum(payload, offset) != chunk.checksum:
            return False
        self.moved = True
        if chunk.subtrees is not None:
            self._take_from_child(index, chunk.subtrees, payload)
        elif (place := self.place(chunk)) is not None and route.parent is not None:
            place[:] = payload  # This costs nothing if the payload is there already.
            self.heard_at[route.parent] = self.path.now()
            self._finish(index, place, chunk.checksum)
        return True

    def _take_from_child(self, index: int, subtrees: Spans, payload: Bytes) -> None:
        with self._lock:
            if self._done is None or index in self._claimed:
                return
            self._received[index][subtrees] = payload
            if not self._claim(index):
                return
        parent = self.plan.routes[index].parent
        if parent is None:
            self._compute_result(index)
        else:
            self._send_up(index, parent)

    def _claim(self, index: int) -> bool:
        """Whether the chunk has all its inputs. The caller holds the lock, and must compute it."""
        sources = self.plan.routes[index].sources
        if self._own is None or (sources and len(self._received[index]) < sources):
            return False
        self._claimed.add(index)
        return True

    def _inputs(self, index: int) -> tuple[Parts, Payloads] | None:
        with self._lock:
            return None if self._own is None else (self._own, self._received.pop(index, {}))

    def _send_up(self, index: int, parent: int) -> None:
        """The sums are made only when the link can take them, so they leave from the cache."""
        stripe = self.plan.routes[index].stripe
        self.path.send(self.plan.machines[parent], stripe, partial(self._compute_sums, index))

    def _compute_sums(self, index: int) -> Parcel | None:
        route, inputs = self.plan.routes[index], self._inputs(index)
        if inputs is None:
            return None
        self.adding.add(index)
        payload, total = self.plan.combiner.payload(route, *inputs)
        self.adding.remove(index)
        self.moved = True
        return Parcel(Chunk(*self._attempt, self._spec, index, route.subtrees, total), payload)

    def _compute_result(self, index: int) -> None:
        route = self.plan.routes[index]
        self.adding.add(index)
        inputs, out = self._inputs(index), self._result_of(route)
        if inputs is None or out is None:
            return
        total = self.plan.combiner.result(out, route, *inputs)
        del inputs  # The step may end before this call does, and the workers want these back.
        self.adding.remove(index)
        self.moved = True
        self._finish(index, out, total)

    def _finish(self, index: int, data: Bytes, total: int) -> None:
        with self._lock:
            done, result = self._done, self._result
            if done is None or result is None or index in self._finished:
                return
            self._finished.add(index)
            self._checksum = (self._checksum + total) % 2**64
            complete = len(self._finished) == len(self.plan.routes)
        route = self.plan.routes[index]
        if route.children:
            parcel = Parcel(Chunk(*self._attempt, self._spec, index, None, total), data)
            for child in route.children:
                self.path.send(self.plan.machines[child], route.stripe, lambda: parcel)
        if complete:
            self.path.report(partial(done, result, self._checksum))

    def _result_of(self, route: Route) -> Bytes | None:
        """The memory is taken late, since workers give back an older result as they contribute."""
        with self._allocating:
            result = self._result
            if result is None:
                if self._done is None:
                    return None
                result = self._result = self.path.allocate(self.plan.result_bytes)
        itemsize = self.plan.combiner.itemsize
        return result[route.start * itemsize : route.stop * itemsize]
