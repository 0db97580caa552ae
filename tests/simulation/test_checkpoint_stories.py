"""Checkpoints at the moments that random faults seldom hit. The keeper judges each deletion."""

from functools import partial
from itertools import chain, product

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import NOTICE_S, Exit
from samestep.core.reduce.tree import cut
from samestep.protocol.layout import slots_by_rank

from .job import Job
from .planted import ALONE_BUGS, JOB_BUGS, plant
from .roles import Disk
from .world import Violation, World


def new_job(*, steps=60, workers=(1,), slots=None, **options):
    options = {"machine_timeout_s": 1.0, "checkpoint_every_s": 0.3, "self_test": False} | options
    policy = Policy(options.pop("machines", len(workers)), **options)
    return Job(
        World(0),
        coordinators=1,
        workers=workers,
        policy=policy,
        steps=steps,
        slots=slots,
        compute_s=0.1,
    )


def files(job):
    return sorted({step for home in job.homes.values() for step, _ in home.files})


def leader_of(job):
    return next(each.leader for each in job.ledger.running() if each.leader)


def test_a_checkpoint_is_not_deleted_while_its_entry_is_being_synced():
    job = new_job(keep_checkpoints=1000)
    for host in job.ledger.hosts.values():
        host.sync_s = 0.25
    assert job.world.run(100, job.ended)
    assert len(files(job)) > 10 and files(job) == sorted(job.referee.history.checkpoints)


def test_a_spares_options_delete_nothing():
    job = new_job(workers=(1, 1), machines=1, keep_checkpoints=1000)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: len(history.checkpoints) == 8)
    spare, member = sorted(job.agents(), key=lambda x: x.member.context.place is not None)
    member.pause(0.9)
    (address,) = job.ledger.addresses
    job.ledger.crash(address)
    spare.member.heartbeats.own_policy = replace(job.policy, keep_checkpoints=2)
    spare.member.heartbeats.enlisted = False
    job.ledger.start()
    assert world.run(100, job.ended)
    assert files(job) == sorted(history.checkpoints)


def leave_only_a_spare_with_other_options():
    job = new_job(workers=(1, 1), machines=1, steps=10)
    assert job.world.run(10, lambda: job.referee.history.cursor == 6)
    spare, member = sorted(job.agents(), key=lambda x: x.member.context.place is not None)
    spare.member.heartbeats.own_policy = replace(job.policy, keep_checkpoints=99)
    member.die()
    assert job.world.run(200, job.ended) and job.referee.ending.code is Exit.FINISHED


def test_a_spare_that_outlives_every_member_keeps_the_ledgers_options():
    leave_only_a_spare_with_other_options()
    bug = plant(*JOB_BUGS["the newest agent's options"])
    with bug, pytest.raises(Violation, match="a stray agent changed the options"):
        leave_only_a_spare_with_other_options()


def test_nothing_is_pruned_before_the_shared_history_has_released_it():
    job = new_job()
    job.keeper.lag_s = 2.0
    assert job.world.run(100, job.ended)
    assert job.world.events["checkpoint pruned"] > 3


def writing_slowly():
    """A job with `balance`, whose four machines have just begun a write that takes 20 s."""
    job = new_job(workers=(1, 1, 1, 1), slots=8, steps=1000, machine_timeout_s=5.0)
    job.start = replace(job.start, balance=True)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: history.cursor >= 20 and not leader_of(job).term.directive.save)
    for agent in job.agents():
        agent.disk.write = partial(agent.after, 20, agent.disk.write)
    term = leader_of(job).term
    assert world.run(5, lambda: term.directive.save)
    step = term.directive.step
    assert world.run(5, lambda: history.cursor > step + 3)
    return job, step


def test_checkpoints_go_on_if_other_machines_contribute_by_the_end_of_a_write():
    job, step = writing_slowly()
    world, history, term = job.world, job.referee.history, leader_of(job).term
    first = [agent for agent in job.agents() if agent.machine in history.view.machines[:3]]
    for agent in first:
        agent.local_workers[0].crash()
    assert world.run(1, lambda: all(x.local_workers[0].alive for x in first))
    for agent in first:
        agent.local_workers[0].pause(25)
    assert world.run(21, lambda: step in history.checkpoints)
    assert len(term.directive.following) == 3
    assert world.run(40, lambda: max(history.checkpoints) > step)


