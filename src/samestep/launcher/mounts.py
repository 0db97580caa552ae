"""A host takes part only if it finds the job at the shared folder's path.

A share that is not mounted leaves an empty local folder there. A leader would take that for a lost
copy of the history, write it again, and delete checkpoints on the strength of it.
"""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import DataError, UsageError
from samestep.launcher.renumber import history_of
from samestep.storage.archive import FOLDER, Archive
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location

_PATIENCE_S = 10.0  # A disk that hangs must not keep a machine from its job.
_CACHED_S = 65.0  # A client of a file server may show a listing that is a minute old.


def require_ledgers_folder(home: RunFiles, shared: Location | None) -> None:
    """Call before a coordinator starts. Raises `UsageError`."""
    if not (isinstance(shared, Path) and home.ledgers() and _is_bare(shared)):
        return
    history = history_of(home)
    if history and history.cursor and history.shared_folders[-1:] == [str(shared)]:
        raise UsageError(
            f"{_unmounted(shared)}. If it was deleted, make the folder {shared / FOLDER}, and "
            "the history is written again"
        )


async def require_leaders_folder(shared: Path) -> None:
    """Call if the leader has found a history at this path. Raises `UsageError`."""
    with suppress(TimeoutError):
        async with asyncio.timeout(_PATIENCE_S):
            if await on_a_thread(lambda: _is_bare(shared)):
                raise UsageError(_unmounted(shared))


async def lacks_history(shared: Path, *, job: int, entries: int) -> bool:
    """Call once the leader has reported a good halt, and so has all that came before at this path.

    If this host finds the job there with less, the two see different folders. One that fails, or
    that the user has moved away since, shows nothing.
    """

    def look() -> bool:
        is_jobs = job != 0 and FolderClaim(shared).owner() == job
        return is_jobs and Archive(shared).length() < entries - 1

    give_up = time.monotonic() + _CACHED_S
    with suppress(OSError, DataError, UsageError):  # A time-out is an OSError too.
        while await asyncio.wait_for(on_a_thread(look), _PATIENCE_S):
            if time.monotonic() > give_up:
                return True
            await asyncio.sleep(1.0)
    return False


def _is_bare(shared: Path) -> bool:
    with suppress(OSError):
        return not ((shared / FOLDER).exists() or FolderClaim(shared).owner())
    return False


def _unmounted(shared: Path) -> str:
    return (
        f"the job's shared folder is {shared}, and this machine finds nothing of the job there. "
        "Mount it, and run the same command again"
    )
