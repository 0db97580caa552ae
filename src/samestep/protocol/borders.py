"""Finds the borders of zones that nobody has named, from the delays on the machines' connections.

A connection that crosses a full link waits in its queue, and one that goes far takes long anyway.
So a border is a place in the view across which nearly all connections are far slower than those
between neighbours. It is only a guess, which the search for a schedule then puts to a trial. See
journal/slots-and-zones.md.

A machine tells the leader one byte for each place: the delay's logarithm, or 0 if it knows none.
"""

from collections.abc import Mapping, Sequence
from math import log2

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import View

_DOUBLE = 8  # So much is added to a byte when its delay doubles.
_NO_DELAY_S = 0.001  # Less than this may be the time that a thread takes to wake.
_NEAR_WEIGHT = 3  # So many slow connections across a place outweigh one that is fast.
_SMALLEST_ZONE = 2  # All the connections of one slow machine are slow too.


def coded(delays: Mapping[int, float], view: View | None) -> bytes:
    if not delays or view is None:
        return b""
    return bytes(_byte(delays.get(machine.id, 0)) for machine in view.machines)


def find(rows: Sequence[bytes]) -> tuple[int, ...]:
    """The places at which a zone seems to begin, given each place's `coded` delays."""
    count = len(rows)
    table = np.frombuffer(b"".join(row.ljust(count, b"\0") for row in rows), np.uint8)
    table = table.reshape(count, count)
    neighbours = np.concatenate([table.diagonal(1), table.diagonal(-1)])
    if not neighbours.any():
        return ()
    senders, receivers = table.nonzero()
    slow = table[senders, receivers] > np.median(neighbours[neighbours > 0]) + _DOUBLE
    ends = np.minimum(senders, receivers), np.maximum(senders, receivers)
    return tuple(_borders(0, count, *ends, np.where(slow, 1, -_NEAR_WEIGHT)))


def _byte(delay_s: float) -> int:
    return min(1 + round(_DOUBLE * log2(max(delay_s / _NO_DELAY_S, 1))), 255) if delay_s else 0


def _borders(
    start: int, stop: int, low: NDArray[np.intp], high: NDArray[np.intp], votes: NDArray[np.intp]
) -> list[int]:
    """Each connection between the places `low` and `high` votes on every border that it crosses."""
    inside = (start <= low) & (high < stop)
    low, high, votes = low[inside], high[inside], votes[inside]
    tally = np.cumsum(
        np.bincount(low + 1, votes, stop + 1) - np.bincount(high + 1, votes, stop + 1)
    )
    places = range(start + _SMALLEST_ZONE, stop - _SMALLEST_ZONE + 1)
    best = max(places, key=tally.__getitem__, default=None)
    if best is None or tally[best] <= 0:
        return []
    return [*_borders(start, best, low, high, votes), best, *_borders(best, stop, low, high, votes)]
