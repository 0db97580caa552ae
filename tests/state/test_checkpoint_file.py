"""A checkpoint's file holds the ranks' carried bytes beside the state, not as a part of it."""

import random

import numpy as np
import safetensors.numpy

from samestep.core.reduce.arithmetic import checksum
from samestep.protocol.ports import Gathered
from samestep.state.checkpoint_file import carried_in, parts_of
from samestep.state.state import State, decode
from samestep.storage.checkpoints import Checkpoints


def empty(size):
    return np.empty(size, np.uint8)


def values():
    return {"w": np.arange(5.0), "samestep.carried.0": np.arange(3, dtype=np.uint8), "é": "ü"}


def gathered(by_rank, *blobs):
    return Gathered(by_rank, [[np.frombuffer(x, np.uint8) for x in each.split()] for each in blobs])


def test_it_is_one_safetensors_file_whose_state_is_the_snapshots():
    snapshot = State(values()).snapshot(empty)
    parts = parts_of(snapshot, gathered([0, None, 1, 0, 2], b"in two", b"", b"x"))
    assert np.shares_memory(parts[1], snapshot)
    file = np.concatenate(parts)
    assert carried_in(file) == [b"intwo", None, b"", b"intwo", b"x"]
    assert len(safetensors.numpy.load(file.tobytes())) == 2 + 3
    assert repr(decode(file)) == repr(decode(snapshot))
    restored = State(values() | {"w": np.zeros(5)})
    restored.restore(file)
    assert restored.snapshot(empty).tobytes() == snapshot.tobytes()


def test_if_nothing_is_carried_it_is_the_snapshot():
    snapshot = State(values()).snapshot(empty)
    (part,) = parts_of(snapshot, gathered([0, None, 0], b""))
    assert part is snapshot and carried_in(snapshot) == []


def test_a_file_that_is_saved_again_keeps_none_of_its_old_blobs():
    snapshot, new = State(values()).snapshot(empty), gathered([0], b"new")
    old = np.concatenate(parts_of(snapshot, gathered([0, 1], b"old", b"older")))
    assert b"".join(parts_of(old, new)) == b"".join(parts_of(snapshot, new))


def test_parts_of_any_sizes_have_the_digest_of_the_whole(tmp_path):
    sizes, store = random.Random(0), Checkpoints([tmp_path])
    for step in range(50):
        parts = [np.frombuffer(sizes.randbytes(sizes.randrange(20)), np.uint8) for _ in range(6)]
        digest = store.save(step, *parts, job=1)
        assert digest == checksum(b"".join(parts))
        assert store.load(step, digest, empty).tobytes() == b"".join(parts)
