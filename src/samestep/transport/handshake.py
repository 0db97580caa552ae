"""Both ends of a connection prove that they hold the job's secret, and agree on fresh keys.

Each opens with a challenge: its protocol's name, and an X25519 key made for this connection alone.
The proofs and the ciphers' keys are HMACs, under the secret, of both challenges and of what the key
exchange gives. So a capture stays unreadable even if the secret leaks later.

The caller proves itself first, and only if that is right does the listener. So a stranger who calls
gets nothing that depends on the secret.
"""

import hmac
import os
import re
from collections.abc import Sequence

from nacl import bindings
from nacl.exceptions import CryptoError

from samestep.transport import _cipher, cipher
from samestep.transport.frames import BadFrame

PROTOCOL = 7
"""A release that changes any message raises it. A challenge always begins as `_NAME` does."""

_NAME = re.compile(rb"samestep wire(\d{3})")
_NAME_BYTES = 16
_CHALLENGE_BYTES = _NAME_BYTES + bindings.crypto_kx_PUBLIC_KEY_BYTES
_PROOF_BYTES = 32

OTHER_VERSION = "the other end runs another version of samestep"
"""How the reason begins, if that is why a link has failed."""
_WRONG_SECRET = "the other end holds a different secret"


def version_refusal(problems: Sequence[str]) -> str:
    """Why no leader can answer, if most coordinators' links have failed for their version."""
    others = [each for each in problems if each.startswith(OTHER_VERSION)]
    if 2 * len(others) <= len(problems):
        return ""
    return f"the coordinators cannot be used: {others[0]}. Run the same release on every machine"


class Handshake:
    refusal = bytes(_PROOF_BYTES)
    """What is sent in place of a proof, from which the caller can tell why it is shut out."""

    def __init__(self, secret: bytes, *, dialled: bool) -> None:
        self._pair = bindings.crypto_kx_seed_keypair(os.urandom(bindings.crypto_kx_SEED_BYTES))
        self.challenge = b"samestep wire%03d" % PROTOCOL + self._pair[0]
        self._secret = secret
        self._dialled = dialled
        self._heard = self._agreed = b""

    @property
    def wanted(self) -> int:
        """How many bytes to read next. Zero once the peer has proved itself."""
        goal = _CHALLENGE_BYTES + (_PROOF_BYTES if len(self._heard) >= _CHALLENGE_BYTES else 0)
        return goal - len(self._heard)

    def feed(self, data: bytes) -> bytes:
        """Takes at most `wanted` bytes, and returns what to send back. Raises `BadFrame`."""
        self._heard += data
        if len(self._heard) >= _NAME_BYTES:
            self._require_our_protocol(self._heard[:_NAME_BYTES])
        if len(self._heard) == _CHALLENGE_BYTES:
            self._agreed = self._exchange(self._heard)
            return self._derive(b"proof", self._dialled) if self._dialled else b""
        if self.wanted:
            return b""
        expected = self._derive(b"proof", not self._dialled)
        if not hmac.compare_digest(self._heard[_CHALLENGE_BYTES:], expected):
            raise BadFrame(_WRONG_SECRET)
        return b"" if self._dialled else self._derive(b"proof", self._dialled)

    def ciphers(self) -> "tuple[_cipher.Cipher, _cipher.Cipher]":
        """For what this end sends, and for what it receives. They are given only once."""
        ends = self._dialled, not self._dialled
        ours, theirs = (self._derive(b"crypt", end)[: _cipher.KEY_BYTES] for end in ends)
        self._agreed = b""
        return cipher.sending(ours), cipher.receiving(theirs)

    def _require_our_protocol(self, name: bytes) -> None:
        if self.challenge.startswith(name):
            return
        if not any(name):  # See `carries_full_packet`.
            raise BadFrame("the other end only tested the way")
        if found := _NAME.fullmatch(name):
            raise BadFrame(f"{OTHER_VERSION}: its protocol is {int(found[1])}, not {PROTOCOL}")
        raise BadFrame(f"{OTHER_VERSION}, 0.4.0 or earlier, or another program")

    def _exchange(self, theirs: bytes) -> bytes:
        """All that both ends know now, with the caller's parts first."""
        keys = *self._pair, theirs[_NAME_BYTES:]
        try:
            if self._dialled:
                of_listener, of_caller = bindings.crypto_kx_client_session_keys(*keys)
                return self.challenge + theirs + of_caller + of_listener
            of_caller, of_listener = bindings.crypto_kx_server_session_keys(*keys)
            return theirs + self.challenge + of_caller + of_listener
        except CryptoError:
            raise BadFrame("the other end sent a key that hides nothing") from None

    def _derive(self, purpose: bytes, of_caller: bool) -> bytes:
        if not self._agreed:
            raise RuntimeError("this handshake has no keys")
        return hmac.digest(self._secret, purpose + bytes([of_caller]) + self._agreed, "sha256")
