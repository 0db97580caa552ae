"""Which run is open, and which agents may take part in it.

    An agent whose number is        gets
    that of a run that has ended    that run's end
    the open run's                  a place, once it has read the run's token back
    the next run's                  to wait, since no heartbeat opens a run
    none yet                        the open run's number, or else the last run's end
    any other                       sent away

The last three answers would be wrong from a deposed leader, so a majority confirms the lead first.
"""

from functools import partial

from samestep.core.entries import Run, View
from samestep.core.errors import NO_OPEN_RUN, Cause, Exit, without_traceback
from samestep.core.messages.agents import Busy, Enrol, ExitOrder, FromLeader, Heartbeat
from samestep.protocol.halt import MustHalt
from samestep.protocol.leader.term import Term

_NAMED = 5


class Arrivals:
    def __init__(self, term: Term, *, needs_token: bool) -> None:
        """With `needs_token`, the open run's entry proves nothing of this leader's folder."""
        self._term, self._port, self._history = term, term.port, term.history
        self._runs = term.history.runs
        self._outdated = self._runs.entry if needs_token else None
        self._reading: dict[str, float] = {}  # By address, when it last called without the token.
        self._awaited_size = ""

    @property
    def waiting_for(self) -> str:
        since = self._port.now() - self._term.roster.policy.machine_timeout_s
        who = ", ".join([each for each, at in self._reading.items() if at > since][:_NAMED])
        return f"{who} to find the run's token in the shared folder" if who else self._awaited_size

    def admits(self, heartbeat: Heartbeat) -> bool:
        """Answers an agent that may not take part, or not yet. Raises `MustHalt`."""
        history, runs = self._history, self._runs
        agent, number = heartbeat.machine.id, heartbeat.run.number
        if history.job and heartbeat.job not in (0, history.job):
            self._port.send(agent, _foreign_folder(heartbeat, f"is that of job {history.job:x}"))
        elif end := history.exit_orders.get(agent) or runs.ends.get(number):
            self._port.send(agent, end)
        elif number != runs.number:
            self._term.roster.expect(agent, self._port.now())
            self._port.confirm(partial(self._tell_of_run, agent, number))
        elif self._has_token(heartbeat):
            self._reading.pop(heartbeat.machine.address, None)
            return True
        else:
            return self._ask_for_token(heartbeat)
        return False

    def reason_to_halt(self, heartbeat: Heartbeat) -> ExitOrder | None:
        """The reason to halt, if an agent with a used folder has come to an empty ledger.

        The agent is not simply turned away, because this leader may have been deposed, and its
        ledger may be empty for that reason alone. A halt needs a majority, which a deposed leader
        lacks.
        """
        is_foreign = heartbeat.job and not self._history.view
        return _foreign_folder(heartbeat, "is empty") if is_foreign else None

    def is_news(self, asked: Run) -> bool:
        """Whether this opens the next run, or gives another size to a resume that has not begun."""
        runs = self._runs
        if asked.number != runs.next:
            return False
        return not runs.is_open or bool(self._size and asked.machines not in (0, self._size))

    def before(self, view: View) -> Run | View | None:
        """The view, or an entry that must precede it, or None to wait. Raises `MustHalt`."""
        roster, run = self._term.roster, self._run
        self._awaited_size = ""
        if self._size not in (0, roster.policy.machines):
            self._awaited_size = f"agents with --machines {self._size}, as the run was opened with"
        elif run is None or run.machines != roster.policy.machines:
            return Run(self._runs.number, roster.policy.machines, view.machines[0].workers)
        else:
            heard = (roster.heartbeats.get(machine.id) for machine in view.machines)
            is_settled = self._runs.is_confirmed or not run.token
            if all(self._has_token(each) if each else is_settled for each in heard):
                return view
        if self._term.stop_requested and not self._runs.has_begun:
            raise MustHalt(
                Exit.STOPPED, f"stopped while waiting for {self.waiting_for or 'agents'}"
            )
        return None

    @property
    def _run(self) -> Run | None:
        return None if self._runs.entry is self._outdated else self._runs.entry

    @property
    def _size(self) -> int:
        """The `--machines` that a resume has yet to begin with, if they were stated."""
        runs = self._runs
        return (
            runs.entry.machines if runs.entry and self._history.view and not runs.has_begun else 0
        )

    def _has_token(self, heartbeat: Heartbeat) -> bool:
        """A folder that hangs must not stop a run that is under way, so it excuses a newcomer."""
        token, own = self._run.token if self._run else 0, heartbeat.run
        is_found = not own.failure and (self._runs.is_confirmed or not own.is_silent)
        return not token or (own.token == token and is_found)

    def _ask_for_token(self, heartbeat: Heartbeat) -> bool:
        """Returns whether it is heard meanwhile, as it is if it came before the token did.

        Nobody can tell which of two folders is the false one. So a run that has yet to begin ends.
        """
        run, machine, roster = self._run, heartbeat.machine, self._term.roster
        assert run is not None
        if heartbeat.run.token != run.token or (failure := heartbeat.run.failure) is None:
            self._reading[machine.address] = self._port.now()
            roster.expect(machine.id, self._port.now())
            self._port.send(machine.id, Enrol(run))
            return machine.id in roster.heartbeats
        self._reading.pop(machine.address, None)
        if not self._runs.has_begun:
            code = Exit.USAGE if failure.code is Exit.USAGE else Exit.FAILED
            raise MustHalt(code, f"{machine.address}: {failure.reason}")
        self._port.send(machine.id, failure)
        roster.forget(machine.id)
        return False

    def _tell_of_run(self, agent: int, number: int) -> None:
        self._port.send(agent, self._news_for(number))

    def _news_for(self, number: int) -> FromLeader:
        runs = self._runs
        if runs.is_open and number in (0, runs.number):
            return Enrol(self._run or Run(runs.number))
        if number == runs.next:
            return Busy()
        if number:
            return runs.ends.get(number) or lost_run(number)
        end = runs.ends[runs.number]
        return ExitOrder(end.code, NO_OPEN_RUN + without_traceback(end.reason), Cause.NO_OPEN_RUN)


def lost_run(number: int) -> ExitOrder:
    """As when they have taken up a shared history, which has no run that got nowhere."""
    why = f"the coordinators know nothing of run {number}, to which this machine belongs"
    return ExitOrder(Exit.UNAVAILABLE, f"{why}. The same command resumes the job")


def _foreign_folder(heartbeat: Heartbeat, ledger: str) -> ExitOrder:
    return ExitOrder(
        Exit.USAGE,
        f"the folder {heartbeat.machine.home} belongs to job {heartbeat.job:x}, but the "
        f"coordinators' ledger {ledger}. Resume that job with its own coordinators or "
        "--checkpoint-dir, or give this one new folders",
    )
