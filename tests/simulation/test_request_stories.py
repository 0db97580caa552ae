"""An agent that comes, goes or wakes is no request to stop, resume or resize the job."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.core.errors import NOTICE_S, Exit
from samestep.core.messages.agents import Action
from samestep.protocol.leader.recovery.change import Change

from .job import Job
from .world import World


def job_at_step_three(machines, *, agents, slots=None, coordinators=1, **options):
    policy = Policy(machines, machine_timeout_s=1.0, self_test=False, **options)
    job = Job(
        World(0),
        coordinators=coordinators,
        workers=[1] * agents,
        policy=policy,
        steps=200,
        slots=slots,
        compute_s=0.1,
        stateless=True,  # A state would overflow.
    )
    assert job.world.run(10, lambda: job.referee.history.cursor == 3)
    return job


def leader_of(job):
    return next(each for each in job.ledger.running() if each.leader)


def members(job):
    return [each for each in job.agents() if each.machine in job.referee.history.view.machines]


def goes_on(job):
    history, goal = job.referee.history, job.referee.history.cursor + 3
    return job.world.run(20, lambda: history.cursor >= goal)


def test_a_request_to_grow_that_waits_does_not_hold_up_a_recovery():
    job = job_at_step_three(1, agents=1)
    leader_of(job).leader.request_resize(2)
    assert goes_on(job)
    job.agents()[0].die()
    job.start_agents()
    assert goes_on(job)


def test_with_fixed_slots_a_restart_does_not_wait_for_the_machines_that_a_resize_added():
    job = job_at_step_three(1, agents=2, slots=4)
    history = job.referee.history
    leader_of(job).leader.request_resize(2)
    assert job.world.run(10, lambda: len(history.view.machines) == 2) and goes_on(job)
    for agent in job.agents():
        agent.die()
    job.start_agents("a0")
    assert goes_on(job)
    job.start_agents()
    assert job.world.run(10, lambda: len(history.view.machines) == 2)


def test_a_resize_does_not_outlive_a_run_with_another_size():
    job = job_at_step_three(2, agents=3)
    history = job.referee.history
    job.referee.reported = history.apply  # It does not expect the options to change without a halt.
    job.referee.entered = job.referee.applied = lambda *_: None
    leader_of(job).leader.request_resize(1)
    assert job.world.run(10, lambda: len(history.view.machines) == 1)
    for machines in 3, 2:
        for agent in job.agents():
            agent.die()
        job.policy = replace(job.policy, machines=machines)
        job.start_agents()
        assert goes_on(job) and len(history.view.machines) == machines


def test_an_agent_that_was_replaced_before_its_signal_was_heard_just_leaves():
    job = job_at_step_three(2, agents=3)
    job.start_agents = lambda *_: None
    hung = members(job)[1]
    hung.pause(5)
    hung.after(0.01, hung.member.take_notice, NOTICE_S)
    assert job.world.run(7, lambda: not hung.alive)
    assert job.referee.history.last_halt is None and goes_on(job)


@pytest.mark.parametrize("calls_roll", [False, True])
def test_a_resize_does_not_dismiss_machines_that_are_silent_and_still_wanted(
    calls_roll, monkeypatch
):
    if calls_roll:
        monkeypatch.setattr(Change, "_is_calm", False)
    job = job_at_step_three(4, agents=4, min_machines=2)
    job.start_agents = lambda *_: None
    history, leader = job.referee.history, leader_of(job).leader
    leader.request_resize(3)
    assert job.world.run(10, lambda: leader.term.directive.action is Action.WAIT)
    for agent in members(job)[1:3]:
        agent.pause(3)
    assert job.world.run(3, lambda: len(history.view.machines) == (2 if calls_roll else 3))
    assert job.world.run(20, lambda: len(history.view.machines) == 3)
    assert goes_on(job) and len(history.view.machines) == 3


def test_a_job_that_has_shrunk_under_balance_recovers_at_that_size():
    job = job_at_step_three(2, agents=2, slots=4)
    job.start = replace(job.start, balance=True)
    for agent in job.agents():
        agent.die()
    job.start_agents()
    assert goes_on(job)
    job.agents()[1].die()
    assert job.world.run(10, lambda: len(job.referee.history.view.machines) == 1) and goes_on(job)
    job.agents()[0].die()
    job.start_agents("a0")
    assert goes_on(job)


@pytest.mark.parametrize("by_hand", [False, True])
@pytest.mark.parametrize("clock_s", [-1000, 0, 1000])
def test_a_spare_that_no_leader_had_heard_does_not_resume_a_stopped_job(clock_s, by_hand):
    job = job_at_step_three(1, agents=1, coordinators=3)
    job.by_hand = by_hand
    world, history, start_agents = job.world, job.referee.history, job.start_agents
    job.referee.excused.add(Exit.STOPPED)
    job.homes["late"] = type(job.homes["a0"])("late", 1)
    start_agents("late")
    job.start_agents = lambda *_: None
    late = world.processes["late"]
    late.pause(10)
    leader_of(job).leader.request_stop()
    assert world.run(5, lambda: history.halt)
    world.run(1)
    leader_of(job).die()
    assert world.run(3, lambda: any(each.leader for each in job.ledger.running()))
    leader_of(job).leader.term.port._skew_s = clock_s
    assert world.run(15, lambda: not late.alive)
    assert history.halt and history.view.number == 1
    job.run += 1  # As `samestep resume` or a launcher asks.
    assert world.run(5, lambda: history.runs.is_open)
    start_agents("late")
    assert goes_on(job)
