import numpy as np
from numpy.typing import NDArray

def permute(
    values: NDArray[np.int64],
    tweaks: NDArray[np.int64],
    size: int,
    rows: int,
    key: int,
    rounds: int,
    inverse: bool,
    /,
) -> None: ...
