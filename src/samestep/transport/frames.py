"""The wire format: a header, one msgpack message, and an optional raw payload.

The header holds both lengths and a checksum of the message. A payload's checksum travels inside
its message, because the sum that made the payload has already computed it. A message may be
compressed, which the top bit of its length says.

On a network each of the three is an encrypted record: see `_cipher.h`. The header's is opened
first, so a reader never waits for bytes that the sender did not announce.
"""

import struct
from collections.abc import Callable
from functools import cache
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.os_text import storable
from samestep.system.zstd import zstd
from samestep.transport import _cipher

MAX_MESSAGE_BYTES = 1 << 30
"""A commit names all of its step's keys, which may take 800 MB. A payload has this limit too."""

Place = Callable[[Any, int], memoryview]
"""Given a message and the size of its payload, returns the memory to receive the payload in."""

DAMAGED = "a frame was damaged or altered on its way"
"""Why a link is closed when a record does not open."""

_HEADER = struct.Struct("<IIQ")
_COMPRESSED = 1 << 31
_SMALL_BYTES = 4096
_BINARY = bytes, bytearray, memoryview
_encode = msgspec.msgpack.Encoder().encode
_decoder = cache(msgspec.msgpack.Decoder)


class BadFrame(Exception):
    """The peer sent something that is not a frame. Its connection is closed."""


def encode(message: object, payload_bytes: int = 0) -> bytes:
    try:
        body = _encode(message)
    except UnicodeEncodeError:  # Any error's text may name a file.
        body = _encode(_storable(msgspec.to_builtins(message, builtin_types=_BINARY)))
    return _HEADER.pack(len(body), payload_bytes, xxh3_64_intdigest(body, payload_bytes)) + body


def _storable(value: object) -> object:
    if isinstance(value, dict):
        return {_storable(key): _storable(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_storable, value))
    return storable(value) if isinstance(value, str) else value


def encode_compactly(message: object) -> bytes:
    """For a message that may list every machine, and that goes to many peers."""
    if len(frame := encode(message)) <= _SMALL_BYTES:
        return frame
    body = zstd.compress(frame[_HEADER.size :], level=1)
    return _HEADER.pack(len(body) | _COMPRESSED, 0, xxh3_64_intdigest(body)) + body


def parts_of(frame: bytes) -> tuple[bytes, memoryview]:
    """The header and the message, each of which makes one record."""
    return frame[: _HEADER.size], memoryview(frame)[_HEADER.size :]


class Parser:
    """Turns a byte stream back into `(message, payload)` pairs.

    While `hole` is set, the stream's next bytes belong there: read straight into it and call
    `filled`. Otherwise, `feed` whatever was read. Once `cipher` is set, the stream is of records.
    """

    def __init__(self, message_type: Any, place: Place | None = None) -> None:
        self.hole: memoryview | None = None
        self.cipher: _cipher.Cipher | None = None
        self.awaited_bytes = 0  # The size of the message that has come in part.
        self._decode = _decoder(message_type).decode
        self._place = place
        self._rest = bytearray()
        self._header: tuple[int, int, int, int] | None = None  # That message's.
        self._unfinished: tuple[Any, memoryview, memoryview] | None = None

    def feed(self, data: bytes) -> list[tuple[Any, memoryview | None]]:
        frames: list[tuple[Any, memoryview | None]] = []
        if self._rest:
            self._rest += data
        at = self.awaited_bytes = 0
        tag_bytes = _cipher.TAG_BYTES if self.cipher else 0
        with memoryview(self._rest or data) as view:
            while self._header or len(view) - at >= _HEADER.size + tag_bytes:
                if not self._header:
                    end = at + _HEADER.size + tag_bytes
                    self._header, at = self._read_header(view[at:end]), end
                compressed, size, payload_bytes, checksum = self._header
                if (end := at + size + tag_bytes) > len(view):
                    self.awaited_bytes = size
                    break
                message = self._message(view[at:end], compressed, payload_bytes, checksum)
                self._header, at = None, end
                if not payload_bytes:
                    frames.append((message, None))
                    continue
                self.hole = hole = self._begin_payload(message, payload_bytes, tag_bytes)
                present = min(len(hole), len(view) - at)
                hole[:present] = view[at : at + present]
                at += present
                frames += self.filled(present)
            if at or not self._rest:
                self._rest = bytearray(view[at:])
        return frames

    def filled(self, count: int) -> list[tuple[Any, memoryview]]:
        assert self.hole is not None and self._unfinished is not None
        if count < len(self.hole):
            self.hole = self.hole[count:]
            return []
        (message, payload, arrived), self.hole, self._unfinished = self._unfinished, None, None
        if self.cipher and not _cipher.open_into(self.cipher, payload, arrived):
            raise BadFrame(DAMAGED)
        return [(message, payload)]

    def _open(self, arrived: memoryview) -> bytearray | memoryview:
        if not self.cipher:
            return arrived
        plain = bytearray(len(arrived) - _cipher.TAG_BYTES)
        if not _cipher.open_into(self.cipher, plain, arrived):
            raise BadFrame(DAMAGED)
        return plain

    def _read_header(self, arrived: memoryview) -> tuple[int, int, int, int]:
        size, payload_bytes, checksum = _HEADER.unpack(self._open(arrived))
        compressed, size = divmod(size, _COMPRESSED)
        if max(size, payload_bytes) > MAX_MESSAGE_BYTES:
            raise BadFrame(f"a frame of {size + payload_bytes} bytes is over the limit")
        return compressed, size, payload_bytes, checksum

    def _message(self, arrived: memoryview, compressed: int, seed: int, checksum: int) -> Any:
        body = self._open(arrived)
        if xxh3_64_intdigest(body, seed) != checksum:
            raise BadFrame("a frame's checksum is wrong")
        try:
            return self._decode(
                zstd.ZstdDecompressor().decompress(body, MAX_MESSAGE_BYTES) if compressed else body
            )
        except (msgspec.DecodeError, zstd.ZstdError) as error:
            raise BadFrame(f"a frame holds no known message: {error}") from None

    def _begin_payload(self, message: Any, size: int, tag_bytes: int) -> memoryview:
        if self._place is None:
            raise BadFrame("a payload came on a link that carries none")
        payload = self._place(message, size)
        arriving = memoryview(bytearray(size + tag_bytes)) if tag_bytes else payload
        self._unfinished = message, payload, arriving
        return arriving
