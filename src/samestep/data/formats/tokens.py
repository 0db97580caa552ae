"""Flat files of tokens (bare, `.npy` or llm.c), cut into windows of equal length.

Window `i` of a file starts at token `i * stride`. No window crosses the end of a file. A header
is recognised by its content, since bare files are named `.npy` too.
"""

import math
import os
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from samestep.core.errors import UsageError
from samestep.core.tree import cut
from samestep.data.formats import base
from samestep.data.formats.base import Format, Scan, Survey, Unsound
from samestep.data.manifest import Layout

LLMC_HEADER_BYTES = 1024
LLMC_VERSIONS = {20240520: (1, "uint16"), 20240801: (7, "uint32")}


class Header(NamedTuple):
    start: int
    dtype: np.dtype[Any]
    row: int | None = None
    """The tokens in a row, if the file says that it has rows."""


class Tokens(Format):
    options = ("dtype", "window", "stride")

    def __init__(self, layout: Layout) -> None:
        super().__init__(layout)
        try:
            self.dtype = np.dtype(layout.dtype) if layout.dtype else None
        except (TypeError, SyntaxError, ValueError):
            self.dtype = np.dtype(object)
        if self.dtype is not None and self.dtype.kind not in "iuf":
            raise UsageError(f"--dtype takes a number type such as uint16, not {layout.dtype!r}")
        for name, value in (("window", layout.window), ("stride", layout.stride)):
            if value is not None and value < 1:
                raise UsageError(f"--{name} must be at least 1, not {value}")

    def survey(self, path: str, size: int) -> Survey:
        header = self.header(path, size)
        window = self.layout.window or header.row
        if not window:
            raise UsageError(
                f"{path} holds tokens. Say how many make a record, as in --window 1024"
            )
        self.check_dtype(header.dtype)
        stride = self.layout.stride or window
        layout = replace(self.layout, dtype=str(header.dtype), window=window, stride=stride)
        return Survey(layout=layout, pieces=size * -(-window // stride) // base.PIECE_BYTES + 1)

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        size = os.path.getsize(path)
        start, dtype, _ = self.header(path, size)
        length = (self.layout.window or 0) * dtype.itemsize
        offsets = range(start, size - length + 1, (self.layout.stride or 0) * dtype.itemsize)
        mine = cut(len(offsets), pieces, piece)
        return base.scan_ranges(path, ((at, length) for at in offsets[mine.start : mine.stop]))

    def decode(self, stored: Sequence[bytes]) -> Sequence[Any]:
        """One array, with a row for each window."""
        tokens = np.frombuffer(bytearray().join(stored), self.dtype)
        rows = tokens.reshape(len(stored), self.layout.window or 0)
        return cast(Sequence[Any], rows.astype(rows.dtype.newbyteorder("="), copy=False))

    def check_dtype(self, found: np.dtype[Any]) -> None:
        if self.dtype is not None and self.dtype != found:
            raise Unsound(f"its header says {found}, not {self.dtype}. Leave out --dtype")

    def header(self, path: str, size: int) -> Header:
        with open(path, "rb") as stream:
            head = stream.read(32).ljust(32, b"\0")
            base.refuse_other_types(head, but="a NumPy array")
            stream.seek(0)
            if head.startswith(np.lib.format.MAGIC_PREFIX):
                return _npy_header(stream, size)
        magic, version, tokens = struct.unpack_from("<III", head)
        if magic in LLMC_VERSIONS:
            known, dtype = LLMC_VERSIONS[magic]
            if version != known:
                raise Unsound(f"its llm.c header has version {version}, and only {known} is known")
            return _whole(Header(LLMC_HEADER_BYTES, np.dtype(dtype)), tokens, size)
        if self.dtype is None:
            raise UsageError(
                f"{path} has no header and no .idx file. Give the type, as in --dtype uint16"
            )
        if size % self.dtype.itemsize:
            raise Unsound(
                f"its {size:,} bytes are not a whole number of {self.dtype} tokens, so it is "
                "truncated or --dtype is wrong"
            )
        return Header(0, self.dtype)


def _npy_header(stream: Any, size: int) -> Header:
    npy = np.lib.format
    try:
        old = npy.read_magic(stream) == (1, 0)
        shape, by_column, dtype = (npy.read_array_header_1_0 if old else npy.read_array_header_2_0)(
            stream
        )
    except Exception as error:  # It lets the errors of Python's tokenizer and parser through.
        raise Unsound(f"its .npy header is damaged ({error})") from None
    if dtype.kind not in "iuf" or len(shape) not in (1, 2):
        raise Unsound(f"it holds {dtype} of shape {shape}, not a list or a table of numbers")
    if by_column and len(shape) == 2:
        raise Unsound("it is stored column by column. Save np.ascontiguousarray(tokens)")
    row = shape[1] if len(shape) == 2 else None
    return _whole(Header(stream.tell(), dtype, row), math.prod(shape), size)


def _whole(header: Header, tokens: int, size: int) -> Header:
    if size != (expected := header.start + tokens * header.dtype.itemsize):
        raise Unsound(
            f"it is truncated or damaged: its header promises {expected:,} bytes, not {size:,}"
        )
    return header
