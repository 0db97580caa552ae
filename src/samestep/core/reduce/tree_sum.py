"""An evaluation's sums, and adding them up by the sum tree in whatever order they arrive."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Record
from samestep.core.errors import UsageError
from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce.spec import TensorKind, describe_kind
from samestep.core.reduce.tree import Span


class Value(Record, frozen=True):
    """One key's sum. The ledger stores it, so never reorder or remove a field."""

    dtype: str  # As the function returned it. `data` has the partial dtype.
    shape: tuple[int, ...]
    tensor: TensorKind
    data: bytes

    @property
    def array(self) -> NDArray[Any]:
        dtype = arithmetic.partial_dtype(arithmetic.DTYPES[self.dtype])
        return np.frombuffer(self.data, dtype)


Sums = dict[str, Value]


class TreeSum:
    """Adds two subtrees as soon as both are there, so leaves may come in any order."""

    def __init__(self, leaves: int) -> None:
        self.total: Sums | None = None  # None until every leaf has been added.
        self._leaves = leaves
        self._waiting: dict[Span, Sums] = {}

    def add(self, leaf: int, sums: Sums) -> None:
        """Call once for each leaf. Raises `UsageError` if its sums do not fit the others."""
        span, siblings = tree.merge_siblings((leaf, leaf + 1), self._waiting, self._leaves)
        for (start, _), other in siblings:
            sums = _added(other, sums) if start < leaf else _added(sums, other)
        if span == (0, self._leaves):
            self.total = sums
        else:
            self._waiting[span] = sums


def _added(left: Sums, right: Sums) -> Sums:
    sums = {}
    for key in sorted(left.keys() | right.keys()):
        kinds = _kind(left.get(key)), _kind(right.get(key))
        if kinds[0] != kinds[1]:
            raise UsageError(
                f"key {key!r} of the evaluation is {kinds[0]} in one part and {kinds[1]} in "
                "another. Return the same keys, dtypes and shapes from every part"
            )
        one, out = left[key], np.empty_like(left[key].array)
        arithmetic.fold(out, (one.array, right[key].array), b"\0\1", "sum")
        sums[key] = Value(one.dtype, one.shape, one.tensor, out.tobytes())
    return sums


def _kind(value: Value | None) -> str:
    if value is None:
        return "absent"
    kind = f" ({describe_kind(value.tensor)})" if value.tensor else ""
    return f"{value.dtype}{list(value.shape)}{kind}"
