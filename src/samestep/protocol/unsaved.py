"""A job does not train on for long while it cannot save its checkpoints or its shared history.

The rule looks only at how long saving has failed, and never at why. See journal/cannot-save.md.
A pool is exempt, since nobody would start it again: see `Runs.outlasts_store`.
"""

from samestep.core.errors import Exit
from samestep.protocol.halt import MustHalt

UNSAVED_S = 600.0
_SLOWEST_WRITE = 1e6  # Bytes a second.


def write_limit_s(size: int) -> float:
    """A write of so many bytes has failed if it takes longer than this."""
    return UNSAVED_S + size / _SLOWEST_WRITE


def cannot_save(what: str, cause: str) -> MustHalt:
    return MustHalt(
        Exit.FAILED,
        f"the job has not been able to save {what} for {UNSAVED_S / 60:.0f} minutes: {cause}. "
        "Every commit is safe in --dir. Mend that, and run the same command again",
    )
