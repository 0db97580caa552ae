"""Faults whose outcome is sound either way, so that only a story can ask for the better one."""

from functools import partial
from itertools import product

import pytest

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit
from samestep.core.messages.following import Fetch
from samestep.protocol import layout
from samestep.protocol.member import state_transfer
from samestep.protocol.member.blocks import assembly

from .forks import inherit, unbroken
from .job import Job, route_with_a_shared_folder
from .planted import FOLLOWER_BUGS, JOB_BUGS, plant
from .world import Violation, World

TIMEOUT_S = 1.0


def job_at_step_three(*, machines, spares, unseeded=True):
    policy = Policy(machines, deadline_s=0.6, machine_timeout_s=TIMEOUT_S, self_test=False)
    workers = [1] * (machines + spares)
    job = Job(
        World(0),
        coordinators=1,
        workers=workers,
        policy=policy,
        steps=20,
        slots=None,
        compute_s=0.1,
    )
    job.unseeded = unseeded
    assert job.world.run(10, lambda: job.referee.history.cursor == 3)
    return job


def waiting_for(job):
    return [each.leader.waiting_for for each in job.ledger.running() if each.leader]


@pytest.mark.parametrize("returns", [True, False])
def test_a_spare_waits_one_time_out_for_the_machine_with_the_checkpoint(returns):
    job = job_at_step_three(machines=1, spares=1)
    world, history = job.world, job.referee.history
    keeper = history.view.machines[0].address
    world.processes[keeper].die()
    assert world.run(5, lambda: waiting_for(job) == ["a machine that holds a checkpoint"])
    assert not world.run(0.9 * TIMEOUT_S, lambda: history.view.number > 1)
    if returns:
        job.start_agents(keeper)
    assert world.run(20, job.ended)
    assert history.view.source is (StateSource.CHECKPOINT if returns else StateSource.FRESH)
    assert job.referee.ending.code is (Exit.FINISHED if returns else Exit.NOT_REPRODUCIBLE)


def test_the_wait_is_made_even_if_every_machine_that_saved_is_back_with_an_empty_disk():
    job = job_at_step_three(machines=2, spares=0)
    world, history = job.world, job.referee.history
    for agent in job.agents():
        agent.die()
        agent.home.files.clear()
    job.start_agents()
    assert world.run(5, lambda: history.view.number > 1 or "a machine" in waiting_for(job)[0])
    assert history.view.number == 1
    assert world.run(60, lambda: history.view.number > 1)
    assert history.view.source is StateSource.FRESH


def test_that_wait_starts_anew_if_the_spare_is_lost_too():
    job = job_at_step_three(machines=1, spares=1)
    world = job.world
    keeper, spare = sorted(job.agents(), key=lambda agent: agent.member.context.place is None)
    keeper.die()
    assert world.run(5, lambda: waiting_for(job) == ["a machine that holds a checkpoint"])
    world.run(0.1)
    next(iter(job.ledger.running())).leader.term.roster.forget(spare.machine.id)
    spare.die()
    world.run(10)
    job.start_agents(spare.address)
    world.run(0.5 * TIMEOUT_S)
    job.start_agents(keeper.address)
    assert world.run(20, job.ended)
    assert job.referee.ending.code is Exit.FINISHED


def test_a_silent_machine_is_replaced_in_one_round_trip_from_its_time_out():
    job = job_at_step_three(machines=2, spares=1)
    world, leader = job.world, next(iter(job.ledger.running())).leader
    victim = next(agent for agent in job.agents() if agent.member.context.place == 1)
    victim.pause(20)
    assert world.run(5, lambda: victim.machine.id not in leader.term.roster.heartbeats)
    leader.tick = lambda: None  # The survivor's answer must be enough.
    assert world.run(1, lambda: job.referee.history.view.number == 2)


def test_a_restarted_agent_ends_the_wait_for_its_predecessor_at_once():
    job = job_at_step_three(machines=2, spares=0)
    world, leader = job.world, next(iter(job.ledger.running())).leader
    victim, survivor = job.agents()
    victim.die()
    survivor.member.unreachable(victim.machine, "refused")
    assert world.run(1, lambda: leader.waiting_for == f"an answer from {victim.address}")
    leader.tick = lambda: None
    job.start_agents(victim.address)
    assert world.run(1, lambda: job.referee.history.view.number == 2)


def test_the_leader_knows_when_the_next_time_out_ends():
    job = job_at_step_three(machines=1, spares=0)
    world, roster = job.world, next(iter(job.ledger.running())).leader.term.roster
    world.run(TIMEOUT_S)  # A new leader gives every machine one time-out, which ends first.
    next(iter(job.agents())).die()
    world.run(0.5 * TIMEOUT_S)
    due = roster.next_expiry
    roster.expire(due - 1e-6)
    assert roster.heartbeats
    roster.expire(due + 1e-6)
    assert not roster.heartbeats


def test_a_spare_that_slept_through_the_end_does_not_resume_the_job():
    job = job_at_step_three(machines=1, spares=1)
    (spare,) = (agent for agent in job.agents() if agent.member.context.place is None)
    spare.pause(20)
    assert job.world.run(19, job.ended)
    job.world.run(30)
    assert not spare.alive
    assert job.referee.history.view.number == 1


def test_a_checkpoint_read_that_hangs_gives_way_to_another_copy():
    job = job_at_step_three(machines=2, spares=0)
    for agent in job.agents():
        agent.die()
    job.homes["a1"].reads_hang = True
    job.start_agents()
    assert job.world.run(20, job.ended)
    assert job.referee.ending.code is Exit.FINISHED
    assert job.referee.history.view.reason == "the disk of a1 is slow to read a checkpoint"


