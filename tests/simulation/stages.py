"""A job's slots change at several steps, and again when it is extended, under the usual faults."""

from contextlib import nullcontext

from msgspec.structs import replace

from samestep.protocol.history import History
from samestep.protocol.leader.steps import closing
from samestep.protocol.leader.steps.pace import Pace
from samestep.protocol.member.assignments import Assignments

from . import job as jobs
from . import shards

_COUNTS = 2, 3, 7, 16
BUGS = {
    "the slots change a step late": (closing._next_slots, "step + 1", "step"),
    "a resume keeps the old slots": (
        History._plan_slots,
        "planned or self.slots",
        "self.slots or planned",
    ),
    "a follower has the leader's slots": (
        Assignments._idle,
        "slots, worker.step)",
        "slots, worker.step + 1)",
    ),
    "the counts are for other slots": (Pace.fit_slots, "sum(self.counts) != slots", "False"),
}


def _staged(base):
    class Staged(base):
        def __init__(self, world, *, steps, slots, **options):
            firsts = [0, *sorted(world.random.sample(range(1, steps), steps // 4 + 1))]
            slots = tuple((first, world.random.choice(_COUNTS)) for first in firsts)
            super().__init__(world, steps=steps, slots=slots, **options)

        def extend(self, steps, machines):
            first = self.referee.history.cursor
            past = (stage for stage in self.slots if stage[0] < first)
            self.slots = *past, (first, self.world.random.choice(_COUNTS))
            self.start = replace(
                self.start, settings=replace(self.start.settings, slots=self.slots)
            )
            self.world.note("other slots at a resume", self.slots)
            super().extend(steps, machines)

    return Staged


def simulate(world):
    random = world.random
    kinds = (
        {},
        {"pair": True},
        {"balance": True},
        {"balance": True},
        {"balance": True, "alone": True},
    )
    kind = random.choice(kinds)
    is_sharded = "alone" not in kind and random.random() < 0.3
    if is_sharded and not kind:
        kind = {"faults": shards.ShardFaults}
    with shards.with_pieces(is_shared=random.random() < 0.5) if is_sharded else nullcontext():
        jobs.simulate(
            world, job_class=_staged(shards.ShardedJob if is_sharded else jobs.Job), **kind
        )
