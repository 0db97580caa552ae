"""The codes on one direction of a proved connection, so that nobody can add or alter a frame.

Each is a keyed BLAKE2b, and covers the frame's number. A frame that is repeated, moved, or sent
after a missing one is therefore refused too. The lengths have a code of their own, so that a
reader never waits for bytes that the sender did not announce.

A payload's code is an AES-GMAC, which is twenty times as fast.
"""

from functools import cache, cached_property
from hashlib import blake2b
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

CODE_BYTES = 16
_LENGTHS_CODE_BYTES = 8


@cache
def gmac() -> "type[AESGCM]":
    """Only agents send payloads, so no worker or command loads this library."""
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

    return AESGCM


class Seal:
    def __init__(self, key: bytes) -> None:
        self._of_lengths = blake2b(key=key, digest_size=_LENGTHS_CODE_BYTES)
        self._of_frame = blake2b(key=key, digest_size=CODE_BYTES)
        self._key, self.frames = key, 0

    def header(self, lengths: bytes) -> bytes:
        """The header that the next frame has, if these are its lengths."""
        code = self._of_lengths.copy()
        code.update(self.frames.to_bytes(8, "little") + lengths)
        return lengths + code.digest()

    def code(self, lengths: bytes, body: bytes | memoryview) -> bytes:
        """The code that ends the next frame. It counts that frame, so call it once for each."""
        code = self._of_frame.copy()
        code.update(self.frames.to_bytes(8, "little") + lengths)
        code.update(body)
        self.frames += 1
        return code.digest()

    def payload_code(self, number: int, payload: memoryview, header: bytes = b"") -> bytes:
        """It covers `header` too. No two payloads may be sent with one number and header."""
        return self._of_payload.encrypt(number.to_bytes(12, "little") + header, b"", payload)

    @cached_property
    def _of_payload(self) -> "AESGCM":
        return gmac()(blake2b(key=self._key, digest_size=32, person=b"payloads").digest())
