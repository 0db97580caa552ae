"""Lossless compression of chunks, for links that send more slowly than a core can compress.

The bytes of 32-bit words are sorted into four planes, and each plane is coded by Zstandard. In
float32 gradients only the plane of exponents shrinks. If they were computed in bfloat16, the low
planes are mostly zeros too. A chunk's checksum is that of its plain bytes, and is checked after
decompression. Each machine decides for itself which peers get its chunks compressed.
"""

import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from samestep.agent.stripes import Sent
from samestep.system.zstd import zstd

_MOST_RATIO = 0.95
_FASTEST_LINK = 150e6  # Bytes a second. On a faster link, compression is not worth its CPU time.
_WIRE_OVER_WORK = 1.5  # One core must keep up with the link, and expanding takes time too.
_LEAST_WIRE_S = 0.02  # The kernel's clock is too coarse to time less.
_FAR_SOONER = 8  # Links that share a wire differ in their times, but by less than this factor.
_PLAIN_EVERY = 32  # Steps. All machines leave the same ones plain, since a step waits for them all.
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


class _Links(NamedTuple):
    peers: set[int]
    s_a_byte: float


class ChunkCompressor:
    """Compresses on the data threads, and decides for which peers that pays.

    Only a step that was sent plain shows how slow the links are. In any other they also wait for
    the compressor, and so look fast.
    """

    def __init__(self) -> None:
        self.peers: set[int] = set()  # The agents whose chunks are compressed in this step.
        self._slow = self._chosen = _Links(set(), 0.0)  # `_slow` is as of the last plain step.
        self._pays = True
        self._compressed: list[tuple[int, int, float]] = []  # Bytes before and after, and seconds.
        # One thread compresses at a time, or they would waste time competing for the GIL.
        self._turn = threading.Lock()

    def compress(self, data: memoryview) -> bytes:
        """The result is used only if it is shorter than `data`."""
        with self._turn:
            began = time.monotonic()  # On a machine with no core to spare, the waiting counts too.
            compressed = bytes(data) if len(data) % 4 else compress(data)
            self._compressed.append((len(data), len(compressed), time.monotonic() - began))
        return compressed

    def expand(self, compressed: memoryview, out: memoryview) -> None:
        with self._turn, suppress(zstd.ZstdError, ValueError):  # The checksum will show damage.
            expand(compressed, out)

    def review(self, sent: Mapping[int, Sent], step: int) -> None:
        """Chooses `peers` for a step, given what went to each agent in the one before."""
        compressed, self._compressed = self._compressed, []
        before, after, took_s = map(sum, zip((0, 0, 0.0), *compressed, strict=True))
        if before:
            keeps_up = _WIRE_OVER_WORK * took_s < before * self._chosen.s_a_byte
            self._pays = keeps_up and after <= _MOST_RATIO * before
        else:
            earlier, self._slow = self._slow, _slow_links(sent)
            self._chosen = self._slow if earlier.peers else earlier  # One slow step may be chance.
        plain = step % _PLAIN_EVERY == 0
        self._pays |= plain  # The data and the load may have changed.
        self.peers = self._chosen.peers if self._pays and not plain else set()


def _slow_links(sent: Mapping[int, Sent]) -> _Links:
    """Those that were at work for longest, if together they were slow enough."""
    wire_s = max((each.wire_s for each in sent.values()), default=0.0)
    peers = {agent for agent, each in sent.items() if each.wire_s >= wire_s / _FAR_SOONER}
    size = sum(sent[agent].size for agent in peers)
    slow = wire_s > max(size / _FASTEST_LINK, _LEAST_WIRE_S)
    return _Links(peers, wire_s / size) if slow else _Links(set(), 0.0)
