"""A fault that stays on one machine costs that machine, and not the job."""

from collections import defaultdict

import pytest

from samestep.core.entries import Policy
from samestep.core.errors import TURNED_AWAY

from .job import Job
from .keepers import CollectingJob
from .test_long_pass_stories import slow_passes
from .test_notice_stories import add, comes_to
from .test_wait_stories import drop_joins
from .worker import Worker
from .world import Violation, World


class Unattended(Job):
    """Nothing starts a machine again that was turned away."""

    def __init__(self, workers, **options):
        self.turned_away = {}
        policy = Policy(deadline_s=1, machine_timeout_s=1, self_test=False, **options)
        sizes = {"workers": workers, "steps": 10_000, "slots": 8}
        super().__init__(World(0), coordinators=1, policy=policy, compute_s=0.05, **sizes)
        comes_to(self, 6)

    def left(self, agent, exit_order):
        if exit_order.reason.startswith(TURNED_AWAY):
            self.turned_away[agent] = exit_order.reason
        else:
            super().left(agent, exit_order)


def at_each_step(monkeypatch, fault):
    begin = Worker._begin

    def faulty(worker, go):
        begin(worker, go)
        fault(worker)

    monkeypatch.setattr(Worker, "_begin", faulty)


def hang_steps(monkeypatch, agent):
    at_each_step(monkeypatch, lambda worker: worker.agent is agent and worker.pause(10**6))


def has_place(job, agent):
    return job.world.run(30, lambda: agent.machine in job.referee.history.view.machines)


@pytest.mark.parametrize("is_new", [True, False])
def test_a_pool_turns_away_a_machine_on_which_every_step_hangs(monkeypatch, is_new):
    job = Unattended([1] * (3 - is_new), machines=4, min_machines=2, pool=True)
    odd = add(job, 1)[0] if is_new else job.agents()[0]
    hang_steps(monkeypatch, odd)
    assert has_place(job, odd)
    comes_to(job, job.referee.history.cursor + 20)
    assert [*job.turned_away] == [odd] and "hang" in job.turned_away[odd]


def test_a_job_does_not_keep_growing_back_to_a_machine_that_hangs(monkeypatch):
    job = Unattended([1] * 3, machines=3, min_machines=2)
    hang_steps(monkeypatch, odd := job.agents()[0])
    job.world.run(120)
    view, cursor = job.referee.history.view, job.referee.history.cursor
    job.world.run(60)
    assert job.referee.history.view == view and odd.machine not in view.machines
    assert job.referee.history.cursor > cursor and not job.turned_away


def test_no_machine_is_turned_away_for_a_hang_that_ends_as_it_is_left_out(monkeypatch):
    job = Unattended([1] * 3, machines=3, min_machines=2, pool=True)
    with monkeypatch.context() as outage:  # As of a file that only its slot reads.
        hang_steps(outage, reader := job.agents()[0])
        assert job.world.run(120, lambda: reader.machine not in job.referee.history.view.machines)
    comes_to(job, job.referee.history.cursor + 20)
    assert not job.turned_away and has_place(job, reader)


@pytest.mark.parametrize("hang", [drop_joins, hang_steps])
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize(
    "size", [{"machines": 4, "min_machines": 2, "pool": True}, {"machines": 2}]
)
def test_a_hung_heir_yields_to_a_machine_that_comes_later(monkeypatch, size, workers, hang):
    job = Unattended([workers, 1], **size)
    [odd] = add(job, 1)
    hang(monkeypatch, odd)
    job.agents()[1].die()
    assert has_place(job, odd)
    add(job, 1)
    comes_to(job, job.referee.history.cursor + 20)
    assert job.turned_away.keys() <= {odd}


def test_no_machine_is_turned_away_for_a_step_that_is_long_on_any(monkeypatch):
    job = Unattended([2] * 3, machines=3, min_machines=2, pool=True)
    at_each_step(monkeypatch, lambda x: (x.step, x.go.assignment.rank) == (8, 1) and x.pause(20))
    comes_to(job, 30)
    assert not job.turned_away and len(job.referee.history.view.machines) == 3


@pytest.mark.parametrize("size", [{"machines": 3}, {"machines": 4, "min_machines": 2}])
def test_a_job_that_can_do_without_it_turns_away_a_machine_that_lacks_memory(monkeypatch, size):
    job = Unattended([1] * 4, **size)
    odd = next(each for each in job.agents() if each.member.context.place == 1)
    at_each_step(monkeypatch, lambda x: x.agent is odd and x.step >= 8 and x.crash())
    comes_to(job, 20)
    assert [*job.turned_away] == [odd] and "memory" in job.turned_away[odd]


def test_a_step_that_lacks_memory_on_the_spare_too_fails_the_job(monkeypatch):
    job = Unattended([1] * 5, machines=3)
    at_each_step(monkeypatch, lambda x: (x.step, x.go.assignment.rank) == (8, 1) and x.crash())
    with pytest.raises(Violation, match="the job failed: rank 1 was killed at step 8"):
        job.world.run(300)
    assert len(job.turned_away) == 1


