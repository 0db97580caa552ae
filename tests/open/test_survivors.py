"""Passes for which no second state comes to exist. See journal/lone-survivor.md."""

import pytest

from samestep.core.errors import Exit
from samestep.core.messages.agents import Action
from tests.simulation.test_pass_stories import leader_of
from tests.simulation.test_survivor_stories import ending_of, in_the_pass, small_state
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
