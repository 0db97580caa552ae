"""Times the fold in NumPy, in C, and in C with one choice undone. Needs gcc and 2.2 GiB.

Inputs are 64 MiB of float32 in shared memory. Variants take turns, and cells are median ms.
"""

import importlib.util
import mmap
import os
import subprocess
import sysconfig
import tempfile
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np
import xxhash

from samestep.core import arithmetic, tree

MIB = 2**20
LENGTH = 16 * MIB
EDITS = {
    "C": ("", ""),
    "C, no read-ahead": ("__builtin_prefetch(line + PAGE, 0, 2);", ""),
    "C, inputs in turn": ("n == BLOCK ? subtree_width(job, next) : 1", "1"),
    "C, no streaming": ("STREAM_BYTES = 256 << 10", "STREAM_BYTES = 1 << 30"),
    "C, no checksum": ("sum += checksum(finished, size, job->offset + at);", ""),
    "C, blocks of 256": ("BLOCK = 1024", "BLOCK = 256"),
    "C, blocks of 4096": ("BLOCK = 1024", "BLOCK = 4096"),
    "C, 3 multiplications": ("return x ^ x >> 31;", "x = (x ^ x >> 31) * 3037000493 * GOLDEN; "
                             "return x ^ x >> 31;"),
}  # fmt: skip


def build(old, new):
    core = Path(arithmetic.__file__).parent
    sources = {name: (core / name).read_text() for name in ("_kernels.c", "_loops.h")}
    assert any(old in text for text in sources.values()), f"the source no longer has {old!r}"
    with tempfile.TemporaryDirectory() as folder:
        for name, text in sources.items():
            Path(folder, name).write_text(text.replace(old, new))
        flags = [
            "-shared",
            "-fPIC",
            "-O3",
            "-fno-trapping-math",
            "-I",
            sysconfig.get_path("include"),
        ]
        subprocess.run(["gcc", *flags, "_kernels.c", "-o", "k.so", "-lm"], cwd=folder, check=True)
        spec = importlib.util.spec_from_file_location("_kernels", Path(folder, "k.so"))
        return importlib.util.module_from_spec(spec)


def c_fold(kernels, out, inputs, merges):
    kernels.fold(out, tuple(inputs), merges, 0, len(inputs), 0, arithmetic._DTYPE_CODES)


def numpy_fold(block, out, inputs, merges):
    scratch = list(np.empty((6, min(block, len(out))), np.float32))
    for start in range(0, len(out), block):
        stack = []
        for values, count in zip(inputs, merges, strict=True):
            stack.append(values[start : start + block])
            for _ in range(count):
                upper = stack.pop()
                stack[-1] = np.add(stack[-1], upper, out=scratch[len(stack)])
        stack[0][np.isnan(stack[0])] = np.nan
        out[start : start + block] = stack[0]
        xxhash.xxh3_64_intdigest(stack[0])


def shared():
    descriptor = os.memfd_create("vector")
    os.ftruncate(descriptor, LENGTH * 4)
    vector = np.frombuffer(mmap.mmap(descriptor, 0), np.float32)
    vector[:] = 1
    return vector


def program(count):
    return tree.merges(tuple(pairwise(range(count + 1))), count)


def one_pass(fold, count, threads, piece_bytes=2 * MIB):
    piece, merges = piece_bytes // 4, program(count)

    def work(starts):
        for at in starts:
            fold(out[at : at + piece], [x[at : at + piece] for x in vectors[:count]], merges)

    began = time.perf_counter()
    list(pool.map(work, [iter(range(0, LENGTH, piece))] * threads))
    return time.perf_counter() - began


def show(rows):
    turns = [[[cell() for cell in cells] for cells in rows.values()] for _ in range(11)]
    for name, medians in zip(rows, np.median(turns, axis=0), strict=True):
        print(f"  {name:26}", *(f"{seconds * 1000:7.1f}" for seconds in medians))


def seconds_a_call(function, *arguments):
    return min(timeit.repeat(lambda: function(*arguments), number=200, repeat=9)) / 200


pool = ThreadPoolExecutor(32)
modules = dict(zip(EDITS, pool.map(build, *zip(*EDITS.values(), strict=True)), strict=True))
out, *vectors = [shared() for _ in range(33)]
folds = {f"NumPy, blocks of {kib} KiB": partial(numpy_fold, kib * 256) for kib in (256, 2048)}
folds |= {name: partial(c_fold, module) for name, module in modules.items()}

cases = [(count, threads) for count in (8, 32) for threads in (1, 4, 16)]
print("(inputs, threads):", cases)
show({name: [partial(one_pass, fold, *case) for case in cases] for name, fold in folds.items()})

cases = [(count, threads) for count in (8, 32) for threads in (4, 8, 12, 16, 32)]
print("By piece size:", cases)
sizes = 256, 512, 1024, 2048, 4096
show({f"{k} KiB": [partial(one_pass, folds["C"], *c, k * 1024) for c in cases] for k in sizes})

for name in "NumPy, blocks of 256 KiB", "C":
    for length in 16, 1024:
        small = [np.ones(length, np.float32) for _ in range(9)]
        seconds = seconds_a_call(folds[name], small[8], small[:8], program(8))
        print(f"{name}: 8 inputs of {length * 4} bytes take {seconds * 1e6:.1f} microseconds")

cached = out[: 2**16]
for level in range(3):
    for name in "C", "C, 3 multiplications":
        label = modules[name].limit_level(level)
        speed = cached.nbytes / seconds_a_call(modules[name].checksum, cached, 0) / 1e9
        print(f"checksum in cache, {name}, {label}: {speed:.1f} GB/s")
for name, function in ("ours", arithmetic.checksum), ("XXH3", xxhash.xxh3_64_intdigest):
    cold = timeit.timeit(lambda function=function: list(map(function, vectors)), number=1) / 32
    speeds = cached.nbytes / seconds_a_call(function, cached) / 1e9, out.nbytes / cold / 1e9
    print("{}: {:.1f} GB/s in cache, {:.1f} from memory".format(name, *speeds))
