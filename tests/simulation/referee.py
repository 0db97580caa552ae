"""Checks the job's promises against what the ledger reports and what the workers see.

1, 2, 5  Each committed step's `seen` is its own records, and an epoch's add up to one each.
3, 4     A step commits after all its ranks are done, or with `balance` all that contribute.
         Whoever applies it, does so after that, and with the bits of the serial sum.
5        A step keeps the slots that the entry before it fixed, in every attempt and replay.
6        Each worker enters each step with the state of a run without faults.
7        The job halts for no reason but the true one. A program that is not deterministic may
         stop it, but no two workers ever apply different results for one step. Nothing that a
         restored worker gets wrong is ever committed or checkpointed. No job finishes with a
         change that one of its several workers has made alone.

Also, the job ends where the program leaves its loop, a checkpoint that was asked for is neither
skipped nor pruned, no pass is dropped in silence, and the ledger's options hold. A view has only
agents that belong to the open run, and have found its token.
"""

from itertools import accumulate
from math import inf

from samestep.core.entries import (
    Break,
    Checkpoint,
    Commit,
    Finish,
    Halt,
    Recover,
    Resize,
    Run,
    StateSource,
    Trial,
    View,
)
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, ExitOrder
from samestep.core.reduce.arithmetic import checksum
from samestep.protocol.history import History

from . import program
from .deliveries import Deliveries
from .drifts import Drifts
from .passes import Passes
from .world import require

_OTHER_BITS = Exit.NOT_REPRODUCIBLE


def _size(view):
    return sum(machine.workers for machine in view.job_machines)


def _same(first, second):
    return first.tobytes() == second.tobytes()


