"""Tells a file of bare tokens from one with an unknown header, or with tokens of another type.

Bare tokens have no signature. What marks them is that a file's start looks like the rest of it.
A header shows as a name, a magic number, a count of what follows, or padding. Real tokens look like
that only rarely, and journal/token-headers.md says how rarely.
"""

import os
import re
from typing import Any

import numpy as np

from samestep.data import stand_ins
from samestep.data.formats.token_types import FEWEST_TOKENS, doubt_about_type

SAMPLE_BYTES = 1 << 20
FIELD_BYTES = 64
"""A header's name and numbers are looked for in this many bytes."""
PADDED_SIZES = (64, 128, 256, 512, 1024, 2048, 4096)
LARGEST_TOKEN = 2**24
NAME = re.compile(rb"[A-Z]{3}[A-Z0-9]|[A-Za-z]{6}|[ -~]{12}|[!-~]{4}[\x01-\x0f]\0{3}")


def doubt_about(path: str, dtype: np.dtype[Any]) -> str | None:
    """Why the file does not seem to be bare tokens of this type, and what to do about it."""
    with stand_ins.opened(path) as stream:
        sample, size = stream.read(SAMPLE_BYTES), os.path.getsize(path)
    if dtype.kind == "f" or size < FEWEST_TOKENS * dtype.itemsize:
        return None
    if sign := _sign_of_a_header(sample, size, dtype):
        return f"it seems to have a header, since {sign}. Give its size with --header-bytes"
    return doubt_about_type(sample, dtype)


def _sign_of_a_header(sample: bytes, size: int, dtype: np.dtype[Any]) -> str | None:
    tokens = np.frombuffer(sample, dtype)
    largest = int(tokens[len(tokens) // 2 :].max())
    if (name := NAME.match(sample)) and not _may_spell(sample, dtype):
        return f"it begins with the text {name[0].decode().rstrip(chr(0))!r}"
    if largest < LARGEST_TOKEN <= (magic := int(tokens[: FIELD_BYTES // dtype.itemsize].max())):
        return f"it has the number {magic:,} at its start, and only far smaller ones later"
    if count := _own_length(sample, size, dtype.itemsize, largest):
        return f"it has its own length, {count:,}, at its start"
    if padded := _padded_size(sample):
        return f"its first {padded:,} bytes end in zeros, and no such run of zeros follows"
    return None


def _may_spell(sample: bytes, dtype: np.dtype[Any]) -> bool:
    """Whether real tokens could look like text: they are bytes, or ids close to one another."""
    return dtype.itemsize == 1 or (dtype.itemsize == 2 and sample[1] == sample[3] == sample[5])


def _own_length(sample: bytes, size: int, token_bytes: int, largest: int) -> int | None:
    """A number near the start that counts the tokens or the bytes after a header."""
    for at in range(0, FIELD_BYTES, token_bytes):
        count = int.from_bytes(sample[at : at + 4], "little")
        # A number that could be an ordinary token proves little, unless it is all of the header.
        ordinary = token_bytes >= 4 and count <= largest
        whole = 4 if any(sample[4:8]) else 8
        sizes = [4, whole] if ordinary else [*range(FIELD_BYTES), *PADDED_SIZES]
        for header in (size - count * token_bytes, size - count):
            if count >= FEWEST_TOKENS and header in sizes and at + 4 <= header <= size // 2:
                return count
    return None


def _padded_size(sample: bytes) -> int | None:
    """The size of a header that is filled up with zeros. Padded rows have more zeros later."""
    for size in PADDED_SIZES:
        fields, padding, rest = sample[: size // 2], sample[size // 2 : size], sample[size:]
        if any(fields) and not any(padding) and any(rest[:16]) and bytes(32) not in rest:
            return size
    return None
