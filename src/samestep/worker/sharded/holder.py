"""Runs the program's functions on the pieces that the agent lends, once the body has returned.

A piece's state is a safetensors file. See `state.piece_file`.
"""

import signal
import sys
from collections.abc import Callable, Container, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.blocks import block_of
from samestep.core.errors import UsageError
from samestep.core.messages.shards import (
    Build,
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
from samestep.core.shards.ends import Ends
from samestep.state import piece_file
from samestep.state.flips import is_one_flip_away, totals_of
from samestep.state.tensors import aligned_empty
from samestep.transport import memory
from samestep.transport.memory import Bytes
from samestep.worker.seeding import piece_seed, seed_generators
from samestep.worker.session import Session
from samestep.worker.sharded import differences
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


class StepUpdate(NamedTuple):
    function: Callable[[Piece], object]
    step: int
    has_gradient: NDArray[np.uint8]  # For each tensor.


class Holder:
    def __init__(self, session: Session, weights: Weights, first: First, seed: int) -> None:
        self.update: StepUpdate | None = None
        self.before_write: Callable[[], None] | None = None  # Called once, after the commit.
        self._session, self._weights, self._first, self._seed = session, weights, first, seed
        self._sum: Bytes | None = None

    def serve(self, order: ToHolder, data: Bytes | None) -> None:
        if isinstance(order, Build):
            state = self._build(order.piece, memory.allocate, self._weights.frozen)
            self._answer(PieceDone(0, block_of(state)), state)
            return
        assert data is not None
        if isinstance(order, SeekFlip):
            arrays = dict(enumerate(_arrays_in(data)))
            is_flip = is_one_flip_away(arrays, order.gap)
            self._answer(PieceDone(0, None, is_flip=is_flip), None)
            return
        if self.update is None:
            raise UsageError("only some ranks called `update` of their `Sharded` in this step")
        match order:
            case PieceSum():
                self._sum = data
                self._session.snapshots.expect(0)  # The new weights need that room.
            case Update():
                self._update(self.update, order, data)
            case NewWeights(piece):
                before, self.before_write = self.before_write, None
                if before:
                    before()
                self._apply(self.update.step, piece, data)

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

    def _update(self, update: StepUpdate, order: Update, lent: Bytes) -> None:
        index, is_trial = order.piece, order.writing is Writing.NOWHERE
        region = memory.region_of(lent) if order.writing is Writing.IN_PLACE else None
        allocate = _private if is_trial else memory.allocate
        tensors = [segment.tensor for segment in self._weights.pieces[index]]
        kept = {at: each.arrays for at, each in zip(tensors, piece_file.read(lent), strict=True)}
        if any(update.has_gradient[at] and not kept[at] for at in tensors):
            frozen = [at for at in tensors if not (update.has_gradient[at] or kept[at])]
            state, region = self._build(index, allocate, frozen, kept), None
        elif region is not None:
            state = region.lend(len(lent))
        else:
            state = _copy(lent, allocate)
        assert self._sum is not None
        sums, self._sum = _copy(self._sum, _private).view(self._weights.dtypes[index]), None
        weights = self._read_weights(index)
        seed_generators(piece_seed(self._seed, update.step, index))
        stretches = zip(self._pieces(index, weights), piece_file.read(state), strict=True)
        for (segment, piece), stretch in stretches:
            if update.has_gradient[segment.tensor]:
                piece.sum = sums[segment.in_piece].reshape(piece.weights.shape)
                _run(update.function, piece, stretch.arrays)
        if is_trial:
            base, width = self._read_weights(index), self._weights.dtypes[index].itemsize
            difference = differences.make(base, weights, width, memory.allocate)
            self._answer(PieceDone(Ends.of(difference).result, None), memory.as_gift(difference))
        else:
            done = PieceDone(checksum(weights), block_of(state), totals_of(_arrays_in(state)))
            self._answer(done, None if region else state)

    def _apply(self, step: int, index: int, difference: Bytes) -> None:
        """After a failure only some pieces are new, so the program must not see its weights.

        The worker then ends as if it had been killed here. A crash would count as a failure of its
        pass, for which the whole job goes back to a checkpoint.
        """
        weights = self._read_weights(index)
        try:
            differences.apply(difference, weights, self._weights.dtypes[index].itemsize)
        except differences.Misapplied as error:
            why = (
                f"step {step}: this rank cannot take the new weights of piece {index}, since "
                f"{error}. Either its memory is faulty, or the program wrote to the weights after "
                "the step function had returned. A new worker will fetch them whole"
            )
            try:
                print(why, file=sys.stderr, flush=True)
            finally:
                signal.raise_signal(signal.SIGKILL)
        self._weights.write(index, weights)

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

    def _answer(self, done: PieceDone, data: Bytes | None) -> None:
        self._session.queue(done, data)
        self._session.flush()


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
    return aligned_empty((size,), np.dtype(np.uint8))


def _copy(data: Bytes, allocate: Callable[[int], Bytes]) -> Bytes:
    copy = allocate(len(data))
    copy[:] = data
    return copy
