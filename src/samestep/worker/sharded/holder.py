"""Runs the program's functions on the pieces that the agent lends, once the body has returned.

A piece's state is a safetensors file. See `state.piece_file`.
"""

import signal
import sys
from collections.abc import Callable, Container, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from samestep.core.blocks import block_of
from samestep.core.errors import UsageError
from samestep.core.messages.shards import (
    Build,
    Decode,
    DifferenceRoom,
    NewWeights,
    PieceDone,
    PieceSum,
    SeekFlip,
    ToHolder,
    Update,
    Writing,
)
from samestep.core.reduce.arithmetic import checksum
from samestep.core.shards.cut import Segment
from samestep.core.shards.ends import HEAD, Ends
from samestep.state import piece_file
from samestep.state.flips import is_one_flip_away, totals_of
from samestep.state.tensors import ALIGNMENT
from samestep.system.kept import empty
from samestep.transport import memory
from samestep.transport.memory import Bytes
from samestep.worker.seeding import piece_seed, seed_generators
from samestep.worker.session import Session
from samestep.worker.sharded import differences
from samestep.worker.sharded.hands import Hands, Report
from samestep.worker.sharded.weights import Weights


@dataclass(slots=True)
class Piece:
    """A stretch of one tensor. Its arrays are flat, or have the tensor's shape if that is whole."""

    name: str
    start: int
    """Where it begins in the flattened tensor."""
    weights: NDArray[Any]
    state: dict[str, NDArray[Any]] = field(default_factory=dict)
    """What the program's `first` made for it, as the updates so far have left that."""
    sum: NDArray[Any] = field(init=False, repr=False)
    """In an update, a copy of the sum of the slots' gradients."""


First = Callable[[Piece], Mapping[str, Any]]
_Order = Build | PieceSum | DifferenceRoom | Update | Decode | SeekFlip | NewWeights
_LOOK_S = 0.001  # How often it looks for more orders while a hand is free.


@dataclass(slots=True)
class OnAnyThread:
    """An update that draws no random numbers, and may run on several pieces at once."""

    function: Callable[[Piece], None]

    def __call__(self, piece: Piece) -> None:
        self.function(piece)


class StepUpdate(NamedTuple):
    function: Callable[[Piece], object]
    step: int
    has_gradient: NDArray[np.uint8]  # For each tensor.


