"""New weights as lossless differences from the old ones. See journal/large-step.md.

An update moves most weights by a few units in their last place. So the weights' bits are subtracted
as integers, and Zstandard codes the gaps' bytes, plane by plane. No float arithmetic takes part.
Where that would not pay, the new weights themselves follow the head, which their length shows.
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
# Decoding 16-bit weights takes one thread as long as it saves on a link of so many bytes a second.
_EVEN_RATE = 0.75e9


class Misapplied(Exception):
    """A difference has not led to the weights that it names."""


def pays(link_rate: float, width: int, threads: int) -> bool:
    """Wider weights take longer to decode, and save no more bytes."""
    return link_rate * width / 2 < _EVEN_RATE * threads


def make(
    base: Bytes, result: Bytes, width: int, allocate: Callable[[int], Bytes], *, codes: bool = True
) -> Bytes:
    """Each weight has `width` bytes. It is never longer than the head and the weights."""
    body = result
    if codes:
        planes = np.empty_like(base)
        _planes.subtract(planes, base, result, width)
        coded = np.frombuffer(zstd.compress(planes.data, options=_OPTIONS), np.uint8)
        body = min(result, coded, key=len)
    difference = allocate(HEAD.size + len(body))
    HEAD.pack_into(difference.data, 0, *Ends(checksum(base), checksum(result)))
    difference[HEAD.size :] = body
    return difference


def applied(difference: Bytes, size: int, width: int, read_base: Callable[[], Bytes]) -> Bytes:
    """The `size` bytes of the result. If they are coded, they take the place of `read_base()`."""
    ends, weights = Ends.of(difference), difference[HEAD.size :]
    if len(weights) != size:
        coded, weights = weights, read_base()
        if checksum(weights) != ends.base:
            raise Misapplied("its old weights are not those of the piece's owner")
        try:
            _planes.add(weights, zstd.ZstdDecompressor().decompress(coded.data, size), width)
        except (zstd.ZstdError, ValueError) as error:
            raise Misapplied("their difference is damaged") from error
    if checksum(weights) != ends.result:
        raise Misapplied("their difference gave other weights than the piece's owner has")
    return weights
