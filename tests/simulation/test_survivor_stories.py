"""A lone survivor waits while new workers replay its last steps, and is then compared with them."""

import pytest

from samestep.core.entries import StateSource
from samestep.core.errors import Exit
from samestep.protocol.member import recording

from .test_checkpoint_stories import drifting
from .test_pass_stories import finishes, leader_of
from .worker import Worker

LAYOUTS = pytest.mark.parametrize("workers", [(2,), (1, 1), (1, 2)], ids=str)


@pytest.fixture(autouse=True)
def large_state(monkeypatch):
    monkeypatch.setattr(recording, "_STATE_BYTES_A_STEP", 1)


def kill_all_but(job, survivor):
    """Returns once the job replays for it."""
    for agent in job.agents():
        for worker in set(agent.local_workers.values()) - {survivor}:
            worker.crash()
    assert job.world.run(10, lambda: job.referee.history.view.ahead)


def in_the_pass(job, step):
    worker = min(job.agents(), key=lambda each: each.machine.workers).local_workers[0]
    assert job.world.run(10, lambda: worker.step == step + 1)
    return worker


@LAYOUTS
def test_a_change_in_the_pass_in_which_the_others_die_stops_the_job(workers):
    job = drifting(workers)
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    worker = in_the_pass(job, 20)
    worker.state = worker.state + 1
    kill_all_but(job, worker)
    assert job.world.run(200, job.ended)
    assert job.referee.ending.code is Exit.NOT_REPRODUCIBLE
    assert "before step 21: the state's key 'weights' differs" in job.referee.ending.reason


@LAYOUTS
def test_the_survivor_lives_on_and_no_pass_is_lost(workers):
    job = drifting(workers)
    survivor, history = in_the_pass(job, 20), job.referee.history
    kill_all_but(job, survivor)
    view = history.view
    start = 2 if workers == (2,) else 20  # Two machines compare their states at every step.
    assert (view.source, view.start, view.ahead) == (StateSource.LIVE, start, 21)
    assert job.world.run(60, lambda: history.cursor == 30) and survivor.alive
    assert finishes(job) and history.view is view
    assert {(rank, 20) for rank in range(sum(workers))} <= job.referee.passes.ended


@pytest.mark.parametrize("victim", ["successor", "survivor", "leader"])
def test_a_second_fault_during_the_replay_hides_no_change(victim):
    job = drifting((2,))
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    survivor = in_the_pass(job, 20)
    survivor.state = survivor.state + 1
    kill_all_but(job, survivor)
    assert job.world.run(60, lambda: leader_of(job).leader.term.directive.step == 10)
    if victim == "leader":
        job.ledger.crash(*job.ledger.addresses)
        job.ledger.start()
    else:
        survivor.agent.local_workers[victim == "successor"].crash()
    assert job.world.run(200, job.ended)
    if victim == "survivor":  # Its change has died with it.
        assert job.referee.ending.code is Exit.FINISHED
    else:
        assert "before step 21: the state's key 'weights' differs" in job.referee.ending.reason


def test_a_long_pass_that_only_the_new_worker_runs_is_not_late(monkeypatch):
    job = drifting((2,), deadline_s=1.0)
    kill_all_but(job, in_the_pass(job, 20))
    begin, history = Worker._begin_pass, job.referee.history
    view, long_s = history.view, 10 * job.policy.deadline_s

    def begin_late(worker, fresh):
        worker._work(long_s * (worker.step == 10), begin, worker, fresh)

    monkeypatch.setattr(Worker, "_begin_pass", begin_late)
    assert finishes(job) and history.view is view


def test_a_long_last_pass_that_only_the_new_worker_runs_is_ended_or_reported(monkeypatch):
    job = drifting((2,), deadline_s=1.0)
    kill_all_but(job, in_the_pass(job, 20))
    begin, history = Worker._begin_pass, job.referee.history

    def begin_late(worker, fresh):
        worker._work(10 * job.policy.deadline_s * (worker.step == 21), begin, worker, fresh)

    monkeypatch.setattr(Worker, "_begin_pass", begin_late)
    assert finishes(job)
    assert (1, 20) in job.referee.passes.ended or history.view.cut_short == (1,)


@pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
def test_a_pass_that_kills_every_new_worker_is_given_up_and_reported(monkeypatch, workers):
    monkeypatch.setattr(recording, "_MOST_BYTES", 1)
    job, end = drifting(workers), Worker._end_pass

    def end_or_die(worker, fresh):
        worker.crash() if (worker.step, worker._rank) == (26, 1) else end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", end_or_die)
    assert finishes(job)
    views = [*job.referee.history.recent_views][1:]
    assert [(x.start, x.cut_short) for x in views] == [(25, ()), (26, (1,))]


@pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
def test_a_pass_that_always_hangs_on_one_rank_is_given_up_and_reported(monkeypatch, workers):
    job, end = drifting(workers, deadline_s=1.0), Worker._end_pass

    def end_or_hang(worker, fresh):
        hangs = (worker.step, worker._rank) == (26, 1)
        worker._work(1e6, end, worker, fresh) if hangs else end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", end_or_hang)
    assert job.world.run(25, lambda: job.referee.history.cursor == 27)
    assert job.referee.history.view.cut_short == (1,)


def test_a_recording_ends_once_its_contributions_are_large(monkeypatch):
    monkeypatch.setattr(recording, "_MOST_BYTES", 1)
    assert all(each.state for each in drifting((2,)).referee.history.recent_commits)
