"""Keeps the garbage collector away from code that makes many objects, and no garbage."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def lasting() -> Iterator[None]:
    """For code whose objects last as long as the process. They are frozen when it ends.

    Collections take a fifth of PyTorch's import, and find almost nothing. In a fork, the first
    would also write to every object, and so copy its page. See journal/ci-side-by-side.md.
    """
    with paused():
        try:
            yield
        finally:
            gc.freeze()


@contextmanager
def paused() -> Iterator[None]:
    """For a walk whose objects die when it ends. See journal/many-arrays.md."""
    collects = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if collects:
            gc.enable()
