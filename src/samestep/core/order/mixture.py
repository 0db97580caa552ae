"""Which source each place of a mixture draws from: a pure function of the place.

The sources are split into two halves, and the first half gets `floor(p * its share)` of the
first `p` places. Each half splits its own places the same way. So a source's draws are
numbered 0, 1, 2, ... in the order that they come, and after any number of places every source
is within `ceil(log2(sources))` draws of its exact share.
"""

from collections.abc import Iterator, Sequence
from fractions import Fraction
from math import lcm

import numpy as np

from samestep.core.order.shuffle import Ids

RESOLUTION = 2**30
"""Shares are whole multiples of one over this, which keeps products within 64 bits."""


class Interleave:
    def __init__(self, weights: Sequence[float]) -> None:
        exact = [Fraction(str(weight)) for weight in weights]  # 0.1 means a tenth.
        scale = RESOLUTION / sum(exact)
        if scale >= (denominator := lcm(*(weight.denominator for weight in exact))):
            scale = Fraction(denominator)  # Weights such as 0.7 and 0.3 need no rounding.
        self._weights = [max(1, round(weight * scale)) for weight in exact]

    def split(self, places: Ids) -> Iterator[tuple[int, Ids, Ids]]:
        """For each source: its number, the indices of its places, and its draws at them."""
        todo = [(0, len(self._weights), np.arange(len(places)), places)]
        while todo:
            low, high, indices, places = todo.pop()
            if high - low == 1:
                yield low, indices, places
            elif len(places):
                middle, share, total = self._halves(low, high)
                earlier, carry = share_of(places, share, total)
                first = carry + share >= total
                todo.append((low, middle, indices[first], earlier[first]))
                todo.append((middle, high, indices[~first], (places - earlier)[~first]))

    def draws_before(self, source: int, places: Ids) -> Ids:
        """How many of the places before each of `places` belong to `source`."""
        low, high = 0, len(self._weights)
        while high - low > 1:
            middle, share, total = self._halves(low, high)
            earlier, _ = share_of(places, share, total)
            if source < middle:
                high, places = middle, earlier
            else:
                low, places = middle, places - earlier
        return places

    def _halves(self, low: int, high: int) -> tuple[int, int, int]:
        middle = (low + high) // 2
        return middle, sum(self._weights[low:middle]), sum(self._weights[low:high])


def share_of(places: Ids, share: int | Ids, total: int | Ids) -> tuple[Ids, Ids]:
    """`divmod(places * share, total)`, with no product that needs more than 64 bits."""
    periods, rest = np.divmod(places, total)
    whole, carry = np.divmod(rest * share, total)
    whole += periods * share
    return whole, carry