def replaying(*, cursor, step, **options):
    """A job whose state is recorded every 16 steps, and which has lost its only worker."""
    job = new_job(**{"checkpoint_every_s": 300.0} | options)
    job.habits.period, world, history = 16, job.world, job.referee.history
    job.referee.excused.add(Exit.STOPPED)
    assert world.run(20, lambda: history.cursor == cursor)
    (agent,) = job.agents()
    agent.local_workers[0].crash()
    assert world.run(20, lambda: history.view.number == 2 and agent.member.context.step == step)
    return job, agent


@pytest.mark.parametrize(("cursor", "saved"), [(20, [0, 7]), (14, [0, 14, 15])])
def test_a_stop_in_a_replay_saves_a_state_from_which_the_job_resumes(cursor, saved):
    job, agent = replaying(cursor=cursor, step=6)
    world, history = job.world, job.referee.history
    agent.after(0, agent.member.take_notice, NOTICE_S)
    assert world.run(10, lambda: history.halt is not None)
    assert (history.halt.code, [*history.checkpoints]) == (Exit.STOPPED, saved)
    assert world.run(10, lambda: history.halt is None)
    assert history.view.start == saved[1]


def grow_the_ledger_while_a_checkpoint_awaits_its_proof():
    job, agent = replaying(cursor=20, step=2)
    world, history = job.world, job.referee.history
    agent.after(0, agent.member.take_notice, NOTICE_S)
    assert world.run(10, lambda: agent.member.context.step == 8)
    assert (files(job), [*history.checkpoints]) == ([0, 3], [0])
    leader_of(job).request_resize(1)
    assert world.run(10, lambda: history.halt is not None)
    assert files(job) == [*history.checkpoints] == [0, 3]


def test_a_checkpoint_that_awaits_its_proof_is_not_pruned():
    grow_the_ledger_while_a_checkpoint_awaits_its_proof()
    bug = plant(*JOB_BUGS["a pending checkpoint is pruned"])
    with bug, pytest.raises(Violation, match="step 3 was pruned as it was recorded"):
        grow_the_ledger_while_a_checkpoint_awaits_its_proof()


def test_a_stop_in_a_replay_saves_no_state_that_the_ledger_does_not_bear_out():
    job, agent = replaying(cursor=20, step=6)
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    agent.local_workers[0].state = agent.local_workers[0].state + 1
    agent.after(0, agent.member.take_notice, NOTICE_S)
    assert job.world.run(10, job.ended)
    assert [*job.referee.history.checkpoints] == [0]


def test_a_long_replay_saves_checkpoints_and_the_named_one_that_was_lost():
    job = new_job()
    job.habits.period, job.habits.names_at = 8, 21
    world, history = job.world, job.referee.history
    assert world.run(20, lambda: history.cursor == 50)
    (agent,) = job.agents()
    agent.die()
    agent.home.files.clear()
    job.start_agents()
    assert world.run(20, lambda: history.view.number == 2)
    assert world.run(20, lambda: leader_of(job).term.directive.step == 40)
    job.agents()[0].local_workers[0].crash()
    assert world.run(20, lambda: history.view.number == 3)
    assert history.view.start > 21 and 21 in files(job)


def test_a_slow_write_outlasts_the_cover_for_a_late_machine():
    job, step = writing_slowly()
    world, history = job.world, job.referee.history
    job.agents()[0].local_workers[0].pause(3)
    assert world.run(3, lambda: world.events["late machine covered"])
    assert world.run(20, lambda: step in history.checkpoints)


def test_a_slow_write_outlasts_a_view():
    job, step = writing_slowly()
    world, history = job.world, job.referee.history
    view = history.view.number
    job.agents()[0].local_workers[0].crash()
    assert world.run(3, lambda: history.view.number > view)
    assert step not in history.checkpoints
    assert world.run(20, lambda: step in history.checkpoints)


