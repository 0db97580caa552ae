"""For rule 9 of docs/ledger.md: among whom a ledger last had a leader, and how far it had come."""

from contextlib import suppress
from pathlib import Path

from samestep.core.errors import DataError
from samestep.storage.ledger import read_log
from samestep.storage.rollback_guard import noted_length
from samestep.system.atomic import write_durably
from samestep.system.trusted_files import open_no_link

_FILE, _ONCE_HAD = "samestep.coordinators", "samestep.once-had"


def read_company(ledger: Path) -> str:
    with suppress(FileNotFoundError):
        return (ledger / _FILE).read_text(errors="replace")
    return ""


def notice_rollback(ledger: Path) -> None:
    """Keeps what the rollback guard knows of a disk that was put back. A start deletes its note."""
    with suppress(OSError, DataError):
        log = read_log(ledger)
        noted = noted_length(ledger, log.database_id)
        if noted > max(log.position.length, once_settled(ledger)):
            write_durably(ledger / _ONCE_HAD, b"%d" % (noted - 1))


def once_settled(ledger: Path) -> int:
    """How many entries it had settled before it was put back to an older copy, or else 0."""
    with suppress(OSError, ValueError):
        return int((ledger / _ONCE_HAD).read_bytes())
    return 0


def mark_company(ledger: Path, company: str) -> None:
    """An unmarked ledger counts for less, so a full disk is no harm."""
    with suppress(OSError):
        (ledger / _ONCE_HAD).unlink(missing_ok=True)
        if read_company(ledger) == company:
            return
        try:
            write_durably(ledger / _FILE, company.encode())
        except OSError:  # An older mark must not stay. Writing over it takes no new block.
            with open(ledger / _FILE, "r+b", opener=open_no_link) as file:
                file.write(company.encode())
                file.truncate()


def remove_company(ledger: Path) -> None:
    for name in _FILE, _ONCE_HAD:
        with suppress(OSError):
            (ledger / name).unlink()
