"""Keeps the garbage collector away from what a process imports as it starts."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def lasting() -> Iterator[None]:
    """For code whose objects last as long as the process. They are frozen when it ends.

    Collections take a fifth of PyTorch's import, and find almost nothing. In a fork, the first
    would also write to every object, and so copy its page. See journal/ci-side-by-side.md.
    """
    collects = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        if collects:
            gc.enable()
