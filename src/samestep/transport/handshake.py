"""Both ends of a connection prove that they hold the job's secret, without revealing it.

Each end opens with a random challenge. The caller then sends an HMAC of both challenges, and only
if that is right does the listener send its own. So a stranger who calls gets nothing that depends
on the secret. The same challenges give the keys that seal the connection's frames.
"""

import hmac
import os

from samestep.transport.frames import BadFrame
from samestep.transport.seal import Seal

_PROTOCOL = b"samestep wire 4 "
_CHALLENGE_BYTES = 16
_PROOF_BYTES = 32

REFUSAL = bytes(_PROOF_BYTES)
"""The answer to a wrong proof, from which the caller can tell why it is shut out."""


class WrongSecret(BadFrame):
    pass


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
        if self.wanted:
            is_due = self._dialled and len(self._heard) == _CHALLENGE_BYTES
            return self._derive(b"proof", self._dialled) if is_due else b""
        expected = self._derive(b"proof", not self._dialled)
        if not hmac.compare_digest(self._heard[_CHALLENGE_BYTES:], expected):
            raise WrongSecret("the other end holds a different secret, or runs another version")
        return b"" if self._dialled else self._derive(b"proof", self._dialled)

    def seals(self) -> tuple[Seal, Seal]:
        """For what this end sends, and for what it receives."""
        ours, theirs = (self._derive(b"seals", end) for end in (self._dialled, not self._dialled))
        return Seal(ours), Seal(theirs)

    def _derive(self, purpose: bytes, of_caller: bool) -> bytes:
        theirs = self._heard[:_CHALLENGE_BYTES]
        both = self.challenge + theirs if self._dialled else theirs + self.challenge
        return hmac.digest(self._secret, _PROTOCOL + purpose + bytes([of_caller]) + both, "sha256")
