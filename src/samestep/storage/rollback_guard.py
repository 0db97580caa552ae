"""Detects a ledger that was put back to an older copy. This is rule 7 of docs/ledger.md.

A disk cannot show that it is an old copy, but memory is never rolled back. So a coordinator keeps a
note in /dev/shm of how far its ledger had come, and after a restart it may vote at once if its disk
is not behind that note. A lost note costs only that shortcut, while a stale one could lose a
commit. So when in doubt, a note is deleted.
"""

import fcntl
import logging
import os
import struct
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from samestep.core.seats import Seats
from samestep.protocol.consensus import Position
from samestep.system.trusted_files import open_no_link

log = logging.getLogger(__name__)

# The `company_of`, the database's id, the promise and the position: one small write, which no kill
# can tear. The path of the ledger's folder follows it.
_NOTE = struct.Struct("<Q16sQQQ")


def _folder() -> Path:
    return Path(f"/dev/shm/samestep-marks-{os.getuid()}")


def _make_folder() -> bool:
    """False if another user has taken the name first."""
    with suppress(FileExistsError):
        _folder().mkdir(mode=0o700)
    with suppress(FileNotFoundError):
        return _folder().lstat().st_uid == os.getuid()
    return False


def company_of(seats: Seats, number: int) -> int:
    """Names the set of this number among those that have led to `seats`."""
    origin = (seats.epoch, seats.line if number else 0)
    names = (*seats.first, *map(str, origin if any(origin) else ()))
    return xxh3_64_intdigest(",".join(names).encode(), number)


def note_path(address: str) -> Path:
    # An address names a coordinator only within one network namespace.
    namespace = os.stat("/proc/self/ns/net").st_ino
    return _folder() / f"{quote(address, safe=':')}@{namespace}"


def remove_note(address: str) -> None:
    """Forget an address, as a reboot would. Its next start is as a non-voter."""
    if _make_folder():
        note_path(address).unlink(missing_ok=True)


def noted_length(folder: Path, database_id: bytes) -> int:
    """How many entries this ledger last had in this folder, as far as the machine remembers."""
    length = 0
    for path in _folder().iterdir() if _make_folder() else ():
        with suppress(OSError, struct.error):
            _, noted_id, _, _, noted = _NOTE.unpack_from(content := path.read_bytes())
            if (noted_id, content[_NOTE.size :]) == (database_id, os.fsencode(folder.resolve())):
                length = max(length, noted)
    return length


class RollbackGuard:
    def __init__(
        self,
        address: str,
        seats: Seats,
        folder: Path,
        database_id: bytes,
        promised: int,
        position: Position,
        stored: Seats | None = None,
    ) -> None:
        """Compares the note with what the disk holds.

        Sets `vouches` if the disk is not behind it. A note that was made among other coordinators
        says nothing unless it has kept its seat since: they may have gone on without this address.
        """
        self._database_id, self.seats = database_id, seats
        self._ledger_folder = os.fsencode(folder.resolve())
        path = note_path(address)
        self.vouches = False
        self._file: int | None = None
        if not _make_folder():
            log.warning("%s is another user's, so each restart counts as a reboot", path.parent)
            return
        names = [seats]
        # A note of 0.5.0 names no line. It was made in that of the set which the ledger has stored.
        if stored and not seats.epoch and (stored.epoch, stored.line) == (0, seats.line):
            names.append(replace(seats, line=0))
        with suppress(FileNotFoundError, struct.error):
            company, noted_id, noted_promise, *noted = _NOTE.unpack_from(path.read_bytes())
            self.vouches = (
                noted_id == database_id
                and company in (company_of(x, at) for x in names for at in seats.tenure(address))
                and promised >= noted_promise
                and position >= Position(*noted)
            )
        if not self.vouches:
            path.unlink(missing_ok=True)
        self._file = open_no_link(path, os.O_RDWR | os.O_CREAT, 0o600)
        fcntl.flock(self._file, fcntl.LOCK_SH)  # Keeps other coordinators' sweeps away.
        os.ftruncate(self._file, _NOTE.size)
        os.pwrite(self._file, self._ledger_folder, _NOTE.size)
        self._sweep(path)

    def write(self, promised: int, position: Position) -> None:
        if self._file is not None:
            company = company_of(self.seats, self.seats.number)
            note = _NOTE.pack(company, self._database_id, promised, *position)
            os.pwrite(self._file, note, 0)

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)

    def _sweep(self, own: Path) -> None:
        """Delete this ledger's notes under other addresses, and those of deleted folders.

        The former would go stale from now on. Without the latter, notes would pile up.
        """
        for path in own.parent.iterdir():
            with suppress(OSError), path.open("rb") as file:
                content = file.read()
                folder = content[_NOTE.size :]
                if (
                    self._database_id in content[: _NOTE.size]
                    or folder == self._ledger_folder
                    or (folder and not os.path.exists(folder))
                ):
                    # Not before: its own ledger's sweep would take a locked note for one in use.
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    path.unlink()
