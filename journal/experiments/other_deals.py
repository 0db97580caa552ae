"""Deals that lost to `core.shards.turns`. Put one in its place, and run benchmarks/large.py."""

from itertools import accumulate, pairwise

from samestep.protocol.shared_slots import _aligned


def runs(counts, width):
    """Consecutive slots, as without `balance`."""
    return [((a, b),) * (a < b) for a, b in pairwise(accumulate(counts, initial=0))]


def large_first(counts, width):
    """One aligned subtree for each binary digit of a count, as in a job that is not sharded."""
    return _aligned(((0, sum(counts)),), counts)
