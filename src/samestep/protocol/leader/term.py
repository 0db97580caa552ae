"""What a leader keeps for its whole term, and how it tells the agents what to do."""

from collections.abc import Hashable, Sequence
from enum import Enum, auto
from typing import NamedTuple

from msgspec.structs import replace

from samestep.core.entries import Commit, Machine, StateCheck, View
from samestep.core.errors import Cause
from samestep.core.messages.agents import Action, Directive, Heartbeat, HeartbeatReply
from samestep.core.messages.barriers import Stand
from samestep.core.next_views import shortened
from samestep.protocol.agreement import Agreement
from samestep.protocol.history import History
from samestep.protocol.leader.checkpoints.checkpoint_schedule import CheckpointSchedule
from samestep.protocol.leader.checkpoints.copies import Copies
from samestep.protocol.leader.membership.invitations import Invitations
from samestep.protocol.leader.membership.roster import Roster
from samestep.protocol.leader.membership.shortage import Shortage
from samestep.protocol.leader.recovery import carried, shards
from samestep.protocol.leader.steps.deadlines import Deadlines
from samestep.protocol.leader.steps.delivery import Delivery
from samestep.protocol.leader.steps.pace import Pace
from samestep.protocol.leader.steps.routing.choice import RoutingChoice
from samestep.protocol.ports import LeaderPort


class Sharing(Enum):
    """What is known of the other ranks' computing a survivor's slots beside their own."""

    WORKS = auto()
    FAILS = auto()
    DIFFERS = auto()


class Solos(NamedTuple):
    """A replayed step that has differed in a view of two machines. See `integrity.solos`."""

    step: int
    view: View
    mismatches: list[str]  # Of each machine that has since computed it alone. Empty: none.

    @property
    def due(self) -> tuple[Machine, ...]:
        """The machines that are to compute it next."""
        both = self.view.machines
        return both[len(self.mismatches) :][:1] or (() if any(self.mismatches) else both)


class _Choice(NamedTuple):
    """See `Term.prepare_next_view`."""

    asked: Hashable
    at: float
    spares: list[int] | None


