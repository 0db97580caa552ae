import io
import os
import shutil
import struct
import tarfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError, UsageError
from samestep.data.formats import base, columnar
from samestep.data.reader import Reader
from samestep.system import patience

WRITTEN = Path(__file__).parent / "written"
ROWS = [{"text": f"row {n} é", "tokens": [n] * (n % 4)} for n in range(25)]
TOKENS = np.arange(60_000, 60_103)


@pytest.fixture(autouse=True)
def no_patience(monkeypatch):
    monkeypatch.setattr(patience, "PATIENCE_S", 0)


def llmc(path, tokens):
    magic, version = (20240520, 1) if tokens.dtype == np.uint16 else (20240801, 7)
    header = struct.pack("<III", magic, version, len(tokens)).ljust(1024, b"\0")
    path.write_bytes(header + tokens.tobytes())


def write_rows(path, table, rows=10):
    if path.suffix == ".parquet":
        pq.write_table(table, path, row_group_size=rows, compression="none")
    else:
        start = pa.ipc.new_file if path.suffix == ".feather" else pa.ipc.new_stream
        with start(path, table.schema) as out:
            out.write_table(table, rows)


def write_tar(path, members):
    with tarfile.open(path, "w", format=tarfile.GNU_FORMAT) as archive:
        for name, data in members:
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))


@pytest.mark.parametrize("stride", [None, 3, 16])
@pytest.mark.parametrize(
    ("name", "write", "dtype", "given"),
    [
        ("a.bin", lambda path, tokens: tokens.tofile(path), "uint16", "uint16"),
        ("a.npy", lambda path, tokens: tokens.tofile(path), "uint32", "uint32"),
        ("a.npy", np.save, "int64", None),
        ("a.npy", np.save, ">i4", None),
        ("a.bin", llmc, "uint16", None),
        ("a.bin", llmc, "uint32", "uint32"),
    ],
)
def test_token_windows(corpus, indexed, everything, monkeypatch, name, write, dtype, given, stride):
    monkeypatch.setattr(base, "PIECE_BYTES", 150)
    write(corpus / name, TOKENS.astype(dtype))
    write(corpus / f"short-{name}", TOKENS[:9].astype(dtype))
    windows = everything(indexed(dtype=given, window=10, stride=stride))
    assert windows.dtype == np.dtype(dtype).newbyteorder("=")
    joined = np.concatenate([TOKENS, TOKENS[:9]])
    expected = np.lib.stride_tricks.sliding_window_view(joined, 10)[:: stride or 10]
    assert windows.tolist() == expected.tolist()


def test_the_rows_of_an_npy_table_are_its_windows(corpus, indexed, everything):
    np.save(corpus / "a.npy", table := TOKENS[:100].reshape(20, 5))
    assert (everything(indexed()) == table).all()


def test_offsets_past_four_gibibytes(corpus, indexed, everything):
    with (corpus / "a.bin").open("wb") as sparse:
        for number in range(4):
            sparse.seek(number * (2**31 - 2))
            sparse.write(np.full(4, number + 1, np.uint16).tobytes())
    manifest = indexed(dtype="uint16", window=4, stride=2**30 - 1)
    assert everything(manifest).tolist() == [[number + 1] * 4 for number in range(4)]


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({"window": 4}, "--dtype uint16"),
        ({"dtype": "uint16"}, "--window"),
        ({"dtype": "words", "window": 4}, "number type"),
        ({"dtype": "uint32", "window": 4}, "not a whole number of uint32"),
        ({"dtype": "uint16", "window": 400}, "fewer than 400 tokens"),
        ({"dtype": "uint16", "window": 4, "columns": ["a"]}, "--columns does not apply"),
    ],
)
def test_token_options_are_never_guessed(corpus, indexed, options, complaint):
    TOKENS.astype(np.uint16).tofile(corpus / "a.bin")
    with pytest.raises((UsageError, DataError), match=complaint):
        indexed(**options)


def test_token_types_must_agree(corpus, indexed):
    llmc(corpus / "a.bin", TOKENS.astype(np.uint16))
    with pytest.raises(DataError, match=r"a\.bin: its header says uint16, not uint32"):
        indexed(window=4, dtype="uint32")
    llmc(corpus / "b.bin", TOKENS.astype(np.uint32))
    with pytest.raises(DataError, match=r"a\.bin has dtype uint16 but .*b\.bin has uint32"):
        indexed(window=4)


@pytest.mark.parametrize(("name", "dtype"), [("megatron16", np.uint16), ("megatron32", np.int32)])
def test_megatron_as_its_builder_wrote_it(indexed, everything, name, dtype):
    expected = [list(range(60_000, 60_000 + length)) for length in range(25)]
    sequences = everything(indexed(*WRITTEN.glob(f"{name}.*")))
    assert [sequence.tolist() for sequence in sequences] == expected
    assert {sequence.dtype for sequence in sequences} == {np.dtype(dtype)}
    windows = everything(indexed(WRITTEN / f"{name}.bin", window=50))
    assert windows.tolist() == np.concatenate(expected).reshape(6, 50).tolist()


