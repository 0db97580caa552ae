"""The job's leader for one term. It decides the ledger's next entry, one at a time.

A commit and a new view compete for that entry, so a step is either saved or retried, never both.
Agents hear of an entry only once a majority has it. Every recovery is the same: call the roll, so
that each member says which state it holds, then append a view.
"""

from msgspec.structs import replace

from samestep.core.entries import Commit, Entry, Evaluation, Finish, Halt, Machine, Resize, View
from samestep.core.errors import Exit
from samestep.core.messages import Beat, Briefing, Evict, Farewell, Standing, Task, Vote
from samestep.protocol.agreement import start_to_record
from samestep.protocol.balance import Balance
from samestep.protocol.commits import make_commit, replay_mismatch
from samestep.protocol.diagnosis import diagnose
from samestep.protocol.history import History
from samestep.protocol.layout import vote_heads
from samestep.protocol.ports import LeaderPort
from samestep.protocol.recovery import latest_start, newest_checkpoint, slow_donor
from samestep.protocol.roll_call import RollCall
from samestep.protocol.roster import Roster
from samestep.protocol.saving import Saving
from samestep.protocol.tally import Tally, Verdict
from samestep.protocol.watch import Watch


class Leader:
    def __init__(self, port: LeaderPort, history: History, term: int) -> None:
        self.roster = Roster(port.now())
        view = history.view.number if history.view else 0
        self.standing = Standing(term, 1, view, history.step_in_view, Task.WAIT)
        self._port, self._history = port, history
        self._watch, self._saving, self._balance = Watch(), Saving(history), Balance()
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
        if farewell := self._history.farewells.get(agent) or self._missed_halt(beat):
            self._port.send(agent, farewell)
            return
        if not self.roster.hear(beat, self._port.now()):
            return
        view = self._history.view if beat.view != standing.view else None
        unwanted = self._saving.unwanted(beat, standing.step, self.roster.policy)
        self._port.send(agent, Briefing(standing, view, unwanted))
        if agent in self._members:
            self._ending = self._ending or beat.failure
            self._stopping |= beat.stop
            if beat.exited and beat.view == standing.view:
                self._exited.add(agent)
        if beat.trouble and beat.view == standing.view and standing.task is not Task.WAIT:
            self._abort = self._abort or beat.trouble
        roll_done = self._roll.hear(beat)
        if beat.vote is not None:
            self.vote(beat.vote)
        if self._abort or self._ending or roll_done:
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
        match entry:
            case Commit():
                self._pass(entry.step)
            case View():
                self._seat()
                self._say_farewell(entry.dismissed)
                self._open(entry.start)
                self._tell_all(entry)
            case Halt():
                self._seat()
                self._say_farewell(entry.agents)
                self._halted = entry, self._port.now()
                self._ending, self._stopping = None, False
                self._call_roll("")
            case Resize() | Evaluation():
                pass
            case _ if self.standing.task is not Task.WAIT:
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
            entry = Halt(verdict.farewell.code, verdict.farewell.reason, agents, self._port.date())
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
            wanted = self.wanted_machines
            return self._roll.next_view(wanted, resize=self._resizing, stopping=self._stopping)
        entry = self._review(view) if review else None
        if entry is None and self._complete:
            entry = self._close_step(view)
        if entry is None and self._abort:
            self._call_roll(self._abort)
        return entry

    def _close_step(self, view: View) -> Entry | None:
        history, standing = self._history, self.standing
        step = standing.step
        closing_replay = standing.task is Task.CLOSE and step < history.cursor
        if closing_replay and self._recorded(step).state_sample != self._tally.state_sample:
            raise Verdict(
                Exit.NOT_REPRODUCIBLE,
                f"step {step}: the state is not what it was when the step was committed. "
                "Likely cause: the update that follows a commit has changed.",
            )
        self._saving.agreed(step)
        if standing.task is Task.FINISH:
            return None  # The tally still holds the votes that closed the job.
        if standing.task is Task.CLOSE:
            if standing.save:
                return None
            if history.start and step == history.start.limit != self.roster.policy.until:
                return Finish(step)
            raise Verdict(Exit.STOPPED, f"stopped at step {step}, with a checkpoint")
        names = {spec.name for spec in self._tally.outcomes}
        if len(names) < len(self._tally.outcomes) or not history.begun:
            return None  # An inquiry will name the mismatch, or the initial checkpoint will come.
        commit = make_commit(
            self._tally,
            history,
            slots=standing.slots,
            next_slots=self._next_slots(view),
            commit_us=self._commit_us,
            time=self._port.date(),
        )
        if step == history.cursor:
            return commit
        if mismatch := replay_mismatch(history, self._recorded(step), commit, self._environments()):
            raise Verdict(Exit.NOT_REPRODUCIBLE, mismatch)
        self._pass(step)
        return None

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
            if self._history.start is None:
                raise Verdict(Exit.USAGE, "the program ended without calling `samestep.join`")
            early = f"the program left its loop at step {standing.step}"
            raise Verdict(Exit.FINISHED, "finished" if standing.task is Task.FINISH else early)
        needed = view.machines + (view.donors if standing.step == view.start else ())
        # A machine whose workers have exited may still owe another the state.
        owing = standing.step == view.start and not self._exited.issuperset(view.needy)
        for machine in needed:
            if (owing or machine.id not in self._exited) and self.roster.lost(machine):
                self._abort = self._abort or f"the machine at {machine.address} went silent"
        # A late beat may be a dead agent's, from before the program was changed.
        beats = [beat for beat in self._member_beats() if beat.view == view.number]
        self._resizing = self.roster.should_resize(view.machines, self.wanted_machines)
        if start := start_to_record(self._history, beats, len(self._members)):
            return start
        if checkpoint := self._saving.review(view, self.roster.beats, self._port.date()):
            return checkpoint
        if standing.replayed and newest_checkpoint(
            self._history, self.roster.beats, standing.step + 1, latest_start(self._history, policy)
        ):
            self._abort = self._abort or "a machine came with a later checkpoint"
        if standing.step == view.start and (slow := slow_donor(view, self.roster.beats)):
            self._abort = self._abort or f"the disk of {slow.address} is slow to read a checkpoint"
        if self._abort or (self._complete and self._saving.step is not None and standing.save):
            return None
        beats = [beat for beat in beats if beat.heard >= (standing.term, self._opened_serial)]
        everyone = len(beats) == len(self._members)
        if everyone and all(beat.idle for beat in beats):
            self._inquire(beats)
        if miss := self._watch.review(beats, policy, everyone=everyone):
            self._abort = miss.reason
            for beat in beats:
                if not set(beat.busy).isdisjoint(miss.evict):
                    self._port.send(beat.machine.id, Evict(view.number, miss.evict))
        return None

    def _inquire(self, beats: list[Beat]) -> None:
        standing = self.standing
        stalls = [beat.stall for beat in beats if beat.stall is not None]
        if not standing.inquire:
            self._announce(replace(standing, inquire=True))
            self._tell_all()
        elif len(stalls) == len(beats):
            diagnose(stalls, step=standing.step, slots=standing.slots, world_size=self._world)

    # Telling the agents.

    def _pass(self, step: int) -> None:
        """The step is saved, or its replay has matched."""
        self._watch.passed(self._port.now() - self._opened_at, self.roster.policy)
        self.roster.forgive()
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
        if history.start is not None and step == history.start.limit:
            task = Task.FINISH if history.finished else Task.CLOSE
        elif self._closing:
            task = Task.CLOSE
        else:
            task = Task.SKIP if history.skips(step) else Task.RUN
        if task in (Task.CLOSE, Task.FINISH) or not history.begun:
            self._saving.insist(step, self.roster.beats, self._port.date())
        replayed = step < history.cursor
        return Standing(
            self.standing.term,
            0,
            history.view.number if history.view else 0,
            step,
            task,
            slots=self._recorded(step).slots if replayed else history.slots,
            replayed=replayed,
            start_digest=history.start_digest,
            save=self._saving.step == step,
            shares=self._balance.shares,
        )

    def _call_roll(self, reason: str, *, resize: bool = False) -> None:
        self._resizing, self._abort = resize, ""
        self._tally = Tally(0, 0)
        self._saving.cancel()
        self._announce(replace(self.standing, task=Task.WAIT, save=False, inquire=False))
        self._roll = RollCall(
            self._port, self._history, self.roster, self._members, self.standing, reason
        )
        self._tell_all()

    def _announce(self, standing: Standing) -> None:
        self.standing = replace(standing, serial=self.standing.serial + 1)

    def _tell_all(self, view: View | None = None) -> None:
        briefing = Briefing(self.standing, view)
        for agent in self.roster.beats:
            self._port.send(agent, briefing)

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
        self._exited.clear()
        self._resizing = False

    @property
    def _complete(self) -> bool:
        return 0 < len(self._members) == len(self._tally.machines)

    def _member_beats(self) -> list[Beat]:
        return [self.roster.beats[agent] for agent in self._members if agent in self.roster.beats]

    def _environments(self) -> list[dict[str, str]]:
        return [beat.start.environment for beat in self._member_beats() if beat.start]

    def _recorded(self, step: int) -> Commit:
        commit = self._port.read(self._history.commit_index(step))
        assert isinstance(commit, Commit)
        return commit
