"""What a change of machines costs a sharded pool whose steps outlast the default deadline."""

from functools import partial
from itertools import product
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import Footprint, Policy, StateSource
from samestep.core.messages.shards import Declared
from samestep.protocol.leader.recovery import shards
from samestep.protocol.member.shards.pieces import Pieces

from .churn import ChurnAgent
from .departures import give_notice
from .planted import plant
from .shards import LENGTHS, ShardDisk, ShardedJob, with_pieces
from .world import Violation, World

pytestmark = pytest.mark.slow
GRADIENT = 4 * sum(LENGTHS)


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=True):
        yield


class SizedAgent(ChurnAgent):
    def from_worker(self, worker, message, *data):
        if isinstance(message, Declared):
            state = message.footprint.thawed
            footprint = Footprint(GRADIENT, state, GRADIENT, GRADIENT, state)
            message = replace(message, footprint=footprint)
        super().from_worker(worker, message, *data)


class Pool(ShardedJob):
    """It has default options, and `first` of its machines take about 100 s over a step."""

    AGENT, start_s = SizedAgent, 5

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


def test_donors_that_are_short_of_memory_compute_like_any_machine():
    job, slots = Pool(7, 10, memory=5 * GRADIENT), {}
    job.reach(1)
    job.add(7, 8, 9)
    for agent in job.agents()[7:]:
        swarm = agent.member.context.swarm
        swarm.receive = partial(agent.after, 60, swarm.receive)
    job.reach(2)
    job.world.run(55)
    for agent in job.agents()[7:]:
        del agent.member.context.swarm.receive
    for agent in job.agents()[:7]:
        run = agent.member.context.local_workers.all[0].run
        slots[agent.machine] = run.leaves_given // len(LENGTHS)
        assert (run.assignment.proof is not None) == any(not first for first, _ in run.slots)
    assert min(slots.values()) >= 4
    assert all(x.member.context.transfer.has_copy == (x in job.agents()[7:]) for x in job.agents())
    job.reach(5)
    assert not job.faults and len(job.history.view.shards.placement.seats) == 10


@pytest.mark.parametrize("change", ["loss", "join"])
def test_a_second_change_does_not_make_a_newcomer_enter_again(change):
    job = Pool(5, 7)
    job.reach(1)
    job.add(5)
    job.reach(2)
    job.add(*[6] * (change == "join"))
    job.reach(3)
    for agent in job.take(*[1] * (change == "loss")):
        agent.die()
    job.until(lambda: job.history.view.start == 3)
    job.world.run(1)
    assert job.world.processes["a5"].member.context.local_workers.all[0].run.slots
    assert len(job.history.view.needy) == (change == "join")
    job.reach(6)
    assert len(job.history.view.shards.placement.seats) == len(job.agents())


def test_a_notice_that_runs_out_while_pieces_move_costs_no_retry():
    job = Pool(5, 5)
    job.reach(1)
    job.world.run(50)
    (leaver,) = job.take(1)
    leaver.member.take_notice(120)
    for agent in job.agents():
        swarm = agent.member.context.swarm
        swarm.receive = partial(agent.after, 8, swarm.receive)
    job.reach(2)
    job.world.run(5)
    assert leaver.alive  # Its copies still count, should another machine be lost.
    leaver.die()
    job.reach(3)
    assert not job.faults


def test_a_save_for_a_notice_to_all_overlaps_the_step():
    job, put = Pool(4, 4, every_s=1e9), ShardDisk.put
    job.reach(3)
    job.world.run(20)
    with patch.object(ShardDisk, "put", lambda disk, *given: disk.after(60, put, disk, *given)):
        for agent in job.take(0, 1, 2, 3):
            give_notice(job, agent, 120)
        job.until(lambda: not job.agents())
    job.add(0, 1, 2, 3)
    job.until(lambda: job.history.view.source is StateSource.CHECKPOINT)
    assert (job.history.view.start, job.history.cursor) == (3, 4)


