"""The bytes that are checked are the bytes that are used, and indexing again only mends."""

import gzip
import shutil
import struct
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError
from samestep.data import index, objects, table
from samestep.data.formats import columnar, parquet
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader
from tests.data.test_columnar_blocks import write
from tests.data.test_index import Notes

RELEASED = Path(__file__).parent / "released"
LINES = [b"line %d" % number for number in range(500)]
PACKED = gzip.compress(b"\n".join(LINES))
DAMAGE = [lambda data: data[:1000], lambda data: data.replace(b"line 7", b"LINE 7")]


def damage_copies(folder, damage):
    copies = list(folder.glob("*.samestep/*.copy"))
    assert copies
    for copy in copies:
        copy.write_bytes(damage(copy.read_bytes()))


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("interrupted", [False, True])
def test_indexing_again_mends_a_copy(put, tmp_path, indexed, everything, damage, interrupted):
    put({"a.txt.gz": PACKED})
    if interrupted:
        with pytest.raises(KeyboardInterrupt):
            indexed(watcher=Notes(interrupt_after=1))
    else:
        indexed()
    damage_copies(tmp_path, damage)
    assert everything(indexed()) == LINES


def test_a_sound_copy_is_kept_after_an_interruption(put, indexed, everything):
    put({"a.txt.gz": PACKED})
    with pytest.raises(KeyboardInterrupt):
        indexed(watcher=Notes(interrupt_after=1))
    assert everything(indexed(watcher=(notes := Notes()))) == LINES
    assert notes.resumed == 1


@pytest.mark.parametrize("change", [{"a.txt.gz": PACKED}, {"b.txt": "more"}])
def test_indexing_again_breaks_no_mixture(put, tmp_path, indexed, everything, change):
    put({"a.txt.gz": PACKED})
    Manifest.mix({"web": (indexed(), 1)}).save(tmp_path / "mix.json")
    put(change)
    (tmp_path / "corpus").rename(tmp_path / "moved")
    indexed(tmp_path / "moved")
    assert everything(Manifest.load(tmp_path / "mix.json")) == LINES
    assert len(list(tmp_path.glob("*.samestep/*.copy"))) == 1


def test_indexing_again_mends_a_copy_under_an_earlier_releases_name(tmp_path, everything):
    folder = shutil.copytree(RELEASED / "1f57569", tmp_path / "released")
    right = everything(old := Manifest.load(folder / "packed.json"))
    damage_copies(folder, lambda data: data.swapcase())
    assert everything(index.build([folder / "packed.jsonl.gz"], folder / "packed.json")) == right
    assert everything(old) == right