def hang_after_a_step(monkeypatch, is_struck):
    begun = defaultdict(set)

    def fault(worker):
        begun[worker] |= {worker.step} if is_struck(worker) else set()
        if len(begun[worker]) > 2:
            worker.pause(10**6)

    at_each_step(monkeypatch, fault)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_pool_rests_a_machine_whose_new_workers_soon_hang_again(monkeypatch, workers):
    job = Unattended([workers] * 3, machines=3, min_machines=2, pool=True)
    odd, history = job.agents()[1], job.referee.history
    with monkeypatch.context() as fault:
        hang_after_a_step(fault, lambda worker: worker.agent is odd)
        assert job.world.run(40, lambda: history.cursor > 80)
    assert job.world.run(120, lambda: odd.machine in history.view.machines)
    comes_to(job, history.cursor + 5)
    assert not job.turned_away


def test_a_rank_that_hangs_on_any_machine_costs_a_pool_only_one(monkeypatch):
    job = Unattended([1] * 5, machines=5, min_machines=2, pool=True)
    history = job.referee.history
    hang_after_a_step(monkeypatch, lambda worker: worker.go.assignment.rank == 1)
    job.world.run(60)
    assert job.world.run(30, lambda: len(history.view.machines) >= 4)
    assert not job.turned_away


def test_a_pool_goes_on_without_an_older_machine_once_its_idle_worker_is_replaced(monkeypatch):
    job = Unattended([1] * 3, machines=3, min_machines=2, pool=True)
    hang_steps(monkeypatch, job.agents()[1])
    assert job.world.run(5, lambda: job.referee.history.cursor > 7)


def test_a_newcomer_still_gets_the_time_for_a_first_step_that_is_idle_for_long(monkeypatch):
    job = Unattended([1] * 2, machines=3, min_machines=2, pool=True)
    [new], warm = add(job, 1), set()

    def warm_up(worker):
        if worker.agent is new and worker not in warm:
            warm.add(worker)
            worker.pause(6)

    at_each_step(monkeypatch, warm_up)
    assert has_place(job, new)
    comes_to(job, job.referee.history.cursor + 20)
    assert not job.turned_away and new.machine in job.referee.history.view.machines


def fail_passes(monkeypatch, is_struck):
    end = Worker._end_pass

    def faulty(worker, fresh):
        worker.fails_in_pass |= worker.step == 9 and is_struck(worker)
        end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", faulty)


def first_machine(job):
    return next(each for each in job.agents() if each.member.context.place == 0)


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("least", [2, 3])
def test_a_pass_that_fails_on_one_machine_of_a_pool_runs_on_another(monkeypatch, workers, least):
    job = Unattended([workers] * (least + 1), machines=3, min_machines=least, pool=True)
    odd = first_machine(job)
    fail_passes(monkeypatch, lambda worker: worker.agent is odd and worker._rank == 0)
    comes_to(job, 20)
    assert [*job.turned_away] == [odd] and (0, 8) in job.referee.passes.ended


@pytest.mark.parametrize(
    ("machines", "ranks", "lost"),
    [(5, [0], 1), (5, range(5), 0), (2, [0], 0)],
    ids=["a second machine repeats it", "all fail", "none can be spared"],
)
def test_a_pass_that_fails_on_any_machine_fails_a_pool(monkeypatch, machines, ranks, lost):
    job = Unattended([1] * machines, machines=5, min_machines=2, pool=True)
    fail_passes(monkeypatch, lambda worker: worker._rank in ranks)
    with pytest.raises(Violation, match=r"the job failed: rank . exited with code 1 .* step 8"):
        job.world.run(300)
    assert len(job.turned_away) == lost and job.referee.history.cursor == 9


def test_a_new_leader_knows_that_one_machine_has_failed_in_this_step(monkeypatch):
    job = Unattended([1] * 5, machines=5, min_machines=2, pool=True)
    fail_passes(monkeypatch, lambda worker: worker._rank == 0)
    assert job.world.run(60, lambda: job.turned_away)
    job.ledger.crash("c0")
    job.ledger.start("c0")
    with pytest.raises(Violation, match="the job failed"):
        job.world.run(300)
    assert len(job.turned_away) == 1


@pytest.mark.parametrize("workers", [1, 2])
def test_a_pool_moves_rank_0_from_a_machine_on_which_its_passes_hang(monkeypatch, workers):
    job = Unattended([workers] * 4, machines=3, min_machines=3, pool=True)
    odd = first_machine(job)
    slow_passes(monkeypatch, lambda x: 10**6 * (x.agent is odd and x._rank == 0))
    assert job.world.run(40, lambda: job.referee.history.cursor > 100)


def test_one_long_pass_of_rank_0_costs_a_pool_no_machine(monkeypatch):
    job = Unattended([1] * 4, machines=3, min_machines=3, pool=True)
    machines = job.referee.history.view.machines
    slow_passes(monkeypatch, lambda x: 10 * (x.step % 100 == 9 and x._rank == 0))
    comes_to(job, 350)
    assert {each.machines for each in job.referee.history.recent_views} == {machines}


class Collecting(Unattended, CollectingJob):
    pass


def test_a_long_pass_moves_only_once_however_often_it_is_replayed(monkeypatch):
    job = Collecting([1] * 4, machines=3, min_machines=3, pool=True)
    history, firsts = job.referee.history, []
    slow_passes(monkeypatch, lambda x: 14 * (x.step == 9 and x._rank == 0))
    for _ in range(3):
        comes_to(job, history.cursor + 30)
        firsts.append(first_machine(job))
        first_machine(job).local_workers[0].crash()
    assert len({*firsts}) == 1 and not job.turned_away
