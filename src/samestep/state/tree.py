"""A user's value as a JSON tree plus named arrays, and back, with its exact types and bits.

A node is a JSON scalar that stands for itself, or a list that starts with a tag. A dict's order
is kept, because a loop over it can decide the order of a sum. Nothing here runs stored code: a
function in an object's `state_dict` is only marked, and a restore keeps the program's own.
"""

import cmath
import math
import struct
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Container, Iterable
from functools import cache, partial
from itertools import islice
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.arithmetic import NANS_SCANNED
from samestep.core.remedies import WHOLE_MODELS
from samestep.device.arrays import copy_of, on_device
from samestep.state import generators, safetensors_file
from samestep.state.jax import values as jax
from samestep.state.subclasses import is_wrapper, text_of, unwrap, wrapper_class
from samestep.state.tensors import (
    imported_torch,
    is_module,
    is_size,
    is_sparse,
    is_tensor,
    is_torch_dtype,
    tensor_copy,
    view_of,
)

Node = Any

MAPPINGS: dict[str, Any] = {t.__name__: t for t in (dict, OrderedDict, Counter, defaultdict)}
SEQUENCES = {kind.__name__: kind for kind in (list, tuple, deque)}
_SETS = {kind.__name__: kind for kind in (set, frozenset)}
FACTORIES = {kind.__name__: kind for kind in (int, float, list, dict, set)}
CONTAINERS = frozenset([*MAPPINGS.values(), *SEQUENCES.values()])
FUNCTIONS = (FunctionType, BuiltinFunctionType, MethodType, partial)
_NO_FUNCTION = object()
DEEPEST = 220
"""How far containers may be nested. A level costs a walk up to four of Python's 1,000 frames."""
_HAS_PADDING = np.finfo(np.longdouble).nmant == 63  # x87's numbers fill 10 bytes.


def is_array(value: object) -> bool:
    if type(value) in (np.ndarray, np.memmap):
        return True
    return is_tensor(value) and not is_sparse(value) and not is_wrapper(value)


def is_stateful(value: object) -> bool:
    if not (hasattr(value, "state_dict") and hasattr(value, "load_state_dict")):
        return False
    # An `nnx.Rngs` answers any name with its default stream.
    return hasattr(type(value), "state_dict") or not jax.nnx_of(value)


def is_stream(value: object) -> bool:
    """Its `load_state_dict` only acts at the next `iter`, and leaves a running iterator alone."""
    return class_name(type(value)) == "datasets.iterable_dataset.IterableDataset"


def class_name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"


def child_name(name: str, key: object) -> str:
    key = key if type(key) in (str, int) else _rebuilt(key)
    own = str(key)
    if not own.isascii():  # A lone surrogate would fit no message and no file.
        own = own.encode(errors="backslashreplace").decode()
    return f"{name}.{own}" if name else own


def unique_name(name: str, taken: Container[str]) -> str:
    """Keys may print alike, as 1 and "1" do."""
    unique, count = name, 1
    while unique in taken:
        unique, count = f"{name}#{count}", count + 1
    return unique


def in_one_order(members: Iterable[Any]) -> list[Any]:
    """A set's members, in an order that does not depend on how it or they were made."""
    return sorted(members, key=lambda member: repr(_rebuilt(member)))


def _rebuilt(key: Any) -> Any:
    """As a restore makes it. A frozenset prints in an order that depends on how it was made."""
    if type(key) is frozenset:
        return frozenset(map(_rebuilt, in_one_order(key)))
    return tuple(map(_rebuilt, key)) if type(key) is tuple else key


def items_of(container: Any) -> list[tuple[Any, Any]]:
    """The keys and values of a dict, or the indices and items of a sequence."""
    return list(container.items() if isinstance(container, dict) else enumerate(container))


def array_of(value: Any, name: str) -> NDArray[Any]:
    """View an array or a tensor of the state as an array, which may lie on a device."""
    if is_tensor(value):
        try:
            return view_of(value)
        except UsageError as error:
            raise UsageError(f"state {name!r}: {error}") from error
    if value.dtype.kind in "OTV" and value.dtype not in safetensors_file.DTYPE_NAMES:
        raise UsageError(f"state {name!r}: arrays of dtype {value.dtype} cannot be saved")
    return np.asarray(value)


