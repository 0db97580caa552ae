"""The sharded part of one attempt: from the pieces' sums to their norm and their new weights.

Before the commit an update is only tried, on a copy, and its owner publishes the weights'
difference. So an abort costs only a retry. The machine votes when it has all differences, and the
state and sum of each piece that it holds. After the commit it needs no other machine.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

import numpy as np

from samestep.core.entries import Machine, digest_of
from samestep.core.messages.agents import Action
from samestep.core.messages.peers import OfSums, SubtreeOffer, SubtreeWanted
from samestep.core.messages.shards import (
    Build,
    Decode,
    DifferenceRoom,
    HeldPieces,
    Misfit,
    NewWeights,
    PieceDone,
    PieceSum,
    SeekFlip,
    Update,
    Writing,
)
from samestep.core.reduce import arithmetic
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span
from samestep.core.shards import norm
from samestep.core.shards.budget import Sizes
from samestep.core.shards.ends import HEAD, Ends
from samestep.core.shards.specs import (
    EVERY_PIECE,
    GROUP,
    NORM,
    NORM_CALL,
    UPDATE_CALL,
    WEIGHTS,
    Specs,
)
from samestep.protocol.halt import OtherWeights
from samestep.protocol.member.backlog import Backlog
from samestep.protocol.member.exchange import Exchange
from samestep.protocol.member.gauge import Gauge
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.plans import Plans
from samestep.protocol.member.shards.arena_ahead import ArenaAhead
from samestep.protocol.member.shards.gate import Gate
from samestep.protocol.member.shards.pieces import Pieces
from samestep.protocol.member.shards.sums import Sums
from samestep.protocol.member.worker import Answered, Worker
from samestep.protocol.ports import MemberPort

_NOTHING: Bytes = np.empty(0, np.uint8)


class ShardedStep:
    """`on_result(spec, data, checksum)` gets `NORM` and `WEIGHTS`, if the program asks for them."""

    def __init__(
        self,
        port: MemberPort,
        local_workers: LocalWorkers,
        pieces: Pieces,
        plans: Plans,
        exchange: Exchange,
        backlog: Backlog,
        gauge: Gauge,
        on_result: Callable[[Spec, Bytes, int], None],
    ) -> None:
        self.doubts = False  # Whether every holder tries the update. See also `Pieces.doubted`.
        self.has_copy: Callable[[], bool] = lambda: False  # Of the state, for new workers.
        self.gaps: dict[int, int] = {}  # By piece, those that a worker has yet to explain.
        self._is_flip: bool | None = False  # None while one tries to.
        self._port, self._local_workers, self._pieces = port, local_workers, pieces
        self._layout, self._exchange, self._backlog = plans.layout, exchange, backlog
        self._plans, self._gauge = plans, gauge
        self._made: tuple[Sums, Gate] | None = None
        self._ahead: ArenaAhead | None = None  # It is made with those.
        self._keeping = 0  # As in `Budget`, once those are made.
        self._on_result, self._step = on_result, pieces.step
        self._sums: dict[int, Bytes] = {}
        self._squares = np.zeros(0)
        self._unsquared: set[int] = set()
        self._awaited: set[Spec] = set()  # Of `NORM` and `WEIGHTS`.
        self._updated: list[int] | None = None  # The pieces that the step changes.
        self._weights: dict[int, tuple[Bytes, int]] = {}  # Differences, and their results' sums.
        self._coded: list[int] = []  # The differences that each worker would have to decode.
        self._spent = 0  # The bytes of all differences, coded or not.
        self._untried: list[int] = []
        self._tried: dict[int, int | None] = {}  # The weights' checksums, as they come.

    @property
    def all_have_state(self) -> bool:
        """Whether the other machines' workers are known to have the state."""
        return self._made is not None and self._made[1].all_have_state

    def close(self) -> None:
        """Answers that are still to come then change nothing."""
        for held in self._sums, self._unsquared, self._weights, self._coded, self._tried:
            held.clear()
        if self._made:
            self._made[0].close()
        del self._on_result

    @property
    def awaits_pieces(self) -> bool:
        """Whether some are on their way here. Those of step 0 wait for the body instead."""
        return self._step > 0 and not self._pieces.is_complete

    def accepts(self, spec: Spec) -> bool:
        """False for the pieces of another cut, and while this machine does not know its own."""
        if (specs := self._pieces.specs) is None:
            return spec.piece is None and spec.group != GROUP
        return spec.piece is None or spec.group == specs.group

    def knows(self, message: OfSums) -> bool:
        """Like `accepts`."""
        if (specs := self._pieces.specs) is None or self._pieces.placement is None:
            return False
        return not isinstance(message, SubtreeOffer) or message.cut == specs.digest

    def hear(self, message: OfSums) -> None:
        sums, gate = self._streams
        if isinstance(message, SubtreeOffer):
            sums.hear(message)
        elif isinstance(message, SubtreeWanted):
            sums.send(message)
        else:
            gate.hear(message)

    def contribute(self, spec: Spec, span: Span, data: Bytes) -> None:
        """With no data, those slots have no gradient."""
        assert spec.piece is not None
        sums = self._streams[0]
        self._local_workers.spend(self._keeping)
        if self._ahead and len(data):
            self._ahead.note_gradients([spec.piece])
        sums.contribute(spec.piece, span, data)

    def review_room(self) -> None:
        if self._pieces.specs is not None and self._pieces.placement is not None:
            sums, gate = self._streams
            gate.review(sums, has_copy=(has_copy := self.has_copy()))
            runs = (worker.run for worker in self._local_workers.voters if worker.run)
            assert self._ahead is not None
            self._ahead.review(sum(run.holds for run in runs), has_copy=has_copy)

    def hear_call(self, spec: Spec, data: Bytes) -> None:
        """Takes any ordinary result, and acts on those that the program's `Sharded` has made."""
        if spec.name not in (NORM_CALL, UPDATE_CALL):
            return
        pieces, owners = self._specs.with_gradients(data), self._pieces.owners
        if self._ahead:
            self._ahead.note_gradients(pieces)
            self.review_room()
        held = [piece for piece in pieces if piece in owners]
        owned = [piece for piece in held if owners[piece] == self._layout.place]
        if owned:
            self._streams[0].require(owned)
        if spec.name == NORM_CALL:
            self._awaited.add(NORM)
            self._squares, self._unsquared = np.zeros(len(self._specs.sharding.lengths)), set(owned)
            for piece in sorted(self._unsquared & self._sums.keys()):
                self._square(piece)
            if not owned:
                self._backlog.add([self._give_squares])
        else:
            self._awaited.add(WEIGHTS)
            self._updated = pieces
            doubted = held if self.doubts else self._pieces.doubted(held)
            self._tried = dict.fromkeys(owned + doubted)
            self._untried = list(self._tried)
            self._review_weights()

    def reduced(self, spec: Spec, data: Bytes, checksum: int) -> None:
        assert spec.piece is not None
        if spec.piece == EVERY_PIECE:
            result = np.array([norm.norm(data.view(np.float64))]).view(np.uint8)
            self._awaited.discard(NORM)
            self._on_result(NORM, result, arithmetic.checksum(result))
        elif spec.members:
            self._streams[0].received(spec, data)
        elif spec.is_difference:
            self._weights[spec.piece] = data, Ends.of(data).result
            self._spent += len(data)
            if len(data) < self._whole_size(spec.piece):
                self._coded.append(spec.piece)
            self._review_weights()
        else:
            self._sums[spec.piece] = data
            if self._plans.holders(spec.piece)[0] == self._layout.place:
                self._gauge.add(spec.dtype, data.view(spec.result_dtype))
            if spec.piece in self._unsquared:
                self._square(spec.piece)

    def advance(self) -> bool:
        """Gives work to free workers, and returns whether it may vote. Raises `MustHalt`."""
        pieces = self._pieces
        if pieces.placement is None:
            return True
        self.review_room()
        voters = self._local_workers.voters
        runs = [worker.run for worker in voters if worker.run]
        ends = all(run.assignment.action >= Action.CLOSE for run in runs)
        if runs and all(run.assignment.last for run in runs):
            self._port.data.arena.resize(0)  # The code after the loop may need the memory.
        if not self._step and ends:
            return True  # The job ends before it needs any.
        able = [x for x in [x for x in voters if x.trusted] or voters if x.takes_errands]
        # One more than it works on, so that a worker finds its next piece waiting.
        while free := [worker for worker in able if len(worker.errands) <= pieces.hands]:
            if not self._deal(min(free, key=lambda worker: len(worker.errands))):
                break
        if self._awaited or None in self._tried.values() or not pieces.is_complete:
            return False
        if any(worker.errands for worker in able):
            return False
        if self._is_flip is None or (able and self.gaps.keys() & pieces.held.keys()):
            return False
        for piece, checksum in self._tried.items():
            self._compare(piece, self._owner_of(piece), self._weights[piece][1], checksum or 0)
        return all(piece in self._sums for piece in self._updated or () if piece in pieces.owners)

    def for_vote(self) -> HeldPieces | None:
        pieces, place = self._pieces, self._layout.place
        if pieces.specs is None:
            return None
        held = pieces.owners if pieces.is_complete else {}
        digests = {place: {piece: digest_of(pieces.held[piece].block) for piece in held}}
        weights = {x: each[1] for x, each in self._weights.items() if held.get(x) == place}
        updates = self._updated is not None if self._local_workers.voters else None
        totals = {x: sums for at, x in digests[place].items() if (sums := pieces.held[at].totals)}
        sharding, is_flip = pieces.specs.sharding, bool(self._is_flip)
        return HeldPieces(sharding, digests, updates, pieces.footprint, weights, totals, is_flip)

    def commit(self) -> None:
        """Has the workers update the pieces, and then take the new weights."""
        pieces, loads = self._pieces, Counter[Worker]()
        pieces.commit()
        if not self._updated:
            return
        workers = [worker for worker in self._local_workers.voters if worker.takes_errands]
        lengths = self._specs.sharding.lengths
        for piece in sorted(pieces.owners.keys() & self._updated, key=lambda x: (-lengths[x], x)):
            if not workers:
                del pieces.held[piece]
                continue
            worker, held = min(workers, key=loads.__getitem__), pieces.held[piece]
            loads[worker] += lengths[piece]
            owner = self._owner_of(piece)
            check = partial(self._check_written, piece, owner, self._weights[piece][1])
            order = Update(piece, Writing.COPY if held.readers else Writing.IN_PLACE)
            self._order(worker, order, held.data, pieces.write(piece, worker, check))
        for piece in self._updated:
            for worker in workers:
                data = self._weights[piece][0]
                self._port.workers.send(worker.local_rank, NewWeights(piece), data)

    @property
    def _specs(self) -> Specs:
        assert self._pieces.specs is not None
        return self._pieces.specs

    @property
    def _streams(self) -> tuple[Sums, Gate]:
        """They are made on first use, since the attempt may begin before the cut is known."""
        if self._made is None:
            port, layout, specs, step = self._port, self._layout, self._specs, self._step
            budget = self._pieces.budget
            sending, self._keeping = budget.sending, budget.keeping
            port.data.arena.resize(sending + budget.owning + self._keeping)
            self._ahead = ArenaAhead(port.data.arena, specs.sharding, layout, budget)
            self._made = (
                Sums(port, self._plans, specs, step, self._exchange, budget, self.review_room),
                Gate(port, self._local_workers, layout, step, specs.sharding, sending),
            )
        return self._made

    def _square(self, piece: int) -> None:
        def squared(total: float) -> None:
            if piece in self._unsquared:
                self._unsquared.remove(piece)
                self._squares[piece] = total
                if not self._unsquared:
                    self._give_squares()

        values = self._sums[piece].view(self._specs.total(piece).result_dtype)
        self._port.compute(partial(norm.sum_of_squares, values), squared)

    def _give_squares(self) -> None:
        assert self._pieces.placement is not None
        seats = self._pieces.placement.seats
        spec = self._specs.squares(len(seats))
        if self._layout.place in seats:
            seat = seats.index(self._layout.place)
            self._exchange.contribute(spec, (seat, seat + 1), self._squares.view(np.uint8))

    def _review_weights(self) -> None:
        if self._updated is not None and len(self._weights) == len(self._updated):
            self._awaited.remove(WEIGHTS)
            checksums = [self._weights[piece][1] for piece in self._updated]
            self._on_result(WEIGHTS, _NOTHING, digest_of(checksums))

    def _deal(self, worker: Worker) -> bool:
        """Returns False if there is nothing for a worker to do now."""
        pieces = self._pieces
        piece = next((x for x in self._untried if x in self._sums and x in pieces.held), None)
        if piece is not None:
            self._untried.remove(piece)
            room = self._port.data.arena.take(HEAD.size + len(self._sums[piece]))
            self._port.workers.send(worker.local_rank, DifferenceRoom(piece), room)
            order = Update(piece, Writing.NOWHERE, self._port.data.link_rate())
            self._order(worker, order, pieces.held[piece].data, partial(self._publish, piece))
        elif not self._step and (missing := pieces.missing):
            worker.begin_errand(pieces.write(missing[0], worker, lambda _: None))
            self._port.workers.send(worker.local_rank, Build(missing[0]))
        elif doubted := self.gaps.keys() & pieces.held.keys():
            piece, self._is_flip = doubted.pop(), None
            worker.begin_errand(self._sought)
            seek = SeekFlip(self.gaps.pop(piece))
            self._port.workers.send(worker.local_rank, seek, pieces.held[piece].data)
        elif self._coded and self._updated is not None and self._may_decode(worker):
            self._decode(worker, self._coded.pop())
        else:
            return False
        return True

    def _may_decode(self, worker: Worker) -> bool:
        """A lone worker saves nothing by it. So it only fills the wait, on half of its cores."""
        if len(self._local_workers.voters) > 1:
            return True
        return WEIGHTS in self._awaited and 2 * len(worker.errands) < self._pieces.hands

    def _decode(self, worker: Worker, piece: int) -> None:
        """One worker does it for all, while gradients leave room. See journal/decoding-once.md."""

        def decoded(_: PieceDone, whole: Bytes) -> None:
            if len(whole) and piece in self._weights:
                self._weights[piece] = whole, self._weights[piece][1]

        size, send = self._whole_size(piece), partial(self._port.workers.send, worker.local_rank)
        if self._spent + size + self._streams[0].held <= self._pieces.budget.sending:
            self._spent += size
            worker.begin_errand(decoded)
            send(PieceSum(), self._weights[piece][0])
            send(Decode(piece), self._port.data.arena.take(size))

    def _whole_size(self, piece: int) -> int:
        return HEAD.size + Sizes.of(self._specs.sharding, [piece]).leaf

    def _order(self, worker: Worker, order: Update, state: Bytes, answered: Answered) -> None:
        worker.begin_errand(answered)
        self._port.workers.send(worker.local_rank, PieceSum(), self._sums[order.piece])
        self._port.workers.send(worker.local_rank, order, state)

    def _sought(self, done: PieceDone, _: Bytes) -> None:
        self._is_flip = done.is_flip

    def _publish(self, piece: int, done: PieceDone, difference: Bytes) -> None:
        if piece in self._tried:
            self._tried[piece] = done.weights
            if self._pieces.owners[piece] == self._layout.place:
                spec = self._specs.difference(piece, len(difference))
                self._exchange.contribute(spec, (0, 1), difference)

    def _check_written(self, piece: int, owner: Machine, published: int, done: PieceDone) -> None:
        self._compare(piece, owner, published, done.weights)

    def _owner_of(self, piece: int) -> Machine:
        return self._layout.view.machines[self._pieces.owners[piece]]

    def _compare(self, piece: int, owner: Machine, published: int, found: int) -> None:
        if found != published:
            raise OtherWeights(
                f"step {self._step}: two runs of the update gave other weights for piece {piece} "
                "of the sharded state. The functions given to `Sharded` and its `update` must "
                "depend only on the piece and on `state`, and change only the piece.",
                Misfit(self._step, piece, owner, published, found),
            )