@pytest.mark.parametrize("ending", [".bin", ".idx"])
def test_half_of_a_megatron_pair_is_truncated_or_missing(corpus, indexed, ending):
    for path in WRITTEN.glob("megatron16.*"):
        shutil.copy(path, corpus)
    os.truncate(corpus / f"megatron16{ending}", 100)
    with pytest.raises(DataError, match=rf"megatron16\{ending}.* is truncated"):
        indexed()
    (corpus / f"megatron16{ending}").unlink()
    with pytest.raises(DataError, match=rf"megatron16\{ending}"):
        indexed(format="megatron")


def test_webdataset_as_its_writer_wrote_it(indexed, everything):
    assert everything(indexed(WRITTEN / "webdataset.tar.gz")) == [
        {
            "__key__": f"v1.0/{'long' * 40 * (n % 2)}é{n}",
            "txt": b"row %d" % n,
            "seg.bin": bytes([n]) * 100 * n,
        }
        for n in range(25)
    ]


def test_hidden_members_of_a_tar_are_not_samples(corpus, indexed, everything):
    members = [("./a.JPG", b"1"), ("./._a.cls", b"junk"), ("./a.cls", b""), ("./b.jpg", b"2")]
    write_tar(corpus / "a.tar", members)
    expected = [{"__key__": "./a", "jpg": b"1", "cls": b""}, {"__key__": "./b", "jpg": b"2"}]
    assert everything(indexed()) == expected


@pytest.mark.parametrize("size", [100, 1024, 1100, 1600, 2048])
def test_a_tar_cut_anywhere_is_refused(corpus, indexed, size):
    write_tar(corpus / "a.tar", [(f"{n}.txt", b"x" * 500) for n in range(3)])
    os.truncate(corpus / "a.tar", size)
    with pytest.raises(DataError, match=r"a\.tar: it is truncated"):
        indexed()


@pytest.mark.parametrize("name", ["datasets.arrow", "polars.arrow", "polars.parquet"])
def test_rows_as_other_libraries_wrote_them(indexed, everything, name):
    assert everything(indexed(WRITTEN / name)) == ROWS


@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrow"])
class TestRows:
    def test_columns(self, corpus, indexed, everything, name):
        rows = [{**row, "meta": {"n": n}, "meta.n": None} for n, row in enumerate(ROWS)]
        write_rows(corpus / name, pa.Table.from_pylist(rows))
        write_rows(corpus / f"empty-{name}", pa.Table.from_pylist(rows).slice(0, 0))
        manifest = indexed()
        assert (everything(manifest), manifest.sources[0].blocks.rows) == (rows, 10)
        assert everything(indexed(columns=["meta.n"])) == [{"meta.n": None}] * 25
        assert everything(indexed(columns=["meta"])) == [{"meta": {"n": n}} for n in range(25)]
        with pytest.raises(UsageError, match=r"column 'txet'\. Its columns: text, tokens"):
            indexed(columns=["txet"])

    def test_blocks_too_big_to_shuffle_are_copied_smaller(
        self, corpus, indexed, everything, monkeypatch, name
    ):
        monkeypatch.setattr(columnar, "MAX_BLOCK_BYTES", 2000)
        monkeypatch.setattr(columnar, "COPY_BLOCK_BYTES", 500)
        write_rows(corpus / name, pa.Table.from_pylist(ROWS * 40), rows=700)
        manifest = indexed()
        assert manifest.sources[0].blocks.rows == 16
        assert everything(manifest) == ROWS * 40

    def test_truncated(self, corpus, indexed, name):
        write_rows(corpus / name, pa.Table.from_pylist(ROWS))
        os.truncate(corpus / name, (corpus / name).stat().st_size - 30)
        with pytest.raises(DataError, match=f"{name}: it is truncated"):
            indexed()

    def test_another_type(self, corpus, indexed, name):
        (corpus / name).write_text('{"text": "this is JSON"}\n' * 9)
        with pytest.raises(DataError, match=f"{name}: .* not (Parquet|Arrow)"):
            indexed()

    def test_the_same_bytes_under_another_type_are_noticed(self, corpus, indexed, name):
        write_rows(path := corpus / name, pa.table({"when": pa.array([5], pa.timestamp("ms"))}))
        reader, size = Reader(indexed()), path.stat().st_size
        write_rows(path, pa.table({"when": pa.array([5], pa.timestamp("us"))}))
        assert path.stat().st_size == size
        with pytest.raises(DataError, match="checksum"):
            reader.read(np.array([0]))

    def test_an_edit_of_the_same_size_is_noticed(self, corpus, indexed, name):
        write_rows(path := corpus / name, pa.Table.from_pylist(ROWS))
        reader = Reader(indexed())
        path.write_bytes(path.read_bytes().replace(b"row 13", b"ROW 13"))
        assert reader.read(np.array([23])) == [ROWS[23]]
        with pytest.raises(DataError, match=f"{name} has changed .* block 1"):
            reader.read(np.array([13]))
        path.unlink()
        with pytest.raises(DataError, match=f"{name}: No such file"):
            reader.read(np.array([13]))


@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrow"])
def test_dictionary_columns(corpus, indexed, everything, name):
    labels = ["cat", "dog", None] * 9
    write_rows(corpus / name, pa.table({"label": pa.array(labels).dictionary_encode()}))
    assert everything(indexed()) == [{"label": label} for label in labels]
