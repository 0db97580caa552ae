"""Lossless packing of chunks, for links so slow that a core can pack faster than they can send.

The bytes of 32-bit words are sorted into four planes, and each plane is coded by Zstandard. In
float32 gradients only the plane of exponents shrinks. If they were computed in bfloat16, the low
planes are mostly zeros too. A chunk's checksum is that of its plain bytes, and is checked after
unpacking. Each machine decides for itself whether it packs what it sends.
"""

import sys
import time
from contextlib import suppress

import numpy as np

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_SAMPLE_BYTES = 4 << 20  # Less than this says little about a link, since buffers can hold it.
_MOST_RATIO = 0.95
_WIRE_OVER_CPU = 3  # Unpacking takes time too, and the workers need the cores.
_RETRY_SAMPLES = 64
_Option = zstd.CompressionParameter
# Planes have few repeats, so the search for them is made as short as it can be.
_OPTIONS: dict[int, int] = {_Option.compression_level: 1, _Option.hash_log: 6, _Option.min_match: 7}


def pack(data: memoryview) -> bytes:
    """The length must be a multiple of four."""
    words = np.frombuffer(data, np.uint32)
    turned = words << 1 | words >> 31  # A float32's exponent now fills the top byte.
    coder = zstd.ZstdCompressor(options=_OPTIONS)
    planes = ((turned >> shift).astype(np.uint8) for shift in (0, 8, 16, 24))
    blocks = [coder.compress(plane.data, coder.FLUSH_BLOCK) for plane in planes]
    return b"".join([*blocks, coder.flush()])


def unpack(packed: memoryview, out: memoryview) -> None:
    plain = zstd.ZstdDecompressor().decompress(packed, len(out))
    planes = np.frombuffer(plain, np.uint8).reshape(4, -1)
    turned = planes[3].astype(np.uint32)
    for plane in planes[2::-1]:
        turned <<= 8
        turned |= plane
    np.bitwise_or(turned >> 1, turned << 31, out=np.frombuffer(out, np.uint32))


class Packer:
    """Packs on the data threads, and learns from each step whether that pays."""

    def __init__(self) -> None:
        self.on = False
        self._cpu_s_a_byte = 1.5e-9  # A guess, until something has been packed.
        self._packed: list[tuple[int, int, float]] = []  # Bytes before and after, and CPU seconds.
        self._sent_bytes, self._blocked_s = 0, 0.0
        self._pause = 0

    def pack(self, data: memoryview) -> bytes:
        """The result is used only if it is shorter than `data`."""
        began = time.thread_time()
        packed = bytes(data) if len(data) % 4 else pack(data)
        self._packed.append((len(data), len(packed), time.thread_time() - began))
        return packed

    def unpack(self, packed: memoryview, out: memoryview) -> None:
        with suppress(zstd.ZstdError, ValueError):  # The checksum will show that it is damaged.
            unpack(packed, out)

    def review(self, sent_bytes: int, blocked_s: float) -> None:
        """Takes running totals: the bytes sent, and the time during which a socket was full."""
        if sent_bytes - self._sent_bytes < _SAMPLE_BYTES:
            return
        wire_s_a_byte = (blocked_s - self._blocked_s) / (sent_bytes - self._sent_bytes)
        self._sent_bytes, self._blocked_s = sent_bytes, blocked_s
        packed, self._packed = self._packed, []
        before, after, cpu_s = map(sum, zip((0, 0, 0.0), *packed, strict=True))
        self._pause = max(self._pause - 1, 0)
        if before:
            self._cpu_s_a_byte = cpu_s / before
            if after > _MOST_RATIO * before:
                self._pause = _RETRY_SAMPLES  # The data may be of another kind by then.
        self.on = not self._pause and wire_s_a_byte > _WIRE_OVER_CPU * self._cpu_s_a_byte
