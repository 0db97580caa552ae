"""What a fault within a step costs a sharded pool, in simulated time and in slots."""

from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.messages.shards import Update, Writing
from samestep.protocol.member.worker_run import WorkerRun

from .churn import ChurnAgent, SlowWorker
from .dealings import freeze
from .departures import give_notice
from .planted import plant
from .shards import LENGTHS, ShardedJob, with_pieces
from .world import World

MACHINES, SLOTS, STEP, SLOT_S = 8, 8, 5, 2.5  # The slots are each machine's.
STEP_S, GRADIENT = SLOTS * SLOT_S, 4 * sum(LENGTHS)


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=True):
        yield


class SteadyWorker(SlowWorker):
    """Each slot takes as long, and it takes more for as long as it is offered any."""

    def _say(self, message, array=None):
        super()._say(
            replace(message, settle=False) if hasattr(message, "settle") else message, array
        )

    def _claims(self, go):
        for slots in super()._claims(go):
            if slots:
                is_long = (self.step, *slots) == self.job.long_slot
                self._due_s = 50 if is_long else SLOT_S * self.agent.home.slowness
                self.job.computed[self.step][self.agent].update(slots)
            yield slots

    def _resume(self):
        if self._body and next(self._body, None) is not None:
            duration_s, self._due_s = self._due_s, 0
            self._work(duration_s, self._resume)

    _due_s = 0


class SteadyAgent(ChurnAgent):
    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = SteadyWorker(self, local_rank)


class Pool(ShardedJob):
    """It has the default time-outs, and no machine comes back. `STEP` has just begun."""

    AGENT, start_s, long_slot, _reached_at = SteadyAgent, 30, None, 0

    def __init__(self, *, memory=0, copies=3, workers=1, coordinators=1, audit=0):
        self.computed = defaultdict(lambda: defaultdict(Counter))  # By step and agent.
        policy = Policy(MACHINES, 2, self_test=False, pool=True, audit=audit)
        sizes = {"workers": [workers] * MACHINES, "slots": MACHINES * SLOTS * workers}
        given = {"coordinators": coordinators, "copies": copies, "memory": memory}
        super().__init__(World(0), policy=policy, steps=100, **sizes, **given)
        self.start, self.history = replace(self.start, balance=True), self.referee.history
        self.reach(STEP)
        self.start_agents = lambda *_: None

    def reach(self, cursor):
        """Returns the time since it was last called."""
        assert self.world.run(300, lambda: self.history.cursor >= cursor), self.stuck()
        views = [*self.history.recent_views][1:]
        assert all(each.source is StateSource.LIVE for each in views)
        began, self._reached_at = self._reached_at, self.world.now
        return self.world.now - began

    def kill(self, *agents):
        """Their connections close, as those of real processes do."""
        for agent in agents:
            agent.die()
        for agent in self.agents():
            agent.after(0.001, agent.member.unreachable, agents[0].machine, "it was closed")


def time_to_drop(job, gone):
    began = job.world.now
    assert job.world.run(60, lambda: gone.machine not in job.history.view.machines)
    return job.world.now - began


@pytest.mark.parametrize("count", [1, 2])
def test_a_holder_whose_connections_close_is_dropped_after_two_heartbeats(count):
    job = Pool(memory=2 * GRADIENT)
    job.world.run(5)
    job.kill(*(gone := job.agents()[3 : 3 + count]))
    assert time_to_drop(job, gone[-1]) < 2.5
    job.reach(STEP + 1)


def test_a_holder_that_is_only_silent_gets_its_time_out():
    job = Pool(memory=2 * GRADIENT)
    job.world.run(5)
    freeze(job.agents()[3], 8)
    job.reach(STEP + 1)
    assert job.history.view.number == 1


def test_the_last_holder_of_a_piece_gets_its_time_out_though_a_link_has_failed():
    job = Pool(memory=2 * GRADIENT, copies=1)
    job.world.run(5)
    first, *others = job.agents()
    holder = next(each for each in others if each.member.context.pieces.held)
    freeze(holder, 8)
    first.member.unreachable(holder.machine, "it was reset")
    job.reach(STEP + 1)
    assert holder.machine in job.history.view.machines


def ends_step(job, *gone):
    """Returns how long the step took. No survivor has computed a slot twice."""
    survivors = set(job.agents()).difference(gone)
    took_s = job.reach(STEP + 1)
    computed = sum((job.computed[STEP][each] for each in survivors), Counter())
    assert computed == Counter(range(job.slots))
    job.reach(STEP + 3)
    return took_s


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("at_s", [1, 12, 19])
@pytest.mark.parametrize("place", [0, 3])
def test_a_killed_owner_costs_only_its_own_slots(place, at_s, workers):
    job = Pool(workers=workers)
    job.world.run(at_s)
    job.kill(gone := job.agents()[place])
    assert ends_step(job, gone) < STEP_S + 2 * SLOT_S + 3
    assert gone.machine not in job.history.view.machines


def test_the_survivors_work_on_through_a_silent_owners_time_out():
    job = Pool()
    job.world.run(5)
    freeze(gone := job.agents()[3], 1000)
    assert ends_step(job, gone) < STEP_S + 2 * SLOT_S + 1


@pytest.mark.parametrize("wakes_s", [11, 14, 24, 30])
def test_an_owner_that_wakes_too_late_enters_again(wakes_s):
    job = Pool()
    job.world.run(2)
    freeze(late := job.agents()[3], wakes_s)
    ends_step(job, late)
    job.reach(STEP + 6)
    assert late.member.context.pieces.step == STEP + 5 and late.member.context.pieces.held


