"""What a machine's memory allows in a sharded step. No result depends on it.

A subtree of many slots is one vector to send, but needs a stack of vectors while it is added up.
So the memory sets the *width*, the most slots that a machine adds before their sum leaves. See
journal/one-budget.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import NamedTuple

from samestep.core.blocks import BLOCK_BYTES
from samestep.core.entries import Budget, Footprint, Machine, Placement, Sharding, Stock
from samestep.core.reduce import arithmetic, tree
from samestep.core.shards.mending import FULLEST
from samestep.core.shards.placement import holders

# Parts of a machine's memory.
_PROGRAM = 1 / 9  # For the libraries and the activations.
_KEPT = 1 / 18  # For the stretches that autograd's gradients come from.
_SLACK = 1 / 20  # Of what is not needed, so much is left alone all the same.
_LEAST_BATCH = 1 / 128

_BATCHES = 3  # One that is being written, its copy in an upload, and one behind a disk that hangs.
_LENT_BYTES = 8 * BLOCK_BYTES  # What a donor has read for newcomers, and not yet sent.
_BUFFER_BYTES = 128 << 20  # The data threads' coded copies of what is in flight, both ways.
_SMALL = 16  # With a small model, those two are no more than this part of its weights.
_AMPLE = 1 << 60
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


class Crew(NamedTuple):
    """The job's size."""

    world_size: int
    machines: int
    slots: int
    balance: bool

    @property
    def workers(self) -> int:
        return max(self.world_size // self.machines, 1)


@lru_cache(maxsize=8)
def plan(
    sharding: Sharding,
    footprint: Footprint | None,
    placement: Placement,
    stock: tuple[Stock, ...],
    machines: tuple[Machine, ...],
    slots: int,
    *,
    balance: bool,
) -> Budget:
    """One budget for all `machines`: it suits the smallest, were that also the fullest.

    It leaves room for every weight to be trained, since a program may thaw one at any step.
    """
    memory, sizes = least_memory(machines), Sizes.of(sharding)
    state, workers = footprint.thawed if footprint else 0, max(x.workers for x in machines)
    load = Load.of(sharding.lengths, placement, machines, stock)
    shape = sharding.copies, max(slots, 1), len(machines), workers
    costs = _Costs(memory, sizes.leaf, state, sizes, *shape, load)
    # Without `balance` each rank adds up its whole run of slots, whatever that takes.
    width = costs.width if balance else costs.slots
    rest = costs.errands, kept(memory, workers), costs.batch, costs.keeping
    return Budget(width, *costs.rooms(width), *rest)


def least_memory(machines: Iterable[Machine]) -> int:
    return min(each.memory or _AMPLE for each in machines)


def kept(memory: int, workers: int) -> int:
    """As in `Budget`. A worker must know it before the first step, and cannot change it."""
    return int(memory * _KEPT) // workers


def for_followers(machines: Iterable[Machine]) -> int:
    """A machine may keep twice this, and a snapshot, out of the memory that is left alone."""
    return int(least_memory(machines) * _SLACK / 2.5)


def least_batch(memory: int) -> int:
    """As in `Budget`."""
    return int(memory * _LEAST_BATCH)


def shortfall(footprint: Footprint, copies: int, crew: Crew, memory: int) -> str:
    """What a machine with this much memory lacks, to follow "has". Empty if the job may fit.

    Linux would kill the job without saying why. This counts only what every step needs at once.
    """
    weights, gradient = footprint.weights, Sizes(footprint.gradient, footprint.partial_sum)
    shape = copies, crew.slots, crew.machines, crew.workers
    costs = _Costs(memory, weights, footprint.state, gradient, *shape)

    def held(size: int) -> int:
        return min(int(FULLEST * costs.share(size)), size)

    runs = (tree.cut(crew.slots, crew.world_size, rank) for rank in range(crew.world_size))
    subtrees = (b - a for run in runs for a, b in tree.cover(run.start, run.stop, crew.slots))
    width = 1 if crew.balance else max(subtrees) * crew.workers
    share, ending = held(footprint.state), gradient.leaf + held(gradient.leaf)
    adding, private = costs.adding(width), weights * crew.workers
    if (needed := private + share + max(adding, ending)) <= memory:
        return ""
    remedies = ["more machines", "fewer `copies`"] * (private + gradient.leaf < memory)
    if adding > ending:
        remedies += ["`balance`"] * (costs.sending(width) > costs.sending(1))
        remedies += ["`round_sums`"] * (gradient.node > gradient.leaf)
    remedies += ["fewer workers"] * (crew.workers > 1)
    return (
        f"{_shown(memory)} of memory, and the job needs at least {_shown(needed)}: "
        f"{_shown(private)} for the weights, {_shown(share)} for "
        f"{min(copies, crew.machines)}/{crew.machines} of the sharded state, and first "
        f"{_shown(adding)} for partial sums, then {_shown(ending)} for the sums and the new "
        f"weights. Use {', '.join([*remedies, 'or '] if remedies else [])}machines with more memory"
    )


@dataclass(frozen=True)
class _Costs:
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
        if self.load:
            return int(size * self.load.held)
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

    def adding(self, width: int) -> int:
        return self.sending(width) + self.owning(width)

    @property
    def keeping(self) -> int:
        """Nothing, unless the subtrees of a whole step fit, and take no room from the width."""
        each, node = -(-self.slots // (self.machines * self.workers)), self.gradient.node
        usual = (self.workers * each.bit_count() + 1) * node
        most = usual + 2 * self.workers * each * node  # Twice its slots, each by itself.
        room = self._ample - _BATCHES * least_batch(self.memory) - int(self.memory * _SLACK)
        return min(room // 2, most) if room // 2 >= usual else 0

    @property
    def batch(self) -> int:
        return max(least_batch(self.memory), (self._ample - self._for_keeping) // _BATCHES)

    @property
    def errands(self) -> int:
        return self._lent + _BATCHES * self.batch

    @property
    def width(self) -> int:
        """The widest that fits, or else the narrowest that saves any memory."""
        least, width = 1 << _log(self.workers), 1 << _log(self.slots)
        while self.sending(width) > self.sending(least) and self.adding(width) > self._free:
            width //= 2
        # Two 16-bit leaves are no more to send than their float32 sum.
        return least if width == 2 and self.gradient.node > self.gradient.leaf else width

    def rooms(self, width: int) -> tuple[int, int]:
        """`sending` and `owning`, each with half of what is left over.

        An owner's room only limits what it takes out of turn, so a fuller one gets no more.
        """
        spare = max(self._free - self.adding(width) - int(self.memory * _SLACK), 0) // 2
        return self.sending(width) + spare, replace(self, load=None).owning(width) + spare

    @property
    def _lent(self) -> int:
        """A checkpoint's share of the weights, and a donor's blocks."""
        return self.weights // self.machines + min(_LENT_BYTES, self.weights // _SMALL)

    @property
    def _unfixed(self) -> int:
        """What is left for the partial sums, and for copies of the pieces that are being saved."""
        buffers = min(_BUFFER_BYTES, self.weights // _SMALL)
        fixed = self.weights * self.workers + self.share(self.state) + self._lent + buffers
        return int(self.memory * (1 - _PROGRAM - _KEPT)) - fixed

    @property
    def _free(self) -> int:
        return self._unfixed - _BATCHES * self.batch - self._for_keeping

    @property
    def _ample(self) -> int:
        return self._unfixed - 2 * self.adding(self.slots)

    @property
    def _for_keeping(self) -> int:
        """A new attempt adds the kept subtrees up again, into new memory."""
        return self.keeping * 3 // 2


def _log(number: int) -> int:
    return max(number.bit_length() - 1, 0)


def _shown(size: int) -> str:
    return f"{size / 2**30:.1f} GiB" if size >= 2**30 else f"{size / 2**20:.1f} MiB"
