"""Lets a job whose ledgers are all in one folder start without a minority that cannot be read.

A start needs every coordinator, since any one ledger may be an old copy. An unreadable ledger
counts as damaged, and at most a minority is, so the others are then current and may vote at once.
The unreadable one is left as it is, and catches up in the first run that can read it.
"""

import logging
import os
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from samestep.core.seats import Seats
from samestep.storage.ledger import DATABASE, Ledger
from samestep.storage.rollback_guard import RollbackGuard

log = logging.getLogger(__name__)
_BLOCK = 1 << 20


def coordinators_to_start(home: Path, addresses: Sequence[str]) -> Sequence[int]:
    """Call while none of them runs."""
    everyone = range(len(addresses))
    folders = [home / f"coordinator-{place}" for place in everyone]
    errors = [_read_error(folder) for folder in folders]
    sound = [place for place in everyone if not errors[place]]
    if not len(addresses) // 2 < len(sound) < len(addresses):
        return everyone
    if not all((folders[place] / DATABASE).exists() for place in sound):
        return everyone
    with ExitStack() as stack:
        ledgers = {
            place: stack.enter_context(closing(Ledger(folders[place], coordinators=len(addresses))))
            for place in sound
        }
        if not all(ledger.outline.term for ledger in ledgers.values()):
            return everyone
        for place, ledger in ledgers.items():
            held = ledger.promised, ledger.outline.position
            seats = ledger.holding.start_among(Seats.of(addresses))
            guard = RollbackGuard(
                addresses[place], seats, folders[place], ledger.database_id, *held
            )
            stack.enter_context(closing(guard)).write(*held)
    for error in filter(None, errors):
        log.warning("%s. This run has one ledger fewer. To replace it, move its folder away", error)
    return sound


def _read_error(folder: Path) -> str:
    for path in folder / DATABASE, folder / f"{DATABASE}-wal":
        try:
            with path.open("rb") as file:
                at = 0
                while block := os.pread(file.fileno(), _BLOCK, at):
                    at += len(block)
        except FileNotFoundError:
            pass
        except OSError as error:
            return f"cannot read {path}: {error.strerror}"
    return ""