class Referee:
    def __init__(self, job):
        self.history = History()
        self.saved, self.passes, self.deliveries = set(), Passes(), Deliveries(job)
        self.restored = False  # Whether any worker was given the state of a step after the first.
        self.ending = None  # The halt after which the operator does not resume the job.
        self.excused = {Exit.FINISHED}  # Faults add the other ways in which the job may halt.
        self.failure = "no space left"  # The only reason for which the job may fail.
        self.tampered = False  # Whether a fault has changed a worker outside its passes.
        self.drifts = Drifts(job.world, self.history)
        self._job, self._world = job, job.world
        self.ends, self._run = {}, None  # How each run has ended, and the entry of the open one.
        self._is_under_way = False  # Whether a view has followed that entry.
        self._commits, self._was_unproven = [], False
        self._states = []  # As of entering each step, up to the cursor.
        self._results = []
        self._done = {}  # The state that each (agent, step, rank, world size) finished with.
        self._computed = {}  # By dealing and step, the ranks for which an agent has voted.
        self._voters = {}  # Likewise their workers, and whether each has digested its state.
        self._followed, self._last_votes = set(), {}
        self._applied = {}
        self._began = {}  # The last step whose body each worker has begun.
        self._finishers = set()
        self._late = {}  # By step, the tries that were open, and rightly, when the job went back.
        self._finished_at = None  # A paused worker may hear of it while the others replay.

    @property
    def _sound(self):
        return _OTHER_BITS not in self.excused and not self.drifts.happened

    def reported(self, index, entry):
        history = self.history
        self._world.note(type(entry).__name__, entry)
        exact = self._job.policy.recover is Recover.ORIGIN
        require(not (exact and self.restored), "a worker began after step 0 under --recover origin")
        match entry:
            case Commit():
                self._committed(entry)
                self.passes.committed(entry.step, history.view, balance=self._job.start.balance)
            case Run():
                require(entry.number <= self._job.run, "a run was opened that nobody asked for")
                require(entry.number not in self.ends, f"run {entry.number} was opened again")
                self._run, self._is_under_way = entry, False
            case View():
                self._require_enrolled(entry)
                self.passes.viewed(entry)
                if history.view and entry.source is not StateSource.LIVE:
                    self._note_late_checkpoints()
                self._world.events[f"View from {entry.source.name}"] += 1
                self._world.events["lone survivor ahead"] += bool(entry.ahead)
                self._world.events["slow machine swapped"] += "stayed slow" in entry.reason
                self._world.events["replay from the origin"] += (
                    exact and entry.start < history.cursor
                )
                self._world.events["late machine covered"] += "others cover" in entry.reason
                for agent in self._job.agents():
                    is_new = agent.machine in entry.machines and agent.member.context.place is None
                    self._world.events["start on invitation"] += is_new and bool(
                        agent.local_workers
                    )
                if "stayed slow" in entry.reason:
                    self._require_no_pass_lost(entry)
                if entry.unproven:
                    self._world.events["unproven view"] += 1
                    self._was_unproven = True
                    self.excused.update([_OTHER_BITS] * bool(self._job.habits.forgets))
                require("exactly once" not in entry.reason, entry.reason)
                last = history.view.number if history.view else 0
                require(entry.number == last + 1, f"view {entry.number} follows view {last}")
                require(entry.start <= history.cursor, "a view starts past the cursor")
                require(entry.policy == self._job.policy, "a stray agent changed the options")
                self._world.events["view to stop without a machine"] += bool(entry.stands_for)
                if history.view and _size(history.view) != _size(entry):
                    self._world.events["new world size"] += 1
                    self._require_leave_to_resize(entry)
            case Checkpoint():
                require((entry.step, entry.digest) in self.saved, "no disk had that checkpoint")
                self._require_no_pass_owed(entry.step)
                if self._sound and self._states:
                    expected = checksum(self._states[entry.step])
                    found = self._job.carried.digest_of_state(entry)
                    require(found == expected, f"checkpoint {entry.step} is wrong")
            case Finish():
                require(entry.step == history.cursor == self._job.end, "finished too soon")
                self._require_checkpoints(entry.step)
                self._finished_at = entry.step
                self._require_no_drift(entry.step)
                require(entry.step in history.checkpoints, "finished without a checkpoint")
            case Break():
                require(entry.step == history.cursor == self._job.end, "the loop had not ended")
            case Trial():
                self._world.events[f"trial of {entry.restart.name}"] += 1
            case Halt():
                self._world.events[f"Halt with {entry.code.name}"] += 1
                self._halted(entry)
                self.ends[history.runs.next] = ExitOrder(entry.code, entry.reason, entry.cause)
                self._run = None
                if entry.code is Exit.FINISHED:
                    self.passes.require_none_dropped()
                    self.deliveries.require_all()
                    limit = self._job.end
                    require(history.finished and history.cursor == limit, "the job ended early")
                    size = history.view.world_size
                    left = {(limit, rank, size) for rank in range(size)}
                    require(left <= self._finishers, "a rank never reached the end of its program")
        history.apply(index, entry)
        self.deliveries.recorded(history.delivered)
        if isinstance(entry, View | Resize) and history.view:
            self.drifts.sized(history.view, (history.resize or self._job.policy).machines)

    def _require_no_drift(self, step):
        if not self._job.start.settings.stateless and step in self.history.checkpoints:
            saved = self._job.carried.digest_of_state(self.history.checkpoints[step])
            is_true = saved == self.digest_of_state(step) or not self.drifts.happened
            is_unchecked = self.tampered or (self._job.habits.forgets and self._was_unproven)
            self.drifts.require_none_kept(is_true_state=is_true or is_unchecked)

    def _require_enrolled(self, view):
        require(self._run, "a view began outside any run")
        for agent in (each for each in self._job.agents() if each.machine in view.machines):
            number = agent.member.heartbeats.run.number
            require(number == self._run.number, f"{agent.address} belongs to run {number}")
            is_found = self._run.token in agent.tokens
            is_excused = self._is_under_way and agent.home.share_hangs
            require(is_found or is_excused, f"{agent.address} has not found the token")
        self._is_under_way = True

    def _require_leave_to_resize(self, view):
        job, history = self._job, self.history
        asked = job.slots or job.policy.min_machines or history.resize
        asked = asked or (history.halt and len(view.machines) != len(history.view.machines))
        survivors = {x.home for x in view.machines} & {x.home for x in history.view.machines}
        require(asked or not survivors, "a fault changed the world size")

    def _require_no_pass_lost(self, view):
        for agent in self._job.agents():
            if agent.machine in set(self.history.view.machines) - set(view.machines):
                workers = agent.member.context.local_workers.all
                cut = {x.rank for x in workers if x.in_pass and x.step <= view.start}
                require(cut <= {*view.cut_short}, f"a swap ended a pass on {agent.address}")

    def _halted(self, halt):
        if halt.code is Exit.FAILED:
            require(self.failure in halt.reason, f"the job failed: {halt.reason}")
        elif halt.code is not Exit.STOPPED:
            self.ending = self.ending or halt
        view = self.history.view
        initial_state_lost = (
            view and view.source is not StateSource.CHECKPOINT and view.state_digest
        )
        hopeless = self._job.unseeded and initial_state_lost and halt.code is _OTHER_BITS
        if halt.code is _OTHER_BITS and self._job.habits.forgets and self.restored:
            self._world.events["failed proof"] += 1
            return
        if halt.code is _OTHER_BITS and self.drifts.happened:
            self._world.events["drift found by a replay"] += bool(self.history.matching.owed)
            return
        require(halt.code in self.excused or hopeless, f"the job halted: {halt.reason}")

    def inherit(self, parent, step):
        """This job is a fork of the one that `parent` has watched."""
        self._commits, self._results = parent._commits[:step], parent._results[:step]
        self._states = parent._states[: step + 1]

    def state_at(self, step):
        return self._states[step]

    def digest_of_state(self, step):
        return checksum(self._states[step])

    def digest_of_pieces(self, _step):
        return 0

    def entered(self, worker):
        step, task = worker.step, worker.go.assignment
        require(step <= self.history.cursor, f"{worker.address} is past the cursor")
        if task.action is Action.FINISH:
            require(step == self._finished_at == self._job.end, "left the loop early")
            took_break = worker.left or self.history.broke_at is None or self.history.view.unproven
            require(took_break, "a worker went past a `break` that it had not taken")
            self._finishers.add((step, task.rank, task.world_size))
        sure = self._job.habits.forgets != "update" or task.action is Action.FINISH
        if self._sound and sure and step:  # A fresh initial state is on trial until step 0 passes.
            require(_same(worker.state, self._states[step]), f"wrong state at step {step}")
        if task.action is Action.RUN and self._job.policy.recover is Recover.ORIGIN:
            again = self._began.get(worker) == step
            require(not again, f"{worker.address} ran step {step} twice under --recover origin")
            self._began[worker] = step
        if step and task.action is Action.RUN:
            slots = self._planned_slots(step) or self._commits[step - 1].next_slots
            require(task.slots == slots, f"step {step} changed slots")

    def _planned_slots(self, step):
        slots = self._job.slots
        return max(x for x in slots if x[0] <= step)[1] if isinstance(slots, tuple) else slots

    def discarded(self, file):
        known = self.history.checkpoints.get(file[0])
        needed = known and known.digest == file[1] and (known.names or known.lasting)
        require(not needed, f"the checkpoint of step {file[0]} was pruned")

    def _require_checkpoints(self, step):
        job, known = self._job, self.history.checkpoints.get(step)
        if step == job.habits.names_at:
            self._world.events["named checkpoint"] += 1
            require(self.history.named == {"best": step}, "a named checkpoint was skipped")
        if job.policy.keep_every and step and not step % job.policy.keep_every:
            require(known and known.lasting, "a lasting checkpoint was skipped")

    def done(self, worker):
        task = worker.go.assignment
        self._done[worker.agent.machine.id, task.step, task.rank, task.world_size] = worker.state

    def voted(self, agent, vote):
        if self._last_votes.get(agent) is vote:  # Its workers may have been replaced since.
            return
        self._last_votes[agent] = vote
        if vote.step < self.history.cursor:  # The ledger has the results to compare with.
            self._followed.difference_update(agent.member.context.local_workers.all)
        context = agent.member.context
        is_passless = vote.step > self.history.origin and not vote.findings.layers
        if is_passless and context.attempt.layout.following:
            self._world.events["vote without a pass, beside a follower"] += 1
        self._world.events["vote of an entrant"] += agent.machine.id in context.directive.donors
        is_back = agent.member.heartbeats.followed
        self._world.events["follower taken back"] += is_back
        self.following(x for x in agent.member.context.local_workers.all if x.absent and x.step)
        ranks = {worker.rank for worker in agent.member.context.local_workers.present}
        self._computed.setdefault((vote.dealing, vote.step), set()).update(ranks)
        self._voters.setdefault((vote.dealing, vote.step), {}).update(
            (worker, bool(worker.run.done.findings.state))
            for worker in agent.member.context.local_workers.present
            if worker.run and worker.run.done
        )

    def supplied(self, agent, machine, piece):
        """A follower compares its pass with this. But no pass leads to a fork's first step."""
        if piece.voted is None or piece.voted.layers or piece.step <= self.history.origin:
            return
        for follower in (each for each in self._job.agents() if each.machine == machine):
            workers = follower.member.context.local_workers.all
            early = any(x.since is not None and x.since < piece.step for x in workers)
            require(not early, f"{agent.address} supplies a step, and missed its pass")

    def following(self, workers):
        self._followed.update(workers)

    def _covers(self, view):
        return self._job.start.balance and view.policy.recover is not Recover.ORIGIN

    def applied(self, worker, results):
        step = worker.step
        require(step < len(self._commits), f"{worker.address} applied step {step} uncommitted")
        self._world.events["followed by a worker"] += worker.go.assignment.shared == ()
        self._world.events["replayed by a worker"] += worker.go.assignment.replayed
        require({"seen", "grad", "back"} <= results.keys(), f"step {step} came without a result")
        first = self._applied.setdefault(step, self._results[step] if self._sound else {})
        for key, value in results.items():
            require(_same(value, first.setdefault(key, value)), f"step {step}: wrong {key!r}")

    def _require_no_pass_owed(self, step):
        """A resume from this checkpoint must not skip a pass that a follower has yet to run.

        Its files may be finished only after the job has gone back.
        """
        reached, who = self._slowest()
        schedule, late_try = self._late.pop(step, (None, None))
        is_late = schedule is not None and schedule.joining is late_try
        require(reached >= step or is_late, f"checkpoint {step} passed {who} by")

    def _note_late_checkpoints(self):
        """Only that very try is excused, and only if the ledger has the state that it saves."""
        history = self.history
        reached = min(self._slowest()[0], max(history.cursor - 1, history.compared_at or 0))
        leaders = (each.leader for each in self._job.ledger.running() if each.leader)
        for schedule in (each.term.checkpoint_schedule for each in leaders):
            if schedule.step is not None and schedule.step <= reached:
                self._late[schedule.step] = schedule, schedule.joining

    def _slowest(self):
        """The step up to which all of the view have run their passes, and who has run no more."""
        view, found = self.history.view, [(inf, "")]
        for agent in self._job.agents():
            context = agent.member.context
            if context.view == view:
                owing = (x.step for x in context.local_workers.all if x.backlog)
                found += ((step, f"a worker of {agent.address}") for step in owing)
            if context.view == view and context.place is not None and self._covers(view):
                held = context.local_workers.holds
                found += [(held, agent.address)] * (held is not None)
        return min(found)

    def _require_comparison(self, commit):
        """A worker that has followed contributes only to a step at which states are compared."""
        voters = self._voters.get((commit.dealing, commit.step), {})
        if not self._followed.isdisjoint(voters):
            require(sum(voters.values()) >= min(2, len(voters)), "a follower came back unchecked")
        self._followed.difference_update(voters)

    def _committed(self, commit):
        step, view = commit.step, self.history.view
        require(not view.stands_for, "a view that was only to stop committed a step")
        require(step == len(self._commits), f"step {step} was committed out of turn")
        require(commit.slots == self.history.slots, f"step {step} was committed with other slots")
        require(self._planned_slots(step) in (None, commit.slots), "the job's slots were ignored")
        ends = accumulate(machine.workers for machine in view.machines)
        states = [
            self._done.get((machine.id, step, rank, view.world_size))
            for machine, end in zip(view.machines, ends, strict=True)
            for rank in range(end - machine.workers, end)
            if rank in self._computed.get((commit.dealing, step), ()) or not self._covers(view)
        ]
        require(all(each is not None for each in states), f"step {step} committed without a rank")
        self._world.events["commit without every rank"] += len(states) < view.world_size
        self.drifts.committed(commit, len(states))
        self._world.events["commit on an unmatched state"] += bool(
            commit.state and commit.state.unmatched
        )
        alike = all(_same(each, states[0]) for each in states)
        due = self._sound or commit.state or not step % self._job.habits.period
        require(alike or not due, "states differed at a commit")
        self._require_comparison(commit)
        require(step < self._job.end, "the job went on after its loop had ended")
        self._require_checkpoints(step)
        if self._sound and step:
            require(_same(states[0], self._states[step]), f"step {step} committed a wrong state")
        if not step:
            require(0 in self.history.checkpoints, "the job began with no checkpoint")
            saved = checksum(states[0]) == self._job.carried.digest_of_state(
                self.history.checkpoints[0]
            )
            require(saved or not self._sound, "the initial checkpoint is not the initial state")
            self._states.append(states[0])
        self._commits.append(commit)
        self._results.append(program.expected_results(self._states[step], step, commit.slots))
        self._states.append(
            program.updated(self._states[step], self._results[step], self._job.start.settings)
        )
        epochs, rest = divmod(step + 1, program.STEPS_PER_EPOCH)
        if not rest:
            counts = sum(results["seen"] for results in self._results)
            require((counts == epochs).all(), "an epoch did not hold each record once")
