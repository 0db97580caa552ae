"""Every Arrow type, read in place and from a copy, against what pyarrow itself reads."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError
from samestep.data.formats import columnar
from samestep.data.formats.arrays import expanded, row_bytes

WRITTEN = Path(__file__).parent / "written"
WORDS = ["", None, "é", "more than the twelve bytes that a view holds", "é"]
NUMBERS = [0, None, 7, 100, 7]
WHEN = datetime(1969, 7, 20, 20, 17, 40)


def leaves():
    for name in ("int8", "uint16", "int32", "uint64", "float32", "float64"):
        yield pa.array(NUMBERS, name)
    yield pa.array(NUMBERS, "float32").cast("float16")
    yield pa.nulls(5)
    yield pa.array([True, None, False, True, True])
    for kind in ("string", "large_string", "string_view", "binary", "large_binary", "binary_view"):
        yield pa.array(WORDS, kind)
    yield pa.array([b"ab", None, b"cd", b"\0\0", b"ef"], pa.binary(2))
    for kind in (pa.decimal32(5, 2), pa.decimal128(20, 2), pa.decimal256(50, 2)):
        yield pa.array([Decimal("-1.25"), None, 0, 1, 2], kind)
    for zone in (None, "UTC", "-03:30", "Asia/Tokyo"):
        for unit in ("s", "ns"):
            yield pa.array([WHEN, None, 0, 10**9, 0], pa.timestamp(unit, zone))
    for kind in ("date32", "date64"):
        yield pa.array([WHEN.date(), None, date.min, date.max, date.max], kind)
    for kind in ("time32[s]", "time32[ms]", "time64[us]", "time64[ns]"):
        yield pa.array([WHEN.time(), None, time.min, time(23, 59, 59), time.min], kind)
    yield pa.array([timedelta(-3, 5), None, 0, 1000, -1000], "duration[ns]")
    yield pa.array([(1, 2, 3), None, (0, 0, 0), (-1, 0, 1), None], pa.month_day_nano_interval())
    yield pa.array([UUID(int=5).bytes, None] * 2 + [bytes(16)], pa.binary(16)).cast(pa.uuid())
    yield pa.ExtensionArray.from_storage(pa.bool8(), pa.array(NUMBERS, "int8"))
    yield pa.ExtensionArray.from_storage(pa.json_(), pa.array(["1", None, "{}", "[]", "2"]))
    yield pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(20).reshape(5, 2, 2))


def nestings(leaf):
    """A leaf of five values inside each kind of container, in five rows."""
    mask, offsets = pa.array([False, False, True, False, False]), [0, 2, 2, 2, 3, 5]
    picks, codes = pa.array([3, 1, 3, 0, 4], "int32"), pa.array([9, 4, 9, 9, 4], "int8")
    members = [leaf, pa.array(WORDS)], ["leaf", "word"]
    yield "plain", leaf
    yield "list", pa.ListArray.from_arrays(offsets, leaf, mask=mask)
    yield "large list", pa.LargeListArray.from_arrays(offsets, leaf, mask=mask)
    yield "fixed list", pa.FixedSizeListArray.from_arrays(pa.concat_arrays([leaf, leaf]), 2)
    yield "list view", pa.ListViewArray.from_arrays(picks, [2, 4, 1, 0, 1], leaf, mask=mask)
    yield "struct", pa.StructArray.from_arrays(*members, mask=mask)
    yield "map", pa.MapArray.from_arrays(offsets, pa.array(list("abcde")), leaf, mask=mask)
    yield "dictionary", pa.DictionaryArray.from_arrays(pa.array([3, 1, None, 0, 3], "uint8"), leaf)
    yield "runs", pa.RunEndEncodedArray.from_arrays([2, 3, 5], leaf.slice(1, 3))
    yield "sparse union", pa.UnionArray.from_sparse(codes, *members, [9, 4])
    yield (
        "dense union",
        pa.UnionArray.from_dense(codes, pa.array([0, 1, 1, 3, 3], "int32"), *members, [9, 4]),
    )


COLUMNS = {f"{name} of {leaf.type}": array for leaf in leaves() for name, array in nestings(leaf)}


def write(path, table):
    if path.suffix == ".parquet":
        return pq.write_table(table, path, row_group_size=5)
    start = pa.ipc.new_file if path.suffix == ".feather" else pa.ipc.new_stream
    with start(path, table.schema) as out:
        out.write_table(table, 5)


def read(path):
    if path.suffix == ".parquet":
        return pq.ParquetFile(path).read()
    return (pa.ipc.open_file if path.suffix == ".feather" else pa.ipc.open_stream)(path).read_all()


def survives(path, array):
    """Whether pyarrow reads back such a column, since no format holds every type."""
    try:
        write(path, pa.table({"column": array}))
        return len(read(path).to_pylist()) == len(array)
    except (pa.ArrowException, OSError):
        return False


@pytest.mark.parametrize("copied", [False, True])
@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrows"])
def test_every_type_reads_as_in_pyarrow(corpus, indexed, everything, monkeypatch, name, copied):
    path = corpus / name
    columns = {key: array for key, array in COLUMNS.items() if survives(path, array)}
    if name == "a.arrows" and not copied:
        columns = {key: array for key, array in columns.items() if "dictionary" not in key}
    assert len(columns) > 200
    table = pa.concat_tables([pa.table(columns)] * 3)
    write(path, table)
    if copied:  # Blocks of a few rows, so that the cuts fall inside the batches.
        row = sum(int(row_bytes(array).mean()) for array in columns.values())
        monkeypatch.setattr(columnar, "MAX_BLOCK_BYTES", 3 * row)
        monkeypatch.setattr(columnar, "COPY_BLOCK_BYTES", 3 * row)
    manifest = indexed()
    assert bool(manifest.sources[0].files.copies) == copied
    for found, expected in zip(everything(manifest), read(path).to_pylist(), strict=True):
        assert found == expected


@pytest.mark.parametrize(("start", "stop"), [(0, 0), (1, 4), (3, 5)])
def test_a_row_has_the_same_size_and_value_in_any_slice(start, stop):
    for key, array in COLUMNS.items():
        part = array[start:stop]
        assert row_bytes(part).tolist() == row_bytes(array)[start:stop].tolist(), key
        assert expanded(part).to_pylist() == part.to_pylist(), key


def test_a_row_has_the_same_size_however_its_value_is_shared():
    for kind in ("string", "large_string", "string_view"):
        assert row_bytes(pa.array(WORDS, kind)).tolist() == [4, 4, 6, 48, 6]
    assert row_bytes(pa.array(WORDS).dictionary_encode()).tolist() == [4, 4, 6, 48, 6]
    assert row_bytes(COLUMNS["runs of string"]).tolist() == [4, 4, 6, 48, 48]
    assert row_bytes(COLUMNS["list view of string"]).tolist() == [58, 68, 4, 4, 10]


@pytest.mark.parametrize("name", ["a.parquet", "a.arrows"])
def test_times_that_python_cannot_hold_come_exactly_as_numpy(corpus, indexed, everything, name):
    stored = {
        "ns": ([1_000_000_001, 1_000_000_000], pa.timestamp("ns", "UTC")),
        "far": ([2**62, 0], pa.timestamp("us")),
        "day": ([2**31 - 1, -1], pa.date32()),
        "clock": ([1, 1000], pa.time64("ns")),
        "span": ([2**60, 60], pa.duration("s")),
        "nested": ([[{"at": -1}], [None]], pa.list_(pa.struct({"at": pa.timestamp("ns")}))),
    }
    write(corpus / name, pa.table({key: pa.array(*pair) for key, pair in stored.items()}))
    beyond, within = everything(indexed())
    assert beyond == {
        "ns": np.datetime64("1970-01-01T00:00:01.000000001"),
        "far": np.datetime64(2**62, "us"),
        "day": np.datetime64(2**31 - 1, "D"),
        "clock": np.timedelta64(1, "ns"),
        "span": np.timedelta64(2**60, "s"),
        "nested": [{"at": np.datetime64(-1, "ns")}],
    }
    assert within == {
        "ns": datetime(1970, 1, 1, 0, 0, 1, tzinfo=UTC),
        "far": datetime(1970, 1, 1),
        "day": date(1969, 12, 31),
        "clock": time(microsecond=1),
        "span": timedelta(minutes=1),
        "nested": [None],
    }
    assert type(within["ns"]) is datetime


@pytest.mark.parametrize(
    ("array", "cause"),
    [
        (pa.StructArray.from_arrays([[1], [2]], ["a", "a"]), "have one name"),
        (pa.array([[0]], pa.list_(pa.timestamp("s", "Mars/Olympus"))), "no time zone 'Mars/"),
    ],
)
def test_a_column_with_no_python_value_is_refused_by_name(
    corpus, indexed, everything, array, cause
):
    write(corpus / "a.arrows", pa.table({"odd": array, "text": ["kept"]}))
    with pytest.raises(DataError, match=f"column 'odd', .*{cause}.* --columns"):
        indexed()
    assert everything(indexed(columns=["text"])) == [{"text": "kept"}]


def test_an_empty_batch_of_unions(corpus, indexed, everything):
    batch = pa.record_batch({key: COLUMNS[key] for key in COLUMNS if "union of int8" in key})
    with pa.ipc.new_stream(corpus / "a.arrows", batch.schema) as out:
        out.write_batch(pa.record_batch([pa.nulls(0, f.type) for f in batch.schema], batch.schema))
        out.write_batch(batch)
    assert everything(indexed()) == batch.to_pylist()


def test_a_dictionary_that_changes_along_a_stream(corpus, indexed, everything):
    words = [["a", "b"], ["a", "b", "c"], ["z"]]
    batches = [pa.record_batch({"word": pa.array(each).dictionary_encode()}) for each in words]
    options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)
    with pa.ipc.new_stream(corpus / "a.arrows", batches[0].schema, options=options) as out:
        for batch in batches:
            out.write_batch(batch)
    assert [row["word"] for row in everything(indexed())] == list("ababcz")


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("polars.arrows", [{"pet": "cat", "pets": ["cat", "dog"]}, {"pet": None, "pets": None}]),
        (
            "pandas.parquet",
            [
                {"month": 1, "when": np.datetime64(1, "ns")},
                {"month": 2, "when": datetime(1970, 1, 1, microsecond=1)},
            ],
        ),
        ("datasets.parquet", [{"grid": [[1, 2]]}, {"grid": [[3, 4]]}]),
        (
            "duckdb.parquet",
            [{"id": UUID(int=5), "due": np.datetime64(2**31 - 1, "D"), "counts": [("a", 1)]}],
        ),
    ],
)
def test_the_special_types_of_other_libraries(indexed, everything, name, expected):
    assert everything(indexed(WRITTEN / f"typed-{name}")) == expected


def test_a_big_endian_stream(indexed, everything):
    expected = [{"tokens": [n] * (n % 4)} for n in range(25)]
    assert everything(indexed(WRITTEN / "big-endian.arrows")) == expected


def test_feather_1_is_refused_by_name(corpus, indexed):
    (corpus / "a.feather").write_bytes(b"FEA1" + bytes(100) + b"FEA1")
    with pytest.raises(DataError, match=r"Feather version 1.*save it again"):
        indexed()
