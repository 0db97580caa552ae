"""Hands each arriving chunk to its reduction, on whichever thread it arrives.

Chunks are fenced by (view, step). Those of an older attempt are dropped, and those of a newer one
wait here until that attempt has an exchange.
"""

from collections.abc import Callable
from functools import partial

from samestep.core.combine import Bytes
from samestep.core.peer_messages import Chunk
from samestep.protocol.exchange import Exchange
from samestep.protocol.ports import MemberPort
from samestep.protocol.reduction import Reduction


class ChunkRouter:
    """`abort(trouble)` is called on the event loop if a chunk of the current attempt is damaged."""

    def __init__(self, port: MemberPort, abort: Callable[[str], None]) -> None:
        self._abort = abort
        self._lock = port.threads.lock()
        self._attempt = 0, 0
        self._exchange: Exchange | None = None
        self._early: list[tuple[Chunk, Bytes]] = []

    def move_to(self, view: int, step: int, exchange: Exchange | None) -> None:
        """Call when an attempt begins, and again when it has an exchange."""
        with self._lock:
            self._attempt, self._exchange = (view, step), exchange
            early, self._early = self._early, []
        for chunk, payload in early:
            if reduction := self._route(chunk, payload):
                stripe = reduction.plan.routes[chunk.index].stripe
                reduction.path.run(stripe, partial(self._deliver, reduction, chunk, payload))

    def place(self, chunk: Chunk) -> Bytes | None:
        """Where a payload that is about to arrive belongs, if that is known."""
        reduction = None if chunk.subtrees else self._route(chunk, None)
        return reduction.place(chunk) if reduction else None

    def receive(self, chunk: Chunk, payload: Bytes) -> None:
        if reduction := self._route(chunk, payload):
            self._deliver(reduction, chunk, payload)

    def _route(self, chunk: Chunk, payload: Bytes | None) -> Reduction | None:
        """The chunk's reduction, if it is under way. If the chunk is early, the payload is kept."""
        theirs = chunk.view, chunk.step
        with self._lock:
            exchange = self._exchange if theirs == self._attempt else None
            if exchange is None and payload is not None and theirs >= self._attempt:
                self._early.append((chunk, payload))
        return exchange.reduction(chunk.spec) if exchange else None

    def _deliver(self, reduction: Reduction, chunk: Chunk, payload: Bytes) -> None:
        if not reduction.receive(chunk, payload):
            reduction.path.report(partial(self._damaged, chunk))

    def _damaged(self, chunk: Chunk) -> None:
        if (chunk.view, chunk.step) == self._attempt:
            self._abort("a chunk of a reduction was damaged on its way")
