"""Makes a damaged or misplaced entry of a record table (table.py) detectable, in no extra space.

A sealed entry stores its offset mixed with a hash of its position, its other fields and the table's
digest. If it is zeroed, changed, moved or taken from another table, unsealing gives a random 64-bit
offset, which lies far outside any file. The arithmetic is part of the table's format.
"""

import numpy as np
import xxhash
from numpy.typing import NDArray

from samestep.core.order.shuffle import Ids

ODD = np.uint64(0x9E3779B97F4A7C15)
INVERSE = np.uint64(pow(int(ODD), -1, 2**64))
HALF = np.uint64(32)

Words = NDArray[np.uint64]


def seal(entries: NDArray[np.void], positions: Ids, digest: str) -> None:
    """Seal the entries in place. `digest` is that of the table's records."""
    offsets, rest = entries.view(np.uint64).reshape(-1, 2).T
    offsets ^= _hash(rest, positions, digest)
    offsets *= ODD  # This carries a change of any stored bit into the offset's highest bits.


def unseal(entries: NDArray[np.void], positions: Ids, digest: str) -> None:
    offsets, rest = entries.view(np.uint64).reshape(-1, 2).T
    offsets *= INVERSE
    offsets ^= _hash(rest, positions, digest)


def _hash(rest: Words, positions: Ids, digest: str) -> Words:
    mixed = positions.astype(np.uint64)
    mixed += np.uint64(xxhash.xxh3_64_intdigest(digest.encode()))
    mixed *= ODD
    mixed ^= mixed >> HALF
    mixed ^= rest
    mixed *= ODD
    return mixed
