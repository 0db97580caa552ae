"""A sharded job whose pieces take time on the links, in the large target's proportions."""

from collections import defaultdict
from functools import partial
from itertools import pairwise
from unittest.mock import patch

from msgspec.structs import replace

from samestep.core.entries import Footprint, Policy
from samestep.core.messages.workers import Done
from samestep.core.reduce import tree
from samestep.protocol.member import link_meter, plans
from samestep.protocol.member.shards import sums

from . import shards
from .churn import ChurnReferee
from .shards import ShardedAgent, ShardedJob, ShardedWorker, with_pieces
from .world import World

SLOT_S, VECTOR_S = 3.5, 7.7  # The second is that of a coded gradient on a usual link.
DIFFERENCE = 0.6  # A difference here is half a piece on average, and a real one 0.3 of a coded one.


def with_many_pieces(count):
    lengths = shards.LENGTHS + (200,) * (count - len(shards.LENGTHS))
    stack = with_pieces(is_shared=True)
    footprint = Footprint(0, 0, 0, 0, shards.PIECE_BYTES * count)
    cut = {"LENGTHS": lengths, "DTYPES": shards.DTYPES[:1] * count, "FOOTPRINT": footprint}
    stack.enter_context(patch.multiple(shards, **cut))
    stack.enter_context(patch.object(plans, "LARGE_BYTES", 0))
    stack.enter_context(patch.object(link_meter, "LEAST_BYTES", 0))
    stack.enter_context(patch.object(sums, "IN_FLIGHT_BYTES", 1))
    return stack


class SteadyWorker(ShardedWorker):
    """Its slots all take the same time, and it says how long they took."""

    def _run(self, go):
        for duration_s in super()._run(go):
            yield duration_s and SLOT_S / 2 * self.agent.home.slowness


class WiredAgent(ShardedAgent):
    def __init__(self, job, home):
        super().__init__(job, home)
        self._unsent, self._start, self.data.start = {}, self.data.start, self._start_data

    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = SteadyWorker(self, local_rank)

    def from_worker(self, worker, message, *data):
        if isinstance(message, Done) and (attempt := self.member.context.attempt):
            busy_s = tree.size(attempt.layout.own_slots) * SLOT_S * self.home.slowness
            message = replace(message, compute_us=round(busy_s * 1e6))
        super().from_worker(worker, message, *data)

    def to_peer(self, machine, message, payload=None):
        spec = getattr(message, "spec", None)
        if payload is None or spec is None or spec.piece is None:
            return super().to_peer(machine, message, payload)

        def arrived():
            send(machine, message, payload)
            self._unsent.pop(spec, lambda: None)()

        send, payload, carry = super().to_peer, payload.copy(), self.job.carry
        size = len(payload) * (DIFFERENCE if spec.is_difference else 1)
        return carry(
            self.address, "out", size, partial(carry, machine.address, "in", size, arrived)
        )

    def _start_data(self, attempt, plan, own, done, spent):
        """A socket's buffer is small, so a subtree is let go only as it arrives."""
        if spent and plan.spec.members:
            key, let_go, spent = (*attempt, plan.spec), spent, None
            self._unsent[plan.spec] = lambda: self.alive and key in self.data._running and let_go()
        return self._start(attempt, plan, own, done, spent)


class WiredJob(ShardedJob):
    """`speeds` has each link's part of the usual rate, by address and then "out" or "in"."""

    AGENT, REFEREE = WiredAgent, ChurnReferee
    may_replay = False

    def __init__(self, machines, slots, *, balance=True, copies=3, vectors=0, seed=0, noise=0):
        self.speeds, self.noise = defaultdict(lambda: 1.0), noise
        self._free_at, self._luck = defaultdict(float), {}
        policy = Policy(machines, 1, deadline_s=600, checkpoint_every_s=1e9, self_test=False)
        sizes = {"workers": [1] * machines, "steps": 1000, "slots": slots, "compute_s": SLOT_S}
        memory = vectors * 4 * sum(shards.LENGTHS)
        super().__init__(
            World(seed), coordinators=1, policy=policy, copies=copies, memory=memory, **sizes
        )
        self.start, self.habits.period = replace(self.start, balance=balance), 1000
        self.history = self.referee.history

    def cap(self, number, speed, ways=("out", "in")):
        self.speeds.update({(f"a{number}", way): speed for way in ways})

    def carry(self, address, way, size, then):
        """Calls `then` when the bytes have had their turn on that link."""
        world, end = self.world, (address, way)
        draw = world.random.lognormvariate(0, self.noise)
        speed = self.speeds[end] * self._luck.setdefault((address, self.history.cursor), draw)
        took_s = size / (4 * sum(shards.LENGTHS)) * VECTOR_S / speed
        self._free_at[end] = max(self._free_at[end], world.now) + took_s
        world.after(self._free_at[end] - world.now, then)

    def run_steps(self, count):
        """Returns how long each took."""
        first = self.history.cursor
        assert self.world.run(1000 * count, lambda: self.history.cursor >= first + count)
        ends = [0, *self.referee.committed_at][first:]
        return [after - before for before, after in pairwise(ends)]

    @property
    def views(self):
        return self.history.view.number
