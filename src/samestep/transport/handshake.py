"""Both ends of a connection prove that they hold the job's secret, without revealing it.

Each end opens with a random challenge, then answers the other's with an HMAC of both challenges
and its own role. Nothing else is read until that answer is right.
"""

import hmac
import os

from samestep.transport.frames import BadFrame

_PROTOCOL = b"samestep wire 2 "
_CHALLENGE_BYTES = 16
_PROOF_BYTES = 32


class Handshake:
    def __init__(self, secret: bytes, *, dialled: bool) -> None:
        self.challenge = os.urandom(_CHALLENGE_BYTES)
        self._secret = secret
        self._dialled = dialled
        self._heard = b""

    @property
    def wanted(self) -> int:
        """How many bytes to read next. Zero once the peer has proved itself."""
        goal = _CHALLENGE_BYTES + (_PROOF_BYTES if len(self._heard) >= _CHALLENGE_BYTES else 0)
        return goal - len(self._heard)

    def feed(self, data: bytes) -> bytes:
        """Takes at most `wanted` bytes, and returns what to send back."""
        self._heard += data
        theirs, proof = self._heard[:_CHALLENGE_BYTES], self._heard[_CHALLENGE_BYTES:]
        if len(self._heard) == _CHALLENGE_BYTES:
            return self._proof(self._dialled, theirs + self.challenge)
        expected = self._proof(not self._dialled, self.challenge + theirs)
        if not self.wanted and not hmac.compare_digest(proof, expected):
            raise BadFrame("the other end holds a different secret")
        return b""

    def _proof(self, dialled: bool, challenges: bytes) -> bytes:
        return hmac.digest(self._secret, _PROTOCOL + bytes([dialled]) + challenges, "sha256")
