"""Checkpoints as blocks, on real folders. The blocks are tiny, so that there are many."""

import random

import numpy as np
import pytest
from safetensors.numpy import load_file

from samestep.core import blocks, listing
from samestep.core.errors import DataError
from samestep.core.listing import LOOSE, Listing
from samestep.core.messages.saving import Join
from samestep.protocol.ports import Gathered, SaveOrder
from samestep.state import safetensors_file
from samestep.state.checkpoint_file import cut, is_saved_as, parts_of
from samestep.storage.checkpoint_reader import new_bytes
from samestep.storage.checkpoint_writer import ShareWriter
from samestep.storage.checkpoints import Checkpoints

JOB, NOTHING = 7, Gathered()
FROZEN = np.random.default_rng(0).random(96)


@pytest.fixture(autouse=True)
def tiny_blocks(monkeypatch):
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 256)
    monkeypatch.setattr(blocks, "SHARES_BELOW", 64)
    monkeypatch.setattr(listing, "WHOLE_BYTES", 256)


@pytest.fixture
def store(tmp_path):
    return Checkpoints([tmp_path])


def arrays_of(step):
    return {"frozen": FROZEN, "w": np.random.default_rng(step + 1).random(128)}


def snapshot(arrays, share=listing.ALL):
    return safetensors_file.write(arrays, {}, new_bytes, share=share)


def write_shares(store, step, arrays=None, *, count=3, base=None, gathered=NOTHING):
    """Returns what completes the checkpoint, and gives its step and digest."""
    arrays, first, found = arrays or arrays_of(step), ShareWriter(), []
    for number in range(count):
        share, writer = (number, count), ShareWriter() if number else first
        state = snapshot(arrays, share if number % 2 else listing.ALL)
        order = SaveOrder(1, step, state, None if number else gathered, share, base)
        saved = writer.save(store, order, cut(order), job=JOB)
        if saved.digest:
            return lambda digest=saved.digest: (step, digest)
        found += saved.share.tensors
    return lambda: (step, first.join(store, Join(1, step, tuple(found)), job=JOB).digest)


def series(store, steps):
    files = [None]
    for step in steps:
        files.append(write_shares(store, step, base=files[-1])())
    return files[1:]


def is_sound(store, file):
    return store.load(*file, new_bytes).tobytes() == snapshot(arrays_of(file[0])).tobytes()


def frozen_files(folder):
    digest = blocks.block_of(FROZEN[:32].view(np.uint8)).digest
    return sorted(folder.glob(f"blocks/{digest.hex()}.*"))


def steps_of_blocks(folder):
    return {int(path.name.split(".")[1]) for path in folder.glob("blocks/*")}


def flip(path):
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def random_array(draw):
    shape = [draw.choice([0, 1, 2, 3, 7, 19]) for _ in range(draw.randrange(4))]
    dtype = np.dtype(draw.choice(["u1", "f2", "f4", "i8"]))
    array = np.frombuffer(draw.randbytes(int(np.prod(shape)) * dtype.itemsize), dtype)
    array = array.reshape(shape)
    return draw.choice([array, array.T, array[::-2]]) if shape else array


@pytest.mark.parametrize("seed", range(40))
def test_any_shares_give_one_listing_and_the_bytes_of_the_whole_file(tmp_path, seed):
    draw = random.Random(seed)
    arrays = {f"a{n}": random_array(draw) for n in range(draw.randint(1, 6))}
    pieces = (draw.randbytes(draw.choice([1, 100, 700])) for _ in range(6))
    blobs = [[np.frombuffer(next(pieces), np.uint8) for _ in range(count)] for count in (1, 3)]
    gathered, files = draw.choice([NOTHING, Gathered([0, None, 1], blobs, "modes")]), set()
    whole = b"".join(parts_of(snapshot(arrays), gathered))
    for count in 1, draw.randint(2, 9):
        store = Checkpoints([tmp_path / str(count)])
        files.add(file := write_shares(store, 1, arrays, count=count, gathered=gathered)())
        assert store.load(*file, new_bytes).tobytes() == whole
        assert b"".join(store.open(*file).stream()) == whole
    assert len(files) == 1
    assert is_saved_as(snapshot(arrays), file[1]) == (gathered is NOTHING)


def test_a_listings_bytes_never_change_and_tell_a_plain_reader_what_to_do(tmp_path):
    found = Listing((blocks.block_of(np.arange(9, dtype=np.uint8)),))
    assert found.digest == 0x47C458D9E8625CBE
    (path := tmp_path / "file").write_bytes(found.file())
    assert "samestep export" in next(iter(load_file(path)))


