"""Measures what a sharded job needs, and refuses one that cannot fit this machine."""

from samestep.core.entries import Footprint
from samestep.core.errors import UsageError
from samestep.core.shards.budget import Crew, Sizes, shortfall
from samestep.system.memory_limit import memory_limit
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.weights import Weights

_AMPLE = 32  # With so many times the weights, the state is not worth measuring.


def require_room(weights: Weights, holder: Holder, crew: Crew) -> Footprint | None:
    """Returns what the job needs, unless nothing depends on that."""
    sharding, limit = weights.specs.sharding, memory_limit()
    sizes = Sizes.of(sharding)
    if sizes.leaf * _AMPLE * crew.workers < limit and not crew.balance:
        return None
    states, frozen = _state_bytes(weights, holder), weights.frozen
    trained = {at for at, x in enumerate(weights.pieces) if any(y.tensor not in frozen for y in x)}
    state = sum(states[at] for at in trained)
    footprint = Footprint(sizes.leaf, state, *Sizes.of(sharding, trained), sum(states))
    if lack := shortfall(footprint, sharding.copies, crew, limit):
        raise UsageError(f"this machine has {lack}")
    return footprint


def _state_bytes(weights: Weights, holder: Holder) -> list[int]:
    """For each piece. The first of each kind stands for all of that kind."""
    samples, found = dict[object, float](), []
    for index, (piece, length) in enumerate(zip(weights.pieces, weights.lengths, strict=True)):
        tensor = weights.tensors[piece[0].tensor]
        if (kind := (tensor.dtype, tensor.shape, tensor.whole)) not in samples:
            samples[kind] = holder.size_of(index) / length
        found.append(round(samples[kind] * length))
    return found
