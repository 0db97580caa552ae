"""Keeps libraries that work for samestep from drawing the program's random numbers.

A store's client calls `random.random()` for its back-off, on any thread and at any time, so saving
and restoring the global generator would not do. See journal/bugs/store-retry-draws-random.md.
"""

import random
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from types import ModuleType
from typing import Any

_is_ours = ContextVar("samestep draws", default=False)
_programs, _ours = vars(random)["_inst"], random.Random()


class _RandomModule(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        found = ModuleType.__getattribute__(self, name)
        if _is_ours.get() and getattr(found, "__self__", None) is _programs:
            return getattr(_ours, name)
        return found

    def __reduce__(self) -> tuple[Any, ...]:
        """cloudpickle and dill know a module by its exact type."""
        return __import__, ("random",)


@contextmanager
def own_draws() -> Iterator[None]:
    """In this code, and in the asyncio tasks that it starts, `random` has another generator."""
    random.__class__ = _RandomModule
    token = _is_ours.set(True)
    try:
        yield
    finally:
        _is_ours.reset(token)
