"""A checkpoint's listing, which names its blocks. It is stored data.

It says nothing of where the blocks lie or who wrote them, so one state has one listing. Its file is
a safetensors file with one tensor, and the ledger has that file's checksum.
"""

import json
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from samestep.core.blocks import Block, cuts
from samestep.core.errors import DataError
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes

WHOLE_BYTES = 8 << 20  # A checkpoint's own file holds a state up to this size.
ALL = 0, 1  # The first share of one.
LOOSE = 0  # In place of a checkpoint's digest, it stands for a step's blocks that no listing names.

_TENSOR = "This file only lists blocks. Use `samestep export` or `samestep.load_state`"
_BEGINNING = b'{"' + _TENSOR.encode()  # A snapshot's header begins with its metadata.
TELLING_BYTES = 8 + len(_BEGINNING)


class Listing(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    state: tuple[Block, ...]  # The header's, and then the tensors'.
    carried: tuple[Block, ...] = ()  # What the ranks carry outside the state.
    pieces: tuple[Block, ...] = ()  # Sharded state, which no worker gets whole.

    @property
    def whole(self) -> tuple[Block, ...]:
        """End to end, these are the safetensors file from which a worker is restored."""
        return self.state + self.carried

    @property
    def blocks(self) -> tuple[Block, ...]:
        return self.whole + self.pieces

    @property
    def digest(self) -> int:
        return checksum(self.file())

    def file(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        entry = {"dtype": "U8", "shape": [len(body)], "data_offsets": [0, len(body)]}
        header = json.dumps({_TENSOR: entry}, separators=(",", ":")).encode()
        return len(header).to_bytes(8, "little") + header + body


class Lacking(NamedTuple):
    """A block that a copy of a checkpoint has yet to write."""

    block: Block
    is_carried: bool


def is_listing(beginning: bytes | Bytes) -> bool:
    """Takes at least the first `TELLING_BYTES` of a checkpoint's file."""
    return bytes(beginning[8:TELLING_BYTES]) == _BEGINNING


def listing_in(file: bytes) -> Listing:
    try:
        return msgspec.msgpack.decode(file[8 + int.from_bytes(file[:8], "little") :], type=Listing)
    except msgspec.DecodeError as error:
        raise DataError(f"a checkpoint is damaged, or from a later release: {error}") from None


def share_of(tensors: Sequence[int], share: tuple[int, int]) -> tuple[list[range], range]:
    """The bytes of all blocks of tensors of these sizes, and the numbers of the share's blocks.

    Each share of a small state is all of it.
    """
    spans, total = cuts(0, tensors), sum(tensors)
    number, count = ALL if total <= WHOLE_BYTES else share
    owners = [(each.start + each.stop) * count // (2 * total) for each in spans]
    return spans, range(bisect_left(owners, number), bisect_right(owners, number))
