"""Sizes and speeds of the data threads' coder, on the gradients that `real_updates.py` saves.

    python gradient_coder.py FOLDER OLD_CHECKOUT/src/samestep/core/reduce src/samestep/core/reduce

It compiles each folder's `_levels.h`, and codes chunks of 256 KiB. Times are of one thread's CPU.
"""

import ctypes
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from ml_dtypes import bfloat16

CHUNK, SLACK = 256 << 10, 4096
SOURCE = """#include "_levels.h"
const char *choose(long highest) { return choose_level(highest); }
size_t put(uint8_t *out, char *data, size_t size) { return level.compress(out, data, size); }
void take(char *out, size_t size, uint8_t *in, size_t n) { level.expand(out, size, in, n); }
"""


def compiled(folder):
    with tempfile.NamedTemporaryFile() as out:
        command = "cc", "-O3", "-shared", "-fPIC", f"-I{folder}", "-xc", "-", "-lm", "-o", out.name
        subprocess.run(command, input=SOURCE, text=True, check=True)
        library = ctypes.CDLL(out.name)
    library.put.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]
    library.take.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_size_t]
    return library


def measure(library, vector):
    data = vector.view(np.uint8)[: vector.nbytes // CHUNK * CHUNK].reshape(-1, CHUNK)
    wire, back = np.ones(CHUNK + SLACK, np.uint8), np.ones_like(data)
    sent, seconds, coded = 0, np.zeros(2), wire.ctypes.data
    for chunk, out in zip(data, back, strict=True):
        source, target, began = chunk.ctypes.data, out.ctypes.data, time.thread_time()
        size = library.put(coded, source, CHUNK)
        between = time.thread_time()
        library.take(target, CHUNK, coded, size)
        seconds += between - began, time.thread_time() - between
        assert size >= CHUNK or np.array_equal(chunk, out)
        sent += min(size, CHUNK)
    return sent / data.size, *(data.size / seconds / 1e9)


def rounded_sum(slots):
    while len(slots) > 1:
        slots = slots[::2] + slots[1::2]
    return slots[0]


libraries = [compiled(folder) for folder in sys.argv[2:]]
for path in sorted(Path(sys.argv[1]).glob("*.npz")):
    exact = np.load(path)["slots"]
    slots = exact.astype(bfloat16)
    vectors = {"bfloat16, one slot": slots[0], "bfloat16, 8 rounded": rounded_sum(slots)}
    vectors |= {"2 of them in float32": rounded_sum(slots[:2].astype("f4"))}
    vectors |= {"8 of them in float32": rounded_sum(slots.astype("f4")), "float32": exact.sum(0)}
    vectors |= {"float16": (exact.sum(0) * 1024).astype("f2")}
    for name, vector in vectors.items():
        for level in 1, 2:
            runs = [[measure(x, vector) for x in libraries if x.choose(level)] for _ in range(5)]
            shown = (f"{a:.3f} {b:4.1f} {c:4.1f} GB/s" for a, b, c in np.median(runs, axis=0))
            print(path.stem, f"{name:22}", ("AVX2   ", "AVX-512")[level - 1], *shown, sep=" | ")
