"""New weights as lossless differences from the old ones. See journal/large-step.md.

An update moves most weights by a few units in their last place. So the weights' bits are subtracted
as integers, and Zstandard codes the gaps' bytes, plane by plane. No float arithmetic takes part.
"""

from collections.abc import Callable

import numpy as np

from samestep.core.reduce.arithmetic import checksum
from samestep.core.shards.ends import HEAD, Ends
from samestep.system.zstd import zstd
from samestep.transport.memory import Bytes
from samestep.worker.sharded import _planes

# Gaps seldom repeat, so the search for matches is as short as can be. Huffman's code does the work.
_OPTIONS: dict[int, int] = {
    zstd.CompressionParameter.strategy: zstd.Strategy.fast,
    zstd.CompressionParameter.min_match: 7,
    zstd.CompressionParameter.hash_log: 6,
}


class Misapplied(Exception):
    """A difference has not led to the weights that it names."""


def make(base: Bytes, result: Bytes, width: int, allocate: Callable[[int], Bytes]) -> Bytes:
    """Each weight has `width` bytes. Noise makes a difference a little longer than the weights."""
    planes = np.empty_like(base)
    _planes.subtract(planes, base, result, width)
    coded = zstd.compress(planes.data, options=_OPTIONS)
    difference = allocate(HEAD.size + len(coded))
    HEAD.pack_into(difference.data, 0, *Ends(checksum(base), checksum(result)))
    difference[HEAD.size :] = np.frombuffer(coded, np.uint8)
    return difference


def apply(difference: Bytes, weights: Bytes, width: int) -> None:
    """Turns the base into the result. After `Misapplied`, the `weights` may be neither."""
    ends = Ends.of(difference)
    if checksum(weights) != ends.base:
        raise Misapplied("its old weights are not those of the piece's owner")
    try:
        planes = zstd.ZstdDecompressor().decompress(difference[HEAD.size :].data, len(weights))
        _planes.add(weights, planes, width)
    except (zstd.ZstdError, ValueError) as error:
        raise Misapplied("their difference is damaged") from error
    if checksum(weights) != ends.result:
        raise Misapplied("their difference gave other weights than the piece's owner has")
