"""The one rule that stops a job early.

An object with `state_dict` and `load_state_dict` that the loop changes is in the state, or is
marked `samestep_scratch`. So is each parameter of an optimizer that trains the state, and each
object of nnx if the state has one. A restarted worker would begin any other afresh, and digests
show that only once it affects a result, if ever.
"""

import gc
import weakref
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, dropwhile, islice
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from samestep.core.errors import UsageError
from samestep.state.digest import array_digest
from samestep.state.jax import values as jax
from samestep.state.outside.frames import running_frames, variables_of
from samestep.state.outside.kinds import (
    attributes_of,
    has_state_dict,
    is_own_code,
    is_scratch,
    living,
)
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module, is_optimizer, is_tensor, parameters_of
from samestep.state.tree import CONTAINERS, array_of, is_array, is_stream, items_of
from samestep.system.own_code import is_own

Leaf = tuple[tuple[Any, ...], Any]  # The keys on the way to a value, and the value or its digest.

_MOST_OBJECTS = 50_000  # The search goes outwards from the variables, and stops after so many.
_MOST_ITEMS = 2000  # Of one container.
_LONG = {*CONTAINERS, set, frozenset}


class Guard:
    def __init__(self, values: dict[Any, Any]) -> None:
        self._values = values
        self._first: dict[int, tuple[weakref.ref[Any], set[Leaf]]] = {}  # By the object's id.
        self.check()

    def check(self) -> None:
        """Raises `UsageError` if an object has changed since the first check that saw it."""
        found = _objects_in_reach()
        inner = {id(x) for each in filter(is_module, found) for x in _layers(each)}
        for each in filter(jax.nnx_of, found):
            inner.update(() if id(each) in inner else map(id, jax.nnx_members(each)))
        watched = [each for each in found if id(each) not in inner and not is_scratch(each)]
        if not watched:
            return
        saved, changed = Saved(self._values, [x for x in watched if not jax.nnx_of(x)]), []
        self._first = {key: first for key, first in self._first.items() if first[0]() is not None}
        of_nnx = list(filter(jax.nnx_of, watched))
        others = _left_out([x for x in watched if not jax.nnx_of(x)], found, saved)
        left_out = ((each, set(_leaves(each, (), saved))) for each in others)
        for each, leaves in chain(left_out, _left_out_of_nnx(of_nnx, saved)):
            if id(each) not in self._first:
                with suppress(TypeError):  # Without a weak reference, its id could mislead.
                    self._first[id(each)] = weakref.ref(each), leaves
            elif leaves - self._first[id(each)][1] and not _forwards(each, leaves, saved):
                changed.append(each)
        if changed:
            raise _refusal(changed)


def _objects_in_reach() -> list[Any]:
    """The objects with a `state_dict`, or of nnx, that the running code's variables lead to.

    The garbage collector's list would not do, since it omits whatever `gc.freeze` has frozen.
    """
    level: list[Any] = []
    frames = running_frames()
    for frame in list(dropwhile(lambda frame: not is_own(frame.f_code), frames)) or frames:
        if (variables := variables_of(frame)) is None:
            level += living(has_state_dict)
        level.append(variables)
        # samestep's own globals hold nothing of the program's, and would be most of the search.
        if not str(frame.f_globals.get("__name__")).startswith("samestep."):
            level.append(frame.f_globals)
    seen: dict[int, Any] = {}
    while level and len(seen) < _MOST_OBJECTS:
        fresh = {id(x): x for x in filter(gc.is_tracked, level) if id(x) not in seen}
        seen |= fresh
        level = list(islice(chain.from_iterable(map(_in, fresh.values())), 10 * _MOST_OBJECTS))
    return [each for each in seen.values() if has_state_dict(type(each)) or jax.nnx_of(each)]


def _in(value: Any) -> list[Any]:
    kind = type(value)
    if kind is dict and "__builtins__" in value:  # Globals. Those of Python's lead everywhere.
        return [each for name, each in list(value.items()) if not str(name).startswith("__")]
    if kind in _LONG and len(value) > _MOST_ITEMS:
        return list(islice(value.values() if issubclass(kind, dict) else value, _MOST_ITEMS))
    if issubclass(kind, type | ModuleType | FunctionType) and not is_own_code(value):
        # A library's wrapper may hold the program's objects, but its globals lead everywhere.
        return [value.__closure__] if kind is FunctionType else []
    return gc.get_referents(value)


