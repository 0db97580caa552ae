"""A device made of the CPU's memory, so that everything above `device/cuda.py` runs without a GPU.

Every tensor that torch has allocated lies on it, and any that was made from an array lies on the
host. It is as unforgiving as a GPU: its addresses cannot be read, so NumPy crashes if it touches
one, and a copy in the background is not made until it is waited for or asked about three times.
"""

import torch

from samestep.device import cuda

UNREADABLE = 1 << 55


class LateCopy:
    def __init__(self, target, source):
        target.view(-1).view(torch.uint8).fill_(0x7B)
        self._pair, self._queries = (target, source), 0

    def query(self):
        self._queries += 1
        if self._queries == 3:
            self.synchronize()
        return self._pair is None

    def synchronize(self):
        if self._pair is not None:
            self._pair[0].copy_(self._pair[1])
        self._pair = None


def holds(value):
    if isinstance(value, torch.Tensor):
        value = (value._values() if value.is_sparse else value).untyped_storage()
    return value.resizable()


def copy_in(source, _place):
    target = torch.empty_like(source)
    return target, LateCopy(target, source)


def address(storage):
    return torch._C.StorageBase.data_ptr(storage) + UNREADABLE * holds(storage)


def install(put=setattr):
    put(torch.UntypedStorage, "data_ptr", address)
    put(cuda, "PLACE", "cpu")
    put(cuda, "holds", holds)
    put(cuda, "_has_device", lambda: True)
    put(cuda, "pin", lambda *_: lambda: None)
    put(cuda, "copy_out", LateCopy)
    put(cuda, "copy_in", copy_in)
    put(cuda, "hand_over", lambda _, copied: copied.synchronize())


def place_for(device):
    """What to give torch as `device=`, for "cuda", "cpu" or "stand-in"."""
    if device == "stand-in":
        install()
    return "cuda" if device == "cuda" else "cpu"
