"""The memory, checksums and partition columns of Parquet and Arrow, and their first manifests."""

import faulthandler
import os
import random
import shutil
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError, UsageError
from samestep.data.formats import block_copy, columnar, parquet
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader

VERSION1 = Path(__file__).parent / "written" / "version1"
ROWS = [{"text": f"row {n} é", "tokens": [n] * (n % 4)} for n in range(25)]
LONG = [f"{n}" + "x" * 20_000 for n in range(4)]


class Tagged(pa.ExtensionType):
    def __init__(self, storage):
        super().__init__(storage, "test.tagged")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage, serialized):
        return cls(storage)


@contextmanager
def registered():
    pa.register_extension_type(Tagged(pa.null()))
    try:
        yield
    finally:
        pa.unregister_extension_type("test.tagged")


def write(path, table, rows=None, **options):
    if path.suffix == ".parquet":
        return pq.write_table(table, path, row_group_size=rows, **options)
    start = pa.ipc.new_file if path.suffix == ".feather" else pa.ipc.new_stream
    with start(path, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as out:
        out.write_table(table, rows)


def memory_to_read(manifest, record):
    """How much of pyarrow's memory a new reader holds once it has read one record."""
    reader, before = Reader(manifest), pa.total_allocated_bytes()
    reader.read(np.array([record]))
    held = pa.total_allocated_bytes() - before
    reader.close()
    return held


@pytest.fixture
def quiet_crashes(monkeypatch):
    """pyarrow aborts on some damage, and pytest would print the stack of the forked process."""

    def fork(real=os.fork):
        if not (child := real()):
            faulthandler.disable()
        return child

    monkeypatch.setattr(os, "fork", fork)


@pytest.fixture
def small_blocks(monkeypatch):
    monkeypatch.setattr(columnar, "MAX_BLOCK_BYTES", 2000)
    monkeypatch.setattr(columnar, "COPY_BLOCK_BYTES", 500)


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("a.parquet", {}),
        ("a.parquet", {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"}),
        ("a.feather", {"compression": "zstd"}),
    ],
)
def test_a_small_file_that_decodes_to_much(corpus, indexed, everything, name, options):
    texts = ["short"] * 5000 + sorted(LONG * 500)  # The first rows give no hint of the rest.
    write(corpus / name, pa.table({"text": texts}), **options)
    assert (corpus / name).stat().st_size < 1 << 20
    manifest = indexed()
    assert max(memory_to_read(manifest, row) for row in range(0, 7000, 250)) < 5 << 20
    assert [row["text"] for row in everything(manifest)] == texts


@pytest.mark.parametrize("shared", ["dictionary", "views", "another column"])
def test_a_block_holds_nothing_of_other_rows_or_columns(corpus, indexed, shared):
    texts = pa.array([f"{n:01000}" for n in range(4000)])
    tables = {
        "dictionary": (pa.table({"text": texts.dictionary_encode()}), 1000),
        "views": (pa.table({"text": texts.cast("string_view")}), 1000),
        "another column": (pa.table({"text": range(4000), "other": texts}), 4000),
    }
    write(corpus / "a.feather", *tables[shared])
    assert memory_to_read(indexed(columns=["text"]), 0) < 2 << 20


def test_a_row_past_the_limit_is_refused_without_being_expanded(corpus, indexed):
    words = pa.DictionaryArray.from_arrays(np.zeros(60_000, "i1"), LONG)
    write(corpus / "a.feather", pa.table({"text": pa.ListArray.from_arrays([0, 60_000], words)}))
    with pytest.raises(DataError, match=r"a\.feather: .* limit of 1 GiB"):
        indexed()


def test_a_copy_that_the_scan_called_for_is_made_again_once_lost(corpus, indexed, everything):
    write(corpus / "a.parquet", pa.table({"text": LONG * 250}))
    write(corpus / "b.parquet", pa.table({"text": ["sound"]}), compression="none")
    sound = (corpus / "b.parquet").read_bytes()
    (corpus / "b.parquet").write_bytes(sound.replace(b"sound", b"\xffound"))
    with pytest.raises(DataError, match=r"b\.parquet"):
        indexed()
    (copy,) = corpus.parent.glob("*.samestep/*.copy")
    copy.unlink()
    (corpus / "b.parquet").write_bytes(sound)
    assert [row["text"] for row in everything(indexed())] == [*LONG * 250, "sound"]


def test_how_pyarrow_decodes_and_writes_leaves_the_fingerprint(
    corpus, indexed, monkeypatch, small_blocks
):
    write(corpus / "a.parquet", pa.Table.from_pylist(ROWS * 40))
    first = indexed()
    shutil.rmtree(corpus.parent / "corpus.json.samestep")
    monkeypatch.setattr(block_copy, "COMPRESSION", "lz4")
    monkeypatch.setattr(parquet, "BATCH_BYTES", 37)
    second = indexed()
    assert first.sources[0].files.sizes != second.sources[0].files.sizes
    assert first.fingerprint == second.fingerprint


@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrows"])
@pytest.mark.parametrize("rows", [5, 500])
def test_a_fingerprint_covers_the_words_of_a_nested_dictionary(
    corpus, indexed, small_blocks, name, rows
):
    fingerprints = set()
    for word in ("cat", "dog"):
        words = pa.array([word] * rows).dictionary_encode()
        write(corpus / name, pa.table({"pet": pa.StructArray.from_arrays([words], ["kind"])}))
        fingerprints.add(indexed().fingerprint)
    assert len(fingerprints) == 2


@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrows"])
@pytest.mark.parametrize("repeats", [1, 40])
def test_a_registered_type_changes_nothing(
    corpus, indexed, everything, small_blocks, name, repeats
):
    tokens = pa.array([row["tokens"] for row in ROWS * repeats])
    write(corpus / name, pa.table({"tokens": Tagged(tokens.type).wrap_array(tokens)}))
    manifest = indexed()
    shutil.rmtree(corpus.parent / "corpus.json.samestep")
    with registered():
        assert indexed().fingerprint == manifest.fingerprint
        assert [row["tokens"] for row in everything(manifest)] == tokens.to_pylist()


def test_any_changed_byte_of_a_copy_is_noticed(corpus, indexed, everything, small_blocks):
    write(corpus / "a.parquet", pa.Table.from_pylist(ROWS * 4))
    manifest = indexed()
    copy = Path(manifest.sources[0].files.stored(0))
    sound = copy.read_bytes()
    for at in [*range(50), *range(50, len(sound), 37)]:
        copy.write_bytes(sound[:at] + bytes([sound[at] ^ 0x80]) + sound[at + 1 :])
        with pytest.raises(DataError, match="has changed"):
            everything(manifest)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrows"])
@pytest.mark.usefixtures("quiet_crashes")
def test_a_damaged_file_is_refused_or_can_be_read(corpus, indexed, everything, capfd, name):
    write(corpus / name, pa.Table.from_pylist(ROWS), 10)
    sound, draw, accepted = (corpus / name).read_bytes(), random.Random(0), 0
    for _ in range(40):
        at = draw.randrange(len(sound))
        (corpus / name).write_bytes(sound[:at] + draw.randbytes(1) + sound[at + 1 :])
        try:
            manifest = indexed()
        except DataError as error:
            assert name in str(error)
            continue
        assert len(everything(manifest)) == manifest.records
        accepted += 1
    assert 0 < accepted < 40
    assert "Traceback" not in capfd.readouterr().err


@pytest.mark.parametrize("words", [pa.array(["a"]), pa.array(["a"]).dictionary_encode()])
def test_two_streams_in_one_file_are_refused(corpus, indexed, words):
    write(path := corpus / "a.arrows", pa.table({"word": words}))
    path.write_bytes(path.read_bytes() * 2)
    with pytest.raises(DataError, match="more follows the stream's end"):
        indexed()


@pytest.mark.parametrize("format", ["parquet", "arrow"])
def test_partition_columns_come_back_as_in_pyarrow(corpus, indexed, everything, format):
    keys = {"lang": ["en", "a/b =%é", None, "7"], "year": [2024, -1, None, 5], "id": [2**40] * 4}
    table = pa.table({"text": list("abcd"), **keys})
    ds.write_dataset(
        table, corpus, format=format, partitioning=list(keys), partitioning_flavor="hive"
    )
    expected = ds.dataset(corpus, format=format, partitioning="hive").to_table().to_pylist()
    records = everything(indexed())
    assert len(records) == 4 and all(record in records for record in expected)
    chosen = everything(indexed(columns=["year", "text"]))
    assert chosen == [{"text": row["text"], "year": row["year"]} for row in records]
    with pytest.raises(UsageError, match="holds none of the columns"):
        indexed(columns=["year"])


def test_a_partition_is_in_the_fingerprint_only_if_chosen(corpus, indexed, everything):
    (corpus / "lang=en").mkdir()
    write(corpus / "lang=en" / "a.parquet", pa.table({"text": ["a"]}))
    whole, text = indexed().fingerprint, indexed(columns=["text"]).fingerprint
    (corpus / "lang=en").rename(corpus / "lang=de")
    assert indexed().fingerprint != whole
    assert indexed(columns=["text"]).fingerprint == text
    assert everything(indexed(corpus / "lang=de")) == [{"text": "a"}]


@pytest.mark.parametrize("repeats", [1, 500])
def test_a_column_in_the_file_wins_over_its_folder(
    corpus, indexed, everything, small_blocks, repeats
):
    (folder := corpus / "zip=007" / "lang=en").mkdir(parents=True)
    write(folder / "a.parquet", pa.table({"zip": ["007"] * repeats}))
    assert everything(indexed()) == [{"zip": "007", "lang": "en"}] * repeats


@pytest.mark.parametrize("types", [nullcontext, registered])
@pytest.mark.parametrize(
    ("name", "fingerprint", "expected"),
    [
        ("rows.parquet", "95fa4ecd8433ed51bfd8172fc1a9d9dc", ROWS),
        (
            "copied.parquet",
            "054887e7cab64efccfcf4d75763e633d",
            [{**row, "pad": "x" * 700_000} for row in ROWS],
        ),
        ("coded.feather", "e1d921298da77c230a1891e5a97fb6d4", ROWS),
        ("rows.arrows", "a8a0d703164514ca6e951a128581d5e0", ROWS),
        ("copied.arrows", "2dc76ab4da4f503dc6752dbc23248ec9", ROWS),
        ("tagged.arrows", "a8a0d703164514ca6e951a128581d5e0", ROWS),
        ("text", "480fab41d313180e29cec6c2dec2f700", [{"text": row["text"]} for row in ROWS]),
    ],
)
def test_manifests_of_version_1(everything, types, name, fingerprint, expected):
    with types():
        manifest = Manifest.load(VERSION1 / f"{name}.json")
        assert manifest.fingerprint == fingerprint
        assert everything(manifest) == expected


@pytest.mark.parametrize("name", ["rows.arrows", "coded.feather"])
def test_a_manifest_of_version_1_still_notices_an_edit(tmp_path, everything, name):
    folder = shutil.copytree(VERSION1, tmp_path / "moved")
    (folder / name).write_bytes((folder / name).read_bytes().replace(b"row 13", b"ROW 13"))
    with pytest.raises(DataError, match="differs from its checksum"):
        everything(Manifest.load(folder / f"{name}.json"))
