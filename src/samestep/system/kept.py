"""Lets large tensors that come and go use the same pages again. See `_kept.c`.

It does nothing in a process that lacks that library, or has another allocator in front of it.
"""

import ctypes
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

import numpy as np
from numpy.typing import NDArray

from samestep.system.preloads import path_of

_process = ctypes.CDLL(None)  # Its functions are those of whichever allocator comes first.


@contextmanager
def kept_pages(size: int) -> Iterator[None]:
    """This thread's large blocks come from one stretch. The process's first call sets its size."""
    library = _library()
    library.samestep_keep(ctypes.c_size_t(size))
    was_on = library.samestep_serve(True)
    try:
        yield
    finally:
        library.samestep_serve(was_on)


def serve_thread() -> None:
    """This thread's large blocks come from the stretch from now on, if there is one."""
    _library().samestep_serve(True)


def empty(size: int, alignment: int) -> NDArray[np.uint8]:
    """Bytes that are allocated as a tensor's are. NumPy's own never come from the stretch."""
    block = ctypes.c_void_p()
    if _process.posix_memalign(ctypes.byref(block), *map(ctypes.c_size_t, (alignment, size or 1))):
        raise MemoryError(f"cannot allocate {size} bytes")
    memory = (ctypes.c_uint8 * size).from_address(block.value or 0)
    weakref.finalize(memory, _process.free, block).atexit = False
    return np.frombuffer(memoryview(memory), np.uint8)


@cache
def _library() -> ctypes.CDLL:
    library = ctypes.CDLL(path_of("_kept"))
    library.samestep_serve.restype = ctypes.c_bool
    return library