class Holder:
    def __init__(
        self, session: Session, weights: Weights, first: First, seed: int, hands: int
    ) -> None:
        self.update: StepUpdate | None = None
        self.before_write: Callable[[], None] | None = None  # Called once, after the commit.
        self._session, self._weights, self._first, self._seed = session, weights, first, seed
        self._hands, self._is_updating = hands, False
        self._sum: Bytes | None = None
        self._rooms: dict[int, Bytes] = {}  # By piece.

    def serve(self, order: ToHolder, data: Bytes | None) -> None:
        """Also serves the orders that come meanwhile. All of them are done when it returns."""
        with Hands(self._hands) as hands:
            self._begin(order, data, hands)
            while hands.are_busy:
                if self._session.has_next(_Order):
                    self._begin(*self._session.receive(), hands)
                else:
                    hands.report(_LOOK_S)

    def _begin(self, order: object, data: Bytes | None, hands: Hands) -> None:
        if isinstance(order, Build):
            state = self._build(order.piece, memory.allocate, self._weights.frozen)
            hands.give(lambda: self._answer(PieceDone(0, block_of(state)), state))
            return
        assert data is not None
        if isinstance(order, SeekFlip):
            is_flip = is_one_flip_away(dict(enumerate(_arrays_in(data))), order.gap)
            hands.give(lambda: self._answer(PieceDone(0, None, is_flip=is_flip), None))
            return
        if (update := self.update) is None:
            raise UsageError("only some ranks called `update` of their `Sharded` in this step")
        match order:
            case PieceSum():
                self._sum = data
            case DifferenceRoom(piece):
                self._rooms[piece] = data
            case Update():
                assert self._sum is not None
                change, self._sum = self._prepare(update, order, data, self._sum), None
                is_free = isinstance(update.function, OnAnyThread)
                hands.give((lambda: change()()) if is_free else change())
                self._is_updating = True
            case Decode(piece):
                assert self._sum is not None
                coded, self._sum = self._sum, None
                hands.give(partial(self._decode, piece, coded, data))
            case NewWeights(piece):
                if self._is_updating:  # Updates read the old weights.
                    self._is_updating = False
                    hands.finish()
                before, self.before_write = self.before_write, None
                if before:
                    before()
                hands.give(partial(self._apply, update.step, piece, data))

    def size_of(self, index: int) -> int:
        """The bytes of a piece's state, once none of it is frozen."""
        return len(self._build(index, _private, ()))

    def _build(
        self,
        index: int,
        allocate: Callable[[int], Bytes],
        frozen: Container[int],
        kept: Mapping[int, Mapping[str, Any]] = {},
    ) -> Bytes:
        """`frozen` tensors get no state, and others the one that is `kept` for them, if any."""
        seed_generators(piece_seed(self._seed, -1, index))
        made = []
        for segment, piece in self._pieces(index, self._read_weights(index)):
            at = segment.tensor
            state = {} if at in frozen else kept.get(at) or self._first(piece)
            made.append((self._weights.tensors[at], segment, state))
        return piece_file.write(made, allocate)

    def _prepare(
        self, update: StepUpdate, order: Update, lent: Bytes, sums: Bytes
    ) -> Callable[[], Callable[[], Report]]:
        """Gives state to tensors that have thawed, and returns the rest of the update."""
        index, is_trial = order.piece, order.writing is Writing.NOWHERE
        tensors = [segment.tensor for segment in self._weights.pieces[index]]
        kept = {at: each.arrays for at, each in zip(tensors, piece_file.read(lent), strict=True)}
        thawed = None
        if any(update.has_gradient[at] and not kept[at] for at in tensors):
            frozen = [at for at in tensors if not (update.has_gradient[at] or kept[at])]
            thawed = self._build(index, _private if is_trial else memory.allocate, frozen, kept)
        return partial(self._update, update, order, lent, thawed, sums)

    def _update(
        self, update: StepUpdate, order: Update, lent: Bytes, state: Bytes | None, sums: Bytes
    ) -> Callable[[], Report]:
        """Runs the program's function. What it returns may run on any thread."""
        index, is_trial = order.piece, order.writing is Writing.NOWHERE
        in_place = order.writing is Writing.IN_PLACE and state is None
        if region := memory.region_of(lent) if in_place else None:
            state = region.lend(len(lent))
        elif state is None:
            state = _copy(lent, _private if is_trial else memory.allocate)
        sums = _copy(sums, _private).view(self._weights.dtypes[index])
        base = self._read_weights(index)
        weights = _copy(base, _private) if is_trial else base
        if not isinstance(update.function, OnAnyThread):
            seed_generators(piece_seed(self._seed, update.step, index))
        stretches = zip(self._pieces(index, weights), piece_file.read(state), strict=True)
        for (segment, piece), stretch in stretches:
            if update.has_gradient[segment.tensor]:
                piece.sum = sums[segment.in_piece].reshape(piece.weights.shape)
                _run(update.function, piece, stretch.arrays)
        if is_trial:
            return partial(self._tried, update.step, order, base, weights)
        return partial(self._written, weights, state, is_new=region is None)

    def _tried(self, step: int, order: Update, base: Bytes, weights: Bytes) -> Report:
        """The ranks' digests are compared before the commit, so then all have this `base`."""
        if not self._weights.is_as_digested(order.piece, base):
            why = "its old weights have changed since the step function returned"
            return partial(_give_up, step, f"make the new weights of piece {order.piece}", why)
        width = self._weights.dtypes[order.piece].itemsize
        codes = differences.pays(order.link_rate, width, self._hands)
        room = self._rooms.pop(order.piece)
        allocate = partial(memory.writable, room) if memory.extent_of(room) else _private
        difference = differences.make(base, weights, width, allocate, codes=codes)
        return self._answer(PieceDone(Ends.of(difference).result, None), difference)

    def _written(self, weights: Bytes, state: Bytes, *, is_new: bool) -> Report:
        done = PieceDone(checksum(weights), block_of(state), totals_of(_arrays_in(state)))
        return self._answer(done, state if is_new else None)

    def _decode(self, index: int, coded: Bytes, lent: Bytes) -> Report:
        """If this rank's weights are not the owner's, the votes are about to show that."""
        room = memory.writable(lent) if memory.extent_of(lent) else _private(len(lent))
        room[: HEAD.size], weights = coded[: HEAD.size], room[HEAD.size :]

        def read_base() -> Bytes:
            self._weights.read(index, weights.view(self._weights.dtypes[index]))
            return weights

        try:
            self._applied(index, coded, read_base)
        except differences.Misapplied:
            return self._answer(PieceDone(0, None), None)
        return self._answer(PieceDone(0, None), room)

    def _applied(self, index: int, difference: Bytes, read_base: Callable[[], Bytes]) -> Bytes:
        width = self._weights.dtypes[index].itemsize
        size = self._weights.lengths[index] * width
        return differences.applied(difference, size, width, read_base)

    def _apply(self, step: int, index: int, difference: Bytes) -> Report:
        read = partial(self._read_weights, index)
        try:
            self._weights.write(index, self._applied(index, difference, read))
        except differences.Misapplied as error:
            return partial(_give_up, step, f"take the new weights of piece {index}", str(error))
        return lambda: None

    def _read_weights(self, index: int) -> Bytes:
        dtype = self._weights.dtypes[index]
        weights = _private(self._weights.lengths[index] * dtype.itemsize)
        self._weights.read(index, weights.view(dtype))
        return weights

    def _pieces(self, index: int, weights: Bytes) -> Iterator[tuple[Segment, Piece]]:
        for segment in self._weights.pieces[index]:
            tensor = self._weights.tensors[segment.tensor]
            values = weights.view(self._weights.dtypes[index])[segment.in_piece]
            shaped = values.reshape(tensor.shape) if tensor.whole else values
            yield segment, Piece(tensor.name, segment.start, shaped)

    def _answer(self, done: PieceDone, data: Bytes | None) -> Report:
        def answer() -> None:
            self._session.queue(done, data)
            self._session.flush()

        return answer


