"""Finds the carried arrays and tensors that lie in the memory of another one."""

from collections.abc import Iterable
from typing import Any

from numpy.lib.array_utils import byte_bounds

Hosts = dict[int, tuple[Any, Any]]  # By a view's id: its host, and itself, so no id is reused.


def hosts_among(copied: Iterable[tuple[Any, Any]]) -> Hosts:
    """Each value comes with an array on its memory.

    It goes by addresses, since a view need not name its host as its base.
    """
    spans = [
        (*byte_bounds(array), array.flags.forc, value)
        for value, array in copied
        if array.size and not array.dtype.hasobject
    ]
    found: Hosts = {}
    host, end = None, 0
    for _, high, is_one_piece, value in sorted(spans, key=lambda x: (x[0], -x[1], not x[2])):
        if high <= end and value is not host:
            found[id(value)] = host, value
        elif is_one_piece:
            host, end = value, high
    return found
