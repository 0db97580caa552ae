"""What a notice and the loss of all machines cost a pool."""

from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.membership.entrants import Entrants
from samestep.protocol.leader.membership.roster import Roster
from samestep.protocol.leader.steps.lateness import Lateness

from . import roles
from .departures import give_notice
from .job import Home, Job
from .shards import ShardedJob, with_pieces
from .stores import in_blocks
from .test_long_pass_stories import slow_passes
from .world import World


@pytest.fixture(params=[Job, ShardedJob])
def begin(request):
    def begin(*, machines=5, first=None, at=6, compute_s=0.05, balance=False, **options):
        policy = Policy(machines, 2, deadline_s=20, machine_timeout_s=1, pool=True, **options)
        sizes = {"workers": [1] * (first or machines), "steps": 1000, "slots": 10}
        job = request.param(World(0), coordinators=1, policy=policy, compute_s=compute_s, **sizes)
        job.start, job.habits.period = replace(job.start, balance=balance), 64
        comes_to(job, at)
        return job

    with with_pieces(is_shared=True) if request.param is ShardedJob else in_blocks():
        yield begin


@pytest.fixture
def newcomers_follow(monkeypatch):
    """As they do if a copy of the state takes longer than a step."""
    monkeypatch.setattr(Entrants, "is_quick", False)


def comes_to(job, step):
    assert job.world.run(300, lambda: job.referee.history.cursor >= step)


def schedule_of(job):
    return job.ledger.leaders()[0].leader.term.checkpoint_schedule


def save_slowly(job, agents):
    """Returns the step of a checkpoint that now lacks only these machines' shares."""
    schedule = schedule_of(job)
    for agent in agents:
        agent.disk.hung_until = job.world.now + 5
    schedule.hasten()
    assert job.world.run(5, lambda: schedule.step)
    comes_to(job, (step := schedule.step) + 1)
    assert schedule.step == step and schedule.plan.split
    return step


@pytest.mark.parametrize("places", [[0], [4], [0, 1, 2]])
def test_a_leaver_ends_its_share_of_a_checkpoint(begin, places, monkeypatch):
    monkeypatch.setattr("samestep.protocol.leader.membership.departures.can_wait", lambda *_: False)
    job = begin()
    history = job.referee.history
    going = [each for each in job.agents() if each.member.context.place in places]
    step = save_slowly(job, going)
    for agent in going:
        give_notice(job, agent, 30)
    assert job.world.run(3, lambda: len(history.view.machines) == 5 - len(places))
    assert step not in history.checkpoints
    assert job.world.run(20, lambda: not any(each.alive for each in going))
    assert job.world.run(1, lambda: step in history.checkpoints)


def add(job, count):
    """Returns the new machines' agents."""
    names = [f"a{len(job.homes) + each}" for each in range(count)]
    job.homes |= {name: Home(name, 1) for name in names}
    job.start_agents(*names)
    return [job.world.processes[name] for name in names]


def leave(job, agent, within_s):
    """Nothing comes in its place."""
    agent.after(0, agent.member.take_notice, within_s)
    job.world.after(within_s, agent.die)


@pytest.mark.parametrize(("notice_steps", "further"), [(1.9, 0), (4.9, 2), (1000, 3)])
def test_a_leaver_with_no_heir_uses_its_notice(begin, notice_steps, further):
    job = begin(compute_s=2, at=8)
    history, view = job.referee.history, job.referee.history.view
    leave(job, job.agents()[-1], notice_steps * Lateness(history).usual_s)
    assert job.world.run(100, lambda: history.view != view)
    assert history.view.start == 9 + further
    assert history.view.planned and not history.view.cut_short


@pytest.mark.parametrize("within_s", [0, 100])
def test_a_view_that_loses_a_machine_takes_every_spare_that_is_ready(begin, within_s):
    job = begin(first=3, machines=6)
    history, view = job.referee.history, job.referee.history.view
    with patch.object(Roster, "should_resize", lambda *_: False):
        spares = add(job, 3)
        job.world.run(1)
        job.ledger.leaders()[0].leader.term.prepare_next_view(resize=True)
        assert job.world.run(5, lambda: all(x.member.context.local_workers.joining for x in spares))
        job.world.run(1)
        leave(job, job.agents()[2], within_s)
        assert job.world.run(10, lambda: history.view != view)
    assert len(history.view.machines) == 5
    comes_to(job, history.cursor + 4)


@pytest.mark.parametrize("begin", [Job], indirect=True)
@pytest.mark.usefixtures("newcomers_follow")
def test_a_follower_can_match_the_passes_of_the_last_old_worker(begin):
    job = begin(first=2, machines=3, balance=True, compute_s=1)
    history, [new] = job.referee.history, add(job, 1)
    with patch.object(Cover, "_caught_up", lambda *_: False):
        workers = new.member.context.local_workers
        assert job.world.run(100, lambda: workers.have_state)
        comes_to(job, history.cursor + 2)
        job.agents()[1].die()
        comes_to(job, history.cursor + 1)
    comes_to(job, history.cursor + 6)
    assert all(each.source is StateSource.LIVE for each in list(history.recent_views)[1:])
    assert history.matching.upto > history.view.start


