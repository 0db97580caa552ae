"""How large a step's sums are. It only tells an odd step from a usual one, so no bit is fixed."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

_CHUNK = 1 << 16  # So many widened elements stay in the cache.


@np.errstate(all="ignore")
def rough_squares(values: NDArray[Any]) -> float:
    """The sum of their squares. It is not finite if one of them is not."""
    if values.itemsize >= 4:
        return float(values.dot(values))
    chunks = (values[at : at + _CHUNK].astype(np.float32) for at in range(0, len(values), _CHUNK))
    return sum((float(each.dot(each)) for each in chunks), 0.0)
