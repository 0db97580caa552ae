"""The wire format: a header, one msgpack message, and an optional raw payload.

The header holds both lengths and a checksum of the message. A payload's checksum travels inside
its message, because the sum that made the payload has already computed it. A message may be
compressed, which the top bit of its length says.

On a network, frames are sealed: a code of the lengths takes the checksum's place, and a code of
the whole follows the message. A payload is preceded by a code of its own. See `seal.py`.
"""

import hmac
import struct
from collections.abc import Callable
from functools import cache
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.os_text import storable
from samestep.system.zstd import zstd
from samestep.transport.seal import CODE_BYTES, Seal

MAX_MESSAGE_BYTES = 1 << 30
"""A commit names all of its step's keys, which may take 800 MB. A payload has this limit too."""

Place = Callable[[Any, int], memoryview]
"""Given a message and the size of its payload, returns the memory to receive the payload in."""

DAMAGED = "a frame was damaged or altered on its way"
"""Why a link is closed when a frame does not bear its seal."""

_HEADER = struct.Struct("<IIQ")
_LENGTHS_BYTES = 8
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


def sealed(frame: bytes, seal: Seal) -> bytes:
    lengths, body = frame[:_LENGTHS_BYTES], memoryview(frame)[_HEADER.size :]
    return b"".join((seal.header(lengths), body, seal.code(lengths, body)))


class Parser:
    """Turns a byte stream back into `(message, payload)` pairs.

    While `hole` is set, the stream's next bytes belong there: read straight into it and call
    `filled`. Otherwise, `feed` whatever was read. Once `seal` is set, every frame must bear it.
    """

    def __init__(self, message_type: Any, place: Place | None = None) -> None:
        self.hole: memoryview | None = None
        self.seal: Seal | None = None
        self.awaited_bytes = 0  # The size of the message that has come in part.
        self._decode = _decoder(message_type).decode
        self._place = place
        self._rest = bytearray()
        self._unfinished: tuple[Any, memoryview] | None = None
        self._payload_code = b""

    def feed(self, data: bytes) -> list[tuple[Any, memoryview | None]]:
        frames: list[tuple[Any, memoryview | None]] = []
        if self._rest:
            self._rest += data
        at = self.awaited_bytes = 0
        with memoryview(self._rest or data) as view:
            while len(view) - at >= _HEADER.size:
                header = bytes(view[at : at + _HEADER.size])
                if self.seal:
                    _require(header, self.seal.header(header[:_LENGTHS_BYTES]))
                size, payload_bytes, _ = _HEADER.unpack(header)
                compressed, size = divmod(size, _COMPRESSED)
                if max(size, payload_bytes) > MAX_MESSAGE_BYTES:
                    raise BadFrame(f"a frame of {size + payload_bytes} bytes is over the limit")
                end = at + _HEADER.size + size + (CODE_BYTES if self.seal else 0)
                after = end + (CODE_BYTES if self.seal and payload_bytes else 0)
                if after > len(view):
                    self.awaited_bytes = size
                    break
                message = self._message(header, view[at + _HEADER.size : end], compressed)
                at, self._payload_code = after, bytes(view[end:after])
                if not payload_bytes:
                    frames.append((message, None))
                    continue
                if self._place is None:
                    raise BadFrame("a payload came on a link that carries none")
                self.hole = payload = self._place(message, payload_bytes)
                self._unfinished = message, payload
                present = min(payload_bytes, len(view) - at)
                payload[:present] = view[at : at + present]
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
        frame, self.hole, self._unfinished = self._unfinished, None, None
        if self.seal:
            _require(self._payload_code, self.seal.payload_code(self.seal.frames, frame[1]))
        return [frame]

    def _message(self, header: bytes, body: memoryview, compressed: int) -> Any:
        _, payload_bytes, checksum = _HEADER.unpack(header)
        if self.seal:
            body, code = body[:-CODE_BYTES], bytes(body[-CODE_BYTES:])
            _require(code, self.seal.code(header[:_LENGTHS_BYTES], body))
        elif xxh3_64_intdigest(body, payload_bytes) != checksum:
            raise BadFrame("a frame's checksum is wrong")
        try:
            return self._decode(
                zstd.ZstdDecompressor().decompress(body, MAX_MESSAGE_BYTES) if compressed else body
            )
        except (msgspec.DecodeError, zstd.ZstdError) as error:
            raise BadFrame(f"a frame holds no known message: {error}") from None


def _require(code: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(code, expected):
        raise BadFrame(DAMAGED)