def raw_bytes(array: NDArray[Any]) -> NDArray[np.uint8]:
    if not array.flags.c_contiguous:
        array = copy_of(array, device=on_device(array))
    raw = array.reshape(-1).view(np.uint8)
    if _HAS_PADDING and array.dtype in (np.longdouble, np.clongdouble):
        raw = raw.copy()  # NumPy leaves the padding as it found it.
        raw.reshape(-1, np.dtype(np.longdouble).itemsize)[:, 10:] = 0
    return raw


class JaxNode(NamedTuple):
    value: Any
    form: Any
    children: list[Any]  # Empty if it cannot change in place, or if a restore fills it in place.


class Flattener:
    """Turns values into nodes, and collects views of their arrays under readable names."""

    def __init__(self) -> None:
        self.arrays: dict[str, NDArray[Any]] = {}
        # The program's own values, by name.
        self.sources: dict[str, Any] = {}  # The array or tensor that each of `arrays` views.
        self.code: dict[str, Any] = {}  # Objects and functions, which a restore cannot make.
        # What a restore may fill in place: containers, generators, and tuples that hold an array.
        self.mutable: dict[str, Any] = {}
        self.mutable_owners: dict[str, str] = {}  # Like `owners`, for those.
        # For each array in an object, the innermost such object's name.
        self.owners: dict[str, str] = {}
        self.opaque: set[str] = set()  # Those of `arrays` that are no arrays to the program.
        self.has_plain_nan = False  # Whether a number outside the arrays is NaN.
        # The arrays of floats that `scan` cannot search for a NaN, in their own dtypes.
        self.odd_floats: dict[str, NDArray[Any]] = {}
        # The settings of tensor subclasses that are no plain values, each with its text.
        self.settings: dict[str, tuple[str, Any]] = {}
        self.jax_arrays: dict[str, Any] = {}  # They cannot be written, so a restore makes them.
        self.jax_nodes: dict[str, JaxNode] = {}
        self._depth = 0
        self._objects: list[str] = []
        self._in_generator = self._in_context = self._in_nnx = self._in_jax = False

    def flatten(self, value: Any, name: str) -> Node:
        kind = type(value)
        if value is None or kind in (bool, str):
            return value
        if kind is int:
            return value if value.bit_length() < 64 else ["int", hex(value)]
        if kind is float:
            self.has_plain_nan |= math.isnan(value)
            return value if math.isfinite(value) else ["float", struct.pack("<d", value).hex()]
        if is_array(value):
            tag = "tensor" if is_tensor(value) else "array"
            node = [tag, *self._store(array_of(value, name), name)]
            self.sources[node[1]] = value
            if self._objects:
                self.owners[node[1]] = self._objects[-1]
            return node
        if isinstance(value, np.generic):
            array = array_of(np.asarray(value), name)
            self.has_plain_nan |= _is_float(array.dtype) and bool(np.isnan(value))
            return ["scalar", _dtype_name(array.dtype), raw_bytes(array).tobytes().hex()]
        if jax.is_array(value):
            elements, detail = jax.elements_of(value, name)
            node = ["jax", *self._store(elements, name), detail]
            self.jax_arrays[node[1]] = value
            return node
        if kind is complex:
            self.has_plain_nan |= cmath.isnan(value)
            return ["complex", struct.pack("<dd", value.real, value.imag).hex()]
        if kind in (bytes, bytearray):
            self._note_mutable(value, name, kind is bytearray)
            node = [kind.__name__, *self._store(np.frombuffer(value, np.uint8), name)]
            self.opaque.add(node[1])
            return node
        if is_stateful(value):
            if is_stream(value):
                raise UsageError(
                    f"state {name!r} is a Hugging Face IterableDataset, whose position cannot be "
                    "restored; if it is only for validation, leave it out of the state and set its "
                    "attribute samestep_scratch = True"
                )
            self.code.setdefault(name, value)
            self._objects.append(name)
            inner = self.flatten(value.state_dict(), name)
            self._objects.pop()
            return ["object", inner, _frozen_parameters(value)]
        if self._in_jax and callable(value) and not jax.is_node(value):
            place = unique_name(name, self.jax_nodes)
            self.jax_nodes[place] = JaxNode(value, jax.FunctionForm(value), [])
            return ["jax node", place, []]
        if kind in FUNCTIONS and self._objects and not self._in_context:
            self.code.setdefault(name, value)
            return ["function"]
        if is_wrapper(value):
            return self._flatten_wrapper(value, name)
        if is_sparse(value):
            parts = {"indices": value._indices(), "values": value._values()}
            stored = [self._store(array_of(x, name), f"{name}.{key}") for key, x in parts.items()]
            return ["sparse", stored, list(value.shape), value.is_coalesced()]
        if (generator := generators.kind_of(value)) is not None:
            return ["generator", generator, self._flatten_generator(value, name)]
        if is_size(value):
            return ["size", list(value)]
        if is_torch_dtype(value):
            return ["dtype", str(value).removeprefix("torch.")]
        if self._depth > DEEPEST:
            raise UsageError(
                f"state {name[:60]!r} is nested more than {DEEPEST} deep, or contains itself, so "
                "it cannot be saved"
            )
        self._depth += 1
        node = self._flatten_container(value, name)
        self._depth -= 1
        return node

    def _flatten_generator(self, value: Any, name: str) -> Node:
        self._note_mutable(value, name, True)
        before, self._in_generator = len(self.arrays), True
        node = self.flatten(generators.get_state(value), name)
        self._in_generator = False
        self.opaque.update(islice(reversed(self.arrays), len(self.arrays) - before))
        return node

    def _flatten_wrapper(self, value: Any, name: str) -> Node:
        tensors, context = unwrap(value)
        inner = [[key, self.flatten(each, child_name(name, key))] for key, each in tensors.items()]
        self._in_context = True
        settings = self.flatten((context, value.shape, value.stride()), name)
        self._in_context = False
        return ["wrapper", class_name(type(value)), inner, settings]

    def _flatten_jax_node(self, value: Any, name: str) -> Node:
        place = unique_name(name, self.jax_nodes)
        if nnx := jax.nnx_of(value):
            self.jax_nodes[place] = JaxNode(value, (place, id(value), nnx.graphdef(value)), [])
            self._in_nnx = True
            inner = self.flatten(nnx.state(value), name)
            self._in_nnx = False
            return ["nnx", inner]
        form, children = jax.opened(value)
        watched = (
            [] if self._in_nnx or isinstance(value, tuple) else [child for _, child in children]
        )
        self.jax_nodes[place] = JaxNode(value, form, watched)
        was_in_jax, self._in_jax = self._in_jax, True
        items = [[key, self.flatten(child, child_name(name, key))] for key, child in children]
        self._in_jax = was_in_jax
        return ["jax node", place, items]

    def _flatten_container(self, value: Any, name: str) -> Node:
        kind = type(value)
        is_words = self._in_generator and kind is tuple and {*map(type, value)} == {int}
        if is_words and max(map(int.bit_length, value)) < 64:  # Python's generator has 625.
            return ["tuple", list(value)]
        holds_array = kind is tuple and any(map(is_array, value))
        self._note_mutable(value, name, holds_array or hasattr(kind, "clear"))
        if kind in SEQUENCES.values():
            items = [self.flatten(item, child_name(name, i)) for i, item in enumerate(value)]
            return [kind.__name__, items, *([value.maxlen] if kind is deque else [])]
        if kind in _SETS.values():
            return [kind.__name__, [self.flatten(item, name) for item in in_one_order(value)]]
        if kind in MAPPINGS.values():
            items = [
                [self.flatten(key, name), self.flatten(item, child_name(name, key))]
                for key, item in value.items()
            ]
            if kind is not defaultdict:
                return [kind.__name__, items]
            if value.default_factory in FACTORIES.values():
                return [kind.__name__, items, value.default_factory.__name__]
        if self._in_context:
            self.settings[unique_name(name, self.settings)] = text_of(value), value
            return ["setting", text_of(value)]
        if kind not in CONTAINERS and jax.is_node(value):
            return self._flatten_jax_node(value, name)
        if kind.__module__ == "torch.distributed.device_mesh":
            raise UsageError(f"state {name!r} is a {kind.__name__}. {WHOLE_MODELS}")
        raise UsageError(
            f"state {name!r} is a {class_name(kind)}, which cannot be saved; "
            "use arrays, tensors, plain values, or an object with state_dict and load_state_dict"
        )

    def _note_mutable(self, value: Any, name: str, is_mutable: bool) -> None:
        if is_mutable and not (self._in_generator or self._in_context):
            self.mutable[place := unique_name(name, self.mutable)] = value
            if self._objects:
                self.mutable_owners[place] = self._objects[-1]

    def _store(self, array: NDArray[Any], name: str) -> list[Any]:
        unique, count = name, len(self.arrays)
        while unique in self.arrays or unique == safetensors_file.METADATA:
            unique, count = f"{name}#{count}", count + 1
        native = array.dtype in safetensors_file.DTYPE_NAMES
        self.arrays[unique] = array if native else raw_bytes(array)
        if array.dtype not in NANS_SCANNED and _is_float(array.dtype):
            self.odd_floats[unique] = array
        return [unique, _dtype_name(array.dtype), list(array.shape)]


