"""One fault stays on one machine of a pool, which is started again whenever it is turned away.

With nobody stepping in, the pool must keep committing steps and checkpoints. So it must after it
has lost a sound machine too.
"""

from unittest.mock import patch

from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.core.errors import TURNED_AWAY
from samestep.core.messages.workers import Joined

from . import job as jobs
from .roles import Agent
from .worker import Worker
from .world import require

KINDS = "paused", "mute", "one link", "full disk", "reads hang", "share hangs"
KINDS += "steps hang", "steps crash", "never joins", "deaf"
_EVER_S, _PATIENCE_S = 10**6, 300


class Machine(Agent):
    def from_worker(self, worker, message, *data):
        fault = isinstance(message, Joined) and self.job.faults.get(self.address)
        if fault == "fails to start":
            self.exited(worker, "exited with code 1")
        elif fault != "never joins":
            super().from_worker(worker, message, *data)


class LastingJob(jobs.Job):
    AGENT = Machine

    def __init__(self, *arguments, **options):
        self.faults = {}
        super().__init__(*arguments, **options)

    def left(self, agent, exit_order):
        if not exit_order.reason.startswith(TURNED_AWAY):
            return super().left(agent, exit_order)
        require(agent.address in self.faults, f"a sound machine had to go: {exit_order.reason}")
        self.world.after(5, self.start_agents, agent.address)


def _strike(job, victim, kind):
    world, home = job.world, job.homes[victim]
    world.note(f"for good: {kind}", victim)
    job.faults[victim] = kind
    peers = [each for each in job.homes if each != victim]
    match kind:
        case "paused":
            world.processes[victim].pause(_EVER_S)
        case "mute":
            world.cut([(victim, each) for each in peers + job.ledger.addresses], _EVER_S)
        case "deaf":
            world.cut([(each, victim) for each in peers + job.ledger.addresses], _EVER_S)
        case "one link":
            peer = world.random.choice(peers)
            world.cut([(victim, peer), (peer, victim)], _EVER_S)
        case "full disk":
            home.full_until = _EVER_S
        case "share hangs":
            home.share_hangs = True
        case "reads hang" | "never joins" | "fails to start":
            home.reads_hang = kind == "reads hang"
            for worker in [*world.processes[victim].local_workers.values()]:
                worker.crash()


def _goes_on(job, when):
    history = job.referee.history
    goal = history.cursor + 12

    def has_saved():
        return max(history.checkpoints, default=0) >= goal

    require(job.world.run(_PATIENCE_S, has_saved), f"{when}, nothing was saved: {job.stuck()}")


def simulate(world, kinds=KINDS):
    random, begin = world.random, Worker._begin

    def begin_with_fault(worker, go):
        begin(worker, go)
        if (fault := worker.job.faults.get(worker.agent.address)) == "steps hang":
            worker.pause(_EVER_S)
        elif fault == "steps crash":
            worker.crash()

    most = random.choice([4, 5])
    policy = Policy(most, min_machines=2, pool=True, self_test=False)
    policy = replace(policy, deadline_s=1.0, machine_timeout_s=1.0, checkpoint_every_s=0.5)
    with jobs.shrunk(random), patch.object(Worker, "_begin", begin_with_fault):
        job = LastingJob(
            world,
            coordinators=random.choice([1, 3]),
            workers=[random.choice([1, 2]) for _ in range(most)],
            policy=policy,
            steps=10**6,
            slots=12,
            compute_s=0.05,
        )
        job.start = replace(job.start, balance=random.random() < 0.5)
        files = {}
        for home in job.homes.values():
            home.files = files
        _goes_on(job, "with no fault")
        victim, other = random.sample(list(job.homes), 2)
        _strike(job, victim, kind := random.choice(kinds))
        _goes_on(job, kind)
        world.processes[other].die()
        world.after(random.uniform(0, 4), job.start_agents, other)
        for _ in range(3):
            _goes_on(job, f"{kind}, and a loss")
