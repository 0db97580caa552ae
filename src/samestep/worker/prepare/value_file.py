"""What a function returned or raised, as a file in shared memory that another process can read.

It has the layout of a snapshot, so it holds what a state may hold, and nothing is pickled.
"""

import json
import mmap
import os
import traceback
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import cache
from io import FileIO
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError, UsageError
from samestep.state import safetensors_file
from samestep.state.tensors import ALIGNMENT, imported_torch, is_tensor, tensor_view
from samestep.state.tree import CONTAINERS, Builder, Flattener, class_name, raw_bytes
from samestep.system.linux import memfd_create

_LEAST_MAPPED_BYTES = 1 << 20  # A smaller array is copied, since a mapping holds a descriptor.
_BASES = dict, list, tuple
_SUBCLASS = "samestep: a subclass"  # The only key of a dict that stands for an instance of one.
_JAGGED = "samestep: a jagged tensor"  # Likewise.
_KEPT_ERRORS = {each.__name__: each for each in (DataError, UsageError)}


class PrepareError(Exception):
    """The program's `prepare` function has raised."""


def written(function: Callable[[], Any]) -> FileIO:
    flat = Flattener()
    try:
        outcome = json.dumps({"value": _flattened(flat, _plain(function()))})
    except Exception as error:
        trace = "".join(traceback.format_exception(error))
        outcome = json.dumps({"error": [type(error).__name__, str(error), trace]})
    file = FileIO(memfd_create("samestep"), "r+")
    mapped = np.empty(0, np.uint8)

    def allocate(size: int) -> NDArray[np.uint8]:
        nonlocal mapped
        file.truncate(size)
        return (mapped := np.frombuffer(mmap.mmap(file.fileno(), size), np.uint8))

    def copy(pairs: safetensors_file.Pairs) -> None:
        # A copy into the mapping would have Linux clear each page first, and then map it.
        for target, source in pairs:
            rest, offset = raw_bytes(source), target.ctypes.data - mapped.ctypes.data
            while rest.size:
                count = os.pwrite(file.fileno(), rest.data, offset)
                rest, offset = rest[count:], offset + count

    safetensors_file.write(flat.arrays, {"outcome": outcome}, allocate, copy)
    return file


def read(descriptor: int) -> Any:
    """Returns the value, or raises the error."""
    arrays, metadata = safetensors_file.read(mmap.mmap(descriptor, 0))
    outcome = json.loads(metadata["outcome"])
    if "value" in outcome:
        return _in_own_classes(_InPlace(arrays).build(outcome["value"]), [])
    kind, text, trace = outcome["error"]
    error = _KEPT_ERRORS[kind](text) if kind in _KEPT_ERRORS else PrepareError(f"{kind}: {text}")
    error.add_note(f"In the process that ran `prepare`:\n{trace}")
    raise error


def _plain(value: Any) -> Any:
    """The value in containers that a state may hold. What has no such form stays, to be refused."""
    kind: Any = type(value)
    if is_tensor(value) and value.layout is imported_torch().jagged:
        return {_JAGGED: [value.values(), value.offsets(), value.lengths(), value._ragged_idx]}
    if isinstance(value, Mapping):
        items: Any = {key: _plain(item) for key, item in value.items()}
        if not isinstance(value, dict):
            return items  # A tokenizer's result is a mapping of a class of its own.
    elif isinstance(value, list | tuple):
        items = list(map(_plain, value))
    else:
        return value
    if kind is defaultdict:
        return defaultdict(cast(Any, value).default_factory, items)
    if kind in CONTAINERS:
        return kind(items)
    if base := _base_that_holds_all(value):
        return {_SUBCLASS: [id(kind), class_name(kind), base(items)]}
    return value


def _base_that_holds_all(value: Any) -> Any:
    """`dict`, `list` or `tuple`, if the value is no more than one of those and a class."""
    base: Any = next(each for each in type(value).__mro__ if each in CONTAINERS)
    try:
        base.__new__(type(value))
    except TypeError:  # Its class is written in C.
        return None
    walk = "items" if base is dict else "__iter__"
    gives_what_it_holds = getattr(type(value), walk) is getattr(base, walk)
    is_bare = gives_what_it_holds and object.__getstate__(value) is None
    return base if base in _BASES and is_bare else None


def _in_own_classes(value: Any, offsets: list[Any]) -> Any:
    """It collects `offsets`, since jagged tensors fit together only if theirs are one tensor."""
    if isinstance(value, list | tuple):
        return type(value)(_in_own_classes(item, offsets) for item in value)
    if not isinstance(value, dict):
        return value
    for key, item in value.items():
        value[key] = _in_own_classes(item, offsets)
    if _JAGGED in value:
        values, own, lengths, axis = value[_JAGGED]
        offsets.append(own)
        first = next(each for each in offsets if each.dtype == own.dtype and each.equal(own))
        return imported_torch().nested.nested_tensor_from_jagged(values, first, lengths, axis)
    if _SUBCLASS not in value:
        return value
    address, name, items = value[_SUBCLASS]
    base: Any = type(items)
    made = base.__new__(_subclass(base, address, name), items)
    base.__init__(made, *([] if base is tuple else [items]))
    return made


@cache
def _subclass(base: type, address: int, name: str) -> type:
    """A class from before the fork has one address in both processes."""
    kinds = [base]
    for kind in kinds:
        if id(kind) == address and class_name(kind) == name:
            return kind
        kinds += type.__subclasses__(kind)
    raise UsageError(f"`prepare` returned a {name}: define or import that class before the loop")


def _flattened(flat: Flattener, value: Any) -> Any:
    try:
        return flat.flatten(value, "prepared")
    except UsageError as error:
        raise UsageError(f"`prepare` may return only what a state may hold: {error}") from None


class _InPlace(Builder):
    def build_array(self, stored: str, source: NDArray[Any], tensor: bool) -> Any:
        if source.nbytes < _LEAST_MAPPED_BYTES or source.ctypes.data % ALIGNMENT:
            return super().build_array(stored, source, tensor)
        return tensor_view(source) if tensor and imported_torch() else source