def test_a_share_whose_read_hangs_goes_to_another_reader(monkeypatch):
    monkeypatch.setattr(state_transfer, "route", route_with_a_shared_folder)
    monkeypatch.setattr(assembly, "PART_BYTES", 256)
    test_a_checkpoint_read_that_hangs_gives_way_to_another_copy()


def restart_a_worker_that_forgets():
    job = job_at_step_three(machines=3, spares=0)
    job.habits.forgets = "compute"
    job.agents()[1].local_workers[0].crash()
    assert job.world.run(20, job.ended)
    assert (job.referee.ending.code, job.referee.history.cursor) == (Exit.NOT_REPRODUCIBLE, 3)


@pytest.mark.parametrize("name", ["an unchecked proof", "a new worker needs no proof"])
def test_nothing_is_committed_that_a_new_worker_gets_wrong(name):
    restart_a_worker_that_forgets()
    bug = plant(*(JOB_BUGS | FOLLOWER_BUGS)[name])
    with bug, pytest.raises(Violation, match="step 3: wrong 'grad'"):
        restart_a_worker_that_forgets()


def test_a_disputed_steps_results_do_not_prove_the_next_worker_that_forgets():
    job = job_at_step_three(machines=3, spares=0)
    world, history = job.world, job.referee.history
    job.habits.forgets, agent = "compute", job.agents()[1]
    agent.local_workers[0].crash()
    assert world.run(10, lambda: history.trial is not None)
    step = history.cursor
    assert world.run(10, lambda: history.trial_begun and agent.local_workers[0].step == 0)
    assert world.run(10, lambda: agent.local_workers[0].step == step)
    agent.local_workers[0].crash()
    assert world.run(20, job.ended)
    assert (job.referee.ending.code, history.cursor) == (Exit.NOT_REPRODUCIBLE, step)


def test_a_late_copy_of_an_older_state_does_not_answer_the_request_for_the_last(monkeypatch):
    monkeypatch.setattr(layout, "CHECKPOINT_COPIES", 1)
    policy = Policy(2, self_test=False)
    job = Job(World(0), coordinators=1, workers=[2, 2], policy=policy, steps=5, slots=None)
    job.habits.breaks_at, world = 5, job.world
    assert world.run(10, lambda: job.referee.history.cursor == 4)
    agents = {agent.machine: agent for agent in job.agents()}
    writer, other = (agents[machine] for machine in job.referee.history.view.machines)
    donor = writer.member.context.local_workers.all[1]  # It keeps no state after the `break`.
    assert world.run(1, lambda: donor.step == 4 and donor.run and donor.run.done)
    writer.local_workers[1].pause(0.5)
    writer.member.from_peer(Fetch(other.machine, None))
    assert world.run(20, job.ended)
    assert job.referee.ending.code is Exit.FINISHED and 5 in job.referee.history.checkpoints
    assert job.referee.history.view.number == 1


def cut_off_from_the_checkpoints(job):
    """Only the spares reach each other, and none has a checkpoint."""
    holders = {each.address for each in job.referee.history.view.machines}
    for spare in job.homes.keys() - holders:
        job.homes[spare].files.clear()
    pairs = product(job.homes, repeat=2)
    job.world.cuts.update(x for x in pairs if len({*x}) == 2 and not holders.isdisjoint(x))
    return job


def test_a_job_with_no_other_way_back_waits_for_checkpoints_that_are_cut_off():
    job = cut_off_from_the_checkpoints(job_at_step_three(machines=2, spares=2))
    history = job.referee.history
    assert job.world.run(
        60, lambda: history.view.source is StateSource.FRESH and history.view.number > 1
    )
    assert not job.world.run(60, job.ended)
    job.world.calm()
    assert job.world.run(60, job.ended) and job.referee.ending.code is Exit.FINISHED


@pytest.mark.slow
@pytest.mark.parametrize(("member", "holder"), list(product(range(3), repeat=2)))
def test_one_link_to_a_checkpoint_that_is_cut_off_is_enough(member, holder):
    job = job_at_step_three(machines=3, spares=3)
    history = job.referee.history
    holder = history.view.machines[holder].address
    assert not cut_off_from_the_checkpoints(job).world.run(60, job.ended)
    member = history.view.machines[member].address
    assert job.homes[holder].files and not job.homes[member].files
    del job.world.cuts[member, holder], job.world.cuts[holder, member]
    assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED


def test_a_job_that_can_begin_again_goes_without_checkpoints_that_stay_cut_off():
    job = cut_off_from_the_checkpoints(job_at_step_three(machines=2, spares=2, unseeded=False))
    assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED


def test_a_fork_waits_for_checkpoints_that_are_cut_off():
    job = Job(
        World(0),
        coordinators=1,
        workers=[1] * 4,
        policy=Policy(2, deadline_s=0.6, machine_timeout_s=TIMEOUT_S),
        steps=20,
        slots=2,
        compute_s=0.1,
        prepare=partial(inherit, unbroken(steps=3, slots=2), 3),
    )
    assert job.world.run(10, lambda: job.referee.history.cursor == 6)
    assert not cut_off_from_the_checkpoints(job).world.run(60, job.ended)
    job.world.calm()
    assert job.world.run(60, job.ended) and job.referee.ending.code is Exit.FINISHED
