"""What a seed once met by chance, as a story that no change of the messages makes another run."""

import pytest
from msgspec.structs import replace

from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, Activity, Stall
from samestep.protocol.halt import MustHalt
from samestep.protocol.leader.recovery.roll_call import RollCall
from samestep.protocol.leader.steps.monitor import Monitor
from samestep.protocol.leader.steps.stopping import Stopping
from samestep.protocol.member.following.supplier import Supplier

from .planted import plant
from .test_checkpoint_stories import drifting, new_job
from .test_pass_stories import finishes, leader_of
from .test_survivor_stories import in_the_pass, kill_others
from .world import Violation


def replaying(workers, **options):
    """A job and its survivor, which waits at step 21 for the others' replay."""
    job = drifting(workers, **options)
    kill_others(job, survivor := in_the_pass(job, 20))
    assert job.world.run(10, lambda: survivor.agent.member.context.step < 20)
    assert job.referee.history.view.ahead == 21
    return job, survivor


def stop_in_a_survivors_replay():
    job, survivor = replaying((1, 1))
    job.referee.excused.add(Exit.STOPPED)
    leader, history = leader_of(job).leader, job.referee.history
    leader.request_stop()
    assert job.world.run(60, lambda: leader.term.directive.action is Action.CLOSE)
    assert leader.term.directive.step >= 21 and survivor.alive
    assert job.world.run(10, lambda: history.halt) and history.cursor in history.checkpoints


def cut_a_survivors_replay_short():
    job = new_job(workers=(2,), steps=120, checkpoint_every_s=300.0)
    job.referee.excused.add(Exit.STOPPED)
    kill_others(job, in_the_pass(job, 100))
    history = job.referee.history
    assert job.world.run(10, lambda: history.view.ahead) and not history.view.cut_short
    leader_of(job).leader.request_stop()
    assert job.world.run(10, lambda: not history.view.ahead)
    assert history.view.cut_short == (1,)


def ask_a_survivor_for_an_earlier_state():
    job, survivor = replaying((1, 1))
    [other] = (each for each in job.agents() if each is not survivor.agent)
    Supplier(survivor.agent.member.context)._serve_state(other.machine)
    assert job.world.run(60, lambda: job.referee.history.finished) and survivor.alive


def report_a_stall_after_the_finish():
    job = new_job(workers=(1, 1), steps=5)
    assert job.world.run(60, lambda: job.referee.history.finished)
    leader = leader_of(job).leader
    assert job.world.run(1, lambda: leader.term.directive.action is Action.FINISH)
    heard = [
        replace(each, activity=Activity(idle=True, stall=Stall((), (), (), (), exited, False, {})))
        for each, exited in zip(leader.term.member_heartbeats, [(0,), ()], strict=True)
    ]
    for _ in range(2):  # The first time, it only asks.
        leader._phase._monitor._ask_why_idle(heard, leader._phase._tally)
    assert finishes(job)


STORIES = {
    stop_in_a_survivors_replay: (Stopping.open, "step < self._view.ahead", "False"),
    cut_a_survivors_replay_short: (RollCall._cut_short, "view.ahead == start", "False"),
    ask_a_survivor_for_an_earlier_state: (Supplier._ask_for_state, " and not x.ahead", ""),
    report_a_stall_after_the_finish: (
        Monitor._ask_why_idle,
        " and directive.action is not Action.FINISH",
        "",
    ),
}


@pytest.mark.parametrize("story", STORIES)
def test_the_story_holds_and_fails_with_its_bug(story):
    story()
    with plant(*STORIES[story]), pytest.raises((AssertionError, MustHalt, Violation)):
        story()
