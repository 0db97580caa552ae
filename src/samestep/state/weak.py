"""Weak references that do not keep torch from swapping a tensor's content.

`Module.to` and `load_state_dict` may call `swap_tensors`, which refuses a tensor that has any, lest
their holder rely on its content. Ours only ask which object it is, and a swap keeps that.
"""

import weakref
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np

from samestep.state.tensors import imported_torch, is_tensor


class Reference(weakref.ref[Any]):
    __slots__ = ()


def weak(value: Any) -> Reference:
    if is_tensor(value):
        imported_torch().utils.weakref = _FOR_TORCH
    return Reference(value)


def reference(value: Any) -> Callable[[], Any]:
    """It is weak if it can be, so that what has left the state frees its memory."""
    # NumPy will not resize an array that has a weak reference.
    can_be_weak = type(value).__weakrefoffset__ and not isinstance(value, np.ndarray)
    return weak(value) if can_be_weak else lambda: value


def _others(value: Any) -> list[Any]:
    return [each for each in weakref.getweakrefs(value) if type(each) is not Reference]


_FOR_TORCH = SimpleNamespace(**vars(weakref) | {"getweakrefs": _others})
