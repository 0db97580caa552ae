"""What faults cost a checkpoint, and a checkpoint the step, in pools with `balance`."""

from itertools import pairwise
from statistics import median
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.protocol.history import History
from samestep.protocol.leader.checkpoints import pauses
from samestep.protocol.leader.checkpoints.checkpoint_schedule import CheckpointSchedule
from samestep.protocol.leader.checkpoints.pauses import Pauses

from . import wrappers
from .dealings import freeze, plain_program
from .departures import give_notice
from .planted import plant
from .shards import ShardedJob, with_pieces
from .test_dealing_stories import STEP, directive, ends_step, pool
from .test_keeper_stories import new_job, worker_of
from .test_notice_stories import add, comes_to, schedule_of
from .test_notice_stories import begin as begin
from .world import World


@pytest.fixture
def job(begin):
    return begin(balance=True, compute_s=1.0, audit=0)


def usual_s(job):
    return median(b.time - a.time for a, b in pairwise(job.referee.history.recent_commits))


def is_computing(job):
    return not directive(job).plan.is_pause


def begins_save(job):
    """Returns the step that saves, once its slots are being computed."""
    schedule, step = schedule_of(job), job.referee.history.cursor + 1
    schedule.hasten()
    assert job.world.run(30, lambda: directive(job).step == step and is_computing(job))
    return step


def comes_back(job):
    """Replaces all machines, and returns the step from which the job goes on."""
    history, old = job.referee.history, job.agents()
    for agent in old:
        agent.pause(1e9)
    for agent in add(job, len(old)):
        agent.home.files = old[0].home.files
    comes_to(job, history.cursor + 1)
    return next(x.start for x in [*history.recent_views][1:] if x.source is not StateSource.LIVE)


def test_a_checkpoint_counts_within_its_step(job):
    history, step = job.referee.history, begins_save(job)
    assert job.world.run(30, lambda: step in history.checkpoints)
    assert history.cursor == step and history.view.number == 1


def test_a_resume_can_use_it_from_that_steps_commit(job):
    step = begins_save(job)
    comes_to(job, step + 1)
    job.world.run(0.3)
    assert comes_back(job) == step


def test_a_replay_says_that_a_pass_has_run_though_a_pause_came_after_it(job):
    history, step = job.referee.history, begins_save(job)
    comes_to(job, step + 3)
    assert history.compared_at == step + 1
    for agent in job.agents():
        agent.local_workers[0].crash()
    assert job.world.run(60, lambda: directive(job).replayed and directive(job).step == step)
    assert directive(job).pass_done


def test_a_view_that_ends_within_the_step_does_not_spoil_it(job):
    for agent in job.agents():
        agent.disk.hung_until = job.world.now + 3
    history, step = job.referee.history, begins_save(job)
    job.agents()[2].local_workers[0].crash()
    assert job.world.run(30, lambda: history.view.number > 1)
    assert step not in history.checkpoints
    assert job.world.run(30, lambda: step in history.checkpoints)


def test_no_pause_waits_long_for_one_worker(job):
    history, step = job.referee.history, job.referee.history.cursor + 1
    schedule_of(job).hasten()
    comes_to(job, step)
    job.agents()[2].local_workers[0].pause(0.45 * usual_s(job))
    job.world.run(0.4 * usual_s(job))
    assert is_computing(job) and directive(job).save
    assert job.world.run(30, lambda: step in history.checkpoints)
    assert history.view.number == 1


@pytest.mark.parametrize("has_pause", [True, False])
@pytest.mark.parametrize("notice_s", [0, 0.3])
def test_a_machine_that_goes_in_a_step_that_saves_costs_no_other_a_slot(notice_s, has_pause):
    with plain_program(), patch.object(Pauses, "_would_be_short", lambda *_: has_pause):
        job = pool(checkpoint_every_s=0.1)
        job.world.run(0.5)
        assert STEP in (schedule_of(job).step, *job.referee.history.checkpoints)
        gone = job.agents()[3]
        if notice_s:
            gone.member.take_notice(notice_s)
        job.world.after(notice_s, freeze, gone, 1000)
        assert ends_step(job, gone) < 3.2
        assert (STEP in job.referee.history.checkpoints) == has_pause
        assert job.world.run(30, lambda: max(job.referee.history.checkpoints) > STEP)


def test_a_pool_works_for_as_long_as_a_notice_to_all_allows(job):
    history, step = job.referee.history, job.referee.history.cursor
    notice_s = 3 * max(usual_s(job), schedule_of(job).period.step_s)
    for agent in job.agents():
        give_notice(job, agent, notice_s)
    job.world.run(notice_s)
    assert history.cursor >= step + 2 and history.halt is None
    assert history.checks.provable == history.cursor - 1 in history.checkpoints


