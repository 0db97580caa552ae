"""Refuses a call of a JAX function whose trace has kept a value that has changed since.

JAX traces a function once in a process, with its globals and closures as they are then. A new
worker would trace it with later ones. So once a function can reach other values than it did, its
next call is traced again, and the two are compared. Nothing is compiled again, and no call gets
another result. See journal/bugs/jit-keeps-the-first-state.md.
"""

import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cache, partial
from inspect import unwrap
from itertools import zip_longest
from typing import Any
from weakref import WeakKeyDictionary, ref

import numpy as np

from samestep.core.errors import UsageError
from samestep.state.digest import LONGEST_PERIOD, array_digest
from samestep.state.jax import values as jax
from samestep.state.tree import CONTAINERS, raw_bytes
from samestep.worker.function_digests import Walk

_SAMPLE = 256  # Elements.


@dataclass
class _Trace:
    function: ref[Any]
    reach: list[object]  # The values that the function could reach, when it last gave this trace.
    # The places in that list whose change has made no difference. They count only now and then.
    unread: set[int] = field(default_factory=set)
    age: int = 0  # In steps.

    def changes(self, reach: list[object]) -> set[int]:
        return {at for at, (old, new) in enumerate(zip_longest(self.reach, reach)) if old != new}

    def is_in_doubt(self, reach: list[object]) -> bool:
        return not self.changes(reach) <= (self.unread if self.age < LONGEST_PERIOD else set())


_traces: WeakKeyDictionary[Any, _Trace] = WeakKeyDictionary()  # Those of the program's own code.


def trace(cached: Callable[..., Any], function: Any, /, *rest: Any, **named: Any) -> Any:
    """Stands in for JAX's cache of traces, which `jit`, `scan` and their like ask."""
    kept = cached(function, *rest, **named)
    if (now := _reach_of(function)) is None:
        return kept
    known = _traces.setdefault(kept[0], _Trace(ref(function), now))
    if known.is_in_doubt(now):
        fresh = cached(partial(function), *rest, **named)
        if list(_contents(fresh[0])) != list(_contents(kept[0])):
            name = getattr(unwrap(function), "__name__", type(function).__name__)
            raise UsageError(
                f"JAX traced {name!r} with a global or a closure that has changed since. It keeps "
                "the old value, which a new worker would not have. Pass the value as an argument"
            )
        now = _reach_of(function) or now  # Tracing may count its calls.
        _traces[kept[0]] = _Trace(known.function, now, known.changes(now))
    return kept


def review() -> None:
    """Call before each step. If any trace is in doubt, each function's next call asks `trace`."""
    reach_of, is_in_doubt = cache(_reach_of), False
    for each in _traces.copy().values():
        each.age += 1
        is_in_doubt |= each.is_in_doubt(reach_of(each.function()) or each.reach)
    if is_in_doubt:
        pjit = sys.modules["jax._src.pjit"]
        pjit._infer_params_cached.cache_clear()
        pjit._cpp_pjit_cache_fun_only.clear_all()


def _reach_of(function: Any) -> list[object] | None:
    """None if it reaches none of the program's code."""
    walk = _TreeWalk()
    walk.names.add("__wrapped__")
    walk.visit(function, 0)
    return walk.found if walk.spelled or walk.variables else None


class _TreeWalk(Walk):
    def _inside(self, value: Any) -> Iterator[Any]:
        if jax.is_array(value):
            is_plain = isinstance(value.dtype, np.dtype) and not value.is_deleted()
            yield hash((id(value), is_plain and np.asarray(value).flat[:_SAMPLE].tobytes()))
        elif jax.nnx_of(value):
            yield from (array for _, arrays in jax.nnx_arrays(value) for array in arrays)
        else:
            yield from super()._inside(value)
            if type(value) not in CONTAINERS and value is not None and jax.is_node(value):
                yield from (child for _, child in jax.opened(value)[1])


def _contents(closed: Any) -> Iterator[object]:
    """A trace's operations and constants. Its text would cut arrays short, and show addresses."""
    jaxpr = getattr(closed, "jaxpr", closed)
    yield from map(_constant, getattr(closed, "consts", ()))
    operands = [*jaxpr.invars, *jaxpr.outvars]
    for equation in jaxpr.eqns:
        yield equation.primitive.name
        operands += [*equation.invars, *equation.outvars]
        for _, setting in sorted(equation.params.items()):
            for each in setting if isinstance(setting, tuple) else [setting]:
                if hasattr(each, "eqns"):
                    yield from _contents(each)
                elif isinstance(each, int | float):
                    yield repr(each)
    numbers: dict[int, int] = {}
    for each in operands:
        is_literal = hasattr(each, "val")
        yield _constant(each.val) if is_literal else numbers.setdefault(id(each), len(numbers))


def _constant(value: Any) -> object:
    """A value of an enclosing trace, or a mutable reference, counts by its class alone."""
    if jax.is_array(value) and not value.is_deleted():
        value = jax.elements_of(value, "a constant of a traced function")[0]
    if not isinstance(value, np.ndarray | np.generic | int | float | complex):
        return type(value)
    return array_digest(raw_bytes(np.asarray(value)))
