"""How agents ask each other for blocks. See `protocol.member.blocks`."""

from samestep.core.blocks import Block
from samestep.core.entries import Machine, Record


class Label(Record, frozen=True):
    """Names some bytes within a view, for a machine that does not know their blocks yet."""

    kind: str
    step: int
    index: int = 0


class ListRequest(Record, frozen=True, tag=True):
    view: int
    label: Label
    sender: Machine


class BlockList(Record, frozen=True, tag=True):
    """The label's blocks, in order. If they are few bytes in all, it comes with them."""

    view: int
    label: Label
    sender: int
    blocks: tuple[Block, ...]


class BlockRequest(Record, frozen=True, tag=True):
    """Each block is sent once the recipient has it. With none, the sender needs no more."""

    view: int
    label: Label
    sender: Machine
    blocks: tuple[Block, ...]


class BlockPart(Record, frozen=True, tag=True):
    """Comes with the bytes of a block from `offset` on."""

    view: int
    label: Label
    sender: int
    block: Block
    offset: int


class BlocksLacking(Record, frozen=True, tag=True):
    """The sender's bytes under that label do not have these blocks, which it was asked for."""

    view: int
    label: Label
    sender: int
    blocks: tuple[Block, ...]


OfBlocks = ListRequest | BlockList | BlockRequest | BlockPart | BlocksLacking
