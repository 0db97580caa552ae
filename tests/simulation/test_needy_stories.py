"""A machine that is needy has missed a pass, so nobody may follow the step that it supplies."""

from .test_pass_stories import agent_at, finishes, leader_of
from .test_survivor_stories import balancing, in_the_pass, kill_others


def test_nobody_follows_a_machine_that_was_replaced_at_the_end_of_a_survivors_replay():
    """The roll call may not cover then, though the view that it makes may."""
    job = balancing((2, 2, 2, 2), steps=30)
    world, history = job.world, job.referee.history
    kill_others(job, in_the_pass(job, 10))
    assert world.run(60, lambda: history.view.ahead)
    step, term = history.view.ahead, leader_of(job).leader.term
    assert world.run(60, lambda: term.directive.step == step)
    number = history.view.number
    agent_at(job, 1).local_workers[1].crash()
    agent_at(job, 0).die()
    job.start_agents()
    assert world.run(60, lambda: history.view.number > number)
    view = history.view
    assert view.start == step and view.needy and not view.behind
    assert world.run(1, lambda: term.directive.view == view.number)
    assert not term.directive.following
    assert finishes(job)
