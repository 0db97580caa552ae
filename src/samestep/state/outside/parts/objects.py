"""The parts of objects, classes, modules and functions."""

import gc
import linecache
import re
from functools import partial
from inspect import getattr_static
from types import MemberDescriptorType, MethodType
from typing import Any, cast

import numpy as np

from samestep.state.jax.values import nnx_of
from samestep.state.outside.frames import running_frames
from samestep.state.outside.hooks import derived_by_hooks, hooks_on
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import attributes_of, has_state_dict, is_a, is_own_code
from samestep.state.outside.methods import extra_words, library_words, saved_words
from samestep.state.outside.parts.base import FIXED, HOOKS, Kind, Parts
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch, is_optimizer
from samestep.state.torch.modules import setting_names, unsaved_attributes
from samestep.system.own_code import is_own

# What torch itself keeps on any optimizer, for its hooks and for its schedulers' warnings.
_OF_TORCH = re.compile("_opt_called|_step_count|_warned_.*|_optimizer_.*_hooks")
_OF_PYDANTIC = {"__pydantic_extra__", "__pydantic_fields_set__", "__pydantic_private__"}
_SCALARS = type(None), bool, int, float, str, np.generic


def named(values: Any) -> dict[str, Any]:
    """A copy of a namespace, without Python's own names."""
    pairs = list(values.items())
    return {k: x for k, x in pairs if type(k) is str and (k[:2] != "__" or k in _OF_PYDANTIC)}


def set_item(values: Any, key: str, item: Any) -> None:
    if item is ABSENT:
        values.pop(key, None)
    else:
        values[key] = item


def set_attribute(value: Any, key: str, item: Any) -> None:
    """It calls none of the program's code."""
    slot = getattr_static(type(value), key, None)
    if type(slot) is not MemberDescriptorType:
        set_item(object.__getattribute__(value, "__dict__"), key, item)
    elif item is not ABSENT:
        slot.__set__(value, item)
    elif key in attributes_of(value):
        slot.__delete__(value)


class Globals(Kind):
    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts(named(value))

    def put(self, value: Any, key: str, item: Any) -> None:
        set_item(value, key, item)