def test_a_resumed_index_sees_a_new_idx_file(put, indexed):
    def idx(length):
        lengths = np.full(12 // length, length, "<i4")
        head = struct.pack("<9sQBQ", b"MMIDIDX\0\0", 1, 1, len(lengths))
        return head + lengths.tobytes() + np.arange(0, 12, length, "<i8").tobytes()

    put({"a.bin": bytes(range(12)), "a.idx": idx(3)})
    with pytest.raises(KeyboardInterrupt):
        indexed(watcher=Notes(interrupt_after=1))
    put({"a.idx": idx(4)})
    assert indexed().records == 3


@pytest.fixture
def by_url(tmp_path, monkeypatch):
    """Loads the manifest through the store's cache, which starts empty."""
    pytest.importorskip("fsspec")
    monkeypatch.setenv("SAMESTEP_CACHE_DIR", str(tmp_path))
    objects._opened_cache.cache_clear()
    yield lambda: Manifest.load(f"file://{tmp_path}/corpus.json")
    objects._opened_cache.cache_clear()


@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrows"])
@pytest.mark.parametrize("copied", [False, True])
def test_rows_are_made_of_the_bytes_that_were_checked(
    corpus, indexed, everything, by_url, monkeypatch, name, copied
):
    """The cache gives an earlier version's pages for some reads, and then the right ones."""
    monkeypatch.setattr(columnar, "MAX_BLOCK_BYTES", 1000 if copied else 1 << 20)
    versions, plain = [], {"compression": "none"} if name == "a.parquet" else {}
    for age in ("old", "new"):
        rows = [{"text": f"{'a' * 9000} {age if n == 30 else 'any'} {n}"} for n in range(60)]
        write(corpus / name, pa.Table.from_pylist(rows), **plain)
        versions.append(Path(indexed().sources[0].files.stored(0)).read_bytes())
    manifest, sound, reads = by_url(), objects._read_range, []

    def read_range(url, start, stop):
        if url.endswith(".table"):
            return sound(url, start, stop)
        reads.append(start)
        return versions[len(reads) > stale][start:stop]

    monkeypatch.setattr(objects, "_read_range", read_range)
    for stale in range(16):
        reads.clear()
        try:
            assert everything(manifest) == rows
        except DataError:
            assert stale  # Both tries met old pages.


@pytest.mark.usefixtures("either_table")
@pytest.mark.parametrize("damage", [lambda data: data[:100], lambda data: data[::-1]])
def test_the_cache_lets_go_of_a_damaged_index(put, indexed, everything, by_url, damage):
    put({"a.txt": b"\n".join(LINES)})
    path = Path(indexed().sources[0].files.table)
    sound = path.read_bytes()
    for read, right in (everything, LINES), (lambda each: table.record_offset(each, 499), 4381):
        objects.machine_cache().clear()
        path.write_bytes(damage(sound))
        with pytest.raises(DataError, match="it is damaged"):
            read(by_url())
        path.write_bytes(sound)
        assert read(by_url()) == right


def test_an_old_index_is_checked_at_every_read(tmp_path, monkeypatch):
    monkeypatch.setattr("samestep.data.reader.MAX_TABLE_BYTES", 0)
    manifest = Manifest.load(shutil.copytree(RELEASED, tmp_path / "released") / "lines.json")
    reader, path = Reader(manifest), Path(manifest.sources[0].files.table)
    reader.read(np.arange(2))
    data, before = path.read_bytes(), path.stat()
    path.write_bytes(data[:16] + data[32:48] + data[16:32] + data[48:])
    monkeypatch.setattr("os.fstat", lambda _: before)  # A failing disk leaves the time stamps.
    with pytest.raises(DataError, match="it is damaged"):
        reader.read(np.arange(2))
    reader.close()


class Refusing(pa.ExtensionType):
    def __init__(self):
        super().__init__(pa.int64(), "test.refusing")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage, serialized):
        raise TypeError("the program's own type was run")


@pytest.mark.parametrize("name", ["a.parquet", "a.feather", "a.arrows"])
def test_no_code_of_a_registered_type_is_run(corpus, indexed, everything, name):
    own = Refusing().wrap_array(pa.array([1, 2]))
    write(corpus / name, pa.table({"n": own, "all": pa.ListArray.from_arrays([0, 2, 2], own)}))
    manifest = indexed()
    pa.register_extension_type(Refusing())
    try:
        assert everything(manifest) == [{"n": 1, "all": [1, 2]}, {"n": 2, "all": []}]
    finally:
        pa.unregister_extension_type("test.refusing")


@pytest.mark.parametrize("name", ["a.parquet", "a.feather"])
def test_two_tables_joined_end_to_end_are_refused(corpus, indexed, name):
    parts = []
    for number in (1, 2):
        write(corpus / name, pa.table({"n": [number]}))
        parts.append((corpus / name).read_bytes())
    (corpus / name).write_bytes(b"".join(parts))
    with pytest.raises(DataError, match=f"{name}: .*joined end to end"):
        indexed()


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_dictionary": False},
        {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"},
    ],
)
def test_short_rows_give_no_licence_for_a_batch_of_huge_ones(corpus, monkeypatch, options):
    monkeypatch.setattr(parquet, "BATCH_BYTES", 1 << 16)
    texts = ["short"] * 2064 + ["x" * 20_000] * 1024
    pq.write_table(pa.table({"text": texts}), corpus / "a.parquet", **options)
    batches = list(parquet._File(str(corpus / "a.parquet")).batches(0, ["text"]))
    assert sum(batch.num_rows for batch in batches) == len(texts)
    assert max(batch.nbytes for batch in batches) < 2 << 20


def test_a_footer_that_changes_after_the_first_read_gives_no_other_rows(corpus, indexed):
    write(path := corpus / "a.feather", pa.table({"left": [1] * 9000, "rite": [2] * 9000}), 3000)
    reader = Reader(indexed())
    right, data = reader.read(np.array([0])), path.read_bytes()
    footer = data[-1000:].replace(b"left", b"----").replace(b"rite", b"left")
    path.write_bytes(data[:-1000] + footer.replace(b"----", b"rite"))
    assert reader.read(np.array([3000])) == right
    reader.close()
