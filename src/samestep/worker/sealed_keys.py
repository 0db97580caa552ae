"""Stored sums may come from a stranger's ledger, which must choose no text for the program.

So their keys bear a seal, as one more sum. Where that does not fit, the function itself vouches.
"""

from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.system import seals


class SealedKeys:
    """Of one call of `job.evaluate`."""

    def __init__(self) -> None:
        self._own: list[str] | None = None

    def share(self, slot: int, returned: Iterable[str]) -> NDArray[np.int64]:
        """What a part adds to the seal. The first gives it all."""
        self._own = sorted(returned)
        seal = seals.BLANK if slot else seals.sealed(_spelled(self._own) + seals.BLANK)
        return np.frombuffer(seal[-len(seals.BLANK) :], np.int64)

    def check(self, keys: list[str], seal: bytes, run_a_part: Callable[[], object]) -> None:
        if keys == self._own:
            return
        if len(seal) == len(seals.BLANK) and seals.is_trusted(_spelled(keys) + seal):
            return
        if self._own is None:
            run_a_part()
        if others := sorted(set(keys).difference(self._own or ())):
            raise UsageError(
                f"the ledger has an evaluation with the key {others[0]!r}, which your function "
                "does not return. If the job is yours, give --trust"
            )


def _spelled(keys: list[str]) -> bytes:
    return f"keys {keys!a}".encode()
