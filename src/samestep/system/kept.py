"""Lets large tensors that come and go use the same pages again. See `_kept.c`.

It does nothing in a process that lacks that library, or has another allocator in front of it.
"""

import ctypes
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

from samestep.system.preloads import path_of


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


@cache
def _library() -> ctypes.CDLL:
    library = ctypes.CDLL(path_of("_kept"))
    library.samestep_serve.restype = ctypes.c_bool
    return library
