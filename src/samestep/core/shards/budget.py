"""What a machine's memory allows in a sharded step. No result depends on it.

A subtree of many slots is one vector to send, but needs a stack of vectors while it is added up.
So the memory sets the *width*, the most slots that a machine adds before their sum leaves. See
journal/streaming-gradients.md and journal/sharded-memory.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from samestep.core.entries import Machine, Placement, Sharding, Stock
from samestep.core.reduce import arithmetic
from samestep.core.shards.placement import holders

_USABLE = 5 / 6  # The rest is for the libraries, the activations and a tensor's own gradient.
_SLACK = 1 / 20  # Of what is usable and not needed, so much is left alone all the same.
_BATCHES = 3  # One that is being written, its copy in an upload, and one behind a disk that hangs.
_DTYPES = list(arithmetic.DTYPES.values())


class Sizes(NamedTuple):
    """The bytes that some pieces take."""

    leaf: int  # As one slot's gradient, and likewise as weights or as their sum.
    node: int  # As a partial sum.

    @staticmethod
    def of(sharding: Sharding, pieces: Iterable[int] | None = None) -> "Sizes":
        leaf = node = 0
        for piece in range(len(sharding.lengths)) if pieces is None else pieces:
            length, dtype = sharding.lengths[piece], _DTYPES[sharding.dtypes[piece]]
            leaf += length * dtype.itemsize
            node += length * arithmetic.partial_dtype(dtype).itemsize
        return Sizes(leaf, leaf if sharding.rounds else node)

    def stack(self, slots: int) -> int:
        """The most that a worker holds while it adds up the first `slots` of a subtree."""
        if self.node == self.leaf:
            return self.leaf * _log(slots + 1)
        return self.leaf + self.node * _log(slots // 2 + 1)


class Load(NamedTuple):
    """The largest parts of all the pieces that any one machine has, and that any one owns."""

    held: float
    owned: float

    @staticmethod
    def of(
        lengths: Sequence[int],
        placement: Placement,
        machines: Sequence[Machine],
        stock: Iterable[Stock],
    ) -> "Load":
        """`machines` are by place. They keep their `stock` until the commit, wherever it goes."""
        held, owned = defaultdict[Machine, set[int]](set), Counter[int]()
        for piece, places in enumerate(holders(placement)):
            owned[places[0]] += lengths[piece]
            for place in places:
                held[machines[place]].add(piece)
        for each in stock:
            if each.machine in machines:
                held[each.machine].update(each.pieces)
        most = max(sum(lengths[piece] for piece in pieces) for pieces in held.values())
        return Load(most / sum(lengths), max(owned.values()) / sum(lengths))


def least_batch(memory: int) -> int:
    """See `Budget.batch`."""
    return memory // 128


@dataclass(frozen=True)
class Budget:
    """For each of `machines` that have so many `workers`. Sizes are in bytes."""

    memory: int
    weights: int  # Of one worker.
    state: int  # Of all the pieces.
    gradient: Sizes
    copies: int
    slots: int
    machines: int
    workers: int
    load: Load | None = None  # Otherwise the shares are even.

    def share(self, size: int) -> int:
        """What a machine has of something that lies with the holders."""
        return size * min(self.copies, self.machines) // self.machines

    def sending(self, width: int) -> int:
        """For the subtrees that its workers are adding up."""
        most = -(-self.slots // self.machines)
        workers = min(self.workers, most)
        return workers * self.gradient.stack(max(min(width, most) // workers, 1))

    def owning(self, width: int) -> int:
        """For its own pieces' sums so far, if the slots come in their order."""
        width = min(width, max(self.slots // self.machines, 1))
        stack = self.gradient.node * _log(self.slots // width)
        return int(stack * self.load.owned) if self.load else stack // self.machines

    @property
    def batch(self) -> int:
        """How much of the pieces one write to a checkpoint may take. An update copies those."""
        ample = self._unfixed - 2 * self._adding(self.slots)
        return max(least_batch(self.memory), ample // _BATCHES)

    @property
    def width(self) -> int:
        """The widest that fits, or else the narrowest that saves any memory."""
        least, width = 1 << _log(self.workers), 1 << _log(self.slots)
        while self.sending(width) > self.sending(least) and self._adding(width) > self._free:
            width //= 2
        # Two 16-bit leaves are no more to send than their float32 sum.
        return least if width == 2 and self.gradient.node > self.gradient.leaf else width

    def rooms(self, width: int) -> tuple[int, int]:
        """`sending` and `owning`, each with half of what is left over.

        An owner's room only limits what it takes out of turn, so a fuller one gets no more.
        """
        spare = max(self._free - self._adding(width) - int(self.memory * _SLACK), 0) // 2
        return self.sending(width) + spare, replace(self, load=None).owning(width) + spare

    def _adding(self, width: int) -> int:
        return self.sending(width) + self.owning(width)

    @property
    def _unfixed(self) -> int:
        """What the weights, a checkpoint's share of them, and the pieces leave."""
        pieces = int(self.state * self.load.held) if self.load else self.share(self.state)
        weights = self.weights * self.workers + self.weights // self.machines
        return int(self.memory * _USABLE) - weights - pieces

    @property
    def _free(self) -> int:
        return self._unfixed - _BATCHES * self.batch


def _log(number: int) -> int:
    return max(number.bit_length() - 1, 0)
