"""Reads the members' heartbeats for whatever keeps a step from closing, while a view runs."""

from msgspec.structs import replace

from samestep.core.entries import Break, Checkpoint, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, Evict, Heartbeat
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import contributors, ranks_by_place
from samestep.protocol.leader.integrity import proofs
from samestep.protocol.leader.integrity.audits import extra_s
from samestep.protocol.leader.notices import closing_halt
from samestep.protocol.leader.recovery.plan import latest_restore, newest_checkpoint, slow_donor
from samestep.protocol.leader.recovery.survivor import reason_to_put_off
from samestep.protocol.leader.steps.stalls import diagnose, suspects
from samestep.protocol.leader.term import Term
from samestep.protocol.tally import Tally


def _without_waits(heartbeats: list[Heartbeat], view: View) -> list[Heartbeat]:
    """Ranks that replay do not lag the survivor, nor each other in a step, whose slots are uneven.

    But one whose pass holds up the others is late, as in any replay.
    """
    ranks = dict(zip((x.id for x in view.machines), ranks_by_place(view), strict=True))
    trusts = (pair for x in heartbeats for pair in zip(ranks[x.machine.id], x.trust, strict=False))
    replaying = {rank for rank, trust in trusts if trust} - {view.survivor}
    busy = {rank for x in heartbeats for rank in x.activity.busy}
    passing = busy.intersection(rank for x in heartbeats for rank in x.loop.passing)
    all_admitted = all(all(x.trust) for x in heartbeats)
    if not (passing or (all_admitted and busy)) or passing == busy < replaying:
        return heartbeats
    return [replace(x, activity=replace(x.activity, unhurried=True)) for x in heartbeats]