def drifting(workers, **options):
    """A job at step 20 whose states are not due for a comparison before step 64."""
    job = new_job(workers=workers, checkpoint_every_s=300.0, steps=70, **options)
    job.habits.period = 64
    assert job.world.run(60, lambda: job.referee.history.cursor == 20)
    return job


@pytest.mark.parametrize(("dead", "source"), [(1, StateSource.LIVE), (2, StateSource.CHECKPOINT)])
def test_a_state_that_several_faults_have_left_uncompared_is_not_copied(dead, source):
    job = drifting((3,))
    (agent,), history = job.agents(), job.referee.history
    for local_rank in range(dead):
        agent.local_workers[local_rank].crash()
    assert job.world.run(60, lambda: history.cursor == 21)
    assert history.view.source is source


def test_states_are_compared_before_a_resize_leaves_one_machine():
    job = drifting((1, 1, 1), slots=4)
    history = job.referee.history
    leader_of(job).request_resize(1)
    assert job.world.run(60, lambda: history.view.world_size == 1)
    assert history.view.source is StateSource.LIVE and history.matching.upto == history.cursor


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_stop_that_finds_a_machine_missing_saves_the_survivors_state(leader_dies):
    job = new_job(workers=(2, 1), checkpoint_every_s=300.0, steps=20)
    job.referee.excused.add(Exit.STOPPED)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: history.cursor == 10)
    lost, survivor = job.agents()
    lost.die()
    assert world.run(5, lambda: "more of 2 machines" in leader_of(job).waiting_for)
    leader_of(job).request_stop()
    assert world.run(5, lambda: history.view.machines == (survivor.machine,))
    if leader_dies:  # The request dies with it, so the job must wait for its machine again.
        job.ledger.crash(*job.ledger.addresses)
        job.ledger.start()
    else:
        assert world.run(5, lambda: history.halt is not None)
        assert (history.halt.code, max(history.checkpoints)) == (Exit.STOPPED, history.cursor)
    cursor = history.cursor
    world.run(10)
    assert history.cursor == cursor
    job.start_agents()
    assert world.run(60, job.ended)
    assert (job.referee.ending.code, history.view.world_size) == (Exit.FINISHED, 3)


def name_a_checkpoint_while_a_worker_follows_alone():
    job = new_job(workers=(3,), slots=8, steps=80, checkpoint_every_s=300.0)
    job.start, job.habits.names_at = replace(job.start, balance=True), 60
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: history.cursor == 10)
    (agent,) = job.agents()
    agent.local_workers[2].crash()
    assert world.run(20, lambda: agent.member.context.local_workers.all[2].backlog)
    assert history.cursor < 60
    agent.local_workers[2].pause(40)
    assert world.run(200, job.ended)
    assert history.named == {"best": 60}


def test_a_named_checkpoint_waits_for_a_worker_that_follows_alone():
    name_a_checkpoint_while_a_worker_follows_alone()
    bug = plant(*ALONE_BUGS["a named checkpoint passes it by"])
    with bug, pytest.raises(Violation, match="checkpoint 60 passed a worker"):
        name_a_checkpoint_while_a_worker_follows_alone()


def test_a_stop_that_comes_during_a_commit_is_resumed_with_one_step_of_replay():
    job = new_job(checkpoint_every_s=300.0)
    job.habits.period, world, history = 1, job.world, job.referee.history
    job.referee.excused.add(Exit.STOPPED)
    assert world.run(20, lambda: history.cursor == 10 and leader_of(job)._appended_at is None)
    assert world.run(20, lambda: leader_of(job)._appended_at is not None)
    leader_of(job).request_stop()
    assert world.run(10, lambda: history.halt is not None)
    cursor = history.cursor
    assert (history.halt.code, [*history.checkpoints]) == (Exit.STOPPED, [0, cursor - 1, cursor])
    assert world.run(10, lambda: history.halt is None)
    assert history.view.start == cursor - 1


@pytest.mark.parametrize("workers", [(1, 1), (1, 1, 1)])
@pytest.mark.parametrize("step", [10, 11])
def test_a_stop_that_meets_a_lost_machine_saves_the_step_before_too(workers, step):
    job = stop_as_a_machine_dies(workers, step)
    assert job.world.run(20, lambda: job.referee.history.halt)
    assert job.referee.history.cursor - 1 in job.referee.history.checkpoints