def _layers(module: Any) -> Any:
    return vars(module).get("_modules", {}).values()


def _left_out(watched: list[Any], found: list[Any], saved: Saved) -> Iterator[Any]:
    optimizers = list(filter(is_optimizer, watched))
    kept = list(filter(saved.has, optimizers))
    for each in watched:
        if not (saved.has(each) or (is_optimizer(each) and any(_is_part(each, x) for x in kept))):
            yield each
    layers = filter(is_module, found)
    owned = {id(x) for layer in layers for x in vars(layer).get("_parameters", {}).values()}
    for optimizer in optimizers:
        bare = [x for x in parameters_of(optimizer) if not saved.has_address(x.data_ptr())]
        if saved.has(optimizer) or len(bare) < len(parameters_of(optimizer)):
            yield from (x for x in bare if id(x) not in owned and not is_scratch(x))


def _left_out_of_nnx(objects: list[Any], saved: Saved) -> Iterator[tuple[Any, set[Leaf]]]:
    """Each with its leaves, less those of the variables that it shares with the state."""
    kept = [node.value for node in saved.jax_nodes.values() if jax.nnx_of(node.value)]
    shared = {id(member) for each in kept for member in jax.nnx_members(each)}
    for each in objects if kept else ():  # Otherwise the program fills them from its own arrays.
        own = (
            x for variable, held in jax.nnx_arrays(each) if id(variable) not in shared for x in held
        )
        yield each, {((at,), array_digest(jax.elements_of(x, "")[0])) for at, x in enumerate(own)}


def _is_part(inner: Any, outer: Any) -> bool:
    """Whether saving the optimizer `outer` also saves `inner`, whose groups and state it shares."""
    no_state_apart = inner.state is outer.state or not any(inner.state.values())
    return inner.param_groups is outer.param_groups and no_state_apart


def _forwards(wrapper: Any, leaves: set[Leaf], saved: Saved) -> bool:
    """Whether its `state_dict` is just that of an object which it has, and the state has too."""
    held = (x for x in attributes_of(wrapper).values() if has_state_dict(type(x)) and saved.has(x))
    return any(set(_leaves(each, (), saved)) == leaves for each in held)


def _leaves(value: Any, path: tuple[Any, ...], saved: Saved) -> Iterator[Leaf]:
    """The values that its `state_dict` lists, less the arrays that the state holds too."""
    if has_state_dict(type(value)):
        try:
            value = value.state_dict()
        except Exception:  # An object outside the state need not be ready to be saved.
            return
    if type(value) in CONTAINERS:
        for key, item in items_of(value):
            yield from _leaves(item, (*path, key), saved)
    elif is_array(value):
        with suppress(UsageError):
            if not saved.has_address((array := array_of(value, "")).ctypes.data):
                yield path, array_digest(array)
    elif isinstance(value, int | float | str | np.generic):
        yield path, value if value == value else "nan"


def _refusal(changed: list[Any]) -> UsageError:
    frames = [frame for frame in running_frames() if is_own(frame.f_code)]
    scopes = [scope or {} for frame in frames for scope in (frame.f_globals, variables_of(frame))]
    names = {id(value): name for scope in scopes for name, value in scope.items()}
    first, *others = changed[:8]
    key = names.get(id(first), "name")
    rest = ", ".join(_title(x) + (f" `{names[id(x)]}`" if id(x) in names else "") for x in others)
    if is_stream(first):
        return UsageError(
            "a Hugging Face IterableDataset changes during training, and its position cannot be "
            "restored. If each use reads it from the start, as validation does, set "
            f"{key}.samestep_scratch = True. To train on its records, put them in the manifest"
        )
    return UsageError(
        f"{_title(first)} is not in the job's state, but changes during training, so a restarted "
        f'worker would begin it afresh; add it, as in join(..., state={{..., "{key}": {key}}}). If '
        "training never depends on what it held at an earlier step, set its attribute "
        f"samestep_scratch = True instead{rest and f'. The same goes for {rest}'}"
    )


def _title(value: Any) -> str:
    if is_tensor(value):
        return f"a parameter of shape {list(value.shape)}"
    return f"the {type(value).__name__}{' optimizer' * is_optimizer(value)}"