class Monitor:
    def __init__(self, term: Term, view: View) -> None:
        self.fault = ""  # The first reason why this view cannot go on.
        self._term, self._view = term, view
        self._sources = view.donors + view.piece_sources
        self._exited: set[int] = set()  # The members whose workers have all exited with code 0.

    def hear(self, heartbeat: Heartbeat) -> None:
        """Takes a heartbeat of this view."""
        if heartbeat.loop.exited and heartbeat.machine.id in self._term.members:
            self._exited.add(heartbeat.machine.id)
        if heartbeat.machine.id in self._term.members or heartbeat.machine in self._sources:
            self.fault = self.fault or heartbeat.trouble
        followers = self._view.behind + self._term.directive.following
        if heartbeat.loop.rewind and heartbeat.machine.id in followers:
            self.fault = self.fault or "a follower's pass failed, and must run again"

    def review(
        self, opened_serial: int, tally: Tally, *, all_voted: bool
    ) -> Checkpoint | Break | None:
        """Sets `fault`, or returns an entry to append. Raises `MustHalt`.

        `opened_serial` is the serial of the directive that opened the current attempt.
        """
        term, directive = self._term, self._term.directive
        if self._exited >= term.members.keys():
            raise self._all_exited()
        self.fault = self.fault or self._silent_machine()
        schedule, heard = term.checkpoint_schedule, term.roster.heartbeats
        told = schedule.joining.orders
        if checkpoint := schedule.review(self._view, heard, term.roster.policy, term.port.date()):
            return checkpoint
        for agent in (schedule.joining.orders.keys() - told.keys()) & heard.keys():
            term.reply(heard[agent], None)
        if setback := schedule.take_setback():
            term.port.warn(f"{setback}. It is tried again")
            self.fault = self.fault or setback * schedule.essential
        self.fault = self.fault or self._better_source()
        if self.fault:
            return None
        heartbeats = [
            heartbeat
            for heartbeat in term.member_heartbeats
            if heartbeat.heard >= (directive.term, opened_serial)
            and heartbeat.machine.id not in directive.following
        ]
        everyone = len(heartbeats) == len(contributors(self._view, directive.following))
        saving = all_voted and term.checkpoint_schedule.step is not None and directive.save
        if everyone and not saving:
            if not directive.following and (end := self._loop_end(heartbeats)):
                return end
            if all(heartbeat.activity.idle for heartbeat in heartbeats):
                self._ask_why_idle(heartbeats, tally)
        self._enforce_deadline(heartbeats, everyone=everyone, saving=saving)
        return None

    def stop_if_ending(self) -> None:
        """Call at a fault. A stop does not wait for the code after the loop to run again."""
        term = self._term
        is_asked = term.stop_requested and not term.saves_for_notice
        if is_asked and term.directive.action is Action.FINISH:
            raise MustHalt(
                Exit.STOPPED,
                f"stopped at step {term.history.cursor}. The code after the loop was cut short, "
                "so the resume runs it again",
            )

    def _all_exited(self) -> MustHalt:
        history, step = self._term.history, self._term.directive.step
        if history.start is None:
            return MustHalt(Exit.USAGE, "the program ended without calling `samestep.join`")
        if self._term.directive.action is Action.FINISH:
            return closing_halt(history)
        if self._term.directive.replayed:
            return MustHalt(
                Exit.USAGE,
                f"the program ended outside its loop, with the state of step {step} and not of "
                f"step {history.cursor}. To read a job's state, use `samestep.load_state`",
            )
        return MustHalt(Exit.FINISHED, f"the program ended outside its loop, at step {step}")

    def _silent_machine(self) -> str:
        view, at_start = self._view, self._term.directive.step == self._view.start
        # A machine whose workers have exited may still owe another the state.
        owing = at_start and not self._exited.issuperset(view.needy)
        working, released = contributors(view, self._term.directive.following), self._term.released
        sources = self._sources if at_start and (view.shards or not view.behind) else ()
        for machine in working + sources:
            is_needed = owing or machine.id not in self._exited
            if is_needed and machine.id not in released and self._term.roster.lost(machine):
                return f"the machine at {machine.address} went silent"
        return ""

    def _better_source(self) -> str:
        """Why a new view would get to the cursor sooner than this one, if it would."""
        term, step, heartbeats = self._term, self._term.directive.step, self._term.roster.heartbeats
        if term.directive.replayed:
            latest = latest_restore(term.history, term.roster.policy, term.member_heartbeats)
            near = term.roster.within_reach(self._view.machines)
            if newest_checkpoint(term.history, near, step + 1, latest):
                return "a machine came with a later checkpoint"
        if step == self._view.start and (slow := slow_donor(self._view, heartbeats)):
            return f"the disk of {slow.address} is slow to read a checkpoint"
        return reason_to_put_off(term, self._view) if step == self._view.start else ""

    def _loop_end(self, heartbeats: list[Heartbeat]) -> Break | None:
        """A `Break`, if the program has left its loop before the last step.

        Only the workers that ran the loop's last pass count. One that was started after that pass
        never saw the `break`.
        """
        directive = self._term.directive
        left = any(heartbeat.loop.left for heartbeat in heartbeats) and not any(
            heartbeat.loop.looping for heartbeat in heartbeats
        )
        if not left or directive.last:
            return None
        self._stop_if_asked(heartbeats)
        if directive.replayed:
            what = "the replay left the loop, where the job had gone on"
            raise proofs.refuted(self._term.history, directive.step, what, heartbeats)
        return Break(directive.step, self._term.port.date())

    def _stop_if_asked(self, heartbeats: list[Heartbeat]) -> None:
        """The program may have heard of the stop too, and have left its loop for that reason."""
        term = self._term
        if term.stop_requested and not term.directive.last and any(x.loop.left for x in heartbeats):
            raise MustHalt(
                Exit.STOPPED,
                f"stopped at step {term.history.cursor}. The program left its loop meanwhile, so "
                "the resume runs that pass again",
            )

    def _ask_why_idle(self, heartbeats: list[Heartbeat], tally: Tally) -> None:
        self._stop_if_asked(heartbeats)
        directive = self._term.directive
        stalls = [
            heartbeat.activity.stall
            for heartbeat in heartbeats
            if heartbeat.activity.stall is not None
        ]
        if not directive.inquire:
            self._term.tell_all(replace(directive, inquire=True))
        # Once the job has finished, ranks are meant to exit, and another's report may be older.
        elif len(stalls) == len(heartbeats) and directive.action is not Action.FINISH:
            about = suspects(stalls, tally.doubled_names())
            if all(stall.about == about for stall in stalls):
                try:
                    diagnose(stalls, step=directive.step)
                except MustHalt:
                    if directive.step >= self._view.ahead:
                        raise
                    self._term.note_sharing_fails()
                    self.fault = "the step function does not compute all of `step.parts`"
            elif about != directive.about:
                self._term.tell_all(replace(directive, about=about))

    def _enforce_deadline(
        self, heartbeats: list[Heartbeat], *, everyone: bool, saving: bool
    ) -> None:
        term, cold = self._term, self._view.source is not StateSource.LIVE
        if term.directive.step < self._view.ahead:  # New workers run steps that have ended before.
            heartbeats = _without_waits(heartbeats, self._view)
        counts = term.directive.counts if term.directive.action is Action.RUN else None
        places = (at for at, count in enumerate(counts or ()) if self._view.shards and not count)
        policy = term.roster.policy
        if miss := term.deadlines.review(
            heartbeats,
            replace(policy, deadline_s=policy.deadline_s + extra_s(term)),
            everyone=everyone,
            cold=cold,
            saving=saving,
            stopping=term.stop_requested,
            sharded=term.history.sharding is not None,
            slotless={self._view.machines[place].id for place in places},
        ):
            self.fault = miss.reason
            order = Evict(self._view.number, miss.evict, miss.repeat)
            for each in heartbeats:
                if not {*each.activity.busy, *each.activity.evaluating}.isdisjoint(miss.evict):
                    term.port.send(each.machine.id, order)
