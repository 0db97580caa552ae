"""Refuses a sharded job that cannot fit its machine, which Linux would kill without saying why.

It counts only what every step needs at once, so a job that passes may still need more.
"""

from typing import NamedTuple

from samestep.core.errors import UsageError
from samestep.core.reduce import tree
from samestep.core.shards.budget import Budget, Sizes
from samestep.system.memory_limit import memory_limit
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.weights import Weights

_AMPLE = 32  # With so many times the weights, the state is not worth measuring.


class Crew(NamedTuple):
    """The job's size, as a worker is admitted."""

    world_size: int
    machines: int
    slots: int
    balance: bool


def require_room(weights: Weights, holder: Holder, crew: Crew) -> int:
    """Returns the bytes of the state with nothing frozen, or 0 if nothing depends on them."""
    sharding, limit = weights.specs.sharding, memory_limit()
    sizes, workers = Sizes.of(sharding), max(crew.world_size // crew.machines, 1)
    if sizes.leaf * _AMPLE * workers < limit and not crew.balance:
        return 0
    states, frozen = _state_bytes(weights, holder), weights.frozen
    trained = {at for at, x in enumerate(weights.pieces) if any(y.tensor not in frozen for y in x)}
    state, gradient = sum(states[at] for at in trained), Sizes.of(sharding, trained)
    shape = sharding.copies, crew.slots, crew.machines, workers
    budget = Budget(limit, sizes.leaf, state, gradient, *shape)
    runs = (tree.cut(crew.slots, crew.world_size, rank) for rank in range(crew.world_size))
    widest = max(b - a for run in runs for a, b in tree.cover(run.start, run.stop, crew.slots))
    share = budget.share(state)
    width = 1 if crew.balance else widest * workers
    ending = gradient.leaf + budget.share(gradient.leaf)
    adding = budget.sending(width) + budget.owning(width)
    if (needed := sizes.leaf + share + max(adding, ending)) <= limit:
        return sum(states)
    remedies = ["more machines", "fewer `copies`"] * (sizes.leaf + gradient.leaf < limit)
    if adding > ending:
        remedies += ["`balance`"] * (budget.sending(width) > budget.sending(1))
        remedies += ["`round_sums`"] * (sizes.node > sizes.leaf) + ["fewer workers"] * (workers > 1)
    raise UsageError(
        f"this machine has {_shown(limit)} of memory, and the job needs at least {_shown(needed)}: "
        f"{_shown(sizes.leaf)} for the weights, {_shown(share)} for "
        f"{min(sharding.copies, crew.machines)}/{crew.machines} of the sharded state, and first "
        f"{_shown(adding)} for partial sums, then {_shown(ending)} for the sums and the new "
        f"weights. Use {', '.join([*remedies, 'or '] if remedies else [])}machines with more memory"
    )


def _state_bytes(weights: Weights, holder: Holder) -> list[int]:
    """For each piece. The first of each kind stands for all of that kind."""
    samples, found = dict[object, float](), []
    for index, (piece, length) in enumerate(zip(weights.pieces, weights.lengths, strict=True)):
        tensor = weights.tensors[piece[0].tensor]
        if (kind := (tensor.dtype, tensor.shape, tensor.whole)) not in samples:
            samples[kind] = holder.size_of(index) / length
        found.append(round(samples[kind] * length))
    return found


def _shown(size: int) -> str:
    return f"{size / 2**30:.1f} GiB" if size >= 2**30 else f"{size / 2**20:.1f} MiB"