def test_a_lost_share_does_not_make_three_machines_write_all_the_pieces():
    job = Pool(5, 5, every_s=150)
    job.reach(1)
    schedule, disk = job.ledger.leaders()[0].leader.term.checkpoint_schedule, job.agents()[4].disk
    disk.save = lambda *_: None
    job.until(lambda: schedule.step and schedule.step < job.history.cursor)
    lost = schedule.step
    job.take(4)[0].die()
    job.until(lambda: (schedule.step or 0) > lost)
    assert lost not in job.history.checkpoints and schedule.plan.split


@pytest.mark.parametrize(("late_s", "steps_without"), [(6, 0), (30, 1)])
def test_a_replay_takes_machines_that_come_late(late_s, steps_without):
    job = Pool(6, 6, every_s=1e9)
    job.reach(1)
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    job.reach(6)
    for agent in job.take(*range(6)):
        agent.die()
    job.world.run(60)
    job.add(0, 1, 2, 3)
    job.world.run(late_s)
    job.add(4, 5)
    job.until(lambda: {*job.history.view.machines} == {x.machine for x in job.agents()})
    assert job.history.view.start == 2 + steps_without
    job.reach(8)
    assert len(job.faults) == 1 and len(job.history.view.shards.placement.seats) == 6


def test_a_short_notice_late_in_a_step_costs_no_retry():
    job = Pool(5, 5)
    job.reach(4)
    leader = job.ledger.leaders()[0].leader
    job.compute_s = 6.5
    job.world.run(leader._cover.lateness.usual_s - 18)
    assert job.history.cursor == 4
    give_notice(job, job.take(1)[0], 30)
    job.until(lambda: len(job.history.view.machines) == 4)
    assert job.history.view.start == 5


@pytest.mark.parametrize("write_s", [25, 10_000])
def test_a_slow_store_costs_no_retry_while_a_vote_waits_for_it(write_s):
    job = Pool(3, 3, every_s=1e9, memory=5 * GRADIENT)
    job.compute_s = 0.1
    job.reach(1)
    for agent in job.agents():
        agent.disk.put = partial(agent.after, write_s, agent.disk.put)
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    job.reach(3)
    assert not job.faults


def test_a_piece_that_comes_during_a_roll_call_takes_no_unplanned_room():
    def begin_view(pieces, *given):
        for agent in job.agents():
            pieces.held.update(agent.member.context.pieces.held)
        begin(pieces, *given)

    job, begin = Pool(8, 8), Pieces.begin_view
    job.compute_s = 1
    job.reach(1)
    job.take(1)[0].die()
    with patch.object(Pieces, "begin_view", begin_view):
        job.reach(2)  # Each vote is checked against the plan.


def test_such_a_piece_is_noticed_if_it_is_kept():
    bug = plant(Pieces._drop_unplanned, "del self.held[piece]", "pass")
    with bug, pytest.raises(Violation, match="more pieces than it has room for"):
        test_a_piece_that_comes_during_a_roll_call_takes_no_unplanned_room()


def test_pieces_that_came_before_the_roll_call_have_room_and_stay():
    def fewest_kept():
        job = Pool(8, 8)
        job.compute_s = 1
        job.reach(1)
        job.world.run(0.5)
        stocks = [each.member.context.pieces.held for each in job.agents()]
        for ours, theirs in product(stocks, stocks):
            ours.update(theirs)
        job.take(1)[0].die()
        job.reach(2)
        return min(len(held) for (_, step, _), held in job.referee.holdings.items() if step == 1)

    assert fewest_kept() == len(LENGTHS)
    with plant(shards.placed, " | left.get(x, set())", ""):
        assert fewest_kept() < len(LENGTHS)


@pytest.mark.parametrize("cursor", [4, 5])
def test_machines_that_enter_near_the_end_of_a_replay_cost_no_retry(cursor):
    job = Pool(6, 6, every_s=1e9)
    job.reach(1)
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    job.reach(cursor)
    for agent in job.take(*range(6)):
        agent.die()
    job.world.run(60)
    job.add(0, 1, 2, 3)
    job.world.run(30)
    job.add(4, 5)
    job.until(lambda: {*job.history.view.machines} == {x.machine for x in job.agents()})
    assert job.history.view.start == 3
    job.reach(8)
    assert not job.faults[1:]
