"""The user's word, given by `samestep adopt`, that a job goes on from a ledger as it is.

It lies beside the ledger, and holds only while that has the steps that the user was told of.
"""

import shlex
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import trying_to
from samestep.protocol.history import History
from samestep.system.atomic import write_durably

_FILE = "samestep.adopted"


def command(folder: Path) -> str:
    """What a refusal tells the user to type."""
    return f"`samestep adopt --dir {shlex.quote(str(folder))}`"


def adopt(ledger: Path, history: History) -> None:
    with trying_to(f"write to {ledger}"):
        write_durably(ledger / _FILE, _mark(history))


def is_adopted(ledger: Path, history: History) -> bool:
    with suppress(FileNotFoundError):
        return (ledger / _FILE).read_bytes() == _mark(history)
    return False


def may_be_adopted(ledger: Path) -> bool:
    """This needs no history, which takes long to read."""
    return (ledger / _FILE).exists()


def forget_adoption(ledger: Path) -> None:
    with suppress(OSError):  # It lapses with the next commit too.
        (ledger / _FILE).unlink()


def _mark(history: History) -> bytes:
    return b"%016x %d\n" % (history.job, history.cursor)
