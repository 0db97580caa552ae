"""Windows are cut from all the token files laid end to end."""

import random
import shutil
from pathlib import Path

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from samestep.core.errors import DataError
from samestep.data import index
from samestep.data.formats import base, tokens
from samestep.data.reader import Reader
from samestep.data.table import record_offset


def write(folder, counts, dtype="uint16"):
    """Each token is its own position in the corpus. Every second file has a header."""
    parts = np.split(np.arange(sum(counts)).astype(dtype), np.cumsum(counts)[:-1])
    for number, part in enumerate(parts):
        (np.save if number % 2 else lambda path, part: part.tofile(path))(
            folder / f"{number:02}.npy", part
        )


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.usefixtures("either_table")
def test_windows_are_those_of_one_long_file(corpus, indexed, monkeypatch, seed):
    monkeypatch.setattr(base, "PIECE_BYTES", 200)
    monkeypatch.setattr(tokens, "READ_BYTES", 64)
    rng = random.Random(seed)
    counts = [rng.choice([0, 1, 2, 9, 40, 131]) for _ in range(12)] + [rng.randint(0, 3)]
    dtype, window = rng.choice(["uint8", "uint16", ">i4", "int64"]), rng.randint(1, 50)
    stride = rng.choice([window, max(window - 1, 1), rng.randint(1, 70)])
    write(corpus, counts, dtype)
    manifest = indexed(dtype=dtype, window=window, stride=stride, jobs=1 + seed % 2)
    expected = sliding_window_view(np.arange(sum(counts)).astype(dtype), window)[::stride]
    assert manifest.records == len(expected)
    ids = np.array(rng.sample(range(len(expected)), len(expected)))
    reader = Reader(manifest)
    assert reader.read(ids).tolist() == expected[ids].tolist()
    reader.close()


def test_a_window_is_placed_where_it_starts(corpus, indexed):
    write(corpus, [5, 1, 10])
    manifest = indexed(dtype="uint16", window=4)
    assert [manifest.place(n).file for n in range(4)] == [0, 0, 2, 2]
    assert [record_offset(manifest, n) for n in range(4)] == [0, 8, 4, 12]


def test_megatron_windows_run_on_too(corpus, indexed, everything):
    for name in "ab":
        for path in (Path(__file__).parent / "written").glob("megatron16.*"):
            shutil.copy(path, corpus / f"{name}{path.suffix}")
    with (corpus / "b.bin").open("r+b") as second:
        second.write(b"\7\0")
    both = np.concatenate([np.fromfile(corpus / f"{name}.bin", np.uint16) for name in "ab"])
    assert everything(indexed(window=40)).tolist() == both.reshape(15, 40).tolist()


@pytest.mark.parametrize(
    ("mishap", "complaint"),
    [
        (lambda path: path.write_bytes(b"\xff" * 20), r"00\.npy has changed.*as far as .*02\.npy"),
        (lambda path: path.write_bytes(b"\xff"), r"02\.npy has changed.*no longer has 20 bytes"),
        (lambda path: path.unlink(), r"02\.npy: No such file"),
    ],
)
def test_a_change_in_the_rest_of_a_window_is_noticed(corpus, indexed, mishap, complaint):
    write(corpus, [5, 1, 10])
    reader = Reader(indexed(dtype="uint16", window=4))
    mishap(corpus / "02.npy")
    with pytest.raises(DataError, match=complaint):
        reader.read(np.array([1]))
    reader.close()


def test_a_resumed_index_sees_a_change_in_a_later_file(corpus, indexed, everything, monkeypatch):
    class Interrupting(index.Watcher):
        def advanced(self, size):
            raise KeyboardInterrupt

    monkeypatch.setattr(index, "BATCH_FILES", 1)
    write(corpus, [5, 3])
    with pytest.raises(KeyboardInterrupt):
        indexed(dtype="uint16", window=4, watcher=Interrupting())
    np.save(corpus / "01.npy", np.full(4, 9, np.uint16))
    assert everything(indexed(dtype="uint16", window=4)).tolist() == [[0, 1, 2, 3], [4, 9, 9, 9]]
