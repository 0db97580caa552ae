"""A pool's machines come and go with empty disks, and some of those that come are odd.

The usual referee sees to the bits, and to it any halt but the finish is a failure. `Gate` adds
that no odd machine has a part in a commit, and that no sound one is turned away.
"""

from itertools import count

from msgspec.structs import replace

from samestep.core.entries import Commit, Policy
from samestep.core.errors import TURNED_AWAY
from samestep.core.messages.workers import Joined

from . import job as jobs
from .referee import Referee
from .roles import Agent
from .world import require

_ODDITIES = "program", "processor", "bits", "crashes"


class Gate(Referee):
    def __init__(self, job):
        super().__init__(job)
        self._spoilt = set()

    def voted(self, agent, vote):
        super().voted(agent, vote)
        if agent.oddity:
            self._spoilt.add((vote.dealing, vote.step))

    def reported(self, index, entry):
        if isinstance(entry, Commit):
            is_spoilt = (entry.dealing, entry.step) in self._spoilt
            require(not is_spoilt, f"an odd machine had a part in step {entry.step}")
        super().reported(index, entry)


class Machine(Agent):
    def __init__(self, job, home):
        self.oddity = job.next_oddity.pop(home.address, "")
        self.folder = f"-{next(job.folders)}"
        super().__init__(job, home)

    def start(self, local_rank, rank, world_size):
        super().start(local_rank, rank, world_size)
        self.local_workers[local_rank].noise = self.oddity == "bits"

    def from_worker(self, worker, message, *data):
        if isinstance(message, Joined) and self.oddity == "crashes":
            return self.exited(worker, "exited with code 1")
        if isinstance(message, Joined) and self.oddity in ("program", "processor"):
            name = "code" if self.oddity == "program" else "environment"
            odd = {"train.py": 99} if self.oddity == "program" else {"cpu": "odd"}
            message = replace(message, start=replace(message.start, **{name: odd}))
        return super().from_worker(worker, message, *data)


class PoolJob(jobs.Job):
    AGENT, REFEREE = Machine, Gate

    def __init__(self, *arguments, **options):
        self.next_oddity, self.folders = {}, count()
        super().__init__(*arguments, **options)

    def left(self, agent, exit_order):
        if not exit_order.reason.startswith(TURNED_AWAY):
            return super().left(agent, exit_order)
        require(agent.oddity, f"a sound machine was turned away: {exit_order.reason}")
        self.world.events[f"turned away for its {agent.oddity}"] += 1
        self.world.after(self.world.duration(), self.start_agents, agent.address)


def _replace(job, address, oddity=""):
    """The machine goes, and another comes in its place. Only the shared folder is left."""
    world, home = job.world, job.homes[address]
    if (agent := world.processes[address]).alive:
        agent.die()
        home.workers, home.job = world.random.choice([1, 2, 3]), 0
        job.next_oddity[address] = oddity
        world.after(world.random.uniform(0, 4), job.start_agents, address)


def simulate(world):
    random = world.random
    most = random.choice([3, 4, 6])
    policy = Policy(
        most,
        min_machines=2,
        deadline_s=3.0,
        machine_timeout_s=1.0,
        checkpoint_every_s=0.5,
        self_test=False,
        pool=True,
    )
    with jobs.shrunk(random):
        job = PoolJob(
            world,
            coordinators=random.choice([1, 3]),
            workers=[random.choice([1, 2, 3]) for _ in range(most + random.randint(0, 2))],
            policy=policy,
            steps=10_000,
            slots=random.choice([18, 23]),
            compute_s=0.02,
        )
        balance = random.random() < 0.5
        job.start = replace(
            job.start, balance=balance, code={"train.py": 1}, environment={"cpu": "usual"}
        )
        files = {}
        for home in job.homes.values():
            home.files = files
        for _ in range(3):
            _settle(job)
            _churn(job)
        _settle(job)


def _churn(job):
    world, random, addresses = job.world, job.world.random, list(job.homes)
    world.run(random.uniform(0, 0.3))
    members = [each.address for each in job.referee.history.view.machines]
    kind = random.choice(["one", "one", "some", "all"])
    world.note(f"{kind} of the pool lost")
    if kind == "one":  # Other bits show only beside machines that have the state.
        _replace(job, random.choice(members), random.choice(_ODDITIES))
        return
    for address in random.sample(addresses, len(addresses) // (1 if kind == "all" else 2)):
        _replace(job, address, random.choice(["", "", "program", "processor", "crashes"]))


def _settle(job):
    """Runs until the pool is full, and each member has served for some steps."""
    history, since = job.referee.history, []

    def is_full():
        view, agents = history.view, job.agents()
        members = [x for x in agents if view and x.machine in view.machines]
        fits = len(members) == job.policy.machines and len(agents) == len(job.homes)
        if not fits or any(x.oddity or x.member.heartbeats.is_newcomer for x in members):
            since.clear()
        elif not since:
            since.append(history.cursor)
        return since and history.cursor > since[0] + 2

    require(job.world.run(90, is_full), f"the pool did not fill again: {job.stuck()}")
    for agent in job.agents():  # An odd spare that was never asked would meet the next churn.
        if agent.oddity == "bits":
            _replace(job, agent.address)
