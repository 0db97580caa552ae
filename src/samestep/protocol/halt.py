"""How a check, on the leader or on an agent, says that the job cannot go on."""

from collections.abc import Collection

from samestep.core.errors import Cause, Exit
from samestep.core.messages.agents import ExitOrder
from samestep.core.messages.shards import Misfit
from samestep.core.reduce.spec import spell


class MustHalt(Exception):
    """The job must stop. The leader records the reason, and every agent exits with the code."""

    def __init__(self, code: Exit, reason: str, cause: Cause = Cause.OTHER) -> None:
        super().__init__(reason)
        self.exit_order = ExitOrder(code, reason, cause)


class OtherWeights(MustHalt):
    """The leader may find a machine to blame for this, and then goes back to a checkpoint."""

    def __init__(self, reason: str, misfit: Misfit) -> None:
        super().__init__(Exit.NOT_REPRODUCIBLE, reason, Cause.STATES_DIFFER)
        self.misfit = misfit


def left_early(step: int, ranks: Collection[int]) -> MustHalt:
    who = f"rank{'s' if len(ranks) > 1 else ''} {spell(ranks)}"
    return MustHalt(
        Exit.MISMATCH,
        f"before step {step}: {who} left the loop, while the others went on. "
        "To end a job early, all ranks must leave at the same step.",
    )


def other_cut(*, had_one: bool) -> MustHalt:
    had = "one of other tensors, or with another `whole` or `round_sums`" if had_one else "none"
    return MustHalt(
        Exit.USAGE,
        f"the program has a `Sharded`, but the job began with {had}. To change that, start a new "
        "run that loads this one's state before `join`",
    )
