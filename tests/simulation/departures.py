"""Machines leave with notice, and are killed when it runs out.

In half of the seeds nothing else goes wrong, every notice is long, and `Thrift` counts the cost.
In the others a notice may have any length, and comes among all the usual faults.
"""

from contextlib import nullcontext
from unittest.mock import patch

from msgspec.structs import replace

from samestep.core.entries import Halt, Policy, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action
from samestep.protocol import layout

from . import job as jobs
from . import shards
from .world import require

_AMPLE_S = 20.0


def give_notice(job, agent, within_s, killed=lambda: None):
    def run_out():
        if agent.alive:
            job.world.note("notice ran out", agent.address)
            killed()
            agent.die()
            job.world.after(job.world.duration(), job.start_agents, agent.address)

    job.world.note("notice", agent.address, within_s)
    agent.after(0, agent.member.take_notice, within_s)
    job.world.after(within_s, run_out)


class Thrift:
    """A referee's further checks, for a job that has no faults but long notices."""

    def __init__(self, job):
        super().__init__(job)
        self.are_too_few = False  # Since the last wave of notices.
        self.may_lack_files = False  # The checkpoint's holders are gone, or not yet back.
        self._views = {}  # By step, the view in which it was computed.

    def entered(self, worker):
        super().entered(worker)
        context = worker.agent.member.context
        if worker.go.assignment.action is Action.RUN and not context.follows:
            first = self._views.setdefault(worker.step, context.view.number)
            is_once = first == context.view.number or self.are_too_few
            require(is_once, f"step {worker.step} was retried, though every notice was long")

    def reported(self, index, entry):
        history, events = self.history, self._world.events
        if isinstance(entry, Halt) and entry.code is Exit.STOPPED:
            require(self.are_too_few, "a notice stopped a job that could go on")
            require(not self._job.policy.pool, "a notice stopped a pool")
            require(history.cursor - 1 in history.checkpoints, "a notice stopped the job unsaved")
            self.may_lack_files = True
        if isinstance(entry, View) and history.view and entry.start < history.cursor:
            require(self.are_too_few, f"a notice cost a replay: {entry.reason}")
            is_saved = entry.start == history.cursor - 1 or self.may_lack_files
            require(is_saved, "too few were left, and nothing was saved")
            events["replay of one step after a save"] += 1
        if isinstance(entry, View) and history.view and not self.are_too_few:
            require(entry.source is StateSource.LIVE, "a notice lost the state")
            require(not entry.cut_short, f"a notice cut a pass short: {entry.reason}")
            events["leave at no cost"] += "with notice" in entry.reason
            events["pieces from a machine with notice"] += bool(entry.piece_sources)
        super().reported(index, entry)


def _calm(world, base):
    random = world.random
    machines, kind = random.choice([1, 2, 3, 4, 6]), random.choice(["fixed", "shrinks", "pool"])
    policy = Policy(
        machines,
        min_machines=None if kind == "fixed" else random.randint(1, machines),
        deadline_s=5.0,
        machine_timeout_s=2.0,
        checkpoint_every_s=random.choice([0.5, 300.0]),
        self_test=False,
        pool=kind == "pool",
    )
    job_class = type("CalmJob", (base,), {"REFEREE": type("Both", (Thrift, base.REFEREE), {})})
    job = job_class(
        world,
        coordinators=random.choice([1, 3]),
        workers=[2] * (machines + random.choice([0, 1, 2])),
        policy=policy,
        steps=10_000,
        slots=12,
        compute_s=random.choice([0.02, 0.1]),
    )
    job.start = replace(job.start, balance=random.random() < 0.4)
    job.habits.period = random.choice([1, 64])
    job.referee.excused.add(Exit.STOPPED)
    least = policy.min_machines or (1 if job.start.balance else machines)
    for _ in range(2):
        _settle(job)
        _wave(job, least)
    _settle(job)


def _settle(job):
    """Runs until every machine is back, and the job has made a few steps at its full size."""
    history, since = job.referee.history, []

    def is_settled():
        agents, view = job.agents(), history.view
        is_whole = len(agents) == len(job.homes) and view and not history.halt
        is_whole = is_whole and len(view.machines) == job.policy.machines
        is_whole = is_whole and all(x.member.context.view == view for x in agents)
        if not is_whole or any(x.member.context.follows for x in agents):
            since.clear()
        elif not since:
            since.append(history.cursor)
        return since and history.cursor > since[0] + 4

    require(job.world.run(60, is_settled), f"the job did not come back: {job.stuck()}")
    job.referee.are_too_few = False


def _wave(job, least):
    world, random, members = job.world, job.world.random, job.referee.history.view.machines
    world.run(random.uniform(0, 0.5))
    agents = job.agents()
    going = random.sample(agents, min(random.choice([1, 1, 2, 3, 99]), len(agents)))
    staying = [each for each in agents if each not in going]
    keeps_state = any(each.machine in members for each in staying)
    job.referee.are_too_few = len(staying) < least or not keeps_state
    world.events["too few left"] += job.referee.are_too_few
    may_stay = job.policy.pool and job.referee.are_too_few  # It may have the only checkpoint.

    def killed():
        require(may_stay, "a machine had not left when its notice ran out")
        job.referee.may_lack_files = True

    for agent in going:
        give_notice(job, agent, _AMPLE_S, killed)
    world.run(2 * _AMPLE_S, lambda: not any(each.alive for each in going))
    has_copy = any(each.disk.files() for each in job.agents() if each not in going)
    require(has_copy or job.referee.are_too_few, "the last checkpoint has left with notice")


class Notices:
    """Makes a class of faults give notices too, to one machine or to many."""

    def __init__(self, job, budget):
        super().__init__(job, budget)
        self.kinds += ["notice"] * 3 + ["wave"]

    def notice(self, victim):
        agents = self.job.agents()
        for agent in [each for each in agents if each.address == victim] or agents[-1:]:
            self._give(agent)

    def wave(self, _victim):
        share = self.random.choice([0.5, 1])
        for agent in self.job.agents():
            if self.random.random() < share:
                self.world.after(self.world.duration(0.1), self._give, agent)

    def _give(self, agent):
        self.job.referee.excused.add(Exit.STOPPED)
        give_notice(self.job, agent, self.random.choice([self.world.duration(), self.long(), 5]))


def _stormy(world, base, faults):
    class Job(base):
        def __init__(self, world, *, policy, slots, **options):
            if slots and policy.min_machines and world.random.random() < 0.7:
                policy = replace(policy, pool=True)
            super().__init__(world, policy=policy, slots=slots, **options)

    balance = base is jobs.Job and world.random.random() < 0.3
    faults = type("Both", (Notices, jobs.FollowerFaults if balance else faults), {})
    jobs.simulate(world, balance=balance, faults=faults, job_class=Job)


def simulate(world):
    is_sharded, is_shared, is_calm = (world.random.random() < x for x in (0.3, 0.5, 0.5))
    base = shards.ShardedJob if is_sharded else jobs.Job
    with shards.with_pieces(is_shared=is_shared) if is_sharded else nullcontext():
        if is_calm:
            with patch.object(layout, "CHECKPOINT_COPIES", world.random.choice([1, 3])):
                _calm(world, base)
        else:
            _stormy(world, base, shards.ShardFaults if is_sharded else jobs.JobFaults)