def _give_up(step: int, task: str, why: str) -> NoReturn:
    """The weights are wrong or half new, so the worker ends as if it had been killed here.

    A crash would count as a failure of its pass, for which the whole job goes back to a checkpoint.
    """
    text = (
        f"step {step}: this rank cannot {task}, since {why}. Either its memory is faulty, or the "
        "program wrote to the weights after the step function had returned. A new worker will "
        "fetch them whole"
    )
    try:
        print(text, file=sys.stderr, flush=True)
    finally:
        signal.raise_signal(signal.SIGKILL)
    raise AssertionError


def _run(function: Callable[[Piece], object], piece: Piece, state: dict[str, NDArray[Any]]) -> None:
    """The function may put new arrays in the place of the piece's, which then take their values."""
    name, weights, piece.state = piece.name, piece.weights, dict(state)
    if function(piece) is not None:
        raise UsageError("an update changes piece.weights and piece.state, and returns nothing")
    if piece.state.keys() != state.keys():
        raise UsageError(f"the update of {name!r} changed the keys of piece.state")
    pairs = {f"state[{key!r}]": (old, piece.state[key]) for key, old in state.items()}
    for label, (old, value) in (pairs | {"weights": (weights, piece.weights)}).items():
        new = np.asarray(value)
        if (new.dtype, new.shape) != (old.dtype, old.shape):
            raise UsageError(
                f"the update of {name!r} made piece.{label} {new.dtype}{list(new.shape)}, but it "
                f"must stay {old.dtype}{list(old.shape)}"
            )
        pairs[label] = old, old if value is old else new.copy()  # It may be another of the old.
    for old, new in pairs.values():
        if new is not old:
            old[...] = new


def _arrays_in(state: Bytes) -> list[NDArray[Any]]:
    return [array for stretch in piece_file.read(state) for array in stretch.arrays.values()]


def _private(size: int) -> Bytes:
    return empty(size, ALIGNMENT)


def _copy(data: Bytes, allocate: Callable[[int], Bytes]) -> Bytes:
    copy = allocate(len(data))
    copy[:] = data
    return copy
