"""How pieces of sharded state get to the workers that update them."""

from enum import IntEnum

from msgspec import field

from samestep.core.blocks import Block
from samestep.core.entries import Footprint, Machine, Record, Sharding


class Declared(Record, frozen=True, tag=True):
    """From a worker, as its loop begins: how its `Sharded` is cut, if it has one."""

    sharding: Sharding | None
    footprint: Footprint | None = None  # It may be left out where memory is ample.
    hands: int = 1  # How many pieces it works on at once.


class RoomWanted(Record, frozen=True, tag=True):
    """Asks for a `Room` of each size. It adds to an earlier request that is still unanswered."""

    run: int
    slot: int | None  # The lowest that the worker has yet to give. None if it must not be held.
    sizes: tuple[int, ...]
    holds: int  # The bytes that it will have then,
    needs: int  # and the most that its partial sums will take until its present slot ends.


class Room(Record, frozen=True, tag=True):
    """Comes with an extent of the arena, which the worker may fill and send back."""

    run: int


class Build(Record, frozen=True, tag=True):
    """Asks a worker for the piece's first state."""

    piece: int


class PieceSum(Record, frozen=True, tag=True):
    """Comes with the sum for the `Update` that follows, or the difference for a `Decode`."""


class DifferenceRoom(Record, frozen=True, tag=True):
    """Comes before a trial, with an extent of the arena that the longest difference fits."""

    piece: int


class Writing(IntEnum):
    """Where an update puts the piece's new state."""

    NOWHERE = 0  # The step is not committed yet, and only the new weights are wanted.
    IN_PLACE = 1
    COPY = 2  # The old state is still being read.


class Update(Record, frozen=True, tag=True):
    """Comes with the piece's state. The worker is to run the program's update on it."""

    piece: int
    writing: Writing
    link_rate: float = 0.0  # For a trial's difference. See `link_rate` in `protocol.ports`.


class Decode(Record, frozen=True, tag=True):
    """Comes with room for a difference that has the new weights whole, for the other workers."""

    piece: int


class SeekFlip(Record, frozen=True, tag=True):
    """Comes with a piece's state. Asks whether one flipped bit explains this `Finding.gap`."""

    gap: int


class Totals(Record, frozen=True):
    """Sums over a piece's arrays, which tell in what way two copies differ."""

    digests: int  # See `state.flips`.
    words: int  # Of its floats' bits, modulo 2**32. It moves by one for each unit in a last place.


class PieceDone(Record, frozen=True, tag=True):
    """Answers any order but `NewWeights`. It comes with the state if that is in new memory.

    If the state was written nowhere, it comes with the new weights' difference. See `ends`. After
    a `Decode` it comes with the room, unless that has failed.
    """

    weights: int  # Their checksum.
    state: Block | None
    totals: Totals | None = None  # Of an updated state.
    is_flip: bool = False


class NewWeights(Record, frozen=True, tag=True):
    """Comes with a piece's difference after the commit, and after the worker's last `Update`."""

    piece: int


class HeldPieces(Record, frozen=True):
    """What a vote says of sharded state, so that the copies are compared."""

    sharding: Sharding
    digests: dict[int, dict[int, int]]  # Of the pieces on entering the step, by place and piece.
    updates: bool | None  # Whether the body called `update`. None if no worker here ran it.
    footprint: Footprint | None = None
    weights: dict[int, int] = field(default_factory=dict)  # By piece, its new weights' checksum.
    totals: dict[int, Totals] = field(default_factory=dict)  # By digest.
    is_flip: bool = False  # See `SeekFlip`.


class Misfit(Record, frozen=True):
    """A holder's update has given other weights than the owner's had."""

    step: int
    piece: int
    owner: Machine
    published: int
    found: int


class DropRun(Record, frozen=True, tag=True):
    """Abandons the run at once, since a step function may have changed the state for a moment."""


ToHolder = (
    Build | PieceSum | DifferenceRoom | Update | Decode | SeekFlip | NewWeights | Room | DropRun
)
FromHolder = Declared | PieceDone | RoomWanted
