"""Megatron's `.bin` with its `.idx`. A record is a sequence, or a window if one is asked for."""

import os
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.tree import cut
from samestep.data.formats import base
from samestep.data.formats.base import Scan, Survey, Unsound
from samestep.data.formats.tokens import Header, Tokens

HEADER = struct.Struct("<9sQBQQ")
DTYPES = dict(enumerate(("u1", "i1", "i2", "i4", "i8", "f8", "f4", "u2"), start=1))


class Sequences(NamedTuple):
    dtype: np.dtype[Any]
    tokens: NDArray[np.int32]
    offsets: NDArray[np.int64]


class Megatron(Tokens):
    def survey(self, path: str, size: int) -> Survey:
        dtype, tokens, offsets = _read_index(path)
        lengths = tokens.astype(np.int64) * dtype.itemsize
        if (lengths < 0).any() or (offsets != np.cumsum(lengths) - lengths).any():
            raise Unsound("its .idx file is damaged: the lengths and offsets disagree")
        if lengths.sum() != size:
            raise Unsound(
                f"it is truncated or damaged: its .idx file promises {lengths.sum():,} bytes, "
                f"not {size:,}"
            )
        if self.layout.window:
            return super().survey(path, size)
        if self.layout.stride:
            raise UsageError("--stride needs --window")
        self.check_dtype(dtype)
        layout = replace(self.layout, dtype=str(dtype))
        return Survey(layout=layout, pieces=size // base.PIECE_BYTES + 1)

    def header(self, path: str, size: int) -> Header:
        return Header(0, _read_index(path).dtype)

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        if self.layout.window:
            return super().scan(path, piece, pieces)
        dtype, tokens, offsets = _read_index(path)
        mine = cut(len(tokens), pieces, piece)
        lengths = tokens[mine.start : mine.stop].astype(np.int64) * dtype.itemsize
        starts = offsets[mine.start : mine.stop]
        return base.scan_ranges(path, zip(starts.tolist(), lengths.tolist(), strict=True))

    def decode(self, stored: Sequence[bytes]) -> Sequence[Any]:
        if self.layout.window:
            return super().decode(stored)
        return [np.frombuffer(record, self.dtype).copy() for record in stored]


def _read_index(path: str) -> Sequences:
    name = os.path.splitext(path)[0] + ".idx"
    if not os.path.isfile(name):
        raise Unsound(f"{name} is missing")
    if os.path.getsize(name) < HEADER.size:
        raise Unsound(f"{name} is truncated")
    index = np.memmap(name, mode="r").data
    magic, version, code, count, bounds = HEADER.unpack_from(index)
    if (magic, version) != (b"MMIDIDX\0\0", 1) or code not in DTYPES:
        raise Unsound(f"{name} is not a Megatron index of version 1")
    if len(index) < HEADER.size + count * 12 + bounds * 8:
        raise Unsound(f"{name} is truncated")
    tokens = np.frombuffer(index, "<i4", count, HEADER.size)
    offsets = np.frombuffer(index, "<i8", count, HEADER.size + count * 4)
    return Sequences(np.dtype(DTYPES[code]), tokens, offsets)
