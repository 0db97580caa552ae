"""The norm of a sharded sum. Its order is fixed, so the machines cannot change a bit of it.

All of it is in float64. A piece's squares are dealt in turn to 16,384 lanes, and each lane adds its
own in order. The sum tree adds the lanes, and then the pieces.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

LANES = 1 << 14


@np.errstate(all="ignore")
def sum_of_squares(values: NDArray[Any]) -> float:
    lanes = np.zeros(min(len(values), LANES))
    for start in range(0, len(values), LANES):
        row = values[start : start + LANES].astype(np.float64)
        lanes[: len(row)] += np.square(row, out=row)
    return _tree_sum(lanes)


@np.errstate(all="ignore")
def norm(squares: NDArray[np.float64]) -> float:
    """`squares` has each piece's `sum_of_squares`, which is 0 for one with no gradient."""
    total = _tree_sum(squares)
    return math.nan if math.isnan(total) else math.sqrt(total)


def _tree_sum(values: NDArray[np.float64]) -> float:
    while len(values) > 1:
        paired = len(values) & ~1
        values = np.append(values[0:paired:2] + values[1:paired:2], values[paired:])
    return float(values.sum())
