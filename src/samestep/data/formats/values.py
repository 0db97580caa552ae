"""Turns Arrow values into Python's, in the same way in every program.

pyarrow's `as_py` does most of it. It is not used for times, where its result depends on whether
pandas and pytz are installed and where it can raise, nor for extension types, where its result
depends on what the program has registered.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Any
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa

Converter = Callable[[pa.Scalar], Any]

LISTS = (
    pa.ListType,
    pa.LargeListType,
    pa.FixedSizeListType,
    pa.ListViewType,
    pa.LargeListViewType,
)
"""A map is a list too, of keys and values."""

_EPOCH = datetime(1970, 1, 1)
_NANOSECONDS = {"D": 86_400 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


class NoPythonValue(Exception):
    """The values of a type cannot be made into Python's."""


def as_py(scalar: pa.Scalar) -> Any:
    return scalar.as_py()


def converter(kind: pa.DataType) -> Converter:
    """A function from any scalar of this type to its value. Only making the function can fail."""
    convert = _for_valid(kind)
    if convert is as_py:
        return as_py
    return lambda scalar: convert(scalar) if scalar.is_valid else None


def is_transparent(kind: pa.DataType) -> bool:
    """Whether this is an extension type whose values are given as they are stored."""
    return isinstance(kind, pa.BaseExtensionType) and not isinstance(
        kind, (pa.UuidType, pa.Bool8Type)
    )


def inner_types(kind: pa.DataType) -> Iterator[pa.DataType]:
    if isinstance(kind, pa.BaseExtensionType):
        yield kind.storage_type
    elif pa.types.is_dictionary(kind) or pa.types.is_run_end_encoded(kind):
        yield kind.value_type
    else:
        yield from (kind.field(number).type for number in range(kind.num_fields))


def _for_valid(kind: pa.DataType) -> Converter:
    if pa.types.is_temporal(kind) and not pa.types.is_interval(kind):
        return _for_times(kind)
    if str(kind) in ("month_interval", "day_time_interval"):
        raise NoPythonValue(f"pyarrow has no Python value for the type {kind}")
    if pa.types.is_struct(kind) and len({field.name for field in kind}) < kind.num_fields:
        raise NoPythonValue(f"two fields of {kind} have one name")
    inner = [converter(each) for each in inner_types(kind)]
    if all(each is as_py for each in inner) and not is_transparent(kind):
        return as_py
    if pa.types.is_struct(kind):
        fields = list(enumerate(zip([field.name for field in kind], inner, strict=True)))
        return lambda scalar: {name: convert(scalar[at]) for at, (name, convert) in fields}
    if pa.types.is_union(kind):
        by_code = dict(zip(kind.type_codes, inner, strict=True))
        return lambda scalar: by_code[scalar.type_code](scalar.value)
    if pa.types.is_map(kind):
        return lambda scalar: [tuple(inner[0](pair).values()) for pair in scalar.values]
    if isinstance(kind, LISTS):
        return lambda scalar: [inner[0](item) for item in scalar.values]
    return lambda scalar: inner[0](scalar.value)


def _for_times(kind: pa.DataType) -> Converter:
    """Gives the `datetime` module's types, and NumPy's for a value that those cannot hold."""
    from_span: Callable[[timedelta], Any]
    exact: Any = np.timedelta64
    if pa.types.is_date(kind):
        unit = "D" if pa.types.is_date32(kind) else "ms"
        from_span, exact = _EPOCH.date().__add__, np.datetime64
    elif pa.types.is_timestamp(kind):
        unit, zone, exact = kind.unit, _zone(kind.tz) if kind.tz else None, np.datetime64
        start = _EPOCH.replace(tzinfo=UTC)
        from_span = (lambda span: (start + span).astimezone(zone)) if zone else _EPOCH.__add__
    elif pa.types.is_time(kind):
        unit, from_span = kind.unit, lambda span: (_EPOCH + span).time()
    else:
        unit, from_span = kind.unit, lambda span: span

    def convert(scalar: pa.Scalar) -> Any:
        microseconds, rest = divmod(scalar.value * _NANOSECONDS[unit], 1000)
        if not rest:
            with suppress(OverflowError):
                return from_span(timedelta(microseconds=microseconds))
        return exact(scalar.value, unit)

    return convert


def _zone(name: str) -> tzinfo | None:
    if name.upper() in ("UTC", "Z"):
        return UTC  # This one needs no database of zones.
    try:
        return datetime.strptime(name, "%z").tzinfo if name[0] in "+-" else ZoneInfo(name)
    except (LookupError, ValueError, OSError):
        raise NoPythonValue(
            f"this machine knows no time zone {name!r}, though `pip install tzdata` may add it"
        ) from None
