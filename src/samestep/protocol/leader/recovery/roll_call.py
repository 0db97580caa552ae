"""The leader's phase between two views. The next is made once each member has answered, or is lost.

An answer is a heartbeat that was sent after its agent heard of the roll call and stopped, so the
state that it claims to hold is still the one that it holds when the view arrives.

With `balance`, a member that is slow to answer is not waited for if another has the latest state.
It keeps its place, and follows.

`leavers.py` says when a member that answers may be left out.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from itertools import zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from samestep.core.entries import Machine, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, Directive, Heartbeat, ResultList, Trust, Vote
from samestep.core.reduce.spec import spell
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import first_job_id
from samestep.protocol.layout import ranks_by_place, seats_of
from samestep.protocol.leader.integrity import suspects
from samestep.protocol.leader.integrity.proofs import least_trust, rank_to_restart
from samestep.protocol.leader.membership import departures, entering, first_rank, unstarted
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.membership.leavers import Leavers, reason_to_stay
from samestep.protocol.leader.recovery import begun_step, carried, dead_holders, shards, survivor
from samestep.protocol.leader.recovery.lost_keeper import KeeperWait
from samestep.protocol.leader.recovery.plan import (
    OTHER_INITIAL_STATE,
    Recovery,
    no_way_back,
    plan_recovery,
)
from samestep.protocol.leader.recovery.silent_disks import SilentDisks
from samestep.protocol.leader.term import Term

# The job tries to go without the only checkpoints once links have failed for this many time-outs.
_CUT_OFF_TIMEOUTS = 10


class EndOfView(NamedTuple):
    reason: str
    planned: bool = False  # No fault caused it, so `status` does not list it.
    resize: bool = False  # The next view may have another number of machines.
    leaving: tuple[int, ...] = ()  # The ids of slow machines, whose places go to spares.
    has_notice: bool = False  # Those machines are not slow but going, so it cannot be put off.
    is_takeover: bool = False  # The leader is new, and the members may be within a step.
    spoils_workers: bool = False  # Some may have wrong carried data, so the job must go back.
    is_change: bool = False  # A step has just passed, so its votes may stand for answers.
    surplus: tuple[int, ...] = ()  # The ids of the machines that a resize is to leave out.


class RollCall:
    """Creating a roll call tells every agent to stop, and to say which state it holds."""

    def __init__(self, term: Term, cover: Cover, end: EndOfView) -> None:
        self.waiting_for = ""
        self.lacks_machines = (
            False  # Whether it waits for something that another agent might bring.
        )
        self.is_short = False  # Whether it has too few machines for a view.
        self._term, self._end, self._cover = term, end, cover
        self._port, self._history, self._roster = term.port, term.history, term.roster
        self._members = members = term.members
        self._unanswered = {agent for agent, each in members.items() if not term.roster.lost(each)}
        if not cover.needs_parts and any(
            each.follower.needs_parts for each in term.member_heartbeats
        ):
            cover.needs_parts = True
            term.port.warn(
                "the step function fails on a rank that has no part, so from now on the job waits "
                "for a machine that is late. With `balance`, `step.parts` may be empty"
            )
        if any(each.loop.needs_own_slots for each in term.member_heartbeats):
            term.note_sharing_fails()
        # The members whose answers are not waited for.
        self._excused = set(term.directive.following) if cover.covers_late else set()
        self._agent_by_home = {each.home: agent for agent, each in members.items()}
        self._began_at = self._answered_at = term.port.now()
        self._complete_at: float | None = None
        self._links_counted = False
        self._leavers, self._keeper_wait = Leavers(self._began_at), KeeperWait(term)
        self._silent_disks = SilentDisks(term)
        term.checkpoint_schedule.cancel()
        term.roster.step_s = cover.lateness.usual_s
        waiting = replace(term.directive, action=Action.WAIT, save=False, inquire=False)
        self._call(replace(waiting, restart=rank_to_restart(term.history), asked=None))
        self._directive = term.directive

    def _call(self, waiting: Directive) -> None:
        self._term.tell_all(waiting)

    def welcome(self, heartbeat: Heartbeat) -> None:
        if heartbeat.policy != self._roster.policy:
            self._choose_policy()

    def hear(self, message: Heartbeat | Vote | ResultList) -> bool:
        """Returns whether this was the last answer missing."""
        if not isinstance(message, Heartbeat):
            return False
        member = self._agent_by_home.get(message.machine.home)
        if member in self._end.leaving and member not in self._unanswered:
            return self._unanswered <= self._excused
        # If a new agent has locked the member's folder, the member is dead and will never answer.
        if member not in self._unanswered or (
            member == message.machine.id and not self._is_answer(message)
        ):
            return False
        self._unanswered.remove(member)
        self._answered_at = self._port.now()
        return self._unanswered <= self._excused

    def decide(self, *, review: bool) -> View | EndOfView | None:
        """Returns the next view, or None while the job must wait. Raises `MustHalt`.

        With `review`, it stops waiting for the members that have gone silent.
        """
        if not (review or self._unanswered <= self._excused):
            return None
        silent = len(self._unanswered)
        patience_s = self._cover.lateness.roll_call_s(silent, len(self._members) - silent)
        if self._cover.covers_late and self._port.now() - self._answered_at > patience_s:
            self._excused = set(self._members)
        self._choose_policy()
        # The wait for a checkpoint, below, starts again if the job has to wait for anything else.
        complete_at, self._complete_at = self._complete_at, None
        if not self._settled():
            return None
        wanted, resize = self._term.wanted_machines, self._end.resize
        roster, now, old = self._roster, self._port.now(), self._job_machines
        resize |= self._history.suspects.compares_states and 0 < len(old) < wanted
        departures.calls_off_save(self._term)
        departures.review(self._term)
        if self._takes_over_step and departures.may_end_step(self._term, self._answers):
            roster.going = set()
        if self._term.stop_requested and (view := self._stop_without_unstarted()):
            return view
        self._silent_disks.review()
        roster.unstarted |= unstarted.to_leave_out(self._term, self._answers)
        machines = roster.choose_machines(old, wanted, resize=resize)
        self.is_short = isinstance(machines, str)
        self._keeper_wait.review(machines if isinstance(machines, str) else "")
        if isinstance(machines, str):
            self._require_room(wanted)
            if roster.policy.pool and self._members:  # Those that have come start meanwhile.
                self._term.prepare_next_view(resize=False)
            return self._wait_for_machines(machines)
        # The machines with checkpoints may be back in a moment, as after a reboot of them all.
        # An empty folder at a holder's old address proves nothing, since its disk may have moved.
        self._complete_at = now if complete_at is None else complete_at
        patient = now - max(self._complete_at, roster.called_at) <= roster.policy.machine_timeout_s
        if (reviewers := suspects.for_review(self._term, machines)) is None:
            if not patient:
                raise suspects.lacks_spare(self._history)
            self._wait_for("a spare, to check the work of a suspect")
            return None
        machines = suspects.reseated(self._history, reviewers)
        if not resize and (view := self._view_within_step(machines)):
            return view
        keeps_work = not resize and begun_step.keeps_machines(self._term, self._cover, machines)
        if keeps_work and self._plan_to_cover(same := tuple(self._members.values())):
            machines = same
        recovery, behind = self._plan_to_cover(machines) or (None, ())
        if recovery is None and not self._all_answered(set(self._members)):
            self._wait_for_answers(self._unanswered)
            return None
        if recovery is None and (recovery := self._plan(machines, patient=patient)):
            recovery = survivor.with_replay(self._term, machines, recovery)
        if recovery is None:
            self._silent_disks.note_wait()
            self._wait_for("a machine that holds a checkpoint")
            return None
        carried.check_fork(self._history, roster.policy)
        carried.check_size(self._history, roster.policy, machines)
        answers = (roster.heartbeats.get(each.id) for each in machines)
        kept = [each for each in answers if each and each.step == recovery.start]
        # A plan that keeps live workers has been checked.
        is_live = recovery.source is StateSource.LIVE or bool(recovery.ahead)
        if not is_live and carried.is_lost(self._history, roster.policy, recovery.start, kept):
            raise carried.refusal(self._history, self._full_reason())
        if is_live and (ranks := self._passing_leavers(machines)):
            self.waiting_for = f"the loop's pass of rank {spell(ranks)}"
            return None
        leavers = self._dismissed(machines, recovery) if resize else []
        dismissed, seated = set(leavers), set(machines)
        donors = [each for each in recovery.donors if each not in dismissed]
        lasting = [x for x in donors if x in seated or x.id not in roster.notices]
        recovery = recovery._replace(donors=tuple(lasting or donors))
        if starting := entering.starting(self._term, self._cover, machines, recovery):
            needy = tuple(each for each in recovery.needy if each not in starting)
            recovery, behind = recovery._replace(needy=needy), starting
        recovery = entering.without_entered(self._term, self._cover, machines, recovery)
        return self._view(machines, recovery, leavers, behind)

    def _view_within_step(self, chosen: tuple[Machine, ...]) -> View | None:
        """For a sharded job whose machines can go on with their runs."""
        found = begun_step.sharded_plan(self._term, self._cover, chosen)
        if found is None or self._end.spoils_workers:
            return None
        (plan, behind), same = found, tuple(self._members.values())
        view = self._view(same, plan, (), behind)
        return replace(view, cut_short=self._cut_short(chosen, plan.start))

    def _plan(self, machines: tuple[Machine, ...], *, patient: bool) -> Recovery | None:
        """Spares with bad links are tried only if nothing else is left but the initial state."""
        history, roster, policy = self._history, self._roster, self._roster.policy
        failed = any(each.trouble == OTHER_INITIAL_STATE for each in self._answers)
        roster.needs_checkpoint |= failed
        near = self._usable(roster.within_reach(machines))
        plan = plan_recovery(history, machines, near, policy, patient=True)
        failing_s = roster.links.failing_s(self._port.now())
        if plan is None and failing_s > _CUT_OFF_TIMEOUTS * policy.machine_timeout_s:
            with suppress(MustHalt):  # A fork cannot begin again.
                plan = plan_recovery(history, machines, near, policy, patient=patient)
                if plan is None:
                    return None
        if plan is None or (roster.needs_checkpoint and plan.is_initial):
            patient &= not failed
            heard = self._usable(first_rank.as_seated(roster.heartbeats, machines))
            plan = plan_recovery(history, machines, heard, policy, patient=patient)
            if plan and plan.source is StateSource.CHECKPOINT:
                plan = self._over_one_link(machines, near, patient=patient) or plan
        if plan and failed and plan.is_initial:
            raise no_way_back()
        return plan

    def _usable(self, heartbeats: dict[int, Heartbeat]) -> dict[int, Heartbeat]:
        if not self._end.spoils_workers:
            return heartbeats
        return {agent: replace(each, holds=None) for agent, each in heartbeats.items()}

    def _over_one_link(
        self, machines: tuple[Machine, ...], near: dict[int, Heartbeat], *, patient: bool
    ) -> Recovery | None:
        """One member fetches a cut-off checkpoint for all. Each link to one has its turn."""
        heard, policy = self._roster.heartbeats, self._roster.policy
        spares = (agent for agent, each in heard.items() if each.files != near[agent].files)
        for spare, member in self._roster.links.in_turn(spares, [each.id for each in machines]):
            with suppress(MustHalt):
                reached = near | {spare: heard[spare]}
                plan = plan_recovery(self._history, machines, reached, policy, patient=patient)
                if plan and heard[spare].machine in plan.donors:
                    return plan._replace(needy=tuple(sorted(plan.needy, key=member.__ne__)))
        return None

    def _view(
        self,
        machines: tuple[Machine, ...],
        recovery: Recovery,
        leavers: Iterable[Machine] = (),
        behind: tuple[int, ...] = (),
    ) -> View:
        roster, date = self._roster, self._port.date()
        view = View(
            self._directive.view + 1,
            machines,
            **recovery._asdict(),
            dismissed=tuple(sorted(machine.id for machine in leavers)),
            reason=self._full_reason(),
            time=date,
            job=self._history.job or first_job_id(machines, date),
            policy=roster.policy,
            planned=self._is_planned,
            cut_short=self._never_run_again(machines, recovery),
            behind=behind,
            first_failure=self._term.first_failure,
        )
        near, speeds = roster.within_reach(machines), self._term.pace.links.speeds
        return shards.placed(self._history, view, roster.heartbeats, near, speeds)

    @property
    def _is_planned(self) -> bool:
        """To drop a machine whose loss or notice has ended the view before is no new fault."""
        lost = self._members.keys() - self._roster.heartbeats.keys()
        if not lost:
            return self._end.planned
        is_calm = self._term.unbegun == self._directive.step
        is_calm &= not any(each.trouble for each in self._answers)
        lost -= self._term.released.intersection(self._directive.following)
        return (is_calm or self._end.planned) and lost <= begun_step.left_behind(self._history)

    @property
    def _job_machines(self) -> tuple[Machine, ...]:
        """The members, and those that were left out only since the job was about to stop."""
        view = self._history.view
        return view.job_machines if view and self._members else ()

    def _require_room(self, wanted: int) -> None:
        """A run that has all the machines that it asked for would wait for ever for more."""
        heard = [each.machine for each in self._roster.heartbeats.values()]
        if self._answers or len(heard) < wanted:
            return
        largest = sorted(heard, key=lambda each: -each.memory)[:wanted]
        if why := self._roster.shortfall(largest):
            is_rerun = self._roster.policy.replay_from is not None
            note = ". `replay` and `fork` use one machine, but a fork at a checkpoint runs nothing"
            raise MustHalt(Exit.USAGE, why + note * is_rerun)

    def _wait_for_machines(self, what: str) -> View | None:
        """A stop does not wait."""
        if self._term.stop_requested and not self._all_answered(set(self._members)):
            self._wait_for_answers(self._unanswered)
            return None
        if self._term.stop_requested and (view := self._view_to_stop(what)):
            return view
        self._wait_for(what)
        return None

    def _stop_without_unstarted(self) -> View | None:
        term, answers = self._term, self._answers
        if not (stuck := unstarted.stuck(term, answers, unstarted.TO_STOP)):
            return None
        what = f"the workers of {stuck[0].machine.address}, which have not called `join`"
        is_known = self._all_answered(set(self._members))
        if is_known and (view := self._view_to_stop(what, {each.machine for each in stuck})):
            return view
        if unstarted.ends_stop(term, answers):
            if is_known and (view := self._view_to_stop(what)):
                return view
            self._wait_for(what)
        return None

    def _view_to_stop(self, what: str, without: Collection[Machine] = ()) -> View | None:
        """The survivors get a view of their own, which runs no step, if they can save the state."""
        history, roster = self._history, self._roster
        answers = [each for each in self._answers if any(each.trust)]
        survivors = tuple(each.machine for each in answers if each.machine not in without)
        can_save = all(
            each.holds == history.cursor and not (each.loop.left or each.loop.owing)
            for each in answers
        )
        can_save &= not self._end.spoils_workers
        if survivors and can_save and not (history.finished or roster.shortfall(survivors)):
            plan = plan_recovery(history, survivors, roster.heartbeats, roster.policy, patient=True)
            if plan and plan.source is StateSource.LIVE and plan.start == history.cursor > 0:
                view, reason = self._view(survivors, plan), f"to stop without {what}"
                return replace(view, stands_for=self._job_machines, reason=reason)
        return None

    def _dismissed(self, machines: tuple[Machine, ...], recovery: Recovery) -> list[Machine]:
        """The members that a resize sends away for good. Others that are left out become spares.

        Those are silent ones that the job still wants, the only ones that have its state, and those
        whose checkpoints could not be copied.
        """
        wanted = self._term.wanted_machines
        surplus = len(self._members) - wanted if len(machines) >= wanted else 0
        needed = recovery.donors if set(recovery.donors).isdisjoint(machines) else ()
        kept = {*machines, *needed}
        free = (each for each in self._members.values() if each not in kept)
        leavers = sorted(free, key=self._roster.lost)[: max(surplus, 0)]
        keepers = self._term.copies.needed_among({each.id for each in leavers})
        return [each for each in leavers if each.id not in keepers]

    def _plan_to_cover(
        self, machines: tuple[Machine, ...]
    ) -> tuple[Recovery, tuple[int, ...]] | None:
        """A plan to go on from live workers, with the machines that must catch up by following."""
        history, policy = self._history, self._roster.policy
        heartbeats = self._roster.within_reach(machines)
        if not self._cover.covers_late or any(x.loop.rewind for x in self._term.member_heartbeats):
            return None
        if self._term.matches_at == history.cursor or self._end.spoils_workers:
            return None
        heard = [
            each for each in machines if each.id not in self._members or self._answered(each.id)
        ]
        if not any(heartbeats[each.id].holds for each in heard):
            return None
        plan = plan_recovery(history, heard, heartbeats, policy, patient=True)
        if plan is None or plan.source is not StateSource.LIVE:
            return None
        if plan.start < history.cursor and len(heard) < len(machines):
            return None  # One of the others may have a later state.
        holders = {each.id for each in heard}.difference(plan.needy)
        answers = (heartbeats[each.id] for each in machines if each.id in heartbeats)
        return (
            plan._replace(needy=(), restores=least_trust(answers) is Trust.NO_STATE),
            tuple(each.id for each in machines if each.id not in holders),
        )

    def _choose_policy(self) -> None:
        view = self._history.view
        self._roster.last_machines = view.job_machines if view else ()
        self._term.note_program()
        self._roster.choose_policy(view.policy if view else None, self._members)

    def _never_run_again(self, machines: tuple[Machine, ...], plan: Recovery) -> tuple[int, ...]:
        """The ranks whose last pass may stay unfinished.

        A replay runs it again on every rank but the survivor's, which may have been another's.
        """
        if plan.survivor is None:
            goes_on = plan.source is StateSource.LIVE and plan.start
            return self._cut_short(machines, plan.start) if goes_on else ()
        assert self._history.view is not None
        rank, old, new = plan.survivor, seats_of(self._history.view.machines), seats_of(machines)
        was_anothers = rank < len(old) and old[rank] != new[rank]
        return (rank,) if was_anothers or rank in self._cut_short(machines, plan.ahead) else ()

    def _cut_short(self, staying: tuple[Machine, ...], start: int) -> tuple[int, ...]:
        """The ranks that may not have finished the loop's pass.

        A machine that is lost, or left out before it has answered, cannot say how far its ranks had
        come, so all of them count.
        """
        view, lost, seated = self._history.view, set[int](), set(staying)
        assert view is not None
        for machine, ranks in zip(view.machines, ranks_by_place(view), strict=True):
            heartbeat = self._roster.heartbeats.get(machine.id)
            if heartbeat is not None and heartbeat.view == view.number:
                lost.update(heartbeat.loop.cut_short)
            if view.ahead == start:  # That view was to run the pass again, and so reported none.
                trusts = zip_longest(ranks, heartbeat.trust if heartbeat else ())
                arrived = heartbeat is not None and heartbeat.step == start
                lost.update(
                    x for x, trust in trusts if not (trust and (arrived or x == view.survivor))
                )
            if machine in seated:
                continue
            if heartbeat is None or not self._is_answer(heartbeat):
                lost.update(ranks)
            else:
                is_behind = any(heartbeat.trust) and heartbeat.step < start
                lost.update(ranks if is_behind or heartbeat.loop.owing else heartbeat.loop.passing)
        return tuple(sorted(lost))

    def _passing_leavers(self, staying: tuple[Machine, ...]) -> list[int]:
        answers, ids = self._answers, {machine.id for machine in staying}
        ids -= {each.machine.id for each in answers if first_rank.starts_again(each, staying)}
        return self._leavers.awaited(
            [each for each in answers if each.machine.id not in ids],
            [each for each in answers if each.machine.id in ids],
            self._roster.policy,
            self._port.now(),
        )

    def _settled(self) -> bool:
        roster, members = self._roster, self._members
        dead_holders.give_up(self._term, self._cover, self._unanswered)
        self._unanswered = {agent for agent in self._unanswered if not roster.lost(members[agent])}
        if (awaited := self._unanswered - self._excused) or not roster.heartbeats:
            self._wait_for_answers(awaited)
            return False
        if not self._change_is_settled():
            return False
        if not self._links_counted:
            self._links_counted = True
            roster.count_bad_links()
        if self._port.now() - self._began_at < roster.links.retry_pause_s:
            self.waiting_for = roster.failing_links()
            return False
        left_out = (each for each in self._job_machines if each.id not in members)
        is_known = all(each.id in roster.heartbeats or roster.lost(each) for each in left_out)
        return is_known and self._all_answered(members.keys() - self._excused)

    def _change_is_settled(self) -> bool:
        """Whether a swap or a resize, if one is planned, may go ahead or has been called off."""
        end, answers, lateness = self._end, self._answers, self._cover.lateness
        if end.has_notice or not (end.leaving or end.resize):
            return True
        done = {x.machine.id for x in answers if not (x.loop.passing or x.activity.unhurried)}
        reason = reason_to_stay(answers)
        if not reason and not done.issuperset(end.leaving):
            if self._port.now() - self._began_at <= lateness.usual_s + lateness.margin_s:
                return False
            reason = "a swap was put off for a long pass"
        if reason:
            self._roster.keep_slow()
            self._end = EndOfView(reason, planned=not any(each.trouble for each in answers))
        return True

    @property
    def _takes_over_step(self) -> bool:
        """A leader that failed may have been waiting for a leaver's pass, so that wait goes on."""
        passes = any(x.loop.passing for x in self._answers if x.machine.id in self._roster.going)
        return self._end.is_takeover and (self._end.planned or not passes)

    @property
    def _answers(self) -> list[Heartbeat]:
        return [each for each in self._term.member_heartbeats if self._is_answer(each)]

    def _all_answered(self, agents: set[int]) -> bool:
        """A member that fell silent and came back has not answered."""
        return all(self._answered(x) or self._roster.lost(self._members[x]) for x in agents)

    def _answered(self, agent: int) -> bool:
        heartbeat = self._roster.heartbeats.get(agent)
        return heartbeat is not None and self._is_answer(heartbeat)

    def _is_answer(self, heartbeat: Heartbeat) -> bool:
        return heartbeat.heard >= (self._directive.term, self._directive.serial)

    def _wait_for_answers(self, agents: set[int]) -> None:
        silent = ", ".join(self._members[agent].address for agent in list(agents)[:5])
        self.waiting_for = f"an answer from {silent}" if silent else "agents"
        self.lacks_machines = not self._roster.heartbeats

    def _wait_for(self, what: str) -> None:
        self.waiting_for, self.lacks_machines = what, True
        if self._term.stop_requested:
            raise MustHalt(Exit.STOPPED, f"stopped while waiting for {what}")

    def _full_reason(self) -> str:
        reason = self._end.reason or (
            "the job resumed" if self._history.view else "the job started"
        )
        lost = [each.address for each in self._members.values() if self._roster.lost(each)]
        if lost and not any(address in reason for address in lost):
            reason += f"; lost {', '.join(lost[:3])}" + (" and others" if lost[3:] else "")
        live = max((each.holds or 0 for each in self._answers), default=0)
        if not shards.are_whole(self._history, live, self._roster.heartbeats):
            reason += "; a piece of the sharded state has no copy left"
        return reason