def test_a_second_loss_in_a_sharded_step_moves_no_slot():
    job = Pool()
    first, second = job.agents()[3:5]
    for agent in first, second:
        job.world.run(8)
        job.kill(agent)
    assert ends_step(job, first, second) < STEP_S + 3 * SLOT_S + 1


def test_a_short_notice_costs_only_the_leavers_slots():
    job = Pool()
    job.world.run(10)
    give_notice(job, leaver := job.agents()[3], 5)
    assert ends_step(job, leaver) < STEP_S + 2 * SLOT_S + 1


def test_a_lost_worker_costs_only_its_own_slots():
    job = Pool()
    job.world.run(12)
    (agent := job.agents()[3]).local_workers[0].crash()
    assert ends_step(job, agent) < STEP_S + 2 * SLOT_S + 1


def test_a_new_leader_repeats_no_slot():
    job = Pool(coordinators=3)
    job.world.run(12)
    job.ledger.leaders()[0].die()
    assert ends_step(job) < STEP_S + 1


def test_a_machine_that_is_short_of_memory_keeps_nothing():
    job = Pool(memory=6 * GRADIENT)
    job.world.run(19)
    runs = [x.run for agent in job.agents() for x in agent.member.context.local_workers.all]
    assert not any(len(data) for run in runs for each, data in run.kept() if each.spec.piece)


def test_kept_sums_dodge_no_whole_audit():
    job = Pool(audit=1)
    job.world.run(12)
    job.kill(job.agents()[3])
    job.reach(STEP + 1)
    assert sum(job.history.recent_commits[-1].audited.passed) == job.slots


@pytest.mark.parametrize("memory", [0, 2 * GRADIENT])
def test_a_hung_worker_is_replaced_once_the_step_is_a_step_late(memory):
    job = Pool(memory=memory)
    job.world.run(5)
    (agent := job.agents()[3]).local_workers[0].pause(10_000)
    if memory:
        assert job.reach(STEP + 1) < 3.4 * STEP_S
    else:
        assert ends_step(job, agent) < 2.4 * STEP_S


def test_a_slot_that_is_long_on_any_machine_costs_one_worker():
    job = Pool()
    job.long_slot = STEP, 20
    job.reach(STEP + 1)
    assert sum("hung" in each.reason for each in job.history.recent_views) == 1


@pytest.mark.parametrize(("slot", "is_at_work"), [(20, True), (2, False)], ids=["work", "rank 0"])
def test_a_long_slot_costs_no_pass_of_rank_0_and_no_worker_that_works(slot, is_at_work):
    job = Pool()
    job.long_slot = STEP, slot
    for agent in job.agents():
        agent.is_at_work = lambda _: is_at_work
    job.reach(STEP + 1)
    assert job.history.view.number == 1


def test_a_worker_that_stalls_for_less_than_a_step_is_waited_for():
    job = Pool()
    job.world.run(5)
    job.agents()[3].local_workers[0].pause(0.9 * STEP_S)
    ends_step(job)
    assert job.history.view.number == 1


def test_a_run_whose_subtrees_were_freed_begins_again():
    def fail_a_link():
        job = Pool(memory=2 * GRADIENT)
        job.world.run(12)
        job.agents()[3].member.unreachable(job.agents()[4].machine, "it was reset")
        job.reach(STEP + 1)
        assert job.history.view.number == 2

    def stays_unspent(spend, run):
        spend(run)
        run.is_spent = False

    fail_a_link()
    with plant(WorkerRun.spend, stays_unspent), pytest.raises(AssertionError):
        fail_a_link()


def trials(job, step):
    """By piece, the machines that try its update in this step."""
    found = defaultdict(set)

    def note(_sender, worker, message):
        if isinstance(message, Update) and message.writing is Writing.NOWHERE:
            found[message.piece].add(job.world.processes[worker].agent)

    job.reach(step)
    job.world.on_send = note
    job.reach(step + 1)
    return found


def test_after_a_loss_only_a_pieces_owner_tries_its_update():
    job = Pool(memory=2 * GRADIENT)
    job.kill(job.agents()[3])
    assert {*map(len, trials(job, STEP).values())} == {1}


def test_a_new_holders_first_update_is_compared_before_the_commit():
    job = Pool(memory=2 * GRADIENT, copies=MACHINES)
    job.world.run(1)
    (agent := job.agents()[3]).local_workers[0].crash()
    assert job.world.run(10, lambda: job.history.view.behind)
    assert job.world.run(300, lambda: len(job.history.view.shards.placement.seats) == MACHINES)
    tried = trials(job, job.history.cursor).values()
    assert any(agent in each and len(each) > 1 for each in tried)


def test_a_holder_that_exits_before_a_voter_has_heard_of_the_change_costs_no_roll_call():
    job = Pool()
    _, agent, *leavers = job.agents()[:4]
    for number, leaver in enumerate(leavers, 1):  # The first view has no placement.
        give_notice(job, leaver, 2.2 * STEP_S)
        assert job.world.run(60, lambda number=number: job.history.view.number > number)
        assert job.history.view.committed and agent.member.context.view.number == number
        agent.member.unreachable(leaver.machine, "the other end closed the connection")
        job.reach(job.history.cursor + 1)
        assert job.history.view.number == number + 1


def test_a_machine_that_only_seemed_to_hang_is_replaced_once():
    job = Pool()
    job.homes["a3"].slowness = 20
    job.world.run(1500, lambda: job.history.cursor > STEP + 5)
    assert sum("hung" in each.reason for each in job.history.recent_views) == 1
