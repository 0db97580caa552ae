"""Lets a folder run its job again after a start there failed, and the job went on elsewhere.

A run that takes the job no further writes nothing to the shared history. So its ledger differs from
what later runs add there, though only by entries that decide nothing. It is kept aside, and the
coordinator starts empty.
"""

import logging
from contextlib import suppress
from functools import cache
from pathlib import Path

from samestep.coordinator.shared_history import PROGRESS
from samestep.core import entries
from samestep.core.errors import DataError, UsageError
from samestep.storage.archive import Archive
from samestep.storage.ledger import read_log, retire
from samestep.storage.run_files import RunFiles, continues, first_difference
from samestep.system.paths import Location

log = logging.getLogger(__name__)


def retire_outdated_ledgers(
    home: RunFiles, shared: Location | None, *, has_new_company: bool = False
) -> None:
    """With `has_new_company`, the coordinators that are to run are not those of the last run."""
    if shared is None:
        return
    archive = Archive(shared)
    copy = cache(archive.read)
    for folder in home.ledgers():
        with suppress(DataError, UsageError):  # Its coordinator has it, or will say what is wrong.
            own = list(read_log(folder).payloads)
            useful = max(len(own) - 1, 0)  # A lost leader's last entry may never have counted.
            while useful and not isinstance(entries.decode(own[useful - 1]), PROGRESS):
                useful -= 1
            if (not useful and _has_job(own)) or continues(own, archive):
                continue
            at = first_difference(own, copy())
            if at is None or not useful <= at < len(copy()):
                continue
            if has_new_company or not useful or not _was_outvoted(own, copy(), at):
                _keep_aside(folder)


def retire_for_a_seat(folder: Path, shared: Location) -> None:
    """For a host that the running job has summoned, so that nothing resumes from this ledger.

    If that job took up the shared history, it gave up whichever steps only the ledgers had.
    """
    retire_outdated_ledgers(RunFiles(folder), shared, has_new_company=True)
    with suppress(DataError, UsageError):
        own = list(read_log(folder).payloads)
        if not own or continues(own, Archive(shared)):
            return
        at = first_difference(own, copy := Archive(shared).read()) or 0
        is_parted = at < min(len(own), len(copy)) and _has_job(own[:at])
        if is_parted and isinstance(entries.decode(copy[at]), entries.TakeUp):
            _keep_aside(folder)


def _keep_aside(folder: Path) -> None:
    log.warning("the job has gone on elsewhere, so this ledger is kept in %s", retire(folder))


def _has_job(own: list[bytes]) -> bool:
    """A start whose leader lacked the mount is refused before its first view."""
    return any(isinstance(entries.decode(each), entries.View) for each in own)


def _was_outvoted(own: list[bytes], copy: list[bytes], at: int) -> bool:
    """Whether the same run went on without its last entry. An election among its own mends it."""
    is_another_run = isinstance(entries.decode(own[at - 1]), entries.Halt) or isinstance(
        entries.decode(copy[at]), entries.TakeUp
    )
    return at == len(own) - 1 and not is_another_run