@pytest.fixture
def sharded():
    def begin(machines, **options):
        policy = Policy(machines, 1, deadline_s=20, machine_timeout_s=1, pool=True, audit=0)
        sizes = {"workers": [1] * machines, "steps": 1000, "slots": 2 * machines, "compute_s": 0.5}
        job = ShardedJob(World(0), coordinators=1, policy=policy, **sizes, **options)
        job.start = replace(job.start, balance=True)
        comes_to(job, 6)
        return job

    with with_pieces(is_shared=True):
        yield begin


@pytest.mark.parametrize("has_room", [True, False])
def test_no_step_waits_for_a_slow_store_unless_a_machine_has_no_disk(sharded, has_room):
    job = sharded(2, copies=1, memory=10_000)  # That is room to copy one piece at a time.
    history, step_s = job.referee.history, usual_s(job)
    for agent in job.agents():
        agent.disk.hung_until, agent.disk.has_room = job.world.now + 5 * step_s, has_room
    step = begins_save(job)
    job.world.run(2.5 * step_s)
    assert (history.cursor > step + 1) == has_room
    assert job.world.run(30, lambda: step in history.checkpoints)


def owns(context):
    return context.place in context.pieces.owners.values()


def test_an_owner_that_goes_with_its_share_costs_one_try_and_no_wait(sharded):
    job = sharded(4, copies=3)
    schedule, history = schedule_of(job), job.referee.history
    for _ in range(4):
        for agent in job.agents():
            agent.disk.hung_until = job.world.now + 12
        step = begins_save(job)
        assert (schedule.step, schedule.plan.split) == (step, True)
        owner = next(x for x in job.agents()[1:] if owns(x.member.context))
        owner.die()
        assert job.world.run(5, lambda step=step: schedule.step != step)
        job.start_agents(owner.address)
        job.world.run(20)
        assert max(history.checkpoints) > step


def stays_on_probation():
    """Whether a donor's copy does, when an earlier pause's checkpoint is recorded."""
    job = new_job((2, 2, 2), steps=30, compute_s=1.0, every_s=300.0, slots=12)
    job.start, history = replace(job.start, balance=True), job.referee.history
    comes_to(job, 8)
    assert job.world.run(60, lambda: schedule_of(job).step is None)
    with patch.object(CheckpointSchedule, "review", wrappers.gives(None)):  # As for slow disks.
        step, view = begins_save(job), history.view.number
        worker_of(job, 3).crash()
        assert job.world.run(5, lambda: history.view.number > view and history.checks.has_copies)
    assert job.world.run(60, lambda: step in history.checkpoints) and history.cursor == step
    return history.checks.has_copies


def test_a_pauses_checkpoint_does_not_vouch_for_a_later_copy():
    assert stays_on_probation()
    with plant(History.apply, wrappers.takes_a_pause_for_news):
        assert not stays_on_probation()


@pytest.mark.parametrize("insists", [True, False])
def test_a_sharded_pool_saves_though_a_view_ends_in_every_step(sharded, insists):
    job = sharded(4, copies=3)
    history, first = job.referee.history, job.referee.history.cursor + 1
    schedule_of(job).hasten()
    never_short = patch.object(Pauses, "_would_be_short", wrappers.gives(False))
    with never_short, patch.object(pauses, "_SPOILT_TRIES", 2 if insists else 99):
        for step in range(first, first + 4):
            comes_to(job, step)
            job.world.run(0.3)
            job.agents()[1].member.heartbeats.abort("a link was closed")
        comes_to(job, first + 4)
    assert max(history.checkpoints) == (first + 2 if insists else 0)


def test_a_stop_that_is_too_late_to_save_does_not_displace_a_slow_save(sharded):
    job = sharded(4, copies=3)
    history, save_s = job.referee.history, 4 * usual_s(job)

    def save_slowly():
        for agent in job.agents():
            agent.disk.hung_until = job.world.now + save_s
        return begins_save(job)

    first = save_slowly()
    assert job.world.run(60, lambda: first in history.checkpoints)
    comes_to(job, (second := save_slowly()) + 1)
    job.world.run(0.2)
    for agent in job.agents():
        give_notice(job, agent, 0.6 * save_s)
    job.world.run(0.6 * save_s)
    assert second in history.checkpoints and history.checks.provable >= second


def test_an_edited_program_records_no_state_before_its_first_commit(job):
    history, step = job.referee.history, job.referee.history.cursor + 1
    with patch.object(History, "is_unproven", True):
        schedule_of(job).hasten()
        comes_to(job, step)
        job.world.run(0.3)
        assert directive(job).save and history.checks.step < step == history.cursor
