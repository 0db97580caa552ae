"""Sizes and speeds of lossless codings of real gradients, in chunks of 256 KiB.

python journal/experiments/packing_ways.py FOLDER, where benchmarks/gradients.py saved 8 machines'.
"""

import sys
import time

import numpy as np
from backports import zstd

from samestep.agent.packer import pack, unpack


def exponents(chunk, block=32):
    """The size with 3-bit distances from a block's largest exponent, and a byte for each escape."""
    exponent = (chunk.view(np.uint32) >> 23 & 255).reshape(-1, block)
    escapes = np.count_nonzero(exponent.max(1, keepdims=True) - exponent >= 7)
    return len(chunk) * 27 // 8 + len(exponent) + escapes


def turned_planes(chunk):
    """With the sign moved to the bottom, so that the exponent has a plane to itself."""
    words = chunk.view(np.uint32)
    planes = (words << 1 | words >> 31).view(np.uint8).reshape(-1, 4).T
    return sum(len(zstd.compress(plane.tobytes(), 1)) for plane in planes)


WAYS = {
    "zstd 1": lambda chunk: len(zstd.compress(chunk.data, 1)),
    "3-bit exponents (size only)": exponents,
    "turned byte planes": turned_planes,
    "byte planes": lambda chunk: len(pack(chunk.data.cast("B"))),
}
machines = [np.load(f"{sys.argv[1]}/{machine}.npy") for machine in range(8)]
for name, vector in {"one machine": machines[0], "all eight": sum(machines)}.items():
    chunks = vector[: len(vector) >> 16 << 16].reshape(-1, 1 << 16)[::4]
    for way, size_of in WAYS.items():
        began = time.thread_time()
        ratio = sum(map(size_of, chunks)) / chunks.nbytes
        speed = chunks.nbytes / (time.thread_time() - began) / 1e9
        print(f"{name}, {way}: {ratio:.3f}, {speed:.2f} GB/s")
    packed, out = [pack(chunk.data.cast("B")) for chunk in chunks], np.empty(1 << 18, np.uint8)
    began = time.thread_time()
    for each in packed:
        unpack(each, out.data)
    print(f"unpacking: {chunks.nbytes / (time.thread_time() - began) / 1e9:.2f} GB/s")
