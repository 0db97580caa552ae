"""What the ledgers and snapshots of releases up to 0.2 do not record."""

from collections.abc import Sequence

from samestep.core.entries import Checkpoint
from samestep.protocol.history import History

# `samestep.torch` has had these results since 0.2. They were then part of the one that follows.
ADDED_RESULTS, TALLY = frozenset({"loss", "torch.used"}), "torch.tally"


def lacks_modes(history: History, checkpoint: Checkpoint) -> bool:
    """Whether it is unknown which modes and settings the loop had given to torch's layers."""
    first = history.first_start
    uses_torch = first is not None and not first.code and "torch" in first.environment
    return uses_torch and checkpoint.step > 0 and checkpoint.state is None


def would_lack_modes(history: History, latest: int) -> bool:
    """The same, of the checkpoint from which a replay up to `latest` would begin."""
    step = max((each for each in history.checkpoints if each <= latest), default=0)
    return step > history.origin and lacks_modes(history, history.checkpoints[step])


def is_of_first_release(history: History, recorded: Sequence[str], now: Sequence[str]) -> bool:
    """Whether 0.1 ran the step whose keys were `recorded`, and are `now` in its replay."""
    is_old = history.first_start is not None and not history.first_start.code
    return is_old and TALLY in recorded and set(recorded) ^ set(now) == ADDED_RESULTS
