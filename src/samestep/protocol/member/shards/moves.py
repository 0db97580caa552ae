"""Brings a new holder its pieces, while the step computes.

They stay as they are until the commit, and there is no commit before the new holder has voted.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from samestep.core.blocks import Block, block_of
from samestep.core.entries import Machine, View
from samestep.core.messages.shards import OfMoves, PiecePart, PieceRequest
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.shards.pieces import Held, Pieces
from samestep.protocol.ports import MemberPort

PART_BYTES = 1 << 20
_LOST = "a machine lost a piece of the sharded state"


class Moves:
    """`changed(trouble)` is called when a piece arrives, or with the reason why one cannot."""

    def __init__(
        self,
        port: MemberPort,
        pieces: Pieces,
        me: Machine,
        view: View,
        changed: Callable[[str], None],
        damaged: Callable[[int], None],
    ) -> None:
        self.asked: dict[int, Machine] = {}  # For each piece that is on its way, its source.
        self._port, self._pieces, self._me, self._view = port, pieces, me, view
        self._attempt, self._held = (view.number, pieces.step), pieces.held
        self._changed, self._damaged = changed, damaged
        self._requests: list[PieceRequest] = []
        self._parts: defaultdict[int, dict[int, Bytes]] = defaultdict(dict)

    def advance(self) -> None:
        requests, self._requests = self._requests, []
        for request in requests:
            self._serve(request)
        if not self._pieces.step:
            return
        is_start = self._pieces.step == self._view.start
        stock = self._view.shards.stock if self._view.shards and is_start else ()
        loads = Counter(self.asked.values())
        for piece in (each for each in self._pieces.missing if each not in self.asked):
            sources = [x.machine for x in stock if piece in x.pieces and x.machine != self._me]
            if not sources:
                self._changed(_LOST)
                return
            source = min(sources, key=lambda each: (each.zone != self._me.zone, loads[each]))
            self.asked[piece] = source
            loads[source] += 1
            self._port.network.to_peer(source, PieceRequest(*self._attempt, self._me, piece))

    def receive(self, message: OfMoves, payload: Bytes) -> None:
        if isinstance(message, PieceRequest):
            self._serve(message)
        elif message.block is None:
            self._changed(_LOST)
        elif message.piece in self.asked and message.offset not in self._parts[message.piece]:
            parts = self._parts[message.piece]
            parts[message.offset] = payload
            if len(parts) * PART_BYTES >= message.block.size:
                self._join(message.piece, message.block)

    def _serve(self, request: PieceRequest) -> None:
        piece, to_peer = request.piece, self._port.network.to_peer
        if held := self._held.get(piece):
            for offset in range(0, held.block.size, PART_BYTES):
                part = PiecePart(*self._attempt, piece, held.block, offset)
                to_peer(request.sender, part, held.data[offset : offset + PART_BYTES])
        elif piece in self._pieces.stock:
            self._requests.append(request)
        else:
            to_peer(request.sender, PiecePart(*self._attempt, piece, None, 0))

    def _join(self, piece: int, block: Block) -> None:
        def join() -> Bytes | None:
            data = self._port.allocate(block.size)
            for offset, payload in parts.items():
                data[offset : offset + len(payload)] = payload
            return data if block_of(data) == block else None

        def joined(data: Bytes | None) -> None:
            if data is None:
                self._damaged(self.asked[piece].id)
            else:
                del self.asked[piece], self._parts[piece]
                self._held[piece] = Held(data, block)
                self._changed("")

        parts = self._parts[piece]
        self._port.compute(join, joined)
