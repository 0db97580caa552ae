"""Finds the tensors whose memory the program can also reach by another tensor or an array.

Such a tensor cannot be moved to other memory, since its alias would stay behind.
"""

import gc
import sys
import traceback
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from torch import Tensor


class Aliases:
    """A list of every live tensor's addresses. It takes some milliseconds to make."""

    def __init__(self, *, with_arrays: bool) -> None:
        """Pass `with_arrays` to list NumPy arrays too, which takes longer.

        That is needed only if a tensor may have been made from an array. An array that was made
        from a tensor keeps a tensor alive, and so is found anyway.
        """
        everything = gc.get_objects()
        kinds = {kind for kind in set(map(type, everything)) if issubclass(kind, Tensor)}
        spans = []
        for tensor in [each for each in everything if type(each) in kinds]:
            with suppress(RuntimeError):  # It is sparse, or has no memory of its own.
                spans.append((id(tensor), *_bounds(tensor)))
        if with_arrays:
            spans += [(id(each), *byte_bounds(each)) for each in _arrays(everything) if each.size]
        self._ids, self._lows, self._highs = np.array(spans, np.uint64).reshape(-1, 3).T

    def reach(self, low: int, high: int) -> set[int]:
        """The ids of the tensors and arrays that overlap this range of addresses."""
        return set(self._ids[(self._lows < high) & (self._highs > low)].tolist())

    def has_alias(self, tensor: Any) -> bool:
        """Whether anything else overlaps the tensor. In shared memory, that is assumed."""
        return tensor.is_shared() or not self.reach(*_bounds(tensor)) <= {id(tensor)}


def _bounds(tensor: Tensor) -> tuple[int, int]:
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    length = 1 + sum((size - 1) * stride for size, stride in steps) if tensor.numel() else 0
    return tensor.data_ptr(), tensor.data_ptr() + length * tensor.itemsize


def _arrays(tracked: list[Any]) -> Iterator[Any]:
    """Finds the live NumPy arrays, starting from the objects that the garbage collector tracks.

    It does not track arrays, nor dicts and tuples that hold only untracked values, so this follows
    references to those. It also searches the variables of the running functions.
    """
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))]
    names = [each for frame in frames for each in (frame.f_locals, frame.f_globals)]
    level = gc.get_referents(*tracked, *names)
    while level:
        yield from (each for each in level if type(each) in (np.ndarray, np.memmap))
        unlisted = [x for x in level if type(x) in (dict, tuple) and not gc.is_tracked(x)]
        level = gc.get_referents(*unlisted)
