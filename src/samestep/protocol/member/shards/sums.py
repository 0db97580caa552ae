"""One attempt's sums of the pieces, from the workers' subtrees to each piece's owner.

A machine adds its workers' subtrees up to its *blocks*, offers each block to the piece's owner, and
frees it once it has left. The owner adds whatever the tree allows. While it is short of room, it
takes only the block that comes next in a piece. So the lowest slots can always leave, and
`gate.py` can hold back the others. As a machine's own slots end, their room goes to its part as an
owner, so that the others' last blocks need not wait for a machine that is late.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from samestep.core.entries import Budget
from samestep.core.messages.peers import SubtreeOffer, SubtreeWanted
from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.nodes import Node, added
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span
from samestep.core.shards.budget import Sizes
from samestep.core.shards.specs import Specs
from samestep.protocol.member.exchange import Exchange
from samestep.protocol.member.plans import Plans
from samestep.protocol.ports import MemberPort

IN_FLIGHT_BYTES = 64 << 20  # To one owner. Each sender has its share, and at least one subtree.
_NOTHING: Bytes = np.empty(0, np.uint8)

Key = tuple[int, Span]  # A piece, and a subtree.


class _Adder:
    """Adds siblings on other threads. `ended(piece, node)` gets each node that `is_whole`."""

    def __init__(
        self,
        port: MemberPort,
        specs: Specs,
        slots: int,
        is_whole: Callable[[Span], bool],
        ended: Callable[[int, Node], None],
    ) -> None:
        self.held = 0  # Bytes.
        self._port, self._specs, self._slots = port, specs, slots
        self._is_whole, self._ended = is_whole, ended
        self._waiting: defaultdict[int, dict[Span, Node]] | None = defaultdict(dict)

    def close(self) -> None:
        self._waiting = None
        del self._is_whole, self._ended

    def add(self, piece: int, node: Node, then: Callable[[], None]) -> None:
        """Calls `then` once the node has been added as far as it can be."""
        if self._waiting is None:
            return
        if self._is_whole(node.span):
            self._ended(piece, node)
        elif other := self._waiting[piece].pop(tree.sibling(node.span, self._slots), None):
            size, specs = node.values.nbytes + other.values.nbytes, self._specs
            self.held += node.values.nbytes

            def done(parent: Node) -> None:
                self.held -= size
                self.add(piece, parent, then)

            spec, rounds = specs.sum(piece, self._slots), specs.sharding.rounds
            work = partial(added, node, other, spec, self._port.data.arena.take, rounds=rounds)
            self._port.compute(work, done) if size else done(work())
            return
        else:
            self._waiting[piece][node.span] = node
            self.held += node.values.nbytes
        then()


class Sums:
    """`freed` is called whenever a machine may have room for another slot."""

    def __init__(
        self,
        port: MemberPort,
        plans: Plans,
        specs: Specs,
        step: int,
        exchange: Exchange,
        budget: Budget,
        freed: Callable[[], None],
    ) -> None:
        self._port, self._plans, self._specs, self._exchange = port, plans, specs, exchange
        self._layout = layout = plans.layout
        self._attempt, self._freed, self._is_closed = (layout.dealing, step), freed, False
        # As a sender.
        blocks = tree.cover_all(layout.own_slots, layout.slots, layout.width)
        self._block_of = {slot: block for block in blocks for slot in range(*block)}
        self._local = _Adder(port, specs, layout.slots, self._fills_block, self._offer)
        self._offered: dict[Key, Bytes] = {}
        self._unsent = Counter[int]()  # Bytes, by their subtree's first slot.
        self._given, self._own = Counter[int](), tree.size(layout.own_slots)  # Slots, by piece.
        # A piece's part of the senders' room is free once all slots have given to it.
        self._room_by_byte = budget.sending / Sizes.of(specs.sharding).node
        self._vacated = 0.0
        # As an owner.
        self._room, root = budget.owning, (0, layout.slots)
        self._owned = _Adder(port, specs, layout.slots, root.__eq__, self._finish)
        self._heard: set[Key] = set()
        self._stops: defaultdict[int, dict[int, int]] = defaultdict(dict)  # Of those it has taken.
        self._next = Counter[int]()  # By piece, the first slot that it has not taken.
        # By sender, the offers that come next in their pieces, and the rest by piece and start.
        self._due: defaultdict[int, list[SubtreeOffer]] = defaultdict(list)
        self._ahead: defaultdict[int, dict[tuple[int, int], SubtreeOffer]] = defaultdict(dict)
        self._in_flight, self._all_in_flight = Counter[int](), 0  # Bytes, by sender.
        self._woken: dict[int, None] = {}
        self._is_taking = False
        self._blank: set[int] = set()  # The pieces whose leaves were all zeros.
        self._needed: set[int] = set()

    def close(self) -> None:
        self._is_closed = True
        self._local.close()
        self._owned.close()
        self._offered.clear()
        del self._freed

    # The sender's part.

    @property
    def held(self) -> int:
        """The bytes that have come from the workers, and not yet left."""
        return self._local.held + self._unsent.total()

    def has_unsent_below(self, slot: int) -> bool:
        return any(size for start, size in self._unsent.items() if start < slot)

    def contribute(self, piece: int, span: Span, data: Bytes) -> None:
        """With no data, those slots have no gradient."""
        self._given[piece] += span[1] - span[0]
        if self._given[piece] == self._own:
            self._vacated += self._room_by_byte * Sizes.of(self._specs.sharding, [piece]).node
        self._local.add(piece, self._node(piece, span, data, scratch=False), self._note_freed)

    def send(self, wanted: SubtreeWanted) -> None:
        data = self._offered.pop((wanted.piece, wanted.span), None)
        if data is not None:
            spec = self._specs.subtree(wanted.piece, wanted.span, len(data))
            self._exchange.send(spec, data, partial(self._sent, wanted.span, len(data)))

    def _fills_block(self, span: Span) -> bool:
        start, stop = self._block_of[span[0]]
        return span[0] <= start and stop <= span[1]

    def _offer(self, piece: int, node: Node) -> None:
        assert node.memory is not None
        if size := len(node.memory):
            self._offered[piece, node.span] = node.memory
            self._unsent[node.span[0]] += size
        offer = SubtreeOffer(*self._attempt, self._specs.digest, piece, node.span, size)
        if (owner := self._plans.holders(piece)[0]) == self._layout.place:
            self.hear(offer)
        else:
            self._port.network.to_peer(self._layout.view.machines[owner], offer)

    def _sent(self, span: Span, size: int) -> None:
        self._unsent[span[0]] -= size
        self._note_freed()

    def _note_freed(self) -> None:
        self._freed()
        if self._vacated:
            self._take_from(*self._waiting_senders)

    # The owner's part.

    def hear(self, offer: SubtreeOffer) -> None:
        piece, span = offer.piece, offer.span
        if (piece, span) in self._heard:
            return
        self._heard.add((piece, span))
        sender = self._layout.place_of(span[0])
        if not offer.size:
            self._note_taken(piece, span)
            self._owned.add(piece, self._node(piece, span, _NOTHING, scratch=False), lambda: None)
        elif span[0] == self._next[piece]:
            self._due[sender].append(offer)
        else:
            self._ahead[sender][piece, span[0]] = offer
        self._take_from(sender)

    def received(self, spec: Spec, data: Bytes) -> None:
        assert spec.piece is not None
        self._add(spec.piece, spec.members[0], data, scratch=True)

    def require(self, pieces: Iterable[int]) -> None:
        """These get a sum even if it is all zeros, since the rest of their tensors has one."""
        self._needed.update(pieces)
        self._share_zeros()

    def _take_from(self, *senders: int) -> None:
        """Taking one subtree can allow many more, so this is a loop and no recursion."""
        self._woken |= dict.fromkeys(senders)
        if self._is_taking:
            return
        self._is_taking, most = True, IN_FLIGHT_BYTES / len(self._layout.view.machines)
        while self._woken:
            del self._woken[sender := next(iter(self._woken))]
            due, ahead = self._due[sender], self._ahead[sender]
            while self._in_flight[sender] < most and (due or (ahead and self._has_room)):
                self._take(sender, due.pop(0) if due else ahead.pop(next(iter(ahead))))
        self._is_taking = False

    @property
    def _has_room(self) -> bool:
        spare = max(self._vacated - self.held, 0)
        return self._owned.held + self._all_in_flight < self._room + spare

    @property
    def _waiting_senders(self) -> list[int]:
        return [sender for sender, ahead in self._ahead.items() if ahead]

    def _take(self, sender: int, offer: SubtreeOffer) -> None:
        piece, span, size = offer.piece, offer.span, offer.size
        self._in_flight[sender] += size
        self._all_in_flight += size
        self._note_taken(piece, span)
        if sender == self._layout.place:
            self._add(piece, span, self._offered.pop((piece, span)), scratch=False)
            self._sent(span, size)
        else:
            self._exchange.expect(self._specs.subtree(piece, span, size))
            wanted = SubtreeWanted(*self._attempt, piece, span)
            self._port.network.to_peer(self._layout.view.machines[sender], wanted)

    def _note_taken(self, piece: int, span: Span) -> None:
        stops = self._stops[piece]
        stops[span[0]] = span[1]
        while (start := self._next[piece]) in stops:
            self._next[piece] = stops.pop(start)
        if start < self._layout.slots:
            sender = self._layout.place_of(start)
            if offer := self._ahead[sender].pop((piece, start), None):
                self._due[sender].append(offer)
                self._woken[sender] = None

    def _add(self, piece: int, span: Span, data: Bytes, *, scratch: bool) -> None:
        sender, size = self._layout.place_of(span[0]), len(data)

        def done() -> None:
            self._in_flight[sender] -= size
            self._all_in_flight -= size
            self._take_from(sender, *self._waiting_senders)

        self._owned.add(piece, self._node(piece, span, data, scratch=scratch), done)

    def _finish(self, piece: int, root: Node) -> None:
        """Rounds the sum, and sends it to the holders. One of only zeros waits for `require`."""
        if not root.values.size:
            self._blank.add(piece)
            self._share_zeros()
            return
        spec = self._specs.total(piece)

        def rounded() -> Bytes:
            out = self._port.data.arena.take(spec.result_bytes)
            arithmetic.fold(out.view(spec.result_dtype), [root.values], b"\0", "sum", leaves=1)
            return out

        self._port.compute(rounded, partial(self._share, spec))

    def _share_zeros(self) -> None:
        def zeros(spec: Spec) -> Bytes:
            out = self._port.data.arena.take(spec.result_bytes)
            out[:] = 0
            return out

        due = self._blank & self._needed
        self._blank -= due
        for spec in map(self._specs.total, sorted(due)):
            self._port.compute(partial(zeros, spec), partial(self._share, spec))

    def _share(self, spec: Spec, total: Bytes) -> None:
        if not self._is_closed:
            self._exchange.contribute(spec, (0, 1), total)

    def _node(self, piece: int, span: Span, data: Bytes, *, scratch: bool) -> Node:
        dtype = self._specs.total(piece).result_dtype
        if span[1] - span[0] > 1 and not self._specs.sharding.rounds:
            dtype = arithmetic.partial_dtype(dtype)
        return Node(span, data.view(dtype), data, scratch)
