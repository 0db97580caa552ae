"""What a change of machines costs a sharded pool whose steps outlast the default deadline."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource

from .churn import ChurnAgent
from .shards import ShardedJob, with_pieces
from .world import World

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=True):
        yield


class Pool(ShardedJob):
    """It has default options, and `first` of its machines take about 100 s over a step."""

    AGENT, start_s = ChurnAgent, 5

    def __init__(self, first, most, *, least=2, every_s=300, memory=0):
        self.present = [f"a{each}" for each in range(first)]
        policy = Policy(most, least, checkpoint_every_s=every_s, self_test=False, pool=True)
        sizes = {"workers": [1] * most, "steps": 100, "slots": 12 * first, "compute_s": 7}
        super().__init__(World(0), coordinators=1, policy=policy, copies=3, memory=memory, **sizes)
        self.start, self.habits.period = replace(self.start, balance=True), 64
        self.history = self.referee.history

    def start_agents(self, *addresses):
        if present := [each for each in addresses or self.homes if each in self.present]:
            super().start_agents(*present)

    def add(self, *numbers):
        self.present += [f"a{each}" for each in numbers]
        self.start_agents()

    def take(self, *numbers):
        """Returns these machines' agents, which will not be started again."""
        self.present = [each for each in self.present if int(each[1:]) not in numbers]
        return [self.world.processes[f"a{each}"] for each in numbers]

    def until(self, condition):
        assert self.world.run(3000, condition), self.stuck()

    def reach(self, cursor):
        self.until(lambda: self.history.cursor >= cursor)

    @property
    def faults(self):
        views = list(self.history.recent_views)[1:]
        return [x.reason for x in views if not (x.planned or x.reason.startswith("resizing"))]


@pytest.mark.parametrize("compute_s", [7, 150])
def test_a_machine_that_enters_makes_no_other_late(compute_s):
    job = Pool(4, 6)
    job.reach(1)
    job.add(4, 5)
    job.reach(2)
    job.compute_s = compute_s
    job.world.run(200, lambda: job.history.cursor > 2)
    assert len(job.history.view.machines) == 6 and not job.faults


def test_a_rank_that_gets_on_with_its_slots_is_not_late():
    job = Pool(4, 4)
    job.reach(1)
    job.homes["a1"].slowness = 4
    job.reach(2)
    assert not job.faults


def test_a_rank_that_hangs_beside_a_machine_that_enters_is_replaced():
    job = Pool(4, 5)
    job.reach(1)
    job.add(4)
    job.reach(2)
    job.world.run(20)
    job.agents()[1].local_workers[0].pause(10_000)
    job.reach(3)
    assert job.faults[:2] == [f"ranks 1 missed the deadline of {x} s" for x in (60, 120)]


def test_a_replay_begins_at_the_last_checkpoint_though_states_are_seldom_compared():
    job = Pool(4, 4)
    job.until(lambda: len(job.history.checkpoints) == 3)
    job.reach((saved := max(job.history.checkpoints)) + 2)
    for agent in job.agents():
        agent.die()
    job.start_agents()
    job.until(lambda: job.history.view.source is StateSource.CHECKPOINT)
    assert job.history.view.start == saved
