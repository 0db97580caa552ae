"""Passes that are long on every machine, or slow on one."""

from .test_follower_stories import balancing_job
from .test_pass_stories import agent_at, job_at, leader_of
from .worker import Worker


def slow_passes(monkeypatch, seconds_for):
    work = Worker._work

    def slowly(worker, duration_s, then, *arguments):
        extra_s = seconds_for(worker) if then == worker._end_pass else 0
        work(worker, duration_s + extra_s, then, *arguments)

    monkeypatch.setattr(Worker, "_work", slowly)


def test_a_newcomers_wait_for_the_state_is_no_fault_of_ranks_that_are_all_in_a_pass(monkeypatch):
    job = job_at(3, deadline_s=1)
    world, history = job.world, job.referee.history
    slow_passes(monkeypatch, lambda _worker: 10)
    job.homes["new"] = type(job.homes["a0"])("new", 1)
    job.start_agents()
    leader_of(job).leader.request_resize(3)
    assert world.run(60, lambda: len(history.view.machines) == 3)
    view, step = history.view, history.cursor
    assert world.run(60, lambda: history.cursor > step + 1)
    assert history.view == view and not world.events["eviction"]


def test_a_follower_that_can_never_catch_up_is_awaited_and_then_swapped(monkeypatch):
    job = balancing_job(0, steps=2000, spares=1)
    world, history, slow = job.world, job.referee.history, job.agents()[1]
    slow.home.slowness = 10
    slow_passes(monkeypatch, lambda worker: 2 * (worker.agent is slow))
    assert world.run(20, lambda: slow.member.context.directive.following == (slow.machine.id,))
    assert world.run(400, lambda: slow.machine not in history.view.machines)
    assert "stayed slow" in history.view.reason and not history.view.cut_short


def test_a_resize_is_put_off_for_a_follower_no_longer_than_a_deadline(monkeypatch):
    job = job_at(6, workers=(1, 1, 1), balance=True, deadline_s=4, machine_timeout_s=60)
    world, history, slow = job.world, job.referee.history, agent_at(job, 2)
    slow_passes(monkeypatch, lambda worker: 1 * (worker.agent is slow))
    assert world.run(20, lambda: slow.member.context.directive.following == (slow.machine.id,))
    leader_of(job).leader.request_resize(2)
    assert world.run(200, lambda: len(history.view.machines) == 2 or job.ended())
    assert history.view.dismissed == (slow.machine.id,) and not history.view.cut_short