class Term:
    def __init__(self, port: LeaderPort, history: History, number: int) -> None:
        view = history.view
        self.port, self.history = port, history
        self.roster = Roster(port.now(), view.policy if view else None)
        self.roster.shortfall = self._shortfall
        self.roster.benched = lambda: history.suspects.benched
        self._refusal = ""
        self.dealing = 0  # See `Directive`, whose fields these two fill.
        self.committed = history.recent_commits[-1].dealing if history.recent_commits else 0
        self.directive = Directive(
            number,
            0,
            view.number if view else 0,
            history.step_in_view,
            Action.WAIT,
            written=history.written,
            committed=self.committed,
        )
        self.members: dict[int, Machine] = {}  # By agent id. There are none after a halt.
        self.first_failure = view.first_failure if view else None  # See `View`.
        self.agreement = Agreement(history)
        self.deadlines = Deadlines()
        self.delivery = Delivery(port, history)
        self.checkpoint_schedule = CheckpointSchedule(history)
        self.copies = Copies(port, history, self.roster, number)
        self.routing_choice, self.pace = RoutingChoice(self.roster.heartbeats), Pace(history.pacing)
        self.roster.note_slow(self.pace.was_slow())
        self._rank_zero: Stand | None = None
        self.invitations = Invitations()
        self.stop_requested = False
        self.saves_for_notice = False  # Only notices have asked for that stop. See `departures`.
        self.saved_for: set[int] = set()  # The members with notice that hold nothing unsaved.
        self.saved_entries = 0  # The length of the ledger at its last checkpoint.
        self.stop_tried: int | None = None  # The first step of a view that a stop has waited for.
        self.unbegun: int | None = None  # The next step, until a directive lets workers begin it.
        self.sharing = Sharing.WORKS
        self.lacks: set[str] = set()  # See `Checkpoint`.
        self.matches_at: int | None = None  # The last step that was held up for a survivor's sake.
        self.inquest: int | None = None  # A replayed step that has differed. See `audits`.
        self.solos: Solos | None = None
        self.commit_us = 0  # How long the ledger took over the last entry.
        self.take_members()

    def take_members(self) -> None:
        """Call when the ledger has a new view or a halt."""
        view = None if self.history.halt else self.history.view
        self.members = {machine.id: machine for machine in view.machines} if view else {}
        last = self.history.recent_views[-2] if len(self.history.recent_views) > 1 else None
        self._short_view = self.history.view and shortened(last, self.history.view)
        self.released: set[int] = set()  # Those that have left with notice in this view.
        self._choice: _Choice | None = None
        self.pace.enter_view(view)
        self.checkpoint_schedule.forget_all_but(self.roster.heartbeats)

    @property
    def member_heartbeats(self) -> list[Heartbeat]:
        return [
            self.roster.heartbeats[agent]
            for agent in self.members
            if agent in self.roster.heartbeats
        ]

    @property
    def wanted_machines(self) -> int:
        resize, base = self.history.resize, self.roster.policy.machines
        return resize.machines if resize and resize.base == base else base

    def _shortfall(self, machines: Sequence[Machine]) -> Shortage | None:
        if lack := shards.shortfall(self.history, machines):
            return Shortage(lack, Cause.LACKS_MEMORY)
        loss = carried.shortfall(self.history, self.roster.policy, machines, self.wanted_machines)
        return Shortage(loss, Cause.LACKS_KEEPER) if loss else None

    @property
    def balances(self) -> bool:
        """Whether the program passed `balance=True` to `join`."""
        return self.history.start is not None and self.history.start.balance

    @property
    def has_state(self) -> bool:
        return self.history.start is not None and not self.history.start.settings.stateless

    def note_program(self) -> None:
        """Tells the roster at which sizes the program that the ledger has can run."""
        start = self.history.start
        self.roster.may_shrink = self.balances
        self.roster.fixed_slots = bool(start and start.settings.slots)

    def prepare_next_view(self, *, resize: bool) -> bool:
        """Invites the spares that a view made now would have. Returns whether they are ready.

        It chooses again on news, and at each heartbeat. A roll call makes a choice of its own, so
        one that is out of date can only cost time.
        """
        roster, now, last = self.roster, self.port.now(), self._choice
        asked = resize, self.wanted_machines, roster.news
        if last is None or last.asked != asked or now - last.at >= roster.policy.heartbeat_s:
            last = self._choice = _Choice(asked, now, self._invite(resize=resize))
        if last.spares is None:
            return False
        if not roster.policy.pool:
            return self.invitations.are_ready(roster.heartbeats, roster.policy)
        new = [roster.heartbeats[agent].activity.joining for agent in last.spares]
        return all(new) or (resize and any(new))  # The others come in when they are ready.

    def _invite(self, *, resize: bool) -> list[int] | None:
        """Returns the spares that the next view would have, or None if there can be no view."""
        members, roster = tuple(self.members.values()), self.roster
        machines = roster.choose_machines(
            members, self.wanted_machines, resize=resize, invites=True
        )
        if isinstance(machines, str):
            if resize and self.wanted_machines < len(members) and machines != self._refusal:
                self._refusal = machines
                self.port.warn(f"the job keeps its size. To shrink it would need {machines}")
            return None
        before = self.invitations.open
        invited = machines
        if roster.policy.pool and not resize:  # Those that it grows by are starting too.
            all_in = roster.choose_machines(
                members, self.wanted_machines, resize=True, invites=True
            )
            invited = machines if isinstance(all_in, str) or {*machines} - {*all_in} else all_in
        self.invitations.invite(invited, self.members, self.port.now())
        for agent, _ in self.invitations.open.items() - before.items():
            self.reply(roster.heartbeats[agent], None)
        return [machine.id for machine in machines if machine.id not in self.members]

    def note_sharing_fails(self) -> None:
        if self.sharing is not Sharing.FAILS:
            self.port.warn(
                "the step function fails when a rank also has the parts of another, so the passes "
                "of the one worker that was left cannot be matched now. At its end the job replays "
                "every step from here. To avoid that, loop over `step.parts`"
            )
        self.sharing = Sharing.FAILS

    # What the ledger holds about a step.

    def recorded(self, step: int) -> Commit | None:
        """The results that the step must reproduce: those of its commit, or of its trial."""
        if step >= self.history.cursor:
            return self.history.trial.commit if self.history.trial else None
        commit = self.port.read(self.history.commits.index_of(step))
        assert isinstance(commit, Commit)
        return commit

    def recorded_state(self, step: int) -> StateCheck | None:
        if step == self.history.checks.step and self.history.checks.last:
            return self.history.checks.last
        entries = self.recorded(step), self.history.checkpoints.get(step)
        return next((each.state for each in entries if each and each.state), None)

    # Telling the agents.

    def announce(self, directive: Directive) -> None:
        """Makes the directive current.

        An agent hears of it at its next heartbeat, if not before.
        """
        serial, dealing, committed = self.directive.serial + 1, self.dealing, self.committed
        self.directive = replace(directive, serial=serial, dealing=dealing, committed=committed)

    def next_dealing(self) -> None:
        """From the next directive on, no frame or vote of an earlier dealing counts."""
        self.dealing = max(self.dealing, self.directive.term << 32) + 1

    def tell_all(self, directive: Directive, view: View | None = None) -> None:
        self.announce(directive)
        for heartbeat in self.roster.heartbeats.values():
            self.reply(heartbeat, view)

    def reply(self, heartbeat: Heartbeat, view: View | None) -> None:
        schedule, entries = self.checkpoint_schedule, self.port.entries_everywhere()
        released = schedule.unwanted(heartbeat, self.directive.step, entries)
        unwanted = tuple(file for file in released if self.copies.may_delete(file, heartbeat))
        needed = schedule.needed(entries) if unwanted else ()
        agent = heartbeat.machine.id
        invitation, join = self.invitations.open.get(agent), schedule.join_for(agent)
        orders = unwanted, invitation, needed, join, entries, self.copies.orders.get(agent)
        self._rank_zero = heartbeat.rank_zero or self._rank_zero
        news = self._short_view if view and heartbeat.view + 1 == view.number else view
        known = self._rank_zero, self.history.retention.newest
        self.port.send(agent, HeartbeatReply(self.directive, news, *orders, *known))

    def order_copies(self) -> None:
        for agent in self.copies.review():
            self.reply(self.roster.heartbeats[agent], None)

    def send_away(self, agents: tuple[int, ...]) -> None:
        for agent in agents:
            self.port.send(agent, self.history.exit_orders[agent])
            self.roster.forget(agent)
