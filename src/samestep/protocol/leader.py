"""The job's leader for one term. It decides the ledger's next entry, one at a time.

A commit and a new view compete for that entry, so a step is either saved or retried, never both.
Agents hear of an entry only once a majority has it. Every recovery is the same: call the roll, so
that each member says which state it holds, then append a view.
"""

from msgspec.structs import replace

from samestep.core.entries import (
    Break,
    Checkpoint,
    Commit,
    Entry,
    Evaluation,
    Finish,
    Halt,
    Machine,
    Resize,
    Source,
    Start,
    StateCheck,
    Timing,
    Trial,
    View,
)
from samestep.core.errors import Exit
from samestep.core.messages import Beat, Briefing, Evict, Farewell, Standing, Task, Vote
from samestep.protocol import proofs
from samestep.protocol.agreement import Agreement
from samestep.protocol.balance import Balance
from samestep.protocol.commits import make_commit, result_mismatch, state_check, state_mismatch
from samestep.protocol.diagnosis import diagnose
from samestep.protocol.history import History
from samestep.protocol.layout import vote_heads
from samestep.protocol.notices import closing_words, notices
from samestep.protocol.pace import Pace
from samestep.protocol.ports import LeaderPort
from samestep.protocol.recovery import latest_restore, newest_checkpoint, slow_donor
from samestep.protocol.roll_call import RollCall
from samestep.protocol.roster import Roster
from samestep.protocol.saving import Saving
from samestep.protocol.tally import Tally, Verdict
from samestep.protocol.watch import Watch


