"""A note beside a ledger that its last entry is known to be committed (rule 8 of docs/ledger.md).

It holds the digest of the whole log up to that entry, so a stale or torn one matches no log. It is
never synced, and without it the entry only counts as unsettled.
"""

import os
from array import array
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from samestep.protocol.consensus.lineage import digests_of
from samestep.system.trusted_files import open_no_link


class LastCommit:
    def __init__(self, ledger: Path) -> None:
        self._path = ledger / "samestep.committed"
        self._file: int | None = None

    def settled(self, payloads: Iterable[bytes]) -> "array[int]":
        """The digests of a stored log, as far as its entries are settled."""
        digests = digests_of(payloads)
        with suppress(OSError), open(self._path, "rb", opener=open_no_link) as file:
            if file.read(16) == b"%016x" % digests[-1]:
                return digests
        return digests[:-1] or digests

    def note(self, digest: int) -> None:
        with suppress(OSError):
            if self._file is None:
                self._path.unlink(missing_ok=True)  # A copy of the folder may have a link to it.
                self._file = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
            os.pwrite(self._file, b"%016x" % digest, 0)

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
