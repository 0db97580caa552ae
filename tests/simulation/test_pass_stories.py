"""Every pass runs to its end, or runs again, or is reported as lost."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, Heartbeat
from samestep.protocol.member.worker import Phase

from .job import Job
from .test_follower_stories import balancing_job, invited
from .world import World


def job_at(step, *, workers=(1, 1), coordinators=1, balance=False, stateless=False, **options):
    job = Job(
        World(0),
        coordinators=coordinators,
        workers=workers,
        policy=Policy(len(workers), **{"self_test": False} | options),
        steps=60,
        slots=4,
        compute_s=0.05,
        stateless=stateless,
    )
    job.start = replace(job.start, balance=balance)
    for agent in job.agents():  # Their workers have the `start` from before.
        agent.die()
    job.start_agents()
    assert job.world.run(60, lambda: job.referee.history.cursor == step)
    return job


def leader_of(job):
    return next(each for each in job.ledger.running() if each.leader)


def agent_at(job, place):
    return next(each for each in job.agents() if each.member.context.place == place)


def known(agent):
    return agent.member.context.local_workers.all[0]


def finishes(job):
    return job.world.run(200, job.ended) and job.referee.ending.code is Exit.FINISHED


def held_in_the_last_pass_before_a_shrink(seconds, **options):
    job = job_at(5, workers=(1, 1, 1), **options)
    leaver = agent_at(job, 2)
    leader_of(job).leader.request_resize(2)
    assert job.world.run(10, lambda: leaver.member.context.directive.action is Action.WAIT)
    assert known(leaver).phase is Phase.IN_PASS
    leaver.local_workers[0].pause(seconds)
    return job, leaver.local_workers[0], known(leaver).step - 1


def test_a_shrink_waits_for_the_passes_of_those_that_leave():
    job, _, step = held_in_the_last_pass_before_a_shrink(30)
    assert job.world.run(60, lambda: job.referee.history.view.dismissed)
    assert (2, step) in job.referee.passes.ended and not job.referee.history.view.cut_short
    assert finishes(job)


def test_a_shrink_reports_a_pass_that_hangs():
    job, _, _ = held_in_the_last_pass_before_a_shrink(1000, deadline_s=2)
    assert not job.world.run(5.9, lambda: job.referee.history.view.dismissed)
    assert job.world.run(1, lambda: job.referee.history.view.dismissed)
    assert job.referee.history.view.cut_short == (2,)
    assert finishes(job)


def test_a_pass_that_fails_on_a_machine_that_a_shrink_sends_away_runs_again():
    job, worker, step = held_in_the_last_pass_before_a_shrink(1)
    worker.fails_in_pass = True
    assert finishes(job)
    assert (2, step) in job.referee.passes.ended
    assert len(job.referee.history.view.machines) == 2


@pytest.mark.parametrize("fate", ["is long", "fails", "hangs"])
def test_the_last_pass_before_a_shrink_to_one_worker_is_ended_on_both(fate):
    job = job_at(5, deadline_s=2)
    leaver, history = agent_at(job, 1), job.referee.history
    leader_of(job).leader.request_resize(1)
    assert job.world.run(10, lambda: leaver.member.context.directive.action is Action.CLOSE)
    assert known(leaver).phase is Phase.IN_PASS
    step = history.cursor - 1
    leaver.local_workers[0].pause(1000 if fate == "hangs" else 1.5)
    leaver.local_workers[0].fails_in_pass = fate == "fails"
    assert finishes(job) and history.view.world_size == 1 and (1, step) in job.referee.passes.ended


@pytest.mark.slow
def test_a_pass_that_fails_on_a_machine_that_is_swapped_out_runs_again():
    job = balancing_job(0, steps=200, spares=1, balance=False)
    world, history, slow = job.world, job.referee.history, job.agents()[1]
    slow.home.slowness = 3
    assert world.run(
        200, lambda: slow.member.context.directive.action is Action.WAIT and invited(job)
    )
    view, lost = history.view.number, (known(slow).rank, history.cursor - 1)
    slow.local_workers[0].fails_in_pass = True
    assert world.run(10, lambda: history.view.number > view)
    assert history.view.source is not StateSource.LIVE
    assert world.run(10, lambda: lost in job.referee.passes.ended)


@pytest.mark.parametrize("fault", ["its pass fails", "every worker dies"])
def test_a_job_without_a_state_goes_back_to_the_passes_that_a_follower_owes(fault):
    job = job_at(10, balance=True, stateless=True)
    late = agent_at(job, 1)
    assert job.world.run(5, lambda: known(late).phase is Phase.IN_PASS)
    step = known(late).step - 1
    late.local_workers[0].pause(3)
    assert job.world.run(2.9, lambda: job.referee.history.cursor == step + 8)
    if fault == "its pass fails":
        late.local_workers[0].fails_in_pass = True
    else:
        for agent in job.agents():
            agent.die()
        job.start_agents()
    assert finishes(job)
    assert {(1, each) for each in range(step, step + 8)} <= job.referee.passes.ended


def test_no_checkpoint_passes_a_newcomer_whose_heartbeats_are_lost():
    job = job_at(10, balance=True, checkpoint_every_s=0.01)
    world, history, old = job.world, job.referee.history, agent_at(job, 1)
    old.die()
    job.start_agents()
    new = world.processes[old.address]
    assert world.run(20, lambda: new.local_workers)
    new.local_workers[0].pause(2)
    assert world.run(20, lambda: new.member.context.directive.admit and new.member.context.follows)
    world.run(1.5)
    send = new.to_leader
    new.to_leader = lambda message: isinstance(message, Heartbeat) or send(message)
    assert world.run(5, lambda: known(new).phase is Phase.JOINING)
    assert not world.run(0.5, lambda: known(new).step)  # The leader takes it to have no state.
    # A step that saves would end the view, of which only a heartbeat's reply could tell it.
    assert world.run(5, lambda: not leader_of(job).leader.term.directive.save)
    send(new.member.heartbeats.build())
    assert world.run(5, lambda: known(new).phase is Phase.IN_PASS)
    owed = known(new).step - 1
    new.local_workers[0].pause(100)
    world.run(2)
    assert history.cursor > owed + 3
    assert max(history.checkpoints) <= owed >= history.checks.step


def test_a_follower_in_a_replay_knows_which_passes_have_run_before():
    job = job_at(12, balance=True, coordinators=3)
    world, history = job.world, job.referee.history
    job.habits.names_at = 7  # A pass that took itself for new would ask for a checkpoint.
    for agent in job.agents():
        agent.die()
    job.start_agents()
    assert world.run(20, lambda: all(each.member.context.step == 6 for each in job.agents()))
    late, ahead = agent_at(job, 1), agent_at(job, 0)
    assert world.run(5, lambda: late.member.context.attempt and late.member.context.attempt.vote)
    leader, hear = leader_of(job), late.member.from_leader
    late.member.from_leader = lambda _message: None
    assert world.run(5, lambda: ahead.member.context.step == 7)
    leader.die()
    world.run(0.1)
    late.member.from_leader = hear
    assert world.run(20, lambda: history.view.behind == (late.machine.id,))
    assert world.run(20, lambda: history.cursor == 13 or job.ended()) and not job.ended()


@pytest.mark.parametrize(("workers", "start", "lost"), [((1, 1, 1), 6, (1,)), ((1, 1), 0, ())])
def test_a_pass_lost_between_the_vote_and_the_commit_is_reported_or_run(workers, start, lost):
    job = job_at(5, workers=workers)
    agent, history = agent_at(job, 1), job.referee.history
    leader = leader_of(job).leader
    assert job.world.run(5, lambda: leader.term.directive.step == 5 and leader._appended_at)
    agent.exited(agent.local_workers[0], "was killed")
    assert job.world.run(20, lambda: history.view.number > 1)
    assert (history.view.start, history.view.cut_short) == (start, lost)


@pytest.mark.parametrize("size", [2, 3])
def test_a_resize_waits_for_a_worker_that_follows_alone(size):
    job = job_at(10, workers=(size, size), balance=True)
    world, history, leader = job.world, job.referee.history, leader_of(job).leader
    leader.request_resize(1)
    assert world.run(10, lambda: len(history.view.machines) == 1)
    world.run(1)
    agent = agent_at(job, 0)
    agent.local_workers[1].crash()
    workers = agent.member.context.local_workers
    assert world.run(10, lambda: workers.all[1].backlog)
    alone, first = agent.local_workers[1], workers.all[1].step
    alone.pause(3)
    leader.request_resize(2)
    assert world.run(20, lambda: len(history.view.machines) == 2)
    # Beside a lone survivor it is only a copy, so a new worker must then replay.
    assert alone.alive == (size > 2) and not history.view.cut_short
    assert finishes(job)
    assert {(1, each) for each in range(first, 60)} <= job.referee.passes.ended


@pytest.mark.parametrize("balance", [False, True])
def test_a_shrink_keeps_a_machine_that_has_the_state(balance):
    job = job_at(10, workers=(3, 3), balance=balance)  # Its first worker restarts as rank 0.
    world, history, first = job.world, job.referee.history, agent_at(job, 0)
    first.die()
    first.home.files.clear()
    leader_of(job).leader.request_resize(1)
    job.start_agents()
    new = world.processes[first.address]
    assert world.run(20, lambda: new.local_workers)
    new.local_workers[0].pause(2)
    assert world.run(60, lambda: len(history.view.machines) == 1)
    assert history.view.source is StateSource.LIVE and history.view.start >= 10
    assert finishes(job)


@pytest.mark.parametrize("breaks_at", [None, 20])
def test_the_code_after_the_loop_runs_again_if_the_job_shrinks_during_it(breaks_at):
    job = job_at(10, balance=True, machine_timeout_s=1.0)
    job.habits.breaks_at, lost = breaks_at, agent_at(job, 1)
    assert job.world.run(60, lambda: all(known(each).finished for each in job.agents()))
    first = known(agent_at(job, 0))
    lost.die()
    assert job.world.run(60, lambda: len(job.referee.history.view.machines) == 1)
    last = agent_at(job, 0)
    assert finishes(job)
    assert known(last) is not first and known(last).run.assignment.world_size == 1
