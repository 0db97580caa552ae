"""Values that cannot change and hold no other, as nodes for msgpack, with exact types and bits.

A node is a value that msgpack has, or a list that begins with a tag.
"""

from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from pathlib import PosixPath, PurePosixPath
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype

from samestep.state.outside.interpreter import ABSENT
from samestep.state.safetensors_file import DTYPE_NAMES
from samestep.state.tensors import imported_torch

Node = Any
NOT_PLAIN = object()
AS_THEY_ARE = frozenset({type(None), bool, float})
_BY_TEXT: dict[str, Any] = {x.__name__: x for x in (Decimal, Fraction, PosixPath, PurePosixPath)}
_TIMES: dict[str, Any] = {kind.__name__: kind for kind in (date, datetime, time)}


def plain_node(value: Any) -> Node:
    """`NOT_PLAIN` if it is no such value."""
    kind = type(value)
    if kind in AS_THEY_ARE or kind is bytes:
        return value
    if kind is int:
        return value if value.bit_length() < 64 else ["int", hex(value)]
    if kind is str:
        return value if value.isascii() else ["str", value.encode(errors="surrogatepass")]
    if value is ABSENT or value is ...:
        return ["absent" if value is ABSENT else "..."]
    if issubclass(kind, np.generic) and not value.dtype.hasobject:
        return ["scalar", dtype_node(value.dtype), value.tobytes()]
    if issubclass(kind, np.dtype):
        return ["dtype", dtype_node(value)]
    if kind is complex:
        return ["complex", value.real, value.imag]
    if kind is range:
        return ["range", *map(plain_node, (value.start, value.stop, value.step))]
    if kind is timedelta:
        return ["timedelta", value.days, value.seconds, value.microseconds]
    if _BY_TEXT.get(kind.__name__) is kind:
        return ["text", kind.__name__, plain_node(str(value))]
    if _TIMES.get(kind.__name__) is kind and type(getattr(value, "tzinfo", 0) or UTC) is timezone:
        return ["time", kind.__name__, value.isoformat()]
    if (torch := imported_torch()) and kind in (torch.Size, torch.dtype, torch.device):
        return ["torch", kind.__name__, list(value) if kind is torch.Size else str(value)]
    return NOT_PLAIN


def plain_value(node: Node) -> Any:
    match node:
        case ["int", digits]:
            return int(digits, 16)
        case ["str", raw]:
            return raw.decode(errors="surrogatepass")
        case ["absent" | "..." as tag]:
            return ABSENT if tag == "absent" else ...
        case ["scalar", dtype, raw]:
            return np.ndarray((), raw_dtype(dtype), bytearray(raw))[()]
        case ["dtype", dtype]:
            return dtype_of(dtype)
        case ["complex", real, imaginary]:
            return complex(real, imaginary)
        case ["range", *numbers]:
            return range(*map(plain_value, numbers))
        case ["timedelta", *numbers]:
            return timedelta(*numbers)
        case ["text", name, text]:
            return _BY_TEXT[name](plain_value(text))
        case ["time", name, text]:
            return _TIMES[name].fromisoformat(text)
        case ["torch", "dtype", name]:
            return vars(imported_torch())[name.removeprefix("torch.")]
        case ["torch", "Size" | "device" as name, argument]:
            return getattr(imported_torch(), name)(argument)
        case [tag, *_]:
            raise ValueError(f"no value has the tag {tag!r}")
    return node


def dtype_node(dtype: np.dtype[Any]) -> Node:
    return dtype.descr if dtype.names else dtype.name if dtype in DTYPE_NAMES else dtype.str


def dtype_of(node: Node) -> np.dtype[Any]:
    found: np.dtype[Any] = descr_to_dtype(node)
    return found


def raw_dtype(node: Node) -> np.dtype[Any]:
    """One whose elements may be taken from a file's bytes."""
    if (dtype := dtype_of(node)).hasobject:
        raise ValueError("bytes cannot be read as objects")
    return dtype