class Leader:
    def __init__(self, port: LeaderPort, history: History, term: int) -> None:
        view = history.view
        self.roster = Roster(port.now(), view.policy if view else None)
        restart = proofs.rank_to_restart(history)
        self.standing = Standing(
            term, 1, view.number if view else 0, history.step_in_view, Task.WAIT, restart=restart
        )
        self._port, self._history = port, history
        self._watch, self._saving, self._balance = Watch(), Saving(history), Balance()
        self.pace = Pace()
        self._tally = Tally(0, 0)
        self._members: dict[int, Machine] = {}
        self._exited: set[int] = set()
        self._seat()
        reason = "a new leader took over" if self._members else ""
        self._roll = RollCall(port, history, self.roster, self._members, self.standing, reason)
        self._opened_serial = 1  # Of the standing that opened the current attempt.
        self._opened_at = self._appended_at = port.now()
        self._commit_us = 0
        self._appending = self._stopping = self._closing = self._resizing = False
        self._abort = ""
        self._ending: Farewell | None = None
        self._queued: list[Resize | Evaluation] = []
        self._halted: tuple[Halt, float] | None = None
        self._nans_told = len(history.nans)
        self._dispute = ""
        self._proof: int | None = None  # The rank on whose work restored workers prove themselves.

    @property
    def wanted_machines(self) -> int:
        resize, base = self._history.resize, self.roster.policy.machines
        return resize.machines if resize and resize.base == base else base

    @property
    def waiting_for(self) -> str:
        if self.standing.task is Task.WAIT:
            return self._roll.waiting_for
        if links := self.roster.bad_links():
            return f"the link between {links}"
        if self._saving.step is not None and self._complete:
            return f"the checkpoint of step {self._saving.step}"
        return self._watch.waiting_for

    # Events.

    def beat(self, beat: Beat) -> None:
        agent, standing = beat.machine.id, self.standing
        if farewell := self._turned_away(beat):
            self._port.send(agent, farewell)
            return
        arrived = agent not in self.roster.beats
        if not self.roster.hear(beat, self._port.now()):
            return
        if arrived:
            self._welcome(beat)
        self._brief(beat, self._history.view if beat.view != standing.view else None)
        if agent in self._members:
            self._ending = self._ending or beat.failure
            self._stopping |= beat.stop
            if beat.exited and beat.view == standing.view:
                self._exited.add(agent)
        # A beat of an older view may be a dead agent's, from before the program was changed.
        current = beat.view == standing.view and standing.task is not Task.WAIT
        if current and beat.trouble:
            self._abort = self._abort or beat.trouble
        if current and beat.start is not None:
            try:
                self._agreement.hear(beat.machine, beat.start)
            except Verdict as verdict:
                self._ending = self._ending or verdict.farewell
        roll_done = self._roll.hear(beat)
        if beat.vote is not None:
            self.vote(beat.vote)
        if self._abort or self._ending or roll_done or self._may_admit:
            self._decide()

    def vote(self, vote: Vote) -> None:
        try:
            self._tally.add(vote)
        except Verdict as verdict:
            self._ending = self._ending or verdict.farewell
        if self._complete or self._ending:
            self._decide()

    def tick(self) -> None:
        """Call every few tens of milliseconds. All work that grows with the job is done here."""
        self.roster.expire(self._port.now())
        self._decide(review=True)

    def request_stop(self) -> None:
        self._stopping = bool(self.roster.beats)

    def request_resize(self, machines: int) -> None:
        self._queued.append(Resize(machines, self.roster.policy.machines))

    def record(self, entry: Evaluation) -> None:
        """Appends the entry before the next commit, unless this leader is deposed first."""
        self._queued.append(entry)
        self._decide()

    def learned(self, entry: Entry) -> None:
        """A majority has the entry, and the history has applied it."""
        self._appending = False
        self._commit_us = round((self._port.now() - self._appended_at) * 1e6)
        for text in notices(self._history, entry, self._nans_told):
            self._port.warn(text)
        self._nans_told = len(self._history.nans)
        self._saving.reconsider(entry)
        match entry:
            case Commit():
                self._pass(entry.step)
            case View():
                self._seat()
                self._say_farewell(entry.dismissed)
                self._proof = proofs.rank_to_prove(entry, self.roster.beats)
                self._open(entry.start)
                self._tell_all(entry)
            case Halt():
                self._seat()
                self._say_farewell(entry.agents)
                self._halted = entry, self._port.now()
                self._ending, self._stopping = None, False
                self._call_roll("")
            case Break():
                self._call_roll("the program left its loop", planned=True)
            case Trial() if self._dispute:
                reason = f"a restored worker is in doubt, since {self._dispute}"
                self._port.warn(f"{reason}. The job replays from a checkpoint to settle it")
                self._call_roll(reason)
            case Trial():
                self._call_roll("the self-test restores a worker", planned=True)
            case Start() | Checkpoint() | Finish() if self.standing.task is not Task.WAIT:
                self._announce(self._described(self.standing.step))
                self._tell_all()
        self._decide()

    # Decisions. Each appends one entry at most, and nothing is decided until that is learned.

    def _decide(self, *, review: bool = False) -> None:
        if self._appending:
            return
        try:
            entry = self._next_entry(review)
        except Verdict as verdict:
            # A spare that is silent now must not take the job up again when it wakes.
            known = self.roster.known - self._history.farewells.keys()
            agents = tuple(self._members.keys() | self.roster.beats.keys() | known)
            reason = proofs.explained(verdict.farewell, self._history)
            entry = Halt(verdict.farewell.code, reason, agents, self._port.date())
        if entry is not None:
            self._appending, self._appended_at = True, self._port.now()
            self._port.append(entry)

    def _next_entry(self, review: bool) -> Entry | None:
        if self._ending is not None:
            raise Verdict(self._ending.code, self._ending.reason)
        if self._queued:
            return self._queued.pop(0)
        view = self._history.view
        if self.standing.task is Task.WAIT or view is None:
            if self._roll.unanswered and not review:
                return None
            self._choose_policy()
            wanted = self.wanted_machines
            return self._roll.next_view(wanted, resize=self._resizing, stopping=self._stopping)
        if self._may_admit and not self._abort:
            return self._admit(view)
        entry = self._review(view) if review else None
        if entry is None and self._complete:
            entry = self._close_step(view)
        if entry is None and self._abort:
            self._call_roll(self._abort)
        return entry

    def _admit(self, view: View) -> Start | None:
        """The members run one program. Once the ledger has it, their workers may get the state."""
        if start := self._agreement.to_record():
            return start
        latest = latest_restore(self._history, self.roster.policy, self._member_beats())
        excused = view.source is Source.LIVE or (view.unproven and not self._history.edited)
        if view.start > latest and not excused:
            self._call_roll("the changed program must reproduce the last steps", planned=True)
        else:
            self._admitting = True
            self._announce(replace(self.standing, admit=True))
            self._tell_all()
        return None

    def _close_step(self, view: View) -> Entry | None:
        history, standing, tally = self._history, self.standing, self._tally
        step = standing.step
        if standing.task is Task.FINISH:
            return None  # The tally still holds the votes that closed the job.
        if mismatch := state_mismatch(self._recorded_state(step), tally):
            raise proofs.refuted(history, step, mismatch, self._member_beats())
        if self._must_save_first(view):
            return None
        if standing.task is Task.CLOSE:
            if step == history.limit != self.roster.policy.until:
                return Finish(step)
            raise Verdict(Exit.STOPPED, f"stopped at step {step}, with a checkpoint")
        if len({spec.name for spec in tally.outcomes}) < len(tally.outcomes):
            return None  # An inquiry will name the mismatch.
        commit = make_commit(
            tally,
            history,
            slots=standing.slots,
            next_slots=self._next_slots(view),
            commit_us=self._commit_us,
            time=self._port.date(),
        )
        recorded = self._recorded(step)
        if recorded and (mismatch := result_mismatch(history, recorded, commit, self._port.read)):
            raise proofs.refuted(history, step, mismatch, self._member_beats())
        if step < history.cursor:
            self._pass(step)
            return None
        if standing.task is Task.SKIP:
            return commit
        if self._swap_slow_machines(view):
            return None
        self._dispute = tally.dispute
        return proofs.trial_of(commit, tally.dispute, history, self.roster.policy) or commit

    def _swap_slow_machines(self, view: View) -> bool:
        """Every rank has voted, so none is in the loop's pass, and the others lose no work."""
        slow = self.pace.to_swap(self._port.now() - self.roster.policy.machine_timeout_s)
        if self._tally.dispute or self._history.trial or not slow:
            return False
        if leaving := self.roster.relieve(slow, view.machines):
            self.pace.swapped(leaving)
            addresses = ", ".join(machine.address for machine in leaving)
            self._call_roll(f"a spare took over from {addresses}, which stayed slow")
        return bool(leaving)

    def _must_save_first(self, view: View) -> bool:
        """Whether a checkpoint of this step has yet to be written, and no fault may skip it."""
        history, step = self._history, self.standing.step
        names, lasting = self._tally.findings.names or (), self._lasting(step)
        if step < history.cursor:
            names, lasting = (), False
        elif names or lasting or self._restores_all_next(view):
            self._saving.insist(step, self.roster.beats, self._port.date(), names)
        if self._saving.step != step:
            return False
        self._saving.agreed(step, state_check(self._tally), names, lasting=lasting)
        if not self.standing.save:
            self._announce(replace(self.standing, save=True))
            self._tell_all()
        return self._saving.essential

    def _restores_all_next(self, view: View) -> bool:
        """Whether all workers will end at the next step. Their successors replay from this one."""
        history, policy = self._history, self.roster.policy
        if self.standing.task is not Task.RUN or (
            history.start and history.start.settings.stateless
        ):
            return False
        tests_next = view.world_size == 1 and proofs.steps_to_self_test(history, policy) == 1
        stops_next = self._stopping or policy.until == self.standing.step + 1
        return (tests_next or stops_next) and self.standing.step + 1 != history.limit

    def _next_slots(self, view: View) -> int:
        """A planned resize rides in the commit before it, so every step's slots are fixed."""
        if self._history.start and self._history.start.settings.slots:
            return self._history.start.settings.slots
        if self._resizing:
            staff = self.roster.staff(view.machines, self.wanted_machines, resize=True)
            if not isinstance(staff, str):
                return sum(machine.workers for machine in staff)
        return self._world

    def _review(self, view: View) -> Entry | None:
        standing, policy = self.standing, self.roster.policy
        if self._exited >= self._members.keys():
            raise self._all_exited()
        needed = view.machines + (view.donors if standing.step == view.start else ())
        # A machine whose workers have exited may still owe another the state.
        owing = standing.step == view.start and not self._exited.issuperset(view.needy)
        for machine in needed:
            if (owing or machine.id not in self._exited) and self.roster.lost(machine):
                self._abort = self._abort or f"the machine at {machine.address} went silent"
        self._resizing = self.roster.should_resize(view.machines, self.wanted_machines)
        if checkpoint := self._saving.review(view, self.roster.beats, policy, self._port.date()):
            return checkpoint
        latest = latest_restore(self._history, policy, self._member_beats())
        if standing.replayed and newest_checkpoint(
            self._history, self.roster.beats, standing.step + 1, latest
        ):
            self._abort = self._abort or "a machine came with a later checkpoint"
        if standing.step == view.start and (slow := slow_donor(view, self.roster.beats)):
            self._abort = self._abort or f"the disk of {slow.address} is slow to read a checkpoint"
        if self._abort or (self._complete and self._saving.step is not None and standing.save):
            return None
        opened = standing.term, self._opened_serial
        beats = [beat for beat in self._member_beats() if beat.heard >= opened]
        everyone = len(beats) == len(self._members)
        left = any(beat.left for beat in beats) and not any(beat.looping for beat in beats)
        if everyone and left and not standing.last:
            if standing.replayed:
                what = "the replay left the loop, where the job had gone on"
                raise proofs.refuted(self._history, standing.step, what, beats)
            return Break(standing.step, self._port.date())
        if everyone and all(beat.idle for beat in beats):
            self._inquire(beats)
        cold = view.source is not Source.LIVE
        if miss := self._watch.review(beats, policy, everyone=everyone, cold=cold):
            self._abort = miss.reason
            for beat in beats:
                if not set(beat.busy).isdisjoint(miss.evict):
                    self._port.send(beat.machine.id, Evict(view.number, miss.evict))
        return None

    def _all_exited(self) -> Verdict:
        history, standing = self._history, self.standing
        if history.start is None:
            return Verdict(Exit.USAGE, "the program ended without calling `samestep.join`")
        if standing.task is Task.FINISH:
            return Verdict(Exit.FINISHED, closing_words(history))
        if standing.replayed:
            return Verdict(
                Exit.USAGE,
                f"the program ended outside its loop, with the state of step {standing.step} and "
                f"not of step {history.cursor}. To read a job's state, use `samestep.load_state`",
            )
        return Verdict(
            Exit.FINISHED, f"the program ended outside its loop, at step {standing.step}"
        )

    def _inquire(self, beats: list[Beat]) -> None:
        standing = self.standing
        stalls = [beat.stall for beat in beats if beat.stall is not None]
        if not standing.inquire:
            self._announce(replace(standing, inquire=True))
            self._tell_all()
        elif len(stalls) == len(beats):
            diagnose(stalls, step=standing.step)

    # Telling the agents.

    def _pass(self, step: int) -> None:
        """The step is saved, or its replay has matched."""
        self._watch.passed(self._port.now() - self._opened_at, self.roster.policy)
        self.roster.forgive()
        if self.standing.task is Task.RUN:
            self._proof = None
            self.pace.learn(
                self._tally.busy_s,
                self._port.now() - self._opened_at,
                (self._tally.timing or Timing()).reduce_us / 1e6,
                self._port.now(),
                slots=self.standing.slots,
                balance=self._balances,
            )
        self._balance.learn(self._tally.arrivals)
        if self._resizing and step + 1 == self._history.cursor:
            self._announce(replace(self.standing, step=step + 1))
            self._call_roll(f"resizing to {self.wanted_machines} machines", resize=True)
            return
        self._open(step + 1, at_boundary=True)
        assert self._history.view is not None
        for machine in vote_heads(self._history.view):
            self._port.send(machine.id, self.standing)

    def _open(self, step: int, *, at_boundary: bool = False) -> None:
        history, policy, date = self._history, self.roster.policy, self._port.date()
        self._closing = self._stopping or (policy.until is not None and step >= policy.until)
        if at_boundary and step == history.cursor and self._saving.due(policy, date):
            self._saving.begin(step, date, essential=False)
        self._announce(self._described(step))
        self._tally = Tally(self.standing.view, step)
        self._opened_serial, self._opened_at = self.standing.serial, self._port.now()

    def _described(self, step: int) -> Standing:
        """The standing for this step, given all that the ledger now holds."""
        history = self._history
        if step == history.limit:
            task = Task.FINISH if history.finished else Task.CLOSE
        elif self._closing:
            task = Task.CLOSE
        else:
            task = Task.SKIP if history.skips(step) else Task.RUN
        if task in (Task.CLOSE, Task.FINISH) or not history.begun:
            self._saving.insist(step, self.roster.beats, self._port.date())
        recorded, vouched = self._recorded(step), proofs.vouched(history, step)
        decisive = step + 1 in history.evaluations or step + 1 == history.broke_at
        testing = proofs.steps_to_self_test(history, self.roster.policy) is not None
        return Standing(
            self.standing.term,
            0,
            history.view.number if history.view else 0,
            step,
            task,
            slots=recorded.slots if recorded else history.slots,
            replayed=step < history.cursor,
            admit=self._admitting,
            save=self._saving.step == step,
            shares=self._balance.shares,
            check=testing or self._lasting(step) or self._recorded_state(step) is not None,
            # A pass that evaluated or left the loop made a decision, so none of it is skipped.
            pass_done=step < history.checked and not decisive,
            last=step == history.limit,
            vouched=vouched,
            proof=None if vouched else self._proof,
            counts=self.pace.counts if self._balances else None,
        )

    def _call_roll(self, reason: str, *, resize: bool = False, planned: bool = False) -> None:
        self._resizing, self._abort = resize, ""
        self._tally = Tally(0, 0)
        self._saving.cancel()
        waiting = replace(self.standing, task=Task.WAIT, save=False, inquire=False)
        self._announce(replace(waiting, restart=proofs.rank_to_restart(self._history)))
        self._roll = RollCall(
            self._port,
            self._history,
            self.roster,
            self._members,
            self.standing,
            reason,
            planned=planned,
        )
        self._tell_all()

    def _announce(self, standing: Standing) -> None:
        self.standing = replace(standing, serial=self.standing.serial + 1)

    def _tell_all(self, view: View | None = None) -> None:
        for beat in self.roster.beats.values():
            self._brief(beat, view)

    def _brief(self, beat: Beat, view: View | None) -> None:
        unwanted = self._saving.unwanted(beat, self.standing.step, self.roster.policy)
        self._port.send(beat.machine.id, Briefing(self.standing, view, unwanted))

    def _turned_away(self, beat: Beat) -> Farewell | None:
        history = self._history
        if history.job and beat.job not in (0, history.job):
            return Farewell(Exit.USAGE, _foreign_folder(beat, f"is that of job {history.job:x}"))
        return history.farewells.get(beat.machine.id) or self._missed_halt(beat)

    def _welcome(self, beat: Beat) -> None:
        view = self._history.view
        if beat.job and view is None:
            # Only a halt is sure to be the current leader's word, and not a deposed one's.
            self._ending = Farewell(Exit.USAGE, _foreign_folder(beat, "is empty"))
        if beat.policy == self.roster.policy:
            return
        if self.standing.task is Task.WAIT:
            self._choose_policy()
        elif not beat.enlisted:
            self._port.warn(
                f"the agent at {beat.machine.home} was started with other options than the "
                "running job, whose own stay in force. To change them, stop the job and resume it"
            )

    def _choose_policy(self) -> None:
        view = self._history.view
        self.roster.may_shrink = self._balances
        self.roster.choose_policy(view.policy if view else None, self._members)

    def _missed_halt(self, beat: Beat) -> Farewell | None:
        """An agent that began before the halt is no request to resume, though unheard by then."""
        if self._halted is None or self._halted[0] is not self._history.halt:
            return None
        halt, halted_at = self._halted
        # The steady clock leaves out a pause, and the date may jump. Believe the longer time.
        since_s = max(self._port.now() - halted_at, self._port.date() - halt.time)
        return Farewell(halt.code, halt.reason) if beat.age_s > since_s else None

    def _say_farewell(self, agents: tuple[int, ...]) -> None:
        for agent in agents:
            self._port.send(agent, self._history.farewells[agent])
            self.roster.forget(agent)

    # Small facts.

    def _seat(self) -> None:
        view = None if self._history.halt else self._history.view
        self._members = {machine.id: machine for machine in view.machines} if view else {}
        self._world = view.world_size if view else 0
        self._balance.seat(view.machines if view else ())
        self.pace.seat(view)
        self._exited.clear()
        self._agreement = Agreement(self._history, self._members)
        self._resizing = self._admitting = False

    @property
    def _may_admit(self) -> bool:
        waiting = self.standing.task is Task.WAIT
        return self._agreement.complete and not self._admitting and not waiting

    @property
    def _balances(self) -> bool:
        return self._history.start is not None and self._history.start.balance

    def _lasting(self, step: int) -> bool:
        every = self.roster.policy.keep_every
        return every is not None and step > 0 and step % every == 0

    @property
    def _complete(self) -> bool:
        return 0 < len(self._members) == len(self._tally.machines)

    def _member_beats(self) -> list[Beat]:
        return [self.roster.beats[agent] for agent in self._members if agent in self.roster.beats]

    def _recorded(self, step: int) -> Commit | None:
        """What the ledger holds of this step's results: its commit, or its trial's."""
        if step >= self._history.cursor:
            return self._history.trial.commit if self._history.trial else None
        commit = self._port.read(self._history.commit_index(step))
        assert isinstance(commit, Commit)
        return commit

    def _recorded_state(self, step: int) -> StateCheck | None:
        if step == self._history.checked and self._history.last_check:
            return self._history.last_check
        entries = self._recorded(step), self._history.checkpoints.get(step)
        return next((each.state for each in entries if each and each.state), None)


def _foreign_folder(beat: Beat, ledger: str) -> str:
    return (
        f"the folder {beat.machine.home} belongs to job {beat.job:x}, but the coordinators' ledger "
        f"{ledger}. Resume that job with its own coordinators or --checkpoint-dir, or give this "
        "one new folders"
    )
