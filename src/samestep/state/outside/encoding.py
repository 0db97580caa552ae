"""Carried values as nodes for msgpack. `decoding.py` builds them again.

What the program had when its loop began is written as its path, and what lies in the state as its
name there. Any other value is written out once, and after that as a reference to that place.
"""

import gc
import io
import sys
from array import ArrayType
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from enum import Enum
from functools import partial
from logging import LogRecord
from mmap import mmap
from types import CellType, FunctionType, GeneratorType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from samestep.device import arrays
from samestep.state import generators
from samestep.state.jax import values as jax
from samestep.state.outside import functions
from samestep.state.outside.census import Census, Path
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code, is_scratch
from samestep.state.outside.parts import (
    NO_DATA,
    QUEUES,
    containers,
    is_ours,
    iterators,
    kind_of,
    running,
    streams,
)
from samestep.state.outside.parts.base import BASES, CONTENT, UNREADABLE, Elements, Items
from samestep.state.outside.parts.tables import Cells, parts_of_table
from samestep.state.outside.plain import AS_THEY_ARE, NOT_PLAIN, Node, dtype_node, plain_node
from samestep.state.outside.recipes import STEP, recipe_of
from samestep.state.outside.samples import Sampler
from samestep.state.outside.views import DETACHED, Hosts, Memory
from samestep.state.tensors import imported_torch

NATIVE_BASES: tuple[Any, ...] = defaultdict, *BASES, SimpleNamespace, object
FUNCTION_FIELDS = "__name__", "__qualname__", "__defaults__", "__kwdefaults__"
_PIECE_BYTES = 1 << 30  # msgpack holds less than 4 GiB in one piece.
_IMMUTABLE_TYPE, _HEAP_TYPE = 1 << 8, 1 << 9
_LEAST_ADDRESS = 1 << 40  # A count could equal a smaller one by chance.
_IN_MEMORY = io.BytesIO, io.StringIO
# A library's object that has one of these stands for more than its attributes.
_FUNCTIONS = "function", "function_or_method", "ufunc", "_ArrayFunctionDispatcher"
_OF_A_RESOURCE = "__del__", "__exit__", "__next__", "close"


def loaded(module: str, name: str) -> Any:
    """What an imported module has under this dotted name. It imports and runs nothing."""
    found = sys.modules[module]
    for each in filter(None, name.split(".")):
        found = vars(found)[each]
    return found


def native_base(kind: type) -> Any:
    """The nearest of its bases that is not written in Python."""

    def is_native(base: type) -> bool:
        is_fixed = base.__flags__ & (_HEAP_TYPE | _IMMUTABLE_TYPE) != _HEAP_TYPE
        return is_fixed or getattr(vars(base).get("__new__"), "__self__", None) is base

    return next(filter(is_native, kind.__mro__))


def is_resource(value: Any) -> bool:
    """Whether it stands for more than its attributes."""
    theirs = [each for each in type(value).__mro__ if not is_own_code(each)]
    if any(name in vars(each) for each in theirs for name in _OF_A_RESOURCE):
        return True
    is_of_logging = type(value).__module__ == "logging" and type(value) is not LogRecord
    return is_ours(value) or is_a(value, NO_DATA) or is_of_logging


