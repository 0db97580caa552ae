"""What a leader keeps for its whole term, and how it tells the agents what to do."""

from msgspec.structs import replace

from samestep.core.entries import Commit, Machine, StateCheck, View
from samestep.core.messages import Beat, Briefing, Standing, Task
from samestep.protocol.balance import Balance
from samestep.protocol.history import History
from samestep.protocol.pace import Pace
from samestep.protocol.ports import LeaderPort
from samestep.protocol.roster import Roster
from samestep.protocol.saving import Saving
from samestep.protocol.watch import Watch


class Term:
    def __init__(self, port: LeaderPort, history: History, number: int) -> None:
        view = history.view
        self.port, self.history = port, history
        self.roster = Roster(port.now(), view.policy if view else None)
        self.standing = Standing(
            number, 0, view.number if view else 0, history.step_in_view, Task.WAIT
        )
        self.members: dict[int, Machine] = {}  # By agent id. There are none after a halt.
        self.watch, self.saving = Watch(), Saving(history)
        self.balance, self.pace = Balance(), Pace()
        self.stop_requested = False
        self.commit_us = 0  # How long the ledger took over the last entry.
        self.take_members()

    def take_members(self) -> None:
        """Call when the ledger has a new view or a halt."""
        view = None if self.history.halt else self.history.view
        self.members = {machine.id: machine for machine in view.machines} if view else {}
        self.balance.seat(view.machines if view else ())
        self.pace.seat(view)

    @property
    def member_beats(self) -> list[Beat]:
        return [self.roster.beats[agent] for agent in self.members if agent in self.roster.beats]

    @property
    def wanted_machines(self) -> int:
        resize, base = self.history.resize, self.roster.policy.machines
        return resize.machines if resize and resize.base == base else base

    @property
    def balances(self) -> bool:
        """Whether the program passed `balance=True` to `join`."""
        return self.history.start is not None and self.history.start.balance

    # What the ledger holds about a step.

    def recorded(self, step: int) -> Commit | None:
        """Its results: those of its commit, or of its trial."""
        if step >= self.history.cursor:
            return self.history.trial.commit if self.history.trial else None
        commit = self.port.read(self.history.commit_index(step))
        assert isinstance(commit, Commit)
        return commit

    def recorded_state(self, step: int) -> StateCheck | None:
        if step == self.history.checked and self.history.last_check:
            return self.history.last_check
        entries = self.recorded(step), self.history.checkpoints.get(step)
        return next((each.state for each in entries if each and each.state), None)

    # Telling the agents.

    def announce(self, standing: Standing) -> None:
        """Makes it the current one. An agent hears of it at its next heartbeat, if not before."""
        self.standing = replace(standing, serial=self.standing.serial + 1)

    def tell_all(self, standing: Standing, view: View | None = None) -> None:
        self.announce(standing)
        for beat in self.roster.beats.values():
            self.reply(beat, view)

    def reply(self, beat: Beat, view: View | None) -> None:
        unwanted = self.saving.unwanted(beat, self.standing.step, self.roster.policy)
        self.port.send(beat.machine.id, Briefing(self.standing, view, unwanted))

    def send_away(self, agents: tuple[int, ...]) -> None:
        for agent in agents:
            self.port.send(agent, self.history.farewells[agent])
            self.roster.forget(agent)