@pytest.mark.parametrize("begin", [Job], indirect=True)
@pytest.mark.usefixtures("newcomers_follow")
def test_a_replay_must_come_to_the_state_that_was_matched_without_a_follower(begin):
    job = begin(first=2, machines=3, balance=True, compute_s=1)
    add(job, 1)
    history = job.ledger.leaders()[0].leader.term.history
    assert job.world.run(100, lambda: history.marked)
    [(step, state)] = history.marked.items()
    assert history.checks.step < step
    history.marked[step] = replace(state, digest=state.digest ^ 1)
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    for agent in job.agents():
        agent.die()
    add(job, 2)
    assert job.world.run(100, lambda: history.halt)
    assert history.halt.reason.startswith(f"step {step}: the state is not what it was")


@pytest.mark.parametrize("has_grown", [False, True])
def test_a_pool_that_has_taken_a_machine_in_needs_no_self_test(begin, has_grown):
    job = begin(first=4, checkpoint_every_s=0.3)
    history = job.referee.history
    add(job, has_grown)
    assert job.world.run(20, lambda: len(history.view.machines) == 4 + has_grown)
    comes_to(job, history.cursor + 4)
    job.agents()[0].die()
    comes_to(job, history.cursor + 8)
    for agent in job.agents():
        agent.die()
    add(job, 3)
    comes_to(job, history.cursor + 4)
    assert any("self-test" in each.reason for each in history.recent_views) != has_grown


@pytest.mark.xfail(reason="followers-put-checkpoints-off", strict=True, raises=LookupError)
@pytest.mark.parametrize("begin", [Job], indirect=True)
@pytest.mark.usefixtures("newcomers_follow")
def test_a_checkpoint_does_not_wait_for_a_follower_that_keeps_up(begin):
    job = begin(first=2, machines=3, balance=True, compute_s=0.5)
    history, [new] = job.referee.history, add(job, 1)
    with patch.object(Cover, "_caught_up", lambda *_: False):
        assert job.world.run(100, lambda: new.member.context.local_workers.have_state)
        comes_to(job, due := history.cursor + 1)
        schedule_of(job).hasten()
        comes_to(job, due + 7)
    if max(history.checkpoints) < due:
        raise LookupError("no checkpoint was made in seven steps")


def job_with_a_leaver_in_step_9():
    policy = Policy(5, 2, deadline_s=20, machine_timeout_s=1, pool=True)
    sizes = {"workers": [1] * 5, "steps": 1000, "slots": 10}
    job = Job(World(0), coordinators=3, policy=policy, compute_s=2, **sizes)
    comes_to(job, 8)
    leave(job, job.agents()[-1], 1000)
    comes_to(job, 9)
    return job


@pytest.mark.parametrize("lead_moves", [False, True])
def test_a_leaver_ends_the_step_that_it_has_begun(lead_moves):
    with in_blocks():
        job = job_with_a_leaver_in_step_9()
        history = job.referee.history
        if lead_moves:
            job.ledger.leaders()[0].node.outbid(0)
        assert job.world.run(100, lambda: len(history.view.machines) == 4)
    assert history.view.start > 9
    assert "left with notice" in history.view.reason


def test_a_leaders_heir_keeps_a_leaver_that_is_still_in_its_pass(monkeypatch):
    with in_blocks():
        job = job_with_a_leaver_in_step_9()
        history, leaver = job.referee.history, job.agents()[-1]
        slow_passes(monkeypatch, lambda worker: 5 * (worker in leaver.local_workers.values()))
        comes_to(job, 10)
        job.world.run(0.2)  # Its pass has begun.
        monkeypatch.setattr(roles, "Leader", partial(roles.Leader, is_heir=True))
        job.ledger.leaders()[0].node.outbid(0)
        assert job.world.run(100, lambda: "new leader" in history.view.reason)
        assert (history.view.start, len(history.view.machines)) == (10, 5)
        assert leaver.member.context.local_workers.all[0].in_pass
        assert job.world.run(100, lambda: len(history.view.machines) == 4)


def test_a_new_leader_drops_a_leaver_that_would_not_see_the_steps_end():
    with in_blocks():
        job = job_with_a_leaver_in_step_9()
        history, leaver = job.referee.history, job.agents()[-1]
        leaver.member.take_notice(2)
        job.ledger.leaders()[0].node.outbid(0)
        assert job.world.run(100, lambda: "new leader" in history.view.reason)
        assert (history.view.start, len(history.view.machines)) == (9, 4)


@pytest.mark.parametrize("within_s", [5, 10_000])
@pytest.mark.parametrize("hangs", [False, True])
def test_a_save_for_a_notice_ends_with_its_need(within_s, hangs):
    policy = Policy(4, 2, deadline_s=20, machine_timeout_s=1, pool=True)
    sizes = {"workers": [2, 2], "steps": 1000, "slots": 10}
    job = Job(World(0), coordinators=1, policy=policy, compute_s=0.05, **sizes)
    world, history = job.world, job.referee.history
    comes_to(job, 6)

    def lose_store(agents):
        for agent in agents:
            agent.home.full_until, agent.disk.hung_until = 10**6, 10**6 * hangs

    lose_store(job.agents())
    leave(job, job.agents()[-1], within_s)
    assert world.run(4, lambda: "checkpoint" in job.ledger.leaders()[0].leader.waiting_for)
    world.run(10)
    lose_store(add(job, 2))
    comes_to(job, history.cursor + 20)
