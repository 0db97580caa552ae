"""Keeps the ledgers of two jobs from being taken for copies of one.

An election compares only terms and lengths, and would let one job's ledger overwrite or extend
another's. So a coordinator's folder names the digest of the ledger's first entry, its origin, and a
coordinator ignores a peer whose origin is different.
"""

from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from samestep.storage.claims import FolderClaim


class Origin:
    def __init__(self, me: str, folder: Path, *, empty: bool) -> None:
        """`empty` if the ledger in `folder` has no entries, and so belongs to no job."""
        self._me, self._claim = me, FolderClaim(folder, "origin")
        if empty:
            self._claim.path.unlink(missing_ok=True)
        self.own = self._claim.owner()
        self._peers: dict[str, int] = {}
        # The peers that are ignored, each with a coordinator whose ledger differs from its own.
        self._strangers: dict[str, str] = {}

    def learn(self, first_entry: bytes) -> None:
        """Only a committed entry is sure to be the first on every coordinator."""
        self.own = xxh3_64_intdigest(first_entry)

    def store(self) -> None:
        """May block. If it fails, the origin is learned again at the next start."""
        with suppress(OSError):
            self._claim.make(self.own)

    def hear(self, peer: str, origin: int) -> None:
        """Notes a peer's origin, which is 0 if its ledger is empty.

        A coordinator that has no ledger yet must not connect two jobs, so it accepts only the first
        origin that it hears.
        """
        self.forget(peer)
        known = {self._me: self.own} if self.own else self._peers
        if origin and (others := [who for who, theirs in known.items() if theirs != origin]):
            self._strangers[peer] = others[0]
        elif origin:
            self._peers[peer] = origin

    def forget(self, peer: str) -> None:
        self._peers.pop(peer, None)
        self._strangers.pop(peer, None)

    def is_stranger(self, peer: str) -> bool:
        return peer in self._strangers

    @property
    def problem(self) -> str | None:
        for stranger, other in self._strangers.items():
            return (
                f"{stranger} and {other} hold the ledgers of different jobs; give the one that "
                "is not this job's an empty folder"
            )
        return None
