"""What the leader, the agents and the workers say of an audit. See `leader.integrity.audits`."""

from msgspec import field

from samestep.core.entries import Opinion, Record
from samestep.core.reduce.tree import Spans


class Audit(Record, frozen=True):
    """The leader's order for one step. `protocol.audit_plan` makes pairs of machines from it."""

    rounds: int = 0  # How many slots each worker repeats, at most.
    turn: int = 0  # It picks the slots, and who repeats them.
    is_whole: bool = False  # Every slot is repeated,
    auditors: int = 1  # on so many other machines.

    @property
    def repeats(self) -> bool:
        return self.is_whole or self.rounds > 0


class Duty(Record, frozen=True):
    """One machine's or one worker's part in an audit."""

    hashed: Spans = ()  # Give an opinion on each of these slots that it computes for the step.
    repeated: tuple[int, ...] = ()  # Compute these too, only for an opinion.


class Report(Record, frozen=True):
    """What one machine or one worker has found."""

    opinions: tuple[Opinion, ...] = ()
    is_flagged: bool = False  # The program has called `recheck`.
    squares: dict[str, float] = field(default_factory=dict)  # By dtype, of its share of the sums.
    # What the step function changes and the loop uses. A repeat could then change the model.
    handed_over: tuple[str, ...] = ()
    is_by_step: bool = False  # The program's function takes a whole step, so it could count them.
    errors: dict[int, str] = field(default_factory=dict)  # By slot, what its repeat has raised.