class Builder:
    """Turns nodes into new values, which share no memory with the arrays it was given."""

    def __init__(self, arrays: dict[str, NDArray[Any]]) -> None:
        self._arrays = arrays
        self.settings: dict[str, Any] = {}  # By their texts. See `Flattener`.
        self._lacks_setting = False

    def build(self, node: Node, current: Any = None, name: str = "") -> Any:
        """`current` is the value that this one replaces, for a subclass to reuse."""
        match node:
            case ["array" | "tensor" as tag, stored, dtype, shape]:
                return self.build_array(stored, self.view(stored, dtype, shape), tag == "tensor")
            case ["jax", stored, dtype, shape, detail]:
                return self.build_jax_array(self.view(stored, dtype, shape), detail, current)
            case ["jax node", place, items]:
                return self.build_jax_node(place, items, current, name)
            case ["nnx", inner]:
                return self.build_nnx(inner, current, name)
            case ["sparse", stored, shape, coalesced]:
                return _sparse([self.view(*each) for each in stored], shape, coalesced, current)
            case ["generator", kind, inner]:
                return generators.with_state(kind, Builder(self._arrays).build(inner), current)
            case ["function"]:
                return current if callable(current) else _NO_FUNCTION
            case ["object", inner, frozen]:
                return self.build_object(inner, frozen, current, name)
            case ["wrapper", *_]:
                return self.build_wrapper(node, current, name)
            case ["setting", text]:
                self._lacks_setting |= text not in self.settings
                return self.settings.get(text, text)
            case ["dtype", dtype]:
                return getattr(imported_torch(), dtype, dtype)
            case ["size", lengths]:
                return (torch.Size if (torch := imported_torch()) else tuple)(lengths)
            case ["int", digits]:
                return int(digits, 16)
            case ["float", bits]:
                return struct.unpack("<d", bytes.fromhex(bits))[0]
            case ["complex", bits]:
                return complex(*struct.unpack("<dd", bytes.fromhex(bits)))
            case ["scalar", dtype, bits]:
                return np.frombuffer(bytes.fromhex(bits), dtype)[0]
            case ["bytes", stored, *_]:
                return self._arrays[stored].tobytes()
            case ["bytearray", stored, *_]:
                return bytearray(self._arrays[stored].data)
            case [tag, items, *option]:
                return self.build_container(tag, items, option, current, name)
        return node

    def arrays_in(self, node: Node) -> tuple[dict[str, NDArray[Any]], set[str]]:
        """Views of the node's arrays and tensors by name, and the names of the tensors."""
        found, tensors, todo = {}, set(), [node]
        while todo:
            match todo.pop():
                case ["array" | "tensor" as tag, str(stored), str(dtype), list(shape)]:
                    found[stored] = self.view(stored, dtype, shape)
                    tensors |= {stored} if tag == "tensor" else set()
                case list(items):
                    todo += reversed(items)
        return found, tensors

    def view(self, stored: str, dtype: str, shape: list[int]) -> NDArray[Any]:
        source = self._arrays[stored]
        return source if source.dtype == np.dtype(dtype) else source.view(dtype).reshape(shape)

    def build_array(self, stored: str, source: NDArray[Any], tensor: bool) -> Any:
        return tensor_copy(source) if tensor and imported_torch() else source.copy()

    def build_jax_array(self, elements: NDArray[Any], detail: str | bool, current: Any) -> Any:
        return jax.array_from(elements, detail)

    def build_jax_node(self, place: str, items: list[Node], current: Any, name: str) -> Any:
        """Only the program has the node's form, so it is a dict of its children."""
        return {key: self.build(item, None, child_name(name, key)) for key, item in items}

    def build_nnx(self, node: Node, current: Any, name: str) -> Any:
        return self.build(node, None, name)

    def build_wrapper(self, node: Node, current: Any, name: str) -> Any:
        """It is a dict of the inner tensors and the context, if the class cannot be made here."""
        old = unwrap(current)[0] if is_wrapper(current) else {}
        inner = {key: self.build(x, old.get(key), child_name(name, key)) for key, x in node[2]}
        (plain := Builder(self._arrays)).settings = self.settings
        context, shape, strides = plain.build(node[3])
        if (kind := wrapper_class(node[1])) is None or plain._lacks_setting:
            return inner | {"context": context, "shape": shape}
        return kind.__tensor_unflatten__(inner, context, shape, strides)

    def build_object(self, node: Node, frozen: list[str], current: Any, name: str) -> Any:
        return self.build(node, None, name)

    def build_container(
        self, tag: str, items: list[Node], option: list[Any], current: Any, name: str
    ) -> Any:
        if tag in _SETS:
            return _SETS[tag](map(self.build, items))
        if tag in SEQUENCES:
            old = dict(enumerate(current)) if type(current) in SEQUENCES.values() else {}
            built = [self.build(x, old.get(i), child_name(name, i)) for i, x in enumerate(items)]
            return SEQUENCES[tag]([None if x is _NO_FUNCTION else x for x in built], *option)
        old = current if isinstance(current, dict) else {}
        mapping = MAPPINGS[tag](*(FACTORIES[factory] for factory in option))
        for key_node, item in items:
            key = self.build(key_node)
            value = self.build(item, old.get(key), child_name(name, key))
            # A function is left out, so the object that loads this keeps its own.
            if value is not _NO_FUNCTION:
                mapping[key] = value
        return mapping


def _sparse(parts: list[NDArray[Any]], shape: list[int], coalesced: bool, current: Any) -> Any:
    if (torch := imported_torch()) is None:
        return {"indices": parts[0].copy(), "values": parts[1].copy(), "shape": shape}
    indices, values = map(tensor_copy, parts)
    built = torch.sparse_coo_tensor(
        indices, values, shape, is_coalesced=coalesced, check_invariants=True
    )
    if is_sparse(current) and (current.shape, current.dtype) == (built.shape, built.dtype):
        with torch.no_grad():
            return current.copy_(built)
    return built


def _frozen_parameters(value: Any) -> list[str]:
    """The names of a module's frozen parameters, which its `state_dict` does not record."""
    parameters = value.named_parameters() if is_module(value) else ()
    return [name for name, parameter in parameters if not parameter.requires_grad]


@cache
def _dtype_name(dtype: np.dtype[Any]) -> str:
    return dtype.name if dtype in safetensors_file.DTYPE_NAMES else dtype.str


@cache
def _is_float(dtype: np.dtype[Any]) -> bool:
    return dtype.kind == "c" or "float" in dtype.name
