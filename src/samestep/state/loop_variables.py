"""Finds the variables of the program's loop that matter, and that a restore would lose.

A restored worker proves itself by recomputing one step, but that misses a variable that acts later.
A count of bad evaluations acts many steps on, and an average of the weights only after the loop. So
the loop's source is read to find the variables that might matter, and the worker then watches which
of those really change.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.device.arrays import on_device
from samestep.state import generators
from samestep.state.digest import array_digest
from samestep.state.loop_source import MISSING, LoopSource, Path
from samestep.state.tensors import is_module
from samestep.state.tree import CONTAINERS, Flattener, array_of, is_array, is_stateful
from samestep.system.own_code import is_own_file

_SAMPLE = 1024  # The items of an array or a container that are looked at.
_MOST_NAMED = 8
_PLAIN_TYPES = frozenset([bool, int, float, str, type(None)])


class LoopVariables:
    """Watches those variables. Make it while the program's `for` waits for its first step."""

    def __init__(self, values: dict[Any, Any]) -> None:
        self._values, self._source = values, LoopSource.of_waiting_loop()
        self._unsaved: list[str] = []
        self._deciding: dict[Path, object] = {}  # Each with a sample of its first value.
        self._copies: dict[Path, object] = {}
        if (source := self._source) is None:
            return
        saved = _Saved(values, source)
        self._shapes = saved.shapes
        deciding = source.deciding(saved.has)
        self._unsaved = [f"the count in {name}()" for name in source.counters(deciding)]
        deciding.update(x for x in source.variables() if generators.kind_of(source.value(x)))
        self._deciding = {path: _sample(value) for path, value in saved.to_watch(deciding)}
        if saved.shapes:  # If the state has no arrays, no variable can hold a copy of them.
            afterwards = saved.to_watch(source.read_afterwards())
            self._copies = {path: self._model_in(value) for path, value in afterwards}

    def unsaved(self) -> tuple[str, ...]:
        """The variables that have changed, and on which training or the loop's end may depend."""
        self._unsaved += map(".".join, self._changed(self._deciding, _sample))
        return tuple(sorted(self._unsaved)[:_MOST_NAMED])

    def refuse_copy_of_model(self) -> None:
        """Raises `UsageError` if the code after the loop reads an unsaved copy of the model."""
        for path in self._changed(self._copies, self._model_in):
            raise UsageError(
                f"the loop keeps a copy of the model in `{'.'.join(path)}`, which the code after "
                "the loop reads, but a restarted worker would lose it; keep it in the job's state"
            )

    def _changed(
        self, watched: dict[Path, object], look: Callable[[Any], object]
    ) -> Iterator[Path]:
        """The watched paths that have changed and are not in the state. Each is yielded once."""
        source = self._source
        for path, first in list(watched.items()):
            if source and look(source.value(path)) != first:
                del watched[path]
                if not _Saved(self._values, source).has(path):
                    yield path

    def _model_in(self, value: Any) -> object:
        """Digests of the arrays in `value` that have the shape of one of the state's arrays."""
        found = (each for each in _arrays(value) if each.shape in self._shapes)
        return [array_digest(array) for array in found]


class _Saved:
    """Says whether a variable is part of the state, as things stand."""

    def __init__(self, values: dict[Any, Any], source: LoopSource) -> None:
        flattener, self._source = Flattener(), source
        flattener.flatten(values, "")
        self._arrays = list(flattener.arrays.values())
        self.shapes = {array.shape for array in self._arrays if array.size > 1}
        self._ids, todo = set[int](), [values]
        for value in todo:
            if type(value) in CONTAINERS and id(value) not in self._ids:
                todo += value.values() if isinstance(value, dict) else value
            if type(value) in CONTAINERS or is_stateful(value) or generators.kind_of(value):
                self._ids.add(id(value))

    def to_watch(self, paths: set[Path]) -> Iterator[tuple[Path, Any]]:
        """The paths that need watching, each with its value.

        Objects with a `state_dict` are left to `samestep.state.guard`. An array is watched even if
        it is in the state now, since its variable may later be given another array.
        """
        for path in paths:
            owners = self._owners(path)
            if owners[-1] is MISSING or any(map(is_stateful, owners)):
                continue
            if is_array(owners[-1]) or not self.has(path):
                yield path, owners[-1]

    def has(self, path: Path) -> bool:
        """Whether the path is in the state. An object that holds some of the state counts too."""
        owners = self._owners(path)
        inside = vars(owners[-1]).values() if _is_own_object(owners[-1]) else ()
        if any(id(each) in self._ids for each in (*owners, *inside)):
            return True
        return any(np.may_share_memory(a, b) for a in _arrays(owners[-1]) for b in self._arrays)

    def _owners(self, path: Path) -> list[Any]:
        return [self._source.value(path[:end]) for end in range(1, len(path) + 1)]


def _arrays(value: Any, depth: int = 3) -> Iterator[NDArray[Any]]:
    """The arrays in a value that could be a copy of a model.

    It skips a dict's items under keys that are not strings, and a list whose items all have one
    shape. Those are usually a history of results.
    """
    if type(value) in _PLAIN_TYPES:
        return
    if is_array(value):
        with suppress(UsageError):
            if not on_device(array := array_of(value, "")):
                yield array
        return
    items: list[Any] = []
    value = value.state_dict() if is_module(value) else value
    if isinstance(value, dict):
        items = [item for key, item in islice(value.items(), _SAMPLE) if isinstance(key, str)]
    elif (
        isinstance(value, list) and len({getattr(each, "shape", 0) for each in value[:_SAMPLE]}) > 1
    ):
        items = value[:_SAMPLE]
    elif _is_own_object(value):
        items = list(vars(value).values())
    for item in items if depth else ():
        yield from _arrays(item, depth - 1)


def _sample(value: Any, depth: int = 2) -> object:
    """Enough of a value to tell, almost always, that it has changed."""
    if value is None or isinstance(value, int | float | str | np.generic):
        return repr(value) if type(value) is not int else value  # NaN must equal itself.
    if is_array(value):
        return [array_digest(array.flat[:_SAMPLE]) for array in _arrays(value)]
    if generators.kind_of(value):
        return _sample(generators.get_state(value), depth=3)
    if depth and type(value) in CONTAINERS:
        items = islice(value.values() if isinstance(value, dict) else value, _SAMPLE)
        return len(value), [_sample(item, depth - 1) for item in items]
    return _sample(vars(value), depth) if depth and _is_own_object(value) else None


def _is_own_object(value: Any) -> bool:
    """An instance of one of the program's own classes, which has no `state_dict`."""
    kind: type = type(value)
    return _is_own_class(kind) and hasattr(value, "__dict__") and not is_stateful(value)


@cache
def _is_own_class(kind: type) -> bool:
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    return bool(file and is_own_file(file))
