"""A damaged index is reported as such. It never gives empty records, or those of other ids."""

import os
import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from samestep.core.errors import DataError
from samestep.data import table
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader

RELEASED = Path(__file__).parent / "released"
START, PAGE = len(table.HEADER), 2 * table.ENTRY.itemsize
A, B, C = (slice(START + n * PAGE, START + (n + 1) * PAGE) for n in range(3))
DAMAGE = {
    "zeroed": lambda data: data[: B.start] + bytes(PAGE) + data[B.stop :],
    "all zeroed": lambda data: data[:START].ljust(len(data), b"\0"),
    "swapped": lambda data: data[:START] + data[B] + data[A] + data[B.stop :],
    "repeated": lambda data: data[: B.start] + data[A] + data[B.stop :],
    "shifted": lambda data: data[:START] + data[A.stop :] + data[A],
    "shifted by a byte": lambda data: data[:START] + b"\0" + data[START:-1],
    "truncated": lambda data: data[:-PAGE],
    "relabelled": lambda data: data[: START - 1] + bytes([data[START - 1] ^ 3]) + data[START:],
}
pytestmark = pytest.mark.usefixtures("either_table")


@pytest.fixture(params=["sealed", "version 1"])
def manifest_of(request, tmp_path, indexed):
    def make(name):
        folder = shutil.copytree(RELEASED, tmp_path / "released")
        if request.param == "version 1":
            return Manifest.load(folder / f"{name}.json")
        return indexed(folder / name, window=8 if name == "tokens" else None)

    return make


def table_of(manifest):
    return Path(manifest.sources[0].files.table)


def refusals(manifest, right):
    """Read each record alone. It must be right, unless the index is named as damaged."""
    count = 0
    for number, record in enumerate(right):
        reader = Reader(manifest)
        try:
            assert repr(reader.read(np.array([number]))[0]) == repr(record)
        except DataError as error:
            assert ".table: it is damaged" in str(error)
            count += 1
        reader.close()
    return count


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("name", ["lines", "tokens", "megatron", "rows"])
def test_damage_of_each_kind(manifest_of, everything, monkeypatch, name, damage):
    manifest = manifest_of(name)
    right, path = everything(manifest), table_of(manifest)
    path.write_bytes(DAMAGE[damage](path.read_bytes()))
    monkeypatch.setattr(table, "_page_hashes", {})  # As in a new process.
    assert refusals(manifest, right)


def test_any_flipped_bit(manifest_of, everything, monkeypatch):
    manifest = manifest_of("lines")
    path = table_of(manifest)
    sound = int.from_bytes(data := path.read_bytes(), "little")
    for bit in [
        *range(8 * C.start, 8 * C.stop),
        *random.Random(0).sample(range(8 * len(data)), 50),
    ]:
        path.write_bytes((sound ^ 1 << bit).to_bytes(len(data), "little"))
        with pytest.raises(DataError, match=r"\.table: it is damaged"):
            everything(manifest)


def test_entries_of_another_index_of_the_same_files(corpus, indexed, everything):
    np.save(corpus / "a.npy", np.arange(100))
    other = table_of(indexed(window=4, stride=2)).read_bytes()
    manifest = indexed(window=4)
    right, path = everything(manifest), table_of(manifest)
    path.write_bytes(other[: path.stat().st_size])
    assert refusals(manifest, right) == len(right)


@pytest.mark.parametrize(("damage", "stamped"), [("swapped", True), ("zeroed", False)])
def test_damage_in_the_middle_of_a_job(manifest_of, everything, monkeypatch, damage, stamped):
    manifest = manifest_of("lines")
    reader, ids, path = Reader(manifest), np.arange(manifest.records), table_of(manifest)
    right, before = reader.read(ids), path.stat()
    damaged = DAMAGE[damage](path.read_bytes())
    while path.stat().st_ctime_ns == before.st_ctime_ns:  # The clock of a file system is coarse.
        path.write_bytes(damaged)
    if not stamped:
        monkeypatch.setattr(os, "fstat", lambda _: before)
    try:
        assert reader.read(ids) == right  # A table in memory is out of harm's way.
    except DataError as error:
        assert ".table: it is damaged" in str(error)
    reader.close()


def test_a_table_longer_than_a_chunk(corpus, indexed, everything, monkeypatch):
    monkeypatch.setattr(table, "CHUNK_ENTRIES", 7)
    (corpus / "a.txt").write_text("".join(f"{n}\n" for n in range(30)))
    assert list(map(int, everything(indexed()))) == list(range(30))


def test_the_bytes_of_a_sealed_table_are_fixed(corpus, indexed):
    (corpus / "a.txt").write_text("one\ntwo")
    assert table_of(indexed()).read_bytes() == b"samestep table 2" + bytes.fromhex(
        "3f2c1ba4b6c30f1d03000000e9b2942adf1a37e6f9481f4b03000000a3b3d852"
    )
