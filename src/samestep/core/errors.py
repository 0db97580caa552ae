"""Every error that samestep raises on purpose, and the exit codes that report them."""

from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum, StrEnum, auto


class SamestepError(Exception):
    """The base of all of samestep's errors. Its message is meant for the user."""


class UsageError(SamestepError, ValueError):
    """The caller made a mistake, so a retry would fail the same way."""


class DataError(SamestepError):
    """A corpus, manifest, ledger or checkpoint is missing, changed or damaged."""


class JobFailed(SamestepError):
    """The job stopped on every rank. All that was committed is safe."""


class Unavailable(SamestepError):
    """No leader answered in time. The job may be over, starting, or short of coordinators."""


class Exit(IntEnum):
    FINISHED = 0
    FAILED = 1  # The program keeps crashing, or its data or a disk is unusable.
    USAGE = 2  # A bad command line, or settings that the ledger refuses.
    MISMATCH = 3  # The ranks disagree on a reduction.
    NOT_REPRODUCIBLE = 4  # A retry or a replay gave other bits, or the states drifted apart.
    UNAVAILABLE = 69  # No leader answered the command line.
    BUG = 70  # samestep itself crashed.
    NO_FILES = 71  # An agent ran out of descriptors. A launcher reports this as FAILED.
    STOPPED = 75  # Stopped on request, with a checkpoint. This is EX_TEMPFAIL: run it again.
    INTERRUPTED = 130


class Cause(StrEnum):
    """Why a job halts or waits, or a machine leaves. Code branches on this, and never on the words.

    The ledger stores these names and `status --json` prints them, so never rename one.
    """

    OTHER = auto()
    FINISHED = auto()  # There is no more to say than that.
    KILLS = auto()  # A worker keeps being killed, as when memory runs out.
    AFTER_STEPS = auto()  # The program fails where no step runs again: a callback, or at its end.
    STATES_DIFFER = auto()  # Two ranks' states do, or two copies of a piece.
    OTHER_RETRY = auto()  # A step's retry has given other results than an earlier try.
    OTHER_STATE = auto()  # A replay has rebuilt another state than the job had.
    UNRECORDED = auto()  # Nothing can vouch for the state that a changed program rebuilds.
    DISPUTED = auto()  # Two machines gave other bits for a slot. The reason names a fork, too.
    NEEDS_FORK = auto()  # Committed steps may be wrong, and the reason names a fork before them.
    SPOILT = auto()  # A review has shown that one is wrong. Only such a fork gets past that.

    # The job goes on without this machine or this launcher, or has ended before it came.
    DEPARTURE = auto()
    DISMISSAL = auto()
    TURNED_AWAY = auto()
    OTHER_SEATS = auto()
    NO_OPEN_RUN = auto()

    # The job waits for machines.
    LACKS_MACHINES = auto()  # It has fewer than its least.
    LACKS_MEMORY = auto()  # It has its least, and the sharded state does not fit on them.
    LACKS_KEEPER = auto()  # It has its least, and would lose a higher rank's own data.


NO_OPEN_RUN = "no run is open, so give `samestep resume` before starting agents. The last ended: "
NOTICE_S = 30.0  # How long a machine is taken to have left after SIGTERM.
DEPARTURE = "this machine has left the job, as it was asked to"
TURNED_AWAY = "the job has turned this machine away, and goes on without it: "
UNWELCOME = 81  # A launcher's agent then exits with this, since the job has not ended with 2.
DISMISSAL = "the job was resized, and this machine left it"
DISMISSED = 80
"""A launcher's agent then exits with this in place of 0, which would say that the job is over."""
DRAINED = 82
"""Likewise after `samestep drain`. Its host then gives up its coordinators too."""


@contextmanager
def trying_to(what: str) -> Iterator[None]:
    """Turns an OSError into a `DataError` that says what could not be done."""
    try:
        yield
    except OSError as error:
        raise DataError(f"cannot {what}: {error.strerror}") from error


_TRACEBACK_HEADING = "\n\nIn full:\n"


def with_traceback(reason: str, traceback: str) -> str:
    """A halt's reason as the ledger keeps it, for `samestep status` to show long afterwards."""
    return reason + _TRACEBACK_HEADING + traceback if traceback else reason


def without_traceback(reason: str) -> str:
    """A halt's reason for the log, where the rank's own agent has put the traceback already."""
    return reason.partition(_TRACEBACK_HEADING)[0]
