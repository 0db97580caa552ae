"""What a function returned or raised, as a file in shared memory that another process can read.

It has the layout of a snapshot, so it holds what a state may hold, and nothing is pickled.
"""

import json
import mmap
import os
import traceback
from collections import Counter, OrderedDict, defaultdict, namedtuple
from collections.abc import Callable, Mapping
from functools import cache
from io import FileIO
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError, UsageError
from samestep.state import safetensors_file
from samestep.state.tensors import ALIGNMENT, imported_torch, tensor_view
from samestep.state.tree import Builder, Flattener, raw_bytes
from samestep.system.linux import memfd_create

_LEAST_MAPPED_BYTES = 1 << 20  # A smaller array is copied, since a mapping holds a descriptor.
_NAMED = "samestep: a named tuple"  # The only key of a dict that stands for one.
_KEPT_ERRORS = {each.__name__: each for each in (DataError, UsageError)}


class PrepareError(Exception):
    """The program's `prepare` function has raised."""


def written(function: Callable[[], Any]) -> FileIO:
    flat = Flattener()
    try:
        outcome = {"value": _flattened(flat, _plain(function()))}
    except Exception as error:
        trace = "".join(traceback.format_exception(error))
        outcome = {"error": [type(error).__name__, str(error), trace]}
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

    safetensors_file.write(flat.arrays, {"outcome": json.dumps(outcome)}, allocate, copy)
    return file


def read(descriptor: int) -> Any:
    """Returns the value, or raises the error."""
    arrays, metadata = safetensors_file.read(mmap.mmap(descriptor, 0))
    outcome = json.loads(metadata["outcome"])
    if "value" in outcome:
        return _named_again(_InPlace(arrays).build(outcome["value"]))
    kind, text, trace = outcome["error"]
    error = _KEPT_ERRORS[kind](text) if kind in _KEPT_ERRORS else PrepareError(f"{kind}: {text}")
    error.add_note(f"In the process that ran `prepare`:\n{trace}")
    raise error


def _plain(value: Any) -> Any:
    """The value in containers that a state may hold. A tokenizer's result has its own class."""
    if isinstance(value, Mapping):
        items = {key: _plain(item) for key, item in value.items()}
        if type(value) is defaultdict and value.default_factory in (int, float, list, dict, set):
            return defaultdict(value.default_factory, items)
        kind: Any = type(value)
        return kind(items) if kind in (OrderedDict, Counter) else items
    if not isinstance(value, list | tuple):
        return value
    members = list(map(_plain, value))
    if fields := getattr(value, "_fields", None):
        return {_NAMED: [type(value).__name__, tuple(fields), members]}
    return members if isinstance(value, list) else tuple(members)


def _named_again(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return type(value)(map(_named_again, value))
    if isinstance(value, dict):
        for key, item in value.items():
            value[key] = _named_again(item)
        if _NAMED in value:
            name, fields, members = value[_NAMED]
            return _named_tuple(name, fields)(*members)
    return value


@cache
def _named_tuple(name: str, fields: tuple[str, ...]) -> Any:
    return namedtuple(name, fields, rename=True)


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
