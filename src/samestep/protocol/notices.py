"""What the user is told about a job that goes on all the same."""

from collections.abc import Iterator

from samestep.core.entries import Checkpoint, Commit, Entry, Start, Trial, View
from samestep.core.spec import spell
from samestep.protocol.agreement import changes
from samestep.protocol.history import History, TurnedNan
from samestep.protocol.proofs import rank_to_restart


def notices(history: History, entry: Entry, nans_before: int) -> Iterator[str]:
    """About an entry that the history has just applied, which had `nans_before` NaNs until then."""
    if isinstance(entry, Trial) and (rank := rank_to_restart(history)) is not None:
        yield (
            f"the self-test restarts rank {rank} at step {entry.commit.step}, which loses whatever "
            "it keeps outside `state` (--no-self-test turns this off)"
        )
    match entry:
        case Start() if found := changes(history):
            yield f"this is not the program that last ran this job: {'; '.join(found)}"
        case View() if entry.unproven:
            yield (
                f"no checkpoint before that of step {entry.start} is left, so the restored "
                "workers cannot prove themselves on a replay"
            )
        case View() if entry.cut_short:
            yield (
                f"rank {spell(entry.cut_short)} may not have finished the loop's pass for step "
                f"{entry.start - 1}, and will not run it again ({entry.reason}). Whatever only "
                "that rank does there, such as logging or exporting, may be missing"
            )
        case Commit() | Checkpoint() | Trial():
            yield from map(_turned_nan, history.nans[nans_before:])


def closing_words(history: History) -> str:
    """Why a job that has finished ended."""
    words = "finished"
    if history.broke_at is not None:
        words = (
            f"the program left its loop at step {history.broke_at}, which ends the job for good "
            "(`samestep fork` can go on from there)"
        )
    return f"{words}, but {_turned_nan(history.nans[0])}" if history.nans else words


def _turned_nan(nan: TurnedNan) -> str:
    steps = spell(range(nan.sound, max(nan.step, nan.sound + 1)))
    return (
        f"the state's key {nan.name!r} turned NaN in the update of step {steps}. "
        "The last checkpoint from before that is kept"
    )
