"""The `.bin` with an `.idx` that Megatron and fairseq write.

A record is a sequence, or a window if one is asked for. Both indexes list each sequence's length
and offset. Megatron's also lists the documents, which we have no use for.
"""

import os
import re
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from samestep.core.errors import DataError, UsageError
from samestep.core.reduce.tree import cut
from samestep.data.formats import base
from samestep.data.formats.base import Scan, Survey, Surveyed, Unsound
from samestep.data.formats.token_headers import Header
from samestep.data.formats.token_types import is_mask
from samestep.data.formats.tokens import Tokens

HEADER = struct.Struct("<9sQBQ")
DTYPES = dict(enumerate(("u1", "i1", "i2", "i4", "i8", "f8", "f4", "u2", "u4", "u8"), start=1))
FAIRSEQ_DTYPES = DTYPES | {7: "f8"}
FAIRSEQ_OTHERS = {b"TNTIDX\0\0": "lazy or cached", b"HUFFIDX\0\0": "huffman"}
SOURCE_SIDE = re.compile(r"(?P<stem>.*\.(?P<source>[^./]+)-(?P<target>[^./]+))\.(?P=source)\.bin")
"""fairseq's name for one side of a translation corpus, as in `train.de-en.de.bin`."""


class Sequences(NamedTuple):
    dtype: np.dtype[Any]
    tokens: NDArray[np.int32]
    offsets: NDArray[np.int64]


class Megatron(Tokens):
    options = ("dtype", "window", "stride", "as_is")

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
        companion = xxhash.xxh3_128_hexdigest(tokens.tobytes())
        pieces = size // base.PIECE_BYTES + 1
        mask = is_mask(path, 0, needs_a_one=True)
        return Survey(layout=layout, pieces=pieces, companion=companion, is_mask=mask)

    def check_corpus(self, files: Sequence[Surveyed]) -> None:
        paths = {file.path for file in files}
        for side in filter(None, (SOURCE_SIDE.fullmatch(file.path) for file in files)):
            if (other := f"{side['stem']}.{side['target']}.bin") in paths - {side[0]}:
                raise DataError(
                    f"{side[0]} and {other} are the two sides of a fairseq translation corpus, and "
                    "a record cannot hold a pair. Choose one side with --include"
                )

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


def index_path(path: str) -> str | None:
    """The `.idx` file beside a `.bin` file, with its ending in either case."""
    stem = os.path.splitext(path)[0]
    return next((stem + end for end in (".idx", ".IDX") if os.path.isfile(stem + end)), None)


def _read_index(path: str) -> Sequences:
    if not (name := index_path(path)):
        raise Unsound(f"{os.path.splitext(path)[0]}.idx is missing")
    if os.path.getsize(name) < HEADER.size:
        raise Unsound(f"{name} is truncated")
    index = np.memmap(name, mode="r").data
    magic, version, code, count = HEADER.unpack_from(index)
    for signature, kind in FAIRSEQ_OTHERS.items():
        if magic.startswith(signature):
            raise Unsound(
                f"{name} is an index of fairseq's {kind} kind, and only the mmap kind can be read. "
                "Write the corpus again with --dataset-impl mmap"
            )
    if (magic, version) != (b"MMIDIDX\0\0", 1) or code not in DTYPES:
        raise Unsound(
            f"{name} is not a Megatron or fairseq index of version 1. For bare tokens, pass "
            "--format tokens"
        )
    start, dtypes = HEADER.size, FAIRSEQ_DTYPES
    if len(index) != start + count * 12:  # Megatron's count of documents comes next.
        documents = int.from_bytes(index[start : start + 8], "little")
        start, dtypes = start + 8, DTYPES
        if len(index) < start + count * 12 + documents * 8:
            raise Unsound(f"{name} is truncated")
    tokens = np.frombuffer(index, "<i4", count, start)
    offsets = np.frombuffer(index, "<i8", count, start + count * 4)
    return Sequences(np.dtype(dtypes[code]), tokens, offsets)