def test_a_whole_file_is_a_source_of_the_same_blocks(store):
    old = 1, store.save(1, state := snapshot(arrays_of(2)), job=JOB)
    reader, got = store.open(*old), {}
    assert reader.listing == store.open(*write_shares(store, 2)()).listing
    reader.visit(got.__setitem__)
    assert b"".join(got[each] for each in reader.listing.whole) == state.tobytes()
    flip(store.paths()[old][0])
    for read in reader.visit, lambda: store.open(*old):
        with pytest.raises(DataError, match="is damaged"):
            read()


def test_a_frozen_block_has_two_files_and_outlives_the_checkpoints_that_wrote_it(store, tmp_path):
    files = series(store, range(1, 6))
    store.discard(files[:-1], job=JOB, needed=files[-1:], shared=tmp_path)
    assert len(frozen_files(tmp_path)) == 2 and is_sound(store, files[-1])
    named = {each.digest.hex() for each in store.open(*files[-1]).listing.blocks}
    assert {path.name[:32] for path in tmp_path.glob("blocks/*")} == named
    assert not store.loose(job=JOB)


@pytest.mark.parametrize("harm", [flip, lambda path: path.unlink()])
@pytest.mark.parametrize("which", [0, 1])
def test_a_bad_shared_block_costs_no_checkpoint_and_is_mended(store, tmp_path, harm, which):
    files = series(store, [1, 2, 3])
    harm(frozen_files(tmp_path)[which])
    assert all(is_sound(store, file) for file in files)
    for step in range(4, 12):
        files.append(write_shares(store, step, base=files[-1])())
    assert [path.read_bytes() for path in frozen_files(tmp_path)] == [FROZEN[:32].tobytes()] * 2


def test_a_new_checkpoint_is_sound_though_every_copy_of_a_block_was_damaged(store, tmp_path):
    files = series(store, [1, 2, 3])
    for path in frozen_files(tmp_path):
        flip(path)
    assert not store.sound_copy(*files[-1])
    assert is_sound(store, write_shares(store, 4, base=files[-1])())


def test_no_listing_is_written_while_a_block_is_missing(store, tmp_path):
    complete = write_shares(store, 1)
    frozen_files(tmp_path)[0].unlink()
    with pytest.raises(DataError, match="cannot find the block"):
        complete()
    assert not store.paths()


def test_a_late_order_to_delete_orphans_spares_the_same_bytes_of_a_write_in_flight(store, tmp_path):
    for step in 1, 2:
        write_shares(store, step)
    assert store.loose(job=JOB) == {1, 2}
    complete = write_shares(store, 3)
    store.discard([(1, LOOSE), (2, LOOSE)], job=JOB, shared=tmp_path)
    assert steps_of_blocks(tmp_path) == {3} and is_sound(store, complete())


def test_another_jobs_blocks_stay(store, tmp_path):
    (file,) = series(store, [1])
    write_shares(store, 2)
    store.discard([file, (1, LOOSE), (2, LOOSE)], job=JOB + 1, shared=tmp_path)
    assert steps_of_blocks(tmp_path) == {1, 2} and is_sound(store, file)


@pytest.mark.parametrize("harm", [flip, lambda x: x.unlink(), lambda x: x.write_bytes(b"")])
def test_a_needed_listing_that_cannot_be_read_keeps_all_that_it_may_name(store, tmp_path, harm):
    *old, needed = series(store, [1, 2, 3])
    content = (path := store.paths()[needed][0]).read_bytes()
    harm(path)
    store.discard(old, job=JOB, needed=[needed], shared=tmp_path)
    path.write_bytes(content)
    assert is_sound(store, needed)


def test_a_copy_stands_alone_and_deleting_a_link_does_no_harm(tmp_path):
    parent, fork, scratch = (Checkpoints([tmp_path / name]) for name in "abc")
    files = series(parent, [1, 2, 3])
    (tmp_path / "c").mkdir()
    parent.link(parent.sound_copy(*files[2]), tmp_path / "c")
    assert is_sound(scratch, files[2])
    scratch.discard([*files, (1, LOOSE), (2, LOOSE)], job=JOB)
    assert not fork.fetch(files[2:], parent, job=JOB + 1)
    parent.discard(files, job=JOB)
    assert not steps_of_blocks(tmp_path / "a") and is_sound(fork, files[2])
