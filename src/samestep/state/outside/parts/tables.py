"""The tables of pandas, as tuples of plain values and arrays, and those of Polars, as bytes."""

import sys
from collections.abc import Iterator
from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import is_of
from samestep.state.outside.parts.base import CONTENT, Elements, Kind, Parts
from samestep.state.outside.saved import Saved

_FEW_CELLS = 100_000
_SLICE_BYTES = 16 << 20


def is_table(kind: type) -> bool:
    return kind.__name__ in ("DataFrame", "Series") and str(kind.__module__).startswith("pandas")


def _is_of_polars(table: Any) -> bool:
    return is_of(table, "polars", "DataFrame")


@dataclass
class Cells:
    """What a table holds."""

    table: Any

    @property
    def are_few(self) -> bool:
        return bool(prod(self.table.shape) <= _FEW_CELLS)

    def for_digest(self) -> tuple[Any, ...]:
        """It takes any table, even one that cannot be saved."""
        if _is_of_polars(self.table):
            return tuple(_digests_of_polars(self.table))
        axes = self.table.axes
        names = ascii([each.names for each in axes])
        return names, *map(_for_digest, (*axes, *_columns(self.table))), *self.table.attrs.items()


class Table(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({CONTENT: Cells(value)})

    def put(self, value: Any, key: str, item: Any) -> None:
        if type(new := table_from(*item)) is not type(value):
            raise CannotSave
        type(value).__init__(value, new)
        value.attrs = new.attrs


def bytes_of_polars(table: Any) -> Elements:
    return Elements(np.frombuffer(table.clone().__getstate__(), np.uint8))


def _digests_of_polars(table: Any) -> Iterator[Any]:
    """It copies one slice at a time. Columns of Python's objects have no bytes."""
    objects = [name for name, dtype in table.schema.items() if str(dtype) == "Object"]
    yield from ((name, *table[name].to_list()) for name in objects)
    rest = table.drop(objects)
    rows = max(rest.height * _SLICE_BYTES // (rest.estimated_size() + 1), 1)
    for start in range(0, rest.height, rows):
        yield xxh3_64_intdigest(bytes_of_polars(rest.slice(start, rows)).array)


def parts_of_table(table: Any) -> Any:
    if _is_of_polars(table):
        return bytes_of_polars(table)
    heads = (table.name,) if table.ndim == 1 else parts_of_index(table.columns)
    columns = tuple(map(_parts_of_column, _columns(table)))
    return table.ndim, parts_of_index(table.index), heads, columns, tuple(table.attrs.items())


def table_from(axes: int, index: Any, heads: Any, columns: Any, notes: Any) -> Any:
    rows, made = index_from(*index), [_column_from(*each) for each in columns]
    if axes == 1:
        table = made[0]
        (table.name,) = heads
    else:
        table = sys.modules["pandas"].DataFrame(dict(enumerate(made)), range(len(rows)))
        table.columns = index_from(*heads)
    table.index, table.attrs = rows, dict(notes)
    return table


def parts_of_index(index: Any) -> tuple[Any, ...]:
    kind, names = type(index).__name__, tuple(index.names)
    if kind == "RangeIndex":
        return kind, names, range(index.start, index.stop, index.step), None
    levels = tuple(_parts_of_column(index.get_level_values(at)) for at in range(index.nlevels))
    return kind, names, levels, getattr(index, "freqstr", None)


def index_from(kind: str, names: Any, levels: Any, frequency: str | None) -> Any:
    pandas = sys.modules["pandas"]
    if kind == "RangeIndex":
        return pandas.RangeIndex.from_range(levels, name=names[0])
    made = [_column_from(*each) for each in levels]
    if kind == "MultiIndex":
        return pandas.MultiIndex.from_arrays(made, names=names)
    index = pandas.Index(made[0], made[0].dtype, name=names[0], tupleize_cols=False)
    return type(index)(index, freq=frequency) if frequency else index


def _columns(table: Any) -> list[Any]:
    return [table] if table.ndim == 1 else [column for _, column in table.items()]


def _for_digest(column: Any) -> tuple[Any, ...]:
    if isinstance(column.dtype, np.dtype):
        return str(column.dtype), Elements(column.to_numpy())
    if isinstance(column.array, sys.modules["pandas"].arrays.ArrowExtensionArray):
        chunks = column.array.__arrow_array__().chunks
        buffers = (x for chunk in chunks for x in chunk.buffers() if x)
        spans = tuple((chunk.offset, len(chunk)) for chunk in chunks)
        return str(column.dtype), spans, *map(xxh3_64_intdigest, buffers)
    hashes = sys.modules["pandas"].util.hash_pandas_object(column, index=False)
    return str(column.dtype), Elements(hashes.to_numpy())


def _parts_of_column(column: Any) -> tuple[Any, ...]:
    if isinstance(dtype := column.dtype, np.dtype):
        return None, Elements(column.to_numpy())
    if dtype.name == "category":
        codes = Elements(column.array.codes)
        return dtype.name, codes, parts_of_index(dtype.categories), dtype.ordered
    if sys.modules["pandas"].api.types.pandas_dtype(str(dtype)) != dtype:
        raise CannotSave
    return str(dtype), Elements(column.array.to_numpy(object, na_value=None))


def _column_from(dtype: str | None, values: Any, categories: Any = (), ordered: Any = None) -> Any:
    pandas = sys.modules["pandas"]
    if dtype == "category":
        return pandas.Series(
            pandas.Categorical.from_codes(values.copy(), index_from(*categories), ordered)
        )
    return pandas.Series(values.copy(), dtype=dtype or values.dtype)
