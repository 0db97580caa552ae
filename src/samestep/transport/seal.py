"""The codes on one direction of a proved connection, so that nobody can add or alter a frame.

Each is a keyed BLAKE2b, and covers the frame's number. A frame that is repeated, moved, or sent
after a missing one is therefore refused too. The lengths have a code of their own, so that a
reader never waits for bytes that the sender did not announce.
"""

from hashlib import blake2b

CODE_BYTES = 16
_LENGTHS_CODE_BYTES = 8


class Seal:
    def __init__(self, key: bytes) -> None:
        self._of_lengths = blake2b(key=key, digest_size=_LENGTHS_CODE_BYTES)
        self._of_frame = blake2b(key=key, digest_size=CODE_BYTES)
        self._frames = 0

    def header(self, lengths: bytes) -> bytes:
        """The header that the next frame has, if these are its lengths."""
        code = self._of_lengths.copy()
        code.update(self._frames.to_bytes(8, "little") + lengths)
        return lengths + code.digest()

    def code(self, lengths: bytes, body: bytes | memoryview) -> bytes:
        """The code that ends the next frame. It counts that frame, so call it once for each."""
        code = self._of_frame.copy()
        code.update(self._frames.to_bytes(8, "little") + lengths)
        code.update(body)
        self._frames += 1
        return code.digest()
