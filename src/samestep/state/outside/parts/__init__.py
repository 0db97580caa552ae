"""Which of the program's values are data, and the parts of each.

Data is numbers, text, arrays, generators and iterators, and the containers and plain objects that
hold them. Any other object of a library, such as a thread, a socket or a progress bar, is not.
Reading calls none of the program's properties, iterators or operators.
"""

import io
import queue
import random
import threading
from argparse import Namespace
from array import ArrayType
from collections import UserDict, UserList, deque
from contextvars import ContextVar
from csv import DictReader, reader
from enum import Enum
from functools import lru_cache, partial
from logging import Handler
from mmap import mmap
from types import (
    BuiltinMethodType,
    CellType,
    FunctionType,
    GeneratorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np

from samestep.state.outside.kinds import has_state_dict, is_a, is_own_code, is_scratch
from samestep.state.outside.parts import (
    containers,
    foreign,
    handlers,
    iterators,
    mappings,
    native,
    objects,
    places,
    running,
    streams,
    tables,
)
from samestep.state.outside.parts.base import Kind
from samestep.state.tensors import imported_torch
from samestep.system.own_code import is_own

QUEUES = queue.SimpleQueue, queue.Queue, queue.LifoQueue, queue.PriorityQueue
NO_DATA = threading.Thread, Handler, io.IOBase
_IMMUTABLE = Enum, int, float, complex, str, bytes, tuple, frozenset
_PLAIN_OBJECTS = SimpleNamespace, Namespace, UserDict, UserList, DictReader
_READ_IN_PART = *native.READ_IN_PART, handlers.Handler, mappings.Mapping
_GLOBALS, _FOREIGN = objects.Globals(), foreign.Iterator()


def is_ours(value: Any) -> bool:
    return str(type(value).__module__).startswith("samestep.")


def kind_of(value: Any) -> Kind | None:
    """None if it has no parts that the search could read."""
    exact: Any = type(value)
    if exact is dict and "__builtins__" in value:
        return _GLOBALS
    if exact is GeneratorType:
        code = value.gi_code
        if not (is_own(code) or code.co_qualname == "tqdm.__iter__"):
            return _FOREIGN
    elif is_a(value, type | ModuleType) and not is_own_code(value):
        return None
    kind = _kind(exact)
    may_be_marked = kind and (exact.__dictoffset__ or type(kind) is objects.Instance)
    return None if may_be_marked and is_scratch(value) else kind


def is_all_parts(value: Any) -> bool:
    """Whether the search sees each change to it."""
    return (kind := kind_of(value)) is not None and type(kind) not in _READ_IN_PART


@lru_cache(4096)
def _kind(kind: type) -> Kind | None:
    torch = imported_torch()
    randoms = random.Random, np.random.Generator, np.random.RandomState, torch and torch.Generator
    is_plain_object = issubclass(kind, _PLAIN_OBJECTS) or any(map(is_own_code, kind.__mro__))
    is_compressed = kind.__module__ in streams.COMPRESSED and issubclass(kind, io.IOBase)
    is_librarys_iterator = any("__next__" in vars(each) for each in kind.__mro__)
    choices = [
        (str(kind.__module__).startswith("samestep.") or issubclass(kind, _IMMUTABLE), None),
        (issubclass(kind, dict | list | deque | set), containers.Container(by_key=True)),
        (issubclass(kind, bytearray | ArrayType), containers.Buffer()),
        (issubclass(kind, np.ndarray), containers.Array()),
        (torch and kind in (torch.Tensor, torch.nn.Parameter), containers.Tensor()),
        (tables.is_table(kind), tables.Table()),
        (kind in randoms, containers.Random()),
        (kind is iterators.RANGE, iterators.Range()),
        (kind in iterators.INDEXED, iterators.Indexed()),
        (kind in iterators.SHRINKING, iterators.Shrinking()),
        (kind in iterators.LAYOUTS, iterators.Wrapper()),
        (kind in iterators.OTHER_WRAPPERS, iterators.OtherWrapper()),
        (kind is GeneratorType, running.Generator()),
        (kind in streams.FILES or is_compressed, streams.File()),
        (kind in (io.BytesIO, io.StringIO), streams.InMemory()),
        (kind in QUEUES, streams.Queue()),
        (kind in (MethodType, BuiltinMethodType, partial), objects.Bound()),
        (kind is CellType, objects.Cell()),
        (kind is FunctionType, objects.Function()),
        (issubclass(kind, ModuleType), objects.Module()),
        (issubclass(kind, type), objects.Class()),
        (issubclass(kind, threading.local), foreign.ThreadLocal()),
        (kind is ContextVar, foreign.ContextVariable()),
        (has_state_dict(kind), objects.Instance()),
        (is_plain_object and not issubclass(kind, NO_DATA), objects.Instance()),
        (handlers.is_own_handler(kind), handlers.Handler()),
        (kind is mmap, mappings.Mapping()),
        (places.is_parsing(kind), places.Parsing()),
        (kind is np.random.SeedSequence, foreign.Seeds()),
        (kind is type(reader(())), foreign.Rows()),
        (in_native_memory := native.kind_for(kind), in_native_memory),
        (is_librarys_iterator and not issubclass(kind, NO_DATA), _FOREIGN),
    ]
    return next((found for fits, found in choices if fits), None)
