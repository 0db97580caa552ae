"""The coordinators among which a ledger last had a leader, for rule 9 of docs/ledger.md."""

from contextlib import suppress
from pathlib import Path

from samestep.system.atomic import write_durably
from samestep.system.trusted_files import open_no_link

_FILE = "samestep.coordinators"


def read_company(ledger: Path) -> str:
    with suppress(FileNotFoundError):
        return (ledger / _FILE).read_text(errors="replace")
    return ""


def mark_company(ledger: Path, company: str) -> None:
    """An unmarked ledger counts for less, so a full disk is no harm."""
    with suppress(OSError):
        if read_company(ledger) == company:
            return
        try:
            write_durably(ledger / _FILE, company.encode())
        except OSError:  # An older mark must not stay. Writing over it takes no new block.
            with open(ledger / _FILE, "r+b", opener=open_no_link) as file:
                file.write(company.encode())
                file.truncate()


def remove_company(ledger: Path) -> None:
    with suppress(OSError):
        (ledger / _FILE).unlink()
