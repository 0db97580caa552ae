import numpy as np
from numpy.typing import NDArray

def scale(
    out: NDArray[np.float32],
    source: NDArray[np.float32],
    factor: float,
    addends: tuple[NDArray[np.float32], ...],
    /,
) -> None:
    """Writes `source * factor`, plus each addend in turn. `out` may be one of the addends."""
