"""Passes for which no second state comes to exist. See journal/lone-survivor.md."""

import pytest

from samestep.core.entries import StateSource
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action
from tests.simulation.test_pass_stories import agent_at, leader_of
from tests.simulation.test_survivor_stories import ending_of, in_the_pass, kill_others, small_state
from tests.simulation.worker import Worker

pytestmark = pytest.mark.xfail(reason="07-lone-survivor-drift", strict=True, raises=AssertionError)


@pytest.mark.parametrize("workers", [2, 3])
def test_a_change_in_a_pass_that_kills_the_other_ranks_twice_is_not_kept(monkeypatch, workers):
    job, end = small_state((workers,)), Worker._end_pass

    def change_or_die(worker, fresh):
        if worker.step == 26 and worker._rank:
            worker.crash()
        else:
            worker.state = worker.state + (worker.step == 26)
            end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", change_or_die)
    assert ending_of(job).code is not Exit.FINISHED


def test_a_change_in_the_last_pass_before_a_shrink_to_one_worker_is_not_kept():
    job = small_state((1, 1), slots=4)
    survivor = in_the_pass(job, 20)
    leader_of(job).leader.request_resize(1)
    assert job.world.run(60, lambda: survivor.agent.member.context.directive.action is Action.WAIT)
    assert job.world.run(1, lambda: survivor.step == job.referee.history.cursor)
    survivor.state = survivor.state + 1
    assert ending_of(job).code is not Exit.FINISHED


def change_and_lose_the_other_machine(job):
    survivor = in_the_pass(job, 20)
    survivor.state = survivor.state + 1
    next(x for x in (agent_at(job, 0), agent_at(job, 1)) if x is not survivor.agent).die()


def test_a_stop_without_the_other_machine_does_not_save_a_change():
    job = small_state((1, 1))
    job.referee.excused |= {Exit.STOPPED, Exit.NOT_REPRODUCIBLE}
    change_and_lose_the_other_machine(job)
    leader_of(job).leader.request_stop()
    assert job.world.run(60, lambda: job.referee.history.halt)
    assert 21 not in job.referee.history.checkpoints


def test_a_change_is_not_copied_to_a_spare_of_another_size():
    job = small_state((1, 1), slots=4)
    job.homes["spare"] = type(job.homes["a0"])("spare", 2)
    change_and_lose_the_other_machine(job)
    job.start_agents("spare")
    assert ending_of(job).code is not Exit.FINISHED


def test_a_change_in_a_pass_that_several_faults_end_just_after_a_restore_is_not_copied():
    job = small_state((3,))
    history = job.referee.history
    in_the_pass(job, 25)
    kill_others(job, None)
    assert job.world.run(60, lambda: history.restored_at)
    survivor = in_the_pass(job, history.restored_at - 1)
    survivor.state = survivor.state + 1
    survivor.pause(0.5)
    kill_others(job, survivor)
    assert ending_of(job).code is not Exit.FINISHED or history.view.source is not StateSource.LIVE
