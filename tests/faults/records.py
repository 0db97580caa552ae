"""Encrypted records, made and spoilt by hand."""

import numpy as np

from samestep.transport import _cipher, frames

GOLDEN = 0x9E3779B97F4A7C15  # The checksum adds one more of these to each word than to the last.
SENT = np.array([0x1111_2222_3333_4444, 0x0555_6666_7777_8888], np.uint64)
FORGED = np.array([int(SENT[1]) + GOLDEN, (int(SENT[0]) - GOLDEN) % 2**64], np.uint64)


def sealed(cipher, frame):
    return b"".join(_cipher.seal(cipher, part) for part in frames.parts_of(frame))


def flipped(data, at, bit=0):
    data = bytearray(data)
    data[at] ^= 1 << bit
    return bytes(data)


def forged(record):
    """One that ended in `SENT` now deciphers to `FORGED` there, which has the same checksum."""
    words = np.frombuffer(record, np.uint64).copy()
    words[: -_cipher.TAG_BYTES // 8][-2:] ^= SENT ^ FORGED
    return words.tobytes()
