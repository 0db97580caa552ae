"""What the leader and the machines say of a checkpoint. See `leader.checkpoints.shares`."""

from collections.abc import Sequence

from samestep.core.blocks import Block
from samestep.core.entries import Machine, Record, digest_of

WENT_ON = "the job went on before this machine had all of its share"  # A `Saved.error`.


class SavePlan(Record, frozen=True):
    split: bool = False  # Machines that have the shared folder each write a share.
    base: tuple[int, int] | None = None  # An earlier checkpoint, whose blocks will stay.
    edition: int = 0  # In a replay, it puts the files' names beyond any earlier order to delete.
    skipped: int = 0  # So many machines have had their turn as writers, and have failed.
    is_pause: bool = False  # The step comes after this vote, which so waits for no share.
    every_s: float | None = None  # The period in force, if the leader has said.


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
    pieces: int = 0  # Of those that the file lists, as in `StateCheck`.
    held_s: float = 0.0  # For about so long, the machine could not have voted on the step.


def digest_of_pieces(pieces: Sequence[Block]) -> int:
    return digest_of(list(enumerate(map(digest_of, pieces)))) if pieces else 0


class Join(Record, frozen=True):
    """Tells a writer that these blocks are durable, and of one state, so that it may list them."""

    view: int
    step: int
    tensors: tuple[Block, ...]
    pieces: tuple[Block, ...] = ()


class Copy(Record, frozen=True):
    """Tells a machine to copy a checkpoint from another's disk. See `leader.checkpoints.copies`."""

    file: tuple[int, int]
    source: Machine
    edition: int  # As in `SavePlan`.
    number: tuple[int, int]  # The leader's term, and how many such orders it has given.


class CopyRequest(Record, frozen=True, tag=True):
    """Asks for a block of a checkpoint, or else for its own file."""

    ticket: int
    sender: Machine
    file: tuple[int, int]
    block: Block | None


class CopyPart(Record, frozen=True, tag=True):
    """Comes with the answer's bytes from `offset` on. With no `size`, they could not be read."""

    ticket: int
    offset: int
    size: int | None


OfCopies = CopyRequest | CopyPart
