"""What the leader and the machines say of a checkpoint. See `protocol.leader.shares`."""

from samestep.core.blocks import Block
from samestep.core.entries import Record


class SavePlan(Record, frozen=True):
    split: bool = False  # Machines that have the shared folder each write a share.
    base: tuple[int, int] | None = None  # An earlier checkpoint, whose blocks will stay.
    edition: int = 0  # In a replay, it puts the files' names beyond any earlier order to delete.


class Share(Record, frozen=True):
    """The blocks that one machine has made durable."""

    layout: int  # A digest of the tensors' names, types and places.
    first: int
    count: int  # Of all shares together.
    tensors: tuple[Block, ...]
    pieces: dict[int, Block]
    piece_count: int


class Saved(Record, frozen=True):
    view: int
    step: int
    digest: int  # Of the checkpoint's file, or 0 if this machine has not written it.
    error: str = ""
    share: Share | None = None


class Join(Record, frozen=True):
    """Tells a writer that these blocks are durable, and of one state, so that it may list them."""

    view: int
    step: int
    tensors: tuple[Block, ...]
    pieces: tuple[Block, ...] = ()
