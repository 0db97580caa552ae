"""Jobs of several kinds are resized again and again, and faults strike as each change begins."""

from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from samestep.core.entries import NextView, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Directive, HeartbeatReply
from samestep.protocol.leader.checkpoints.checkpoint_schedule import CheckpointSchedule
from samestep.protocol.leader.checkpoints.pauses import Pauses
from samestep.protocol.leader.recovery import change
from samestep.protocol.leader.recovery.change import Change

from . import donors, keepers, shards, wrappers
from . import job as jobs
from .departures import give_notice
from .world import require

BUGS = {
    "a leaver is not asked": (Change._call, wrappers.asks_no_leaver),
    "an unproven voter is not asked": (change._is_settled, wrappers.gives(True)),
}


class Restless:
    """Adds to a class of faults. A change takes milliseconds, so chance alone would miss it."""

    def __init__(self, job, budget):
        super().__init__(job, budget // 6)
        self.triggers, self._struck, self._changes = {}, None, 12
        self.world.loss /= 4
        self._change_soon(-1)

    def end(self):
        self._changes = 0
        super().end()

    def _change_soon(self, last):
        """Once a step has passed in each view, one machine is to go or to come."""
        history, random = self.job.referee.history, self.random
        view = history.view
        if self._changes and view and view.number > last and history.cursor > view.start:
            last, size, self._changes = view.number, len(view.machines), self._changes - 1
            sizes = [x for x in (size - 1, size + 1) if 0 < x <= len(self.job.homes)]
            if size > 2 and random.random() < 0.3:
                self.job.referee.excused.add(Exit.STOPPED)
                agents = [x for x in self.job.agents() if x.machine in view.machines[1:]]
                for agent in random.sample(agents, min(len(agents), 1)):
                    give_notice(self.job, agent, random.choice([self.long(), 5]))
            elif sizes:
                wanted = random.choice(sizes)
                self._ask_leader(lambda leader: leader.request_resize(wanted))
        if self._changes:
            self.world.after(2 * self.job.compute_s + 0.01, self._change_soon, last)

    def _on_send(self, sender, recipient, message):
        is_call = isinstance(message, Directive) and message.asked is not None
        is_view = isinstance(message, HeartbeatReply) and isinstance(message.view, NextView)
        is_view = is_view and message.view.view.committed
        if (is_call or is_view) and self._struck != (moment := (self.world.now, sender)):
            self._struck, random = moment, self.random
            fault = random.choice([self.pause, self.isolate, self.crash, self.kill_worker, None])
            if fault and random.random() < 0.5:
                victim = random.choice([sender, recipient, random.choice([*self.job.homes])])
                self.world.note("fault in a change", victim)
                self.world.after(random.choice([0, 0, 0.001, 0.003]), fault, victim)


def require_true(job, view):
    """What a change has taken for granted of a machine must be so, unless it has had a fault."""
    job.world.events["sharded change" if view.shards else "change"] += 1
    for agent in job.agents():
        context, machine = agent.member.context, agent.machine
        is_level = machine in view.machines and machine.id not in (*view.behind, *view.needy)
        if not is_level or agent.member.heartbeats.trouble or agent.member.heartbeats.failure:
            continue
        vote = context.attempt and context.attempt.vote
        has_voted = vote and (vote.dealing, vote.step) == (view.committed, view.start - 1)
        require(has_voted or context.step == view.start, f"{agent.address} is not level")
        is_trusted = context.local_workers.holds is not None
        require(is_trusted or machine not in view.donors, f"{agent.address} is no fit donor")


def simulate_pauses(world):
    """Every checkpoint counts as overdue, so the job pauses for each, among the usual faults."""

    class Job(world.random.choice([jobs.Job, jobs.Job, donors.CountingJob])):
        def __init__(self, world, *, policy, **options):
            super().__init__(world, policy=replace(policy, checkpoint_every_s=0.2), **options)

    def end(pauses, end=Pauses.end):
        world.events["overdue pause"] += pauses.is_overdue
        end(pauses)

    overdue = patch.object(CheckpointSchedule, "put_off_s", wrappers.gives(1e9))
    with overdue, patch.object(Pauses, "end", end):
        jobs.simulate(world, balance=True, job_class=Job, is_sound=True)


def simulate(world):
    def run_to_the_end(job, kind, run=jobs.run_to_the_end):
        def reported(index, entry, report=job.referee.reported):
            if isinstance(entry, View) and entry.committed:
                require_true(job, entry)
            report(index, entry)

        with patch.object(job.referee, "reported", reported):
            run(job, type("Both", (Restless, kind), {}))

    follows = partial(jobs.simulate, balance=True)
    kinds = jobs.simulate, follows, follows, keepers.simulate, donors.simulate, shards.simulate
    with patch.object(jobs, "run_to_the_end", run_to_the_end):
        world.random.choice(kinds)(world)
