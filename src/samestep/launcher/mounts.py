"""A coordinator does not start where its ledger's shared folder is bare.

The leader and the run's token would refuse it too, but only after it had made the folder and its
lock on the local disk, in the way of the missing mount.
"""

from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.launcher.renumber import history_of
from samestep.launcher.run_folder import RunFolder
from samestep.storage import adoption
from samestep.storage.archive import FOLDER
from samestep.storage.claims import FolderClaim
from samestep.system.paths import Location


def require_ledgers_folder(home: RunFolder, shared: Location | None) -> None:
    """Call before a coordinator starts. Raises `UsageError`."""
    if not (isinstance(shared, Path) and home.ledgers() and _is_bare(shared)) or home.is_adopted():
        return
    history = history_of(home)
    if history and history.cursor and history.shared_folders[-1:] == [str(shared)]:
        raise UsageError(
            f"the job's shared folder is {shared}, and this machine finds nothing of the job "
            "there. Mount it, and run the same command again. If it is lost, first give "
            f"{adoption.command(home.path)} on each coordinator's host"
        )


def _is_bare(shared: Path) -> bool:
    with suppress(OSError):
        return not ((shared / FOLDER).exists() or FolderClaim(shared).owner())
    return False