def stop_as_a_machine_dies(workers, step, spares=1):
    job = new_job(workers=workers + (1,) * spares, machines=len(workers), checkpoint_every_s=300.0)
    world, history = job.world, job.referee.history
    job.referee.excused.add(Exit.STOPPED)
    assert world.run(20, lambda: history.cursor == step)
    next(each for each in job.agents() if each.machine in history.view.machines).die()
    leader_of(job).request_stop()
    return job


def test_a_guarded_name_stops_no_replay_for_a_lone_survivor():
    job = drifting((2,))
    job.habits.names_at, history, (agent,) = 22, job.referee.history, job.agents()
    assert job.world.run(60, lambda: history.cursor == 23)
    agent.exited(agent.local_workers[0], "was killed")
    assert job.world.run(10, lambda: history.view.ahead)
    assert history.view.start < 22 < history.view.ahead
    assert job.world.run(200, job.ended) and history.finished and history.named == {"best": 22}


@pytest.mark.parametrize(
    ("workers", "write_s", "least_s", "most_s"),
    [((2,), 0, 15, 20), ((1, 1), 0, 15, 20), ((2,), 1, 50, 90), ((3,), 0, 300, 305)],
)
def test_a_job_that_one_fault_can_leave_alone_saves_sooner_if_that_is_cheap(
    monkeypatch, workers, write_s, least_s, most_s
):
    save = Disk.save
    monkeypatch.setattr(Disk, "save", lambda x, *order: x.after(write_s, lambda: save(x, *order)))
    job = drifting(workers)
    history, port = job.referee.history, leader_of(job).term.port
    date, skipped = port.date, [0]
    monkeypatch.setattr(port, "date", lambda: date() + skipped[0])

    def saves_by(seconds):
        """Moves the leader's clock on to so long after the newest checkpoint."""
        newest = history.checkpoints[max(history.checkpoints)]
        skipped[0] = newest.time + seconds - 3 - date()
        return job.world.run(3, lambda: max(history.checkpoints) > newest.step)

    assert saves_by(305)
    assert not saves_by(least_s - 2) and saves_by(most_s) and history.cursor < 70


@pytest.mark.parametrize("victim", [0, 1])
def test_a_survivors_replay_is_not_taken_for_a_resume_that_needs_the_self_test(victim):
    job = new_job(workers=(2,), self_test=True)
    history = job.referee.history
    assert job.world.run(60, lambda: history.cursor == 30)
    workers = job.agents()[0].local_workers
    survivor = workers[1 - victim]
    workers[victim].crash()
    assert job.world.run(60, lambda: history.finished) and survivor.alive
    assert history.view.number == 2 and 0 < history.view.start < history.view.ahead


def test_every_rank_keeps_its_own_slots_while_a_survivor_waits():
    for slots, size in product(range(1, 20), range(2, 11)):
        for survivor in range(size):
            spans = [slots_by_rank(slots, size, range(x, x + 1), survivor) for x in range(size)]
            held = [[slot for span in each for slot in range(*span)] for each in spans]
            assert not held[survivor] and [*chain(*held)] == [*range(slots)]
            assert all({*cut(slots, size, x)} <= {*held[x]} for x in range(size) if x != survivor)


def test_checkpoints_go_on_after_a_long_replay_behind_a_survivor():
    world, policy = World(0), Policy(2, checkpoint_every_s=0.2)
    job = Job(
        world, coordinators=1, workers=[1, 1], policy=policy, steps=999, slots=2, compute_s=0.05
    )
    history = job.referee.history
    assert world.run(60, lambda: history.cursor >= 40)
    for home in job.homes.values():
        home.files = {file: state for file, state in home.files.items() if not file[0]}
        home.full_until = world.now + 1
    job.agents()[1].local_workers[0].crash()
    assert world.run(60, lambda: history.view.ahead > history.view.start + 30)
    assert world.run(20, lambda: max(history.checkpoints) > 50)
