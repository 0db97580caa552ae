"""Tells from their values that numbers are not tokens of the type that they are read as.

A token's upper half is far smaller than its lower half, and two neighbouring tokens are alike.
Read at another width, one of the two stops being true. journal/token-types.md has the error rates.
"""

import os
import random
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from samestep.data import stand_ins

FEWEST_TOKENS, _FEWEST_BYTES = 16, 128
_BLOCK_BYTES, _MOST_BLOCKS = 1 << 14, 1024
# Those of 0 and 1, as integers and as floats of each width.
_MASK_BYTES = b"\0\1", b"\0\x3c", b"\0\x80\x3f", b"\0\xf0\x3f"
_PIECE_BYTES, _PIECES = 512, 64


def is_mask(path: str, start: int, *, needs_a_one: bool) -> bool:
    """Whether the file holds only zeros and ones, of any width, from byte `start` on.

    Of a large file only a sample is read, which is spread over all of it.
    """
    seen = set[int]()
    with stand_ins.opened(path) as stream:
        end = os.path.getsize(path)
        blocks = range(start, end, _BLOCK_BYTES)
        for offset in blocks[:: -(len(blocks) // _MOST_BLOCKS + 1)]:
            block = _read_at(stream, offset, _BLOCK_BYTES)
            seen.update(np.flatnonzero(np.bincount(np.frombuffer(block, np.uint8))).tolist())
            if not any(map(seen.issubset, _MASK_BYTES)):
                return False
    return end - start >= _FEWEST_BYTES and (any(seen) or not needs_a_one)


def spread_sample(path: str, start: int) -> bytes:
    """Pieces from all over a file. They are unevenly spaced, so as not to keep step with rows."""
    with stand_ins.opened(path) as stream:
        pieces = range(start, os.path.getsize(path), _PIECE_BYTES)
        chosen = sorted(random.Random(0).sample(pieces, min(len(pieces), _PIECES)))
        return b"".join(_read_at(stream, offset, _PIECE_BYTES) for offset in chosen)


def _read_at(stream: BinaryIO, offset: int, size: int) -> bytes:
    stream.seek(offset)
    return stream.read(size)


def are_spread_alike(first: str, second: str) -> bool:
    """Whether two files' numbers, of any width, are small or negative about equally often.

    That shows in how many of their bytes are 0 or 255. The survey reports an unreadable file.
    """
    try:
        samples = [spread_sample(path, 0) for path in (first, second)]
    except OSError:
        return True
    ours, theirs = (np.array([x.count(0), x.count(255)]) / max(len(x), 1) for x in samples)
    return bool(np.abs(ours - theirs).sum() <= 0.2 * (1 - min(ours[0], theirs[0])))


def doubt_about_type(sample: bytes, dtype: np.dtype[Any]) -> str | None:
    """Why these bytes seem to be tokens of another type, and which type to try."""
    if dtype.kind == "f" or len(sample) < FEWEST_TOKENS * dtype.itemsize:
        return None
    tokens, kind, width = np.frombuffer(sample, dtype), dtype.kind, dtype.itemsize
    if width < 8 and _are_upper_halves(tokens[1::2], tokens[::2]):
        sign = f"every second {dtype} in it is unlike the others, as if its tokens were wider"
        width *= 2
    elif width > 1 and _are_pairs(tokens):
        sign = f"the halves of each {dtype} in it are alike, as if its tokens were narrower"
        width //= 2
    elif kind == "i" and width == 2 and _have_wrapped(tokens):
        sign, kind = "it has many different negative numbers", "u"
    else:
        return None
    return f"{sign}. Try --dtype {np.dtype(f'{kind}{width}')}"


def _are_upper_halves(upper: NDArray[Any], lower: NDArray[Any]) -> bool:
    """Whether pairs of tokens look like the two halves of tokens that are twice as wide.

    Vocabularies end below 8 * 2**16, so the upper half of 32 bits or more is at most 7, or is -1 in
    a marker such as -100. That of 16 bits may be any byte, but is not spread as the lower half is.
    """
    if len(np.unique(lower)) <= FEWEST_TOKENS:
        return bool(not upper.any() and np.count_nonzero(lower) > 4 * FEWEST_TOKENS)
    if upper.itemsize > 1:
        signed = upper.astype(f"i{upper.itemsize}")
        return bool(signed.min() >= -1 and 0 <= signed.max() <= 7)
    if upper[1::2].view(np.uint8).max() == 0 < np.median(lower[::4].view(np.uint8)):
        return True  # These are the top bytes of tokens of 32 bits or more.
    ours, theirs = (np.bincount(x.view(np.uint8), minlength=256) / len(x) for x in (upper, lower))
    # Two samples of n uniform bytes are about 9 / sqrt(n) apart.
    return bool(np.abs(ours - theirs).sum() / 2 > 0.1 + 12 / len(upper) ** 0.5)


def _are_pairs(tokens: NDArray[Any]) -> bool:
    """Whether each token looks like two of half the width."""
    if tokens.itemsize == 2 and not _is_text(tokens.tobytes()):
        return False  # Nearly any two bytes are one token of a large vocabulary.
    halves = tokens.view(f"<u{tokens.itemsize // 2}").reshape(-1, 2)
    # Padding is 0, a small negative number, or the commonest token.
    values, counts = np.unique(tokens, return_counts=True)
    is_padding = np.isin(tokens, (0, values[counts.argmax()]))
    halves = halves[~is_padding & (halves[:, 1] != np.iinfo(halves.dtype).max)]
    if len(halves) < FEWEST_TOKENS:
        return False
    if np.count_nonzero(halves[:, 0] > halves[:, 1].max()) > max(FEWEST_TOKENS, len(halves) / 4):
        return False  # Neighbouring tokens would reach equally high.
    lower, upper = np.log2(halves + 1.0).mean(axis=0)
    return bool(abs(lower - upper) < 0.2 * lower)


def _is_text(sample: bytes) -> bool:
    """Whether it is UTF-8, but for a character that is cut at either end of a piece."""
    cut = 6 * -(-len(sample) // _PIECE_BYTES)
    return len(sample.decode(errors="ignore").encode()) >= max(len(sample) - cut, _FEWEST_BYTES)


def _have_wrapped(tokens: NDArray[Any]) -> bool:
    """Whether they look like ids of 32,768 and more, which 16 bits with a sign cannot hold.

    Those lie at least as thickly near -32,768 as near 0, where padding and a signal's values lie.
    """
    negative = tokens[tokens < -256]
    return len(np.unique(negative)) > FEWEST_TOKENS and bool(np.median(negative) < -14_000)
