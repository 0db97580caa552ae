"""Links fail for good, and the job must end all the same.

They leave what docs/failures.md asks for, and often no more: a majority of coordinators, one of
which reaches every machine, and enough machines that all reach each other.
"""

from itertools import combinations, product

from msgspec.structs import replace

from samestep.core.entries import Policy, Recover
from samestep.core.messages.agents import Enrol, Heartbeat, HeartbeatReply
from samestep.protocol.leader.membership.takeover import Takeover

from .job import Job, shrunk
from .roles import Agent, JobCoordinator
from .world import require

_LIMIT_S = 300
_MISSED_REPLIES = 3


class Caller(Agent):
    """As a real agent does, it calls every coordinator only while its leader does not answer."""

    leader, unanswered = "c0", 0

    def call(self, message):
        self.unanswered += isinstance(message, Heartbeat)
        is_lost = isinstance(message, Heartbeat) and self.unanswered > _MISSED_REPLIES
        for address in self.job.ledger.addresses if is_lost else [self.leader]:
            self.world.send(self.address, address, message)

    def receive(self, sender, message, recipient, *extras):
        is_reply = isinstance(message, HeartbeatReply)
        is_current = is_reply and message.directive.term >= self.member.context.directive.term
        if is_current or isinstance(message, Enrol):
            self.leader, self.unanswered = sender, 0
        super().receive(sender, message, recipient, *extras)

    def to_peer(self, machine, message, payload=None):
        if (self.address, machine.address) in self.job.damaging and payload is not None:
            self.world.events["damaged payload"] += bool(len(payload))
            self.world.disturb()
            payload = payload.copy()
            payload[:1] ^= 1
        super().to_peer(machine, message, payload)


class Contender(JobCoordinator):
    def __init__(self, job, ledger, host):
        super().__init__(job, ledger, host)
        self._takeover = Takeover(self.history, self.address, ledger.addresses)

    def receive(self, sender, message):
        if self.leader or not isinstance(message, Heartbeat):
            super().receive(sender, message)
        elif self._takeover.hear(message, self.node.lead, self.world.now):
            self.world.note("takeover", self.address)
            self.node.challenge()

    def _tick_leader(self):
        super()._tick_leader()
        self.node.lacks_machines = bool(self.leader and self.leader.lacks_machines)


class LinkedJob(Job):
    AGENT, COORDINATOR = Caller, Contender
    damaging = frozenset()  # Of (sender, recipient).

    def cut(self, pairs):
        self.world.cuts.update(link for pair in pairs for link in (pair, pair[::-1]))


def break_links(job, enough):
    world, random, homes = job.world, job.world.random, list(job.homes)

    def some(pairs):
        density = random.choice([0, 0.2, 0.5, 1])
        return [pair for pair in pairs if random.random() < density]

    sound = set(random.sample(homes, enough))
    for pair in some(x for x in combinations(homes, 2) if not sound.issuperset(x)):
        ways = random.choice([[pair], [pair[::-1]], [pair, pair[::-1]]])
        if random.random() < 0.3:
            job.damaging |= {*ways}
        else:
            world.cuts.update(ways)
    coordinators = random.sample(job.ledger.addresses, len(job.ledger.addresses))
    majority = set(coordinators[: len(coordinators) // 2 + 1])
    job.cut(some(product(coordinators[1:], homes)))
    job.cut(some(x for x in combinations(coordinators, 2) if not majority.issuperset(x)))
    world.note("bad links", sound, coordinators[0], list(world.cuts), sorted(job.damaging))


def crash_something(job):
    random = job.world.random
    agents = job.agents()
    kind = random.choice(["a worker", "every worker", "an agent"])
    workers = [worker for agent in agents for worker in agent.local_workers.values()]
    job.world.note(f"crash of {kind}")
    if kind == "an agent":
        random.choice(agents).die()
        job.start_agents()
    for worker in {"a worker": random.sample(workers, bool(workers)), "every worker": workers}.get(
        kind, ()
    ):
        worker.crash()


def simulate(world):
    random = world.random
    machines = random.choice([2, 2, 3, 4, 5])
    least = random.choice([None, None, random.randint(1, machines)])
    policy = Policy(
        machines,
        min_machines=least,
        deadline_s=3.0,
        machine_timeout_s=1.0,
        checkpoint_every_s=random.choice([0.2, 300.0]),
        self_test_new_job=random.random() < 0.3,
        recover=Recover.ORIGIN if random.random() < 0.1 else Recover.LATEST,
    )
    with shrunk(random):
        job = LinkedJob(
            world,
            coordinators=random.choice([1, 3, 3, 5]),
            workers=[random.choice([1, 2])] * (machines + random.randint(0, 4)),
            policy=policy,
            steps=15,
            slots=random.choice([None, 7, 16]),
            compute_s=random.choice([0.002, 0.05]),
            zones=random.choice([("",), "ab"]),
        )
        job.start = replace(job.start, balance=bool(job.slots) and random.random() < 0.4)
        history = job.referee.history

        def run_to(step):
            reached = world.run(_LIMIT_S, lambda: job.ended() or history.cursor >= step)
            require(reached, f"no progress, though enough links work: {job.stuck()}")

        require(world.run(5, lambda: history.view), "no first view")
        run_to(random.randint(0, 4))
        break_links(job, least or machines)
        for step in sorted(random.sample(range(14), random.randint(0, 2))):
            run_to(step)
            crash_something(job)
        run_to(job.end + 1)
