"""Whether a sharded job fits its machines, where Linux would kill it without saying why.

It counts only what every step needs at once, so a job that passes may still need more.
"""

from typing import NamedTuple

from samestep.core.entries import Footprint
from samestep.core.reduce import tree
from samestep.core.shards.budget import Budget, Sizes
from samestep.core.shards.mending import FULLEST


class Crew(NamedTuple):
    """The job's size."""

    world_size: int
    machines: int
    slots: int
    balance: bool

    @property
    def workers(self) -> int:
        return max(self.world_size // self.machines, 1)


def shortfall(footprint: Footprint, copies: int, crew: Crew, memory: int) -> str:
    """What a machine with this much memory lacks, to follow "has". Empty if the job fits."""
    weights, gradient = footprint.weights, Sizes(footprint.gradient, footprint.partial_sum)
    shape = copies, crew.slots, crew.machines, crew.workers
    budget = Budget(memory, weights, footprint.state, gradient, *shape)

    def held(size: int) -> int:
        return min(int(FULLEST * budget.share(size)), size)

    runs = (tree.cut(crew.slots, crew.world_size, rank) for rank in range(crew.world_size))
    subtrees = (b - a for run in runs for a, b in tree.cover(run.start, run.stop, crew.slots))
    width = 1 if crew.balance else max(subtrees) * crew.workers
    share, ending = held(footprint.state), gradient.leaf + held(gradient.leaf)
    adding = budget.sending(width) + budget.owning(width)
    private = weights * crew.workers
    if (needed := private + share + max(adding, ending)) <= memory:
        return ""
    remedies = ["more machines", "fewer `copies`"] * (private + gradient.leaf < memory)
    if adding > ending:
        remedies += ["`balance`"] * (budget.sending(width) > budget.sending(1))
        remedies += ["`round_sums`"] * (gradient.node > gradient.leaf)
    remedies += ["fewer workers"] * (crew.workers > 1)
    return (
        f"{_shown(memory)} of memory, and the job needs at least {_shown(needed)}: "
        f"{_shown(private)} for the weights, {_shown(share)} for "
        f"{min(copies, crew.machines)}/{crew.machines} of the sharded state, and first "
        f"{_shown(adding)} for partial sums, then {_shown(ending)} for the sums and the new "
        f"weights. Use {', '.join([*remedies, 'or '] if remedies else [])}machines with more memory"
    )


def _shown(size: int) -> str:
    return f"{size / 2**30:.1f} GiB" if size >= 2**30 else f"{size / 2**20:.1f} MiB"
