"""A sharded job with `balance`, on machines that come and go, and whose workers are slow to start.

Beside all the checks of `shards`, the job may go back to a checkpoint only if the faults have left
it no other way.
"""

from msgspec.structs import replace

from samestep.core.entries import Commit, Policy, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.workers import Joined

from . import job as jobs
from .shards import LENGTHS, ShardedAgent, ShardedJob, ShardedReferee, ShardedWorker, with_pieces
from .world import require


class SlowWorker(ShardedWorker):
    def _work(self, duration_s, then, *arguments):
        is_start = (
            arguments and isinstance(arguments[0], Joined) and self.job.referee.history.cursor
        )
        super()._work(self.job.start_s if is_start else duration_s, then, *arguments)


class ChurnAgent(ShardedAgent):
    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = SlowWorker(self, local_rank)


class ChurnReferee(ShardedReferee):
    def __init__(self, job):
        super().__init__(job)
        self.committed_at = []

    def reported(self, index, entry):
        events = self._world.events
        if isinstance(entry, Commit):
            self.committed_at.append(self._world.now)
            events["commit while a machine starts"] += bool(self.history.view.behind)
        if isinstance(entry, View) and self.history.cursor and not self.history.finished:
            is_replay = entry.source is not StateSource.LIVE
            events["replay for a lost piece"] += is_replay and "no copy left" in entry.reason
            require(not is_replay or self._job.may_replay, f"a needless replay: {entry.reason}")
        super().reported(index, entry)


class ChurnJob(ShardedJob):
    AGENT, REFEREE = ChurnAgent, ChurnReferee

    def __init__(
        self,
        world,
        workers,
        *,
        steps,
        start_s,
        compute_s,
        slots=16,
        every_s=2,
        balance=True,
        **options,
    ):
        self.start_s, self.may_replay = start_s, False
        policy = Policy(
            len(workers), 1, deadline_s=20, machine_timeout_s=1, checkpoint_every_s=every_s
        )
        sizes = {"workers": workers, "steps": steps, "slots": slots, "compute_s": compute_s}
        super().__init__(world, coordinators=1, policy=policy, **sizes, **options)
        self.start = replace(self.start, balance=balance)

    def strike(self, agents=(), workers=()):
        """Notes whether what is left is sure to be enough, by looking into the machines."""
        for worker in workers:
            worker.crash()
        for agent in agents:
            agent.die()
        self.world.after(0.002, self._judge)

    def _judge(self):
        contexts = [each.member.context for each in self.agents()]
        step, upto = max([x.step for x in contexts], default=0), self.referee.history.matching.upto
        members = [x for x in contexts if x.place is not None and x.step >= step - 1]
        have = {x for each in members if each.step == step for x in each.pieces.stock}
        old = [
            x for each in members for x in each.local_workers.all if x.trusted and x.since <= upto
        ]
        first = min(members, key=lambda each: each.place, default=None)
        if first and first.place:  # Its first worker may become rank 0, and so be started again.
            old = [x for x in old if x is not first.local_workers.all[0]]
        self.may_replay |= len(have) < len(LENGTHS) or len(old) < 2


def simulate(world):
    random = world.random
    with with_pieces(is_shared=random.random() < 0.7), jobs.shrunk(random):
        sizes = random.choice([[1], [1], [2], [1, 2, 3]])
        job = ChurnJob(
            world,
            [random.choice(sizes) for _ in range(random.randint(3, 8))],
            steps=random.choice([15, 25]),
            start_s=random.choice([0.05, 0.5, 2]),
            compute_s=random.choice([0.02, 0.2]),
            slots=random.choice([7, 16]),
            zones=random.choice([("",), "ab", "abc"]),
            copies=random.choice([2, 3, 3]),
        )
        job.habits.period = random.choice([1, 4])
        world.run(20, lambda: job.referee.history.cursor > 1)
        for _ in range(random.choice([2, 5, 12])):
            _wait_for_a_moment(job)
            if job.referee.history.cursor < job.end - 1 and job.agents():
                _change(job)
        job.start_agents()
        require(world.run(200, job.ended), f"no end after the churn: {job.stuck()}")
        require(job.referee.ending.code is Exit.FINISHED, job.referee.ending.reason)


def _wait_for_a_moment(job):
    """Often one in the middle of an update, a move or a save."""
    world, seen = job.world, []
    kind = world.random.choice(["Update", "PieceDone", "BlockPart", "GiveShare", "Admit", ""])
    world.run(world.random.uniform(0, 6 * job.policy.heartbeat_s))
    world.on_send = lambda *call: seen.extend([kind] * (type(call[2]).__name__ == kind))
    world.run(1.5 * bool(kind), lambda: seen)


def _change(job):
    world, random, agents = job.world, job.world.random, job.agents()
    agent = random.choice(agents)
    own = [*agent.local_workers.values()]
    kind = random.choice(["one", "one", "worker", "workers", "half", "all but one", "resize"])
    world.note(f"churn: {kind}")
    if kind == "resize":
        for each in job.ledger.leaders():
            each.leader.request_resize(random.randint(2, len(job.homes)))
    elif kind == "all but one":
        job.strike(workers=[x for each in agents for x in [*each.local_workers.values()][1:]])
    elif kind.startswith("worker"):
        job.strike(workers=own if kind == "workers" else own[-1:])
    else:
        gone = [agent] if kind == "one" else random.sample(agents, (len(agents) + 1) // 2)
        job.strike(agents=gone)
        for each in gone:
            world.after(random.uniform(0, 3), job.start_agents, each.address)


def simulate_any_fault(world):
    with with_pieces(is_shared=world.random.random() < 0.5):
        jobs.simulate(world, balance=True, faults=jobs.FollowerFaults, job_class=ShardedJob)