class Encoder:
    """Unless it is `whole`, it only tries a sample of each value, and its nodes are of no use.

    `modules` are those that had been imported when the loop began. `in_bulk` gives the path of
    an item of a container that is too large for the census to have entered it.
    """

    def __init__(
        self,
        sampler: Sampler,
        modules: Collection[str],
        census: Census,
        *,
        whole: bool,
        in_bulk: Callable[[Any], Path | None] = lambda _: None,
        is_for_digest: bool = False,
        timed_keys: Collection[str] = (),
        hosts: Hosts | None = None,
    ) -> None:
        """A digest may leave out the floats that dicts have under the `timed_keys`."""
        assert is_for_digest or not timed_keys
        self._timed_keys = timed_keys
        self._census, self._in_bulk, self._is_for_digest = census, in_bulk, is_for_digest
        self._sampler, self._saved, self._modules = sampler, sampler.saved, modules
        self._whole, self._hosts = whole, hosts or {}
        self.copied: list[tuple[Any, Any]] = []  # The arrays written out. See `hosts_among`.
        self._memories: dict[Memory, str] = {}  # A name for each.
        self._cells: dict[int, str | None] = {}  # Of the function at hand. See `running_cells`.
        self._written: dict[int, tuple[Node, Any]] = {}  # It holds the values, so no id is reused.

    def encode(self, value: Any, label: str, path_of: Callable[[Any], Path | None]) -> Node:
        """Raises `CannotSave`. Other nodes refer to the values in this one by `label`."""
        self._label, self._path_of, self._before = label, path_of, len(self._written)
        self._tries, copied = 1000, len(self.copied)
        try:
            return self._node(value)
        except Exception as error:  # The program's objects may be in any condition.
            while len(self._written) > self._before:
                self._written.popitem()
            del self.copied[copied:]
            raise CannotSave from error
        finally:
            del self._path_of  # A cycle would keep the program's values.

    def _node(self, value: Any) -> Node:
        if type(value) is int and value > _LEAST_ADDRESS:  # It may be an object's `id`.
            if value in self._saved.names:
                return ["address", ["state", self._saved.names[value]]]
            if known := self._census.at_address(value):
                return ["address", ["first", known.path]]
        if (node := plain_node(value)) is not NOT_PLAIN:
            return node
        kind = type(value)
        if kind is Items:
            return self._items(value)
        if kind is Elements:
            return self._elements(self._sampler.readable(value.array))
        if kind is Cells:
            return self._node(parts_of_table(value.table))
        if kind is containers.Drawn:
            return self._node(value.state)
        if kind in (tuple, frozenset):
            return [kind.__name__, *self._items(Items(value))[1:]]
        if kind is slice:
            return ["slice", self._node((value.start, value.stop, value.step))]
        if value is UNREADABLE:
            raise CannotSave
        path = self._path_of(value)
        if id(value) in self._saved.names:
            return ["state", self._saved.names[id(value)]]
        if named := self._by_name(value):
            return named
        if path is not None:
            return ["first", path]
        if id(value) in self._written:
            return self._written[id(value)][0]
        number = len(self._written) - self._before
        self._written[id(value)] = ["same", self._label, number], value
        shared = ["shared", path] if (path := self._in_bulk(value)) else []
        return ["new", number, *shared, *self._new(value)]

    def _items(self, items: Items) -> list[Node]:
        return ["items", self._nodes(items), *(items.layout() if self._whole else ())]

    def _nodes(self, items: Items) -> list[Node]:
        self._tries -= 1
        values = items.all() if self._whole else items.ends() if self._tries > 0 else []
        if self._timed_keys and self._whole and issubclass(items.base, dict):
            for at, key in enumerate(values[: items.size], items.size):
                if type(key) is str and key in self._timed_keys and is_a(values[at], float):
                    values[at] = None
        return values if AS_THEY_ARE.issuperset(map(type, values)) else [*map(self._node, values)]

    def _pairs(self, values: dict[str, Any]) -> dict[str, Node]:
        if not all(type(key) is str for key in values):
            raise CannotSave
        return {key: self._node(item) for key, item in list(values.items())}

    def _by_name(self, value: Any) -> Node:
        """A module, a class or a function that any process of this program has."""
        if is_a(value, Enum):
            is_member = type(value)._member_map_.get(value._name_) is value
            return is_member and ["member", self._node(type(value)), value._name_]
        if is_a(value, ModuleType):
            module, name = str(attributes_of(value).get("__name__")), ""
        elif is_a(value, type) or type(value).__name__.endswith(_FUNCTIONS):
            module, name = value.__module__, value.__qualname__
            name = value.__name__ if name.startswith("_VariableFunctionsClass.") else name
        else:
            return None
        try:
            top = loaded(module, name.partition(".")[0])
            if module == "__main__" and name and not self._census.find(top, self._saved):
                return None  # A pass has defined it.
            return (
                module in self._modules
                and loaded(module, name) is value
                and ["named", module, name]
            )
        except (KeyError, TypeError):
            return None

    def _new(self, value: Any) -> list[Node]:
        kind, reader = type(value), kind_of(value)
        if type(reader) in (containers.Array, containers.Tensor):
            return self._array(value)
        if jax.is_array(value):
            elements, detail = jax.elements_of(value, "")
            return ["jax", self._elements(elements), detail]
        if kind in (bytearray, ArrayType):
            content = self._elements(np.frombuffer(value, np.uint8))
            return ["buffer", kind is ArrayType and value.typecode, content]
        if (generator := generators.kind_of(value)) is not None:
            return ["random", generator, self._node(generators.get_state(value))]
        if (kind.__module__, kind.__name__) == ("tokenizers", "AddedToken"):
            return ["token", self._node(value.__getstate__())]
        if kind is MethodType:
            return ["method", self._node((value.__func__, value.__self__))]
        if kind is FunctionType and is_own_code(value):
            return self._function(value)
        if kind is CellType and id(value) in self._cells:
            return ["cell", self._cells[id(value)]]
        if kind is partial:
            return ["partial", self._node((value.func, value.args, value.keywords))]
        if kind is iterators.RANGE:
            return ["iter", self._node(iterators.rest_of_range(value)), None]
        if kind in iterators.INDEXED or kind in iterators.SHRINKING:
            source, index = iterators.source_and_index(value)
            if type(source) not in iterators.sequences():
                raise CannotSave
            return [value.__reduce__()[0].__name__, self._node(source), index]
        if reader and (kind in (*iterators.LAYOUTS, *streams.FILES, *QUEUES, *_IN_MEMORY)):
            return [*self._blank(value), self._pairs(reader.read(value, self._saved).values)]
        if kind is GeneratorType and value.gi_code.co_qualname == "tqdm.__iter__" and reader:
            parts = reader.read(value, self._saved).values  # Its items go on, with no bar.
            (inner,) = (x for key, x in parts.items() if key.startswith(running.FOR))
            return self._new(inner)
        if kind not in BASES and (recipe := recipe_of(value)):
            name, arguments = recipe
            is_step = name == STEP and self._is_for_digest  # Each rank has its own metrics.
            return ["made", name, self._node(arguments[:1] if is_step else arguments)]
        return self._object(value)

    def _function(self, value: FunctionType) -> list[Node]:
        """Its cells are made empty, and are filled last, since one may hold the function."""
        code, module = value.__code__, value.__globals__["__name__"]
        cells = dict(zip(code.co_freevars, value.__closure__ or (), strict=True))
        running = {id(x): key for key, x in functions.running_cells().items()} if cells else {}
        unwritten = [x for x in cells.values() if not (self._path_of(x) or id(x) in self._written)]
        new = set(map(id, unwritten)) - running.keys()
        if module not in self._modules or (new and new & functions.paused_cells(self._census)):
            raise CannotSave
        self._cells = {id(each): running.get(id(each)) for each in unwritten}
        head = [module, functions.digest_of_code(code), [*map(self._node, cells.values())]]
        self._cells = {}
        unsaved = functions.temporaries_in(value, self._census)
        held = {name: x for name, x in value.__globals__.items() if name in unsaved - cells.keys()}
        for name, cell in cells.items():
            if id(cell) in new or name in unsaved:
                held.update(zip([name], gc.get_referents(cell), strict=False))
        fields = tuple(getattr(value, name) for name in FUNCTION_FIELDS)
        return ["function", *head, self._pairs(held), self._node(fields), self._pairs(vars(value))]

    def _blank(self, value: Any) -> list[Node]:
        """How to make one like it, which is then given its parts."""
        kind = type(value)
        if kind in streams.FILES:
            inner = value.buffer if kind is io.TextIOWrapper else value
            if streams.is_read(value) and type(inner) in streams.FILES and type(value.name) is str:
                return ["blank", "file", self._node(streams.how_opened(value))]
        elif kind in QUEUES:
            if not streams.is_served(value):
                return ["blank", kind.__name__, getattr(value, "maxsize", None)]
        elif kind in _IN_MEMORY:
            if not value.closed:
                return ["blank", kind.__name__, None]
        elif not iterators.wraps_the_loop(value):
            return ["blank", kind.__name__, None]
        raise CannotSave

    def _object(self, value: Any) -> list[Node]:
        """A container, or an object that is nothing but its attributes."""
        kind, base = type(value), native_base(type(value))
        if base not in NATIVE_BASES or kind is object or is_resource(value):
            raise CannotSave
        if kind not in BASES and is_scratch(value):
            raise CannotSave
        option = value.default_factory if base is defaultdict else base is deque and value.maxlen
        if is_a(value, tuple | frozenset):
            return ["record", self._node(kind), *self._items(Items(value))[1:]]
        head = ["object", self._node(kind), self._node(option)]
        items, *layout = self._items(Items(value))[1:] if is_a(value, BASES) else [None]
        attributes = attributes_of(value)
        return [*head, items, None if attributes is value else self._pairs(attributes), *layout]

    def _array(self, value: Any) -> list[Node]:
        array = self._sampler.readable(value)
        is_tensor = not is_a(value, np.ndarray)
        if not is_tensor and type(value) not in (np.ndarray, np.memmap):
            raise CannotSave
        if view := self._view(value, array if is_tensor else value):
            return view
        host, _ = self._hosts.get(id(value), (None, None))
        if host is DETACHED:
            raise CannotSave
        if host is None or type(host) is Memory:
            return self._copy(value, array, host)
        known = self._census.find(host, self._saved)
        path, whole = known.path if known else self._in_bulk(host), self._sampler.readable(host)
        if path is None or (known and CONTENT in known.carried):
            return self._placed(value, array, self._node(host), whole)
        copy = self._copy(value, array)  # The host is not saved, and may differ in a new process.
        return ["copy_or_view", copy, self._placed(value, array, ["first", path], whole)]

    def _copy(self, value: Any, array: Any, memory: Memory | None = None) -> list[Node]:
        if type(value) is np.memmap and is_a(value.base, mmap) and value.mode == "r":
            order = "C" if value.flags.c_contiguous else "F"
            place = str(value.filename), value.dtype, "r", value.offset, value.shape, order
            return ["mapped", self._node(place)]
        content = self._elements(array)
        self.copied.append((value, array))
        axes: Node = sorted(range(array.ndim), key=lambda axis: -abs(array.strides[axis]))
        if memory:
            name = self._memories.setdefault(memory, f"{self._label} {len(self._memories)}")
            axes = [
                "within",
                axes,
                name,
                memory.size,
                array.ctypes.data - memory.low,
                array.strides,
            ]
        if is_a(value, np.ndarray):
            return ["array", content, axes]
        return ["tensor", content, axes, *self._beside_elements(value)]

    def _beside_elements(self, tensor: Any) -> list[Any]:
        """The graph behind a tensor is of no use after its step, so it is left out."""
        is_trained = tensor.is_leaf and tensor.requires_grad
        added = {key: x for key, x in attributes_of(tensor).items() if key[:1] != "_"}
        flags = [not tensor.is_cpu, type(tensor) is imported_torch().nn.Parameter, is_trained]
        return [flags, self._node(tensor.grad if is_trained else None), self._pairs(added)]

    def _view(self, value: Any, array: Any) -> list[Node] | None:
        """Of the state's memory, or of a base that is restored too."""
        if array is None or not array.size or array.dtype.hasobject:
            return None
        is_tensor, (low, high) = not is_a(value, np.ndarray), byte_bounds(array)
        base = value._base if is_tensor else value.base
        if self._saved.has_address(low):
            bounds = ((name, *byte_bounds(each)) for name, each in self._saved.arrays.items())
            name = next(name for name, start, end in bounds if start <= low and high <= end)
            return self._placed(value, array, ["memory", name], self._saved.arrays[name])
        if base is not None and (id(base) in self._written or self._path_of(base)):
            whole = self._sampler.readable(base) if is_tensor else base
            if is_a(whole, np.ndarray):
                return self._placed(value, array, self._node(base), whole)
        return None

    def _placed(self, value: Any, array: Any, node: Node, whole: Any) -> list[Node]:
        """As a view of what `node` makes, whose memory is `whole`."""
        is_tensor, offset = not is_a(value, np.ndarray), array.ctypes.data - byte_bounds(whole)[0]
        if array.dtype == object:
            steps = [each // array.itemsize for each in array.strides]
            return ["object_view", node, array.shape, offset // array.itemsize, steps]
        layout = dtype_node(array.dtype), array.shape, offset, array.strides
        view = ["view", node, is_tensor, *layout]
        if not is_tensor:
            return view
        flags, gradient, added = self._beside_elements(value)
        return ["tensor_view", view, flags, gradient, added] if any(flags[1:]) or added else view

    def _elements(self, array: Any) -> Node:
        if array is None:
            raise CannotSave
        if array.dtype == object:
            return ["objects", array.shape, self._nodes(Items(array.ravel().tolist()))]
        if array.dtype.hasobject:
            raise CannotSave
        pieces = []
        if self._whole and array.nbytes:
            if arrays.on_device(array) or not array.flags.c_contiguous:
                array = arrays.copy_of(array, device=False)
            raw = array.reshape(-1).view(np.uint8)
            pieces = [raw[at : at + _PIECE_BYTES].data for at in range(0, raw.size, _PIECE_BYTES)]
        return ["elements", dtype_node(array.dtype), array.shape, pieces]
