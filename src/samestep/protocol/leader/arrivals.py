"""The leader turns an agent away if it belongs to another job, or to a run that is over."""

from samestep.core.entries import Halt
from samestep.core.errors import Exit
from samestep.core.messages.agents import ExitOrder, Heartbeat
from samestep.protocol.history import History
from samestep.protocol.ports import LeaderPort


class Arrivals:
    def __init__(self, port: LeaderPort, history: History) -> None:
        self._port, self._history = port, history
        self._halted: tuple[Halt, float] | None = None

    def halted(self, halt: Halt) -> None:
        self._halted = halt, self._port.now()

    def refusal(self, heartbeat: Heartbeat) -> ExitOrder | None:
        """The order to exit for this agent alone, if it may not take part."""
        history = self._history
        if history.job and heartbeat.job not in (0, history.job):
            return _foreign_folder(heartbeat, f"is that of job {history.job:x}")
        return history.exit_orders.get(heartbeat.machine.id) or self._missed_halt(heartbeat)

    def reason_to_halt(self, heartbeat: Heartbeat) -> ExitOrder | None:
        """The reason to halt, if an agent with a used folder has come to an empty ledger.

        The agent is not simply turned away, because this leader may have been deposed, and its
        ledger may be empty for that reason alone. A halt needs a majority, which a deposed leader
        lacks.
        """
        return (
            _foreign_folder(heartbeat, "is empty")
            if heartbeat.job and not self._history.view
            else None
        )

    def _missed_halt(self, heartbeat: Heartbeat) -> ExitOrder | None:
        """Turns away an agent that started before the last halt, even if it is first heard now.

        Such an agent belongs to the run that halted, so it is not asking to resume the job.
        """
        history = self._history
        if not (history.halt and self._halted and self._halted[0] is history.last_halt):
            return None
        halt, halted_at = self._halted
        # `now` does not count the time for which this process was paused, and the date may jump. So
        # take whichever of the two says that more time has passed.
        since_s = max(self._port.now() - halted_at, self._port.date() - halt.time)
        return ExitOrder(halt.code, halt.reason) if heartbeat.process.age_s > since_s else None


def _foreign_folder(heartbeat: Heartbeat, ledger: str) -> ExitOrder:
    return ExitOrder(
        Exit.USAGE,
        f"the folder {heartbeat.machine.home} belongs to job {heartbeat.job:x}, but the "
        f"coordinators' ledger {ledger}. Resume that job with its own coordinators or "
        "--checkpoint-dir, or give this one new folders",
    )