class Module(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts(passages={"(globals)": attributes_of(value)})


class Class(Kind):
    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts(named(vars(value)), {"(bases)": value.__bases__})

    def put(self, value: Any, key: str, item: Any) -> None:
        if item is not ABSENT:
            type.__setattr__(value, key, item)
        elif key in vars(value):
            type.__delattr__(value, key)


class Function(Kind):
    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        """A library's function is searched only for the program's function that it wraps."""
        passages = {"(wrapped)": attributes_of(value).get("__wrapped__")}
        if not is_own_code(value):
            return Parts(passages=passages)
        passages |= zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        passages |= {"(defaults)": (value.__defaults__, value.__kwdefaults__)}
        return Parts(named(vars(value)), passages | {"(globals)": value.__globals__})

    def put(self, value: Any, key: str, item: Any) -> None:
        set_attribute(value, key, item)


class Cell(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({"(value)": next(iter(gc.get_referents(value)), ABSENT)})

    def put(self, value: Any, key: str, item: Any) -> None:
        value.cell_contents = item
        if item is ABSENT:
            del value.cell_contents


class Bound(Kind):
    """A method or a partial."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if type(value) is partial:
            return Parts({FIXED: (value.func, value.args, value.keywords)})
        return Parts({FIXED: (value.__self__, type(value) is MethodType and value.__func__)})


class Instance(Kind):
    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        attributes, torch = named(attributes_of(value)), imported_torch()
        if torch and is_a(value, torch.nn.Module):
            parts = _of_layer(value, attributes, saved)
        elif has_state_dict(type(value)):
            parts = _of_stateful(value, attributes, saved)
        elif nnx_of(value):  # It keeps its own books in these.
            parts = Parts({k: x for k, x in attributes.items() if not k.startswith("_pytree__")})
        else:
            parts = Parts(attributes)
        parts.passages["(class)"] = type(value)
        return parts

    def put(self, value: Any, key: str, item: Any) -> None:
        torch = imported_torch()
        if not (torch and is_a(value, torch.nn.Module)):
            set_attribute(value, key, item)
        elif key.endswith(BUFFER):
            set_item(value._buffers, key := key.removesuffix(BUFFER), item)
            value._non_persistent_buffers_set.add(key)
        elif key not in (*value._buffers, *value._parameters, *value._modules):
            set_attribute(value, key, item)


BUFFER = "(buffer)"


def _of_layer(layer: Any, attributes: dict[str, Any], saved: Saved) -> Parts:
    derived = derived_by_hooks(layer)
    unsaved = unsaved_attributes(layer, extra_words(cast(Any, type(layer))))
    found = {key: x for key, x in unsaved.items() if key not in derived}
    if id(layer) not in saved.names:  # Only then does no snapshot have its settings.
        found |= {key: attributes[key] for key in setting_names(type(layer)) if key in attributes}
    parts = _less_saved(layer, found) if _saves_by_itself(type(layer)) else Parts(dict(found))
    _hide_librarys(layer, parts)
    for key in parts.values.keys() & attributes["_buffers"].keys():
        parts.values[key + BUFFER] = parts.values.pop(key)
    parts.quiet = {*parts.quiet, *(key + BUFFER for key in parts.quiet)}
    parts.private = {*parts.private, *(key + BUFFER for key in parts.private)}
    parts.skipped = {*attributes, *(key + BUFFER for key in attributes["_buffers"])}
    parts.passages = attributes["_modules"] | attributes["_parameters"]
    parts.passages |= {key: x for key, x in attributes["_buffers"].items() if key not in found}
    parts.values |= hooks_as_parts({"": layer})
    for label, parameter in attributes["_parameters"].items():
        if parameter is not None:
            parts.values |= hooks_as_parts({f"{label}.": parameter})
    return parts


def hooks_as_parts(owners: dict[str, Any]) -> dict[str, Any]:
    return {prefix + HOOKS: hooks for prefix, x in owners.items() if (hooks := hooks_on(x))}


def _of_stateful(value: Any, attributes: dict[str, Any], saved: Saved) -> Parts:
    parts = _less_saved(value, attributes)
    parts.passages = {
        key: item
        for key, item in attributes.items()
        if key not in parts.values and (has_state_dict(type(item)) or saved.has(item))
    }
    if (torch := imported_torch()) and is_a(value, torch.optim.Optimizer):  # Also a mere wrapper.
        parts.values = {k: x for k, x in parts.values.items() if not _OF_TORCH.fullmatch(k)}
        if "_wrapped_by_lr_sched" in attributes_of(attributes.get("step")):
            parts.values.pop("step", None)
    if is_optimizer(value):
        parts.values |= hooks_as_parts({"": value})
        parts.passages["(groups)"] = tuple(value.param_groups)
    _hide_librarys(value, parts)
    parts.skipped = attributes
    return parts


def _hide_librarys(value: Any, parts: Parts) -> None:
    """What a library's object keeps to itself is not the program's data.

    But it may say what a public attribute holds, as the length of a cached table does.
    """
    kind, torch = cast(Any, type(value)), imported_torch()
    parts.is_librarys = not any(map(is_own_code, kind.__mro__))
    theirs = set(parts.values) if parts.is_librarys else library_words(kind)
    parts.private = {key for key in parts.values if key[:1] == "_" and key in theirs}
    added = (x for x in parts.private - library_words(kind) if type(parts.values[x]) is not bool)
    parts.private -= {each for each in added if _is_set_by_program(each)}
    parts.private |= set(parts.quiet if parts.is_librarys else ())
    parts.quiet = {*parts.quiet, *parts.private}
    for key in parts.private:
        if not is_a(parts.values[key], (*_SCALARS, torch.Tensor) if torch else _SCALARS):
            del parts.values[key]


def _is_set_by_program(attribute: str) -> bool:
    files = {each.f_code.co_filename for each in running_frames() if is_own(each.f_code)}
    return any(f".{attribute} = " in "".join(linecache.getlines(each)) for each in files)


def _saves_by_itself(layer: Any) -> bool:
    plain, names = imported_torch().nn.Module, ("state_dict", "_save_to_state_dict")
    return any(getattr(layer, name) is not getattr(plain, name) for name in names)


def _less_saved(owner: Any, attributes: dict[str, Any]) -> Parts:
    """The attributes that its `state_dict` neither lists nor copies.

    Whether it copies one is a guess, so a number is saved all the same, and the search goes on
    into a dict or an object of which only some parts are mentioned.
    """
    try:
        listed = dict(owner.state_dict())
    except Exception:  # An object outside the state need not be ready to be saved.
        return Parts()
    sections = (x for key, x in listed.items() if type(x) is dict and key not in attributes)
    pairs = [pair for each in (listed, *sections) for pair in each.items()]
    ids = {id(item) for _, item in pairs}
    words, found, quiet = saved_words(cast(Any, type(owner))), {}, set()
    for key, item in attributes.items():
        if key.strip("_") in listed:
            continue
        inner = item if type(item) is dict else attributes_of(item)
        is_in_part = not (has_state_dict(type(item)) or words.isdisjoint(inner))
        if id(item) not in ids and (key not in words or (is_in_part and inner.keys() - words)):
            found[key] = item
        elif is_a(item, _SCALARS):
            found[key] = item
            quiet.add(key)
    return Parts(found, quiet=quiet)


class Weight(Kind):
    """A tensor whose elements the state or the guard answers for. It may have attributes."""

    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({key: x for key, x in attributes_of(value).items() if key[:1] != "_"})

    def put(self, value: Any, key: str, item: Any) -> None:
        set_attribute(value, key, item)
