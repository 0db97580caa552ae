"""Lossless compression of chunks, for links that send more slowly than a core can compress.

The bytes of 32-bit words are sorted into four planes, and each plane is coded by Zstandard. In
float32 gradients only the plane of exponents shrinks. If they were computed in bfloat16, the low
planes are mostly zeros too. A chunk's checksum is that of its plain bytes, and is checked after
decompression. Each machine decides for itself whether it compresses what it sends.
"""

import sys
import threading
import time
from contextlib import suppress

import numpy as np

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_MOST_RATIO = 0.95
_FASTEST_LINK = 150e6  # Bytes a second. On a faster link, compression is not worth its CPU time.
_WIRE_OVER_CPU = 1.5  # One core must keep up with the link, and expanding takes time too.
_RETRY_SAMPLES = 64
_GUESSED_CPU_S_A_BYTE = 2e-9
_Option = zstd.CompressionParameter
# Planes have few repeats. Hardly looking for them doubles the speed, and costs 2% of the size.
_OPTIONS: dict[int, int] = {_Option.compression_level: 1, _Option.hash_log: 6, _Option.min_match: 7}


def compress(data: memoryview) -> bytes:
    """The length must be a multiple of four."""
    words, coder = np.frombuffer(data, np.uint32), zstd.ZstdCompressor(options=_OPTIONS)
    planes = ((words >> shift).astype(np.uint8) for shift in (24, 16, 8, 0))
    blocks = [coder.compress(plane.data, coder.FLUSH_BLOCK) for plane in planes]
    return b"".join([*blocks, coder.flush()])


def expand(compressed: memoryview, out: memoryview) -> None:
    plain = zstd.ZstdDecompressor().decompress(compressed, len(out))
    words = np.frombuffer(out, np.uint32)
    for plane in np.frombuffer(plain, np.uint8).reshape(4, -1):
        words <<= 8  # Four shifts push out whatever was there.
        words |= plane


class ChunkCompressor:
    """Compresses on the data threads, and learns from each step whether that pays."""

    def __init__(self) -> None:
        self.on = False
        self._cpu_s_a_byte = _GUESSED_CPU_S_A_BYTE
        self._compressed: list[
            tuple[int, int, float]
        ] = []  # Bytes before and after, and CPU seconds.
        self._pause = 0
        # One thread compresses at a time, or they would waste time competing for the GIL.
        self._turn = threading.Lock()

    def compress(self, data: memoryview) -> bytes:
        """The result is used only if it is shorter than `data`."""
        with self._turn:
            began = time.thread_time()
            compressed = bytes(data) if len(data) % 4 else compress(data)
            self._compressed.append((len(data), len(compressed), time.thread_time() - began))
        return compressed

    def expand(self, compressed: memoryview, out: memoryview) -> None:
        with self._turn, suppress(zstd.ZstdError, ValueError):  # The checksum will show damage.
            expand(compressed, out)

    def review(self, wire_s_a_byte: float) -> None:
        """Turns compression on or off, given the links' recent seconds for each byte sent."""
        compressed, self._compressed = self._compressed, []
        before, after, cpu_s = map(sum, zip((0, 0, 0.0), *compressed, strict=True))
        self._pause = max(self._pause - 1, 0)
        if before:
            self._cpu_s_a_byte = cpu_s / before
            if after > _MOST_RATIO * before:
                self._pause = _RETRY_SAMPLES  # Try again later, when the data may have changed.
        else:  # Let a high cost fade, or one busy spell would turn compression off for ever.
            self._cpu_s_a_byte += (_GUESSED_CPU_S_A_BYTE - self._cpu_s_a_byte) / 8
        worthwhile = max(1 / _FASTEST_LINK, _WIRE_OVER_CPU * self._cpu_s_a_byte)
        self.on = not self._pause and wire_s_a_byte > worthwhile
