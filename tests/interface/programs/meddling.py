"""Does all that it can to its arrays after handing them over, and to its results."""

import ctypes
import sys

import numpy as np

import samestep

SIZE = int(sys.argv[1])
kept = []


def scribble(array):
    """Past NumPy's read-only flag, as `torch.from_numpy` would."""
    ctypes.memset(array.ctypes.data, 0xFF, array.nbytes)


def body(step):
    buffers = []
    for part in step.parts:
        plain = np.full(SIZE, step.number + part.slot, np.float32)
        buffer = part.buffer("shared", SIZE, np.float32)
        buffer[:], view = plain, buffer[::2]
        part.contribute("plain", plain)
        part.contribute("shared", buffer)
        part.contribute("again", buffer)
        buffers.append((buffer, step.number + part.slot))
        scribble(plain)
        view[1:] = -1
    assert all(buffer[0] == buffer[1] == value for buffer, value in buffers)
    return [step.result(key) for key in ("plain", "shared", "again")]


manifest = samestep.Manifest.from_counts([120])
with samestep.join(manifest, seed=1, global_batch=10, state=None, slots=7) as job:
    for step, results in job.steps(body):
        wanted = sum(range(step.number, step.number + 7))
        assert all((result == wanted).all() for result in results)
        assert not results[0].flags.writeable
        if step.number % 4 == 0:
            kept.append((results[0], wanted))
        if step.rank == 0:
            scribble(results[1])
assert len(kept) == 3
assert all((result == wanted).all() for result, wanted in kept)
