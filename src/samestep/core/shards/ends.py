"""A piece's new weights travel as a *difference* from the old ones, which begins with its `Ends`.

Agents read no further. Only the result's checksum enters a digest, so the coding that follows is
free to change. See `worker.sharded.differences`.
"""

import struct
from typing import NamedTuple

from samestep.core.reduce.combine import Bytes

HEAD = struct.Struct("<QQ")


class Ends(NamedTuple):
    """The checksums of the weights that a difference is for, and of those that it makes."""

    base: int
    result: int

    @staticmethod
    def of(difference: Bytes) -> "Ends":
        return Ends(*HEAD.unpack_from(difference.data))
