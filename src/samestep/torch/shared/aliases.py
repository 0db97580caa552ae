"""Tells whether a tensor can be moved to other memory without leaving an alias behind.

Nothing is searched for. Every view, array and export of memory that torch has allocated holds the
tensor's storage, and the storage counts its holders. Memory that torch was only lent, as by NumPy
or a mapped file, has an owner that cannot be asked. A tensor there is never moved.
"""

import sys
import weakref
from functools import cache

import torch
from torch import Tensor, UntypedStorage

_lent_by_us: weakref.WeakValueDictionary[int, UntypedStorage] = weakref.WeakValueDictionary()


def note_lent(tensor: Tensor) -> None:
    """Notes that the tensor lies in memory of samestep's, which no other storage is given."""
    _lent_by_us[tensor.data_ptr()] = tensor.untyped_storage()


def is_lent(address: int) -> bool:
    """Whether anything still holds the memory that was lent at this address."""
    return address in _lent_by_us


def is_foreign(tensor: Tensor) -> bool:
    """Whether its memory may be reached by other ways than its storage."""
    storage = tensor.untyped_storage()
    is_torchs = storage.resizable() and not storage.is_shared()
    return not is_torchs and _lent_by_us.get(storage.data_ptr()) is not storage


def is_alone(tensor: Tensor) -> bool:
    return not is_foreign(tensor) and _holders(tensor) == _holders_of_one()


def _holders(tensor: Tensor) -> tuple[int, int]:
    storage = tensor.untyped_storage()
    return torch._C._storage_Use_Count(storage._cdata), sys.getrefcount(storage)


@cache
def _holders_of_one() -> tuple[int, int]:
    return _holders(torch.empty(1, device="cpu"))
