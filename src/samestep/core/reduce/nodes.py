"""A subtree's value, and the addition of two. Workers and agents both use it."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import arithmetic
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span
from samestep.core.shards.specs import zeros

_ADD_TWO = bytes([0, 1])


class Node(NamedTuple):
    span: Span
    values: NDArray[Any]  # Empty if all its leaves are zeros.
    memory: Bytes | None  # None while the values are the program's, which it may yet change.
    scratch: bool  # Whether it may be overwritten.


def added(
    one: Node, other: Node, spec: Spec, allocate: Callable[[int], Bytes], *, rounds: bool = False
) -> Node:
    """The parent of two siblings. With `rounds`, it has the leaves' dtype."""
    left, right = (one, other) if one.span < other.span else (other, one)
    span, size = (left.span[0], right.span[1]), max(left.values.size, right.values.size)
    if not size:
        return left._replace(span=span)
    dtype = arithmetic.DTYPES[spec.dtype]
    dtype = dtype if rounds else arithmetic.partial_dtype(dtype)
    left, right = (
        x if x.values.size else x._replace(values=zeros(size * dtype.itemsize).view(dtype))
        for x in (left, right)
    )
    reusable = (each for each in (left, right) if each.scratch and each.values.dtype == dtype)
    memory = next((each.memory for each in reusable), None)
    if memory is None:
        memory = allocate(size * dtype.itemsize)
    values, inputs = memory.view(dtype), (np.ravel(left.values), np.ravel(right.values))
    arithmetic.fold(values, inputs, _ADD_TWO, spec.op, leaves=int(rounds))
    return Node(span, values, memory, True)
