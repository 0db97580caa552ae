"""The leader turns an agent away if it belongs to another job, or to a run that is over."""

from collections.abc import Callable

from samestep.core.entries import Halt
from samestep.core.errors import Exit
from samestep.core.messages.agents import ExitOrder, Heartbeat
from samestep.protocol.history import History
from samestep.protocol.ports import LeaderPort


class HaltWatch:
    """Knows the last halt's age with no date, if its coordinator was there when that was made.

    Agents call every coordinator. One that has heard an agent of a halt's run did not merely read
    that halt from an old ledger.
    """

    def __init__(self, clock: Callable[[], float]) -> None:
        """`clock` never jumps, and also counts the time for which this process is paused."""
        self._clock = clock
        self._heard: set[int] = set()
        self._seen_at: float | None = None
        self._stopped_at: float | None = None
        self._last = 0.0
        self.earlier: set[float] = set()  # The `time` of each halt before the last, and 0 for none.

    def heard(self, agent: int) -> None:
        self._heard.add(agent)

    def learned(self, halt: Halt, *, leading: bool, age_s: float | None = None) -> None:
        """`age_s` is known if this coordinator was there before it restarted."""
        was_there = leading or not self._heard.isdisjoint(halt.agents) or age_s is not None
        self._seen_at = self._clock() - (age_s or 0.0) if was_there else None
        self._stopped_at = None
        self.earlier.add(self._last)
        self._last = halt.time

    def stopped_again(self) -> None:
        """A user has asked the halted job to stop, and may mean agents that have yet to call."""
        self._stopped_at = self._clock()

    def was_stopped_within(self, seconds: float) -> bool:
        return self._stopped_at is not None and self._clock() - self._stopped_at < seconds

    @property
    def age_s(self) -> float | None:
        return None if self._seen_at is None else self._clock() - self._seen_at


class Arrivals:
    def __init__(self, port: LeaderPort, history: History, halts: HaltWatch) -> None:
        self._port, self._history, self._halts = port, history, halts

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
        """Turns away an agent of a run that has halted, even if it is first heard now.

        A launcher names the halt from which it resumes, also for the agents that it restarts. An
        agent that was started by hand asks to resume the job only if it is younger than the halt,
        and than every later request to stop.
        """
        halt, process = self._history.last_halt, heartbeat.process
        if halt is None:
            return None
        if process.after_halt is not None:
            # One that this ledger lacks may be a later one, if this leader has been deposed.
            missed = process.after_halt in self._halts.earlier
        else:
            since_s = self._halts.age_s
            since_s = self._port.date() - halt.time if since_s is None else since_s
            # A date before the halt's shows only that one of two clocks is wrong.
            is_older = 0 <= since_s < process.age_s or self._halts.was_stopped_within(process.age_s)
            missed = self._history.halt is not None and is_older
        return ExitOrder(halt.code, halt.reason) if missed else None


def _foreign_folder(heartbeat: Heartbeat, ledger: str) -> ExitOrder:
    return ExitOrder(
        Exit.USAGE,
        f"the folder {heartbeat.machine.home} belongs to job {heartbeat.job:x}, but the "
        f"coordinators' ledger {ledger}. Resume that job with its own coordinators or "
        "--checkpoint-dir, or give this one new folders",
    )
