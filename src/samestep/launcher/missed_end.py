"""For a host of `launch` whose job has ended while no leader was in its reach."""

from contextlib import suppress

from samestep.core import entries
from samestep.core.entries import Halt
from samestep.core.errors import DataError, UsageError
from samestep.launcher.run_folder import RunFolder
from samestep.storage.archive import Archive
from samestep.storage.ledger import most_advanced_log
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location


def shared_halt(shared: Location, known: int) -> Halt | None:
    """The halt in which the shared history ends, if that is past `known` entries. It may block."""
    with suppress(DataError, UsageError, OSError):
        last = entries.decode(payload) if (payload := Archive(shared).last(known)) else None
        if isinstance(last, Halt):
            return last
    return None


def note_missed_end(home: RunFolder, run: int) -> None:
    """Keeps readers from taking the ledgers here for the whole history, unless they end with it."""
    with suppress(DataError, UsageError, OSError):  # Then no reader gets an answer either.
        log = most_advanced_log(home.ledgers())
        is_whole = run in RunFiles(log.folder).history().runs.ends
        home.note_end(log.position.length + (0 if is_whole else 2))  # A halt and a commit.
