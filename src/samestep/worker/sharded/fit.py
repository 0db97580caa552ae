"""Refuses a sharded job that cannot fit its machine, which Linux would kill without saying why.

It counts only what every step needs at once, so a job that passes may still need more.
"""

from collections import Counter

from samestep.core.errors import UsageError
from samestep.system.memory_limit import memory_limit
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.weights import Weights

_AMPLE = 32  # With so many times the weights, the state is not worth measuring.


def require_room(weights: Weights, holder: Holder, machines: int) -> None:
    sizes = [length * x.itemsize for length, x in zip(weights.lengths, weights.dtypes, strict=True)]
    if (model := sum(sizes)) * _AMPLE < (limit := memory_limit()):
        return
    # The first piece of each kind stands for all of that kind.
    samples, stand_for = dict[object, int](), Counter[int]()
    for index, piece in enumerate(weights.pieces):
        tensor = weights.tensors[piece[0].tensor]
        stand_for[samples.setdefault((tensor.dtype, tensor.shape, tensor.whole), index)] += sizes[
            index
        ]
    state = sum(holder.size_of(index) * size // sizes[index] for index, size in stand_for.items())
    copies = min(weights.specs.sharding.copies, machines)
    share = (state + model) * copies // machines
    if 2 * model + share > limit:
        remedy = "more machines, fewer `copies`, or " if 2 * model < limit else ""
        raise UsageError(
            f"this machine has {_shown(limit)} of memory, and the job needs at least "
            f"{_shown(2 * model + share)}: {_shown(model)} for the weights, as much for a gradient "
            f"or the new weights, and {_shown(share)} for {copies}/{machines} of the sharded state "
            f"and its sums. Use {remedy}machines with more memory"
        )


def _shown(size: int) -> str:
    return f"{size / 2**30:.1f} GiB" if size >= 2**30 else f"{size / 2**20:.1f} MiB"
