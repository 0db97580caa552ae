"""The headers of token files: NumPy's, llm.c's and lit-gpt's, and files that only look like tokens.

A header is recognised by its content, since all sorts of files are named `.bin` or `.npy`.
"""

import math
import re
import struct
from typing import Any, BinaryIO, NamedTuple

import numpy as np

from samestep.data.formats import base
from samestep.data.formats.base import Unsound

HEAD_BYTES = 1024

LLMC_HEADER_BYTES = 1024
LLMC_VERSIONS = {20240520: (1, "uint16"), 20240801: (7, "uint32")}
LLMC_MAGICS = range(20240101, 20300101)
"""Each kind of llm.c file begins with a date, and most of its header is zeros."""

LITGPT_MAGIC, LITGPT_HEADER = b"LITPKDS", struct.Struct("<7sQBQ")
LITGPT_DTYPES = dict(enumerate(("u1", "i1", "i2", "i4", "i8", "f4", "f8", "u2"), start=1))

OTHER_FILES = {
    rb"\x80\x02\x8a\x0a\x6c\xfc\x9c\x46": "what torch.save wrote",
    rb"\x80[\x04\x05]\x95.{4}\0{4}": "a pickle",
    rb'.{4}\0{4}\{"': "safetensors",
    rb"\x89HDF\r\n": "HDF5",
    rb"GGUF.\0{3}": "a GGUF model",
    rb"BZh.1AY&SY": "bzip2 data",
    rb"\xfd7zXZ\0": "xz data",
    rb"(TNTIDX|HUFFIDX)\0\0": "a fairseq index",
}


class Header(NamedTuple):
    start: int
    dtype: np.dtype[Any]
    row: int | None = None
    """The tokens in a row, if the file says that it has rows."""
    is_assumed: bool = False
    """Whether it comes from the options, and not from the file."""


def known_header(stream: BinaryIO, size: int) -> Header | None:
    """The file's header, checked against its size, if it is of a kind that we can read."""
    head = _head(stream)
    if head.startswith(np.lib.format.MAGIC_PREFIX):
        return _npy_header(stream, size)
    if head.startswith(LITGPT_MAGIC):
        _, version, code, tokens = LITGPT_HEADER.unpack_from(head)
        if version != 1 or code not in LITGPT_DTYPES:
            raise Unsound(f"its lit-gpt header has an unknown version ({version}) or type ({code})")
        return _whole(Header(LITGPT_HEADER.size, np.dtype(LITGPT_DTYPES[code])), tokens, size)
    magic, version, tokens = struct.unpack_from("<III", head)
    if magic in LLMC_VERSIONS:
        known, dtype = LLMC_VERSIONS[magic]
        if version != known:
            raise Unsound(f"its llm.c header has version {version}, and only {known} is known")
        return _whole(Header(LLMC_HEADER_BYTES, np.dtype(dtype)), tokens, size)
    return None


def refuse_other_files(stream: BinaryIO, size: int) -> None:
    """Refuse a file of a known kind that is not a flat run of tokens."""
    base.refuse_other_types(head := _head(stream))
    kinds = [kind for pattern, kind in OTHER_FILES.items() if re.match(pattern, head, re.DOTALL)]
    first, second = struct.unpack_from("<II", head)
    if first in LLMC_MAGICS and not any(head[LLMC_HEADER_BYTES // 2 :]):
        kinds.append("llm.c's evaluation examples, weights or tokenizer")
    if second == 4 * (first + 2) <= size:  # The number of items, then the bounds of each.
        stream.seek(second - 4)
        if int.from_bytes(stream.read(4), "little") == size:
            kinds.append("a LitData chunk with its table of items")
    if kinds:
        raise Unsound(
            f"it holds {kinds[0]}, not a plain run of tokens. Choose the token files with "
            "--include, or save the tokens with numpy.save"
        )


def _head(stream: BinaryIO) -> bytes:
    stream.seek(0)
    return stream.read(HEAD_BYTES).ljust(HEAD_BYTES, b"\0")


def _npy_header(stream: Any, size: int) -> Header:
    npy = np.lib.format
    stream.seek(0)
    try:
        old = npy.read_magic(stream) == (1, 0)
        shape, by_column, dtype = (npy.read_array_header_1_0 if old else npy.read_array_header_2_0)(
            stream
        )
    except Exception as error:  # NumPy lets the errors of Python's tokenizer and parser through.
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
