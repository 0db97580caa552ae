"""A host takes part only if it finds the job at the shared folder's path.

A share that is not mounted leaves an empty local folder there. A leader would take that for a lost
copy of the history, write it again, and delete checkpoints on the strength of it.
"""

from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.launcher.renumber import history_of
from samestep.storage.archive import FOLDER
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location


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


def _is_bare(shared: Path) -> bool:
    with suppress(OSError):
        return not ((shared / FOLDER).exists() or FolderClaim(shared).owner())
    return False


def _unmounted(shared: Path) -> str:
    return (
        f"the job's shared folder is {shared}, and this machine finds nothing of the job there. "
        "Mount it, and run the same command again"
    )
