"""A sharded job's machines go within a step, and the others go on with the subtrees that they kept.

Some wake when it is too late, some have room for only a part, and most jobs audit. All the checks
of `shards` hold.
"""

from msgspec.structs import replace

from samestep.core.entries import Policy, View

from .dealings import Silences
from .departures import give_notice
from .job import run_to_the_end, shrunk
from .shards import ShardedJob, ShardedReferee, with_pieces


class KeptReferee(ShardedReferee):
    def reported(self, index, entry):
        last, events = self.history.view, self._world.events
        if isinstance(entry, View) and last and last.machines == entry.machines:
            events["holder left behind within a step"] += bool({*entry.behind} - {*last.behind})
            workers = (
                x for each in self._job.agents() for x in each.member.context.local_workers.all
            )
            for run in (each.run for each in workers if each.run and each.run.bytes_given):
                events["run with freed subtrees" if run.is_spent else "run with kept subtrees"] += 1
        super().reported(index, entry)


class KeptJob(ShardedJob):
    REFEREE = KeptReferee


class Losses(Silences):
    TRIGGERS = (*Silences.TRIGGERS, "SubtreeOffer", "SubtreeWanted", "Update", "BlockPart")

    def __init__(self, job, budget):
        super().__init__(job, budget)
        self.kinds += ["crash", "kill_worker", "notice", *self.random.sample(self.KINDS, 1)]

    def notice(self, victim):
        if victim in self.job.homes and (agent := self.world.processes[victim]).alive:
            give_notice(self.job, agent, self.world.duration())


def simulate(world):
    random = world.random
    workers = [random.choice([1, 1, 2]) for _ in range(random.randint(4, 8))]
    policy = Policy(len(workers), 2, deadline_s=6, machine_timeout_s=1, self_test=False, pool=True)
    policy = replace(
        policy, checkpoint_every_s=random.choice([3, 300]), audit=random.choice([None, 0, 0.3, 1])
    )

    def prepare(job):
        job.start = replace(job.start, balance=True)

    with with_pieces(is_shared=True), shrunk(random):
        job = KeptJob(
            world,
            coordinators=random.choice([1, 3]),
            workers=workers,
            policy=policy,
            steps=15,
            slots=random.choice([7, 24, 40]),
            compute_s=random.choice([0.05, 0.2]),
            copies=random.choice([2, 3, 3]),
            memory=random.choice([0, 0, 100_000, 150_000]),
            withholds=random.choice([0, 0, 0.2]),
            prepare=prepare,
        )
        run_to_the_end(job, Losses)
