"""With no shared folder, only a fault lowers the number of disks that hold a kept checkpoint."""

from contextlib import nullcontext
from math import inf

import pytest

from samestep.core.entries import Policy
from samestep.core.errors import Exit

from .job import Job
from .shards import ShardedJob, with_pieces
from .stores import in_blocks
from .test_notice_stories import add, comes_to
from .world import World

BEST = 4


@pytest.fixture(params=["whole", "blocks", "pieces"])
def begin(request):
    def begin(machines, coordinators=1, **options):
        policy = Policy(machines, deadline_s=20, machine_timeout_s=1, **options)
        kind = ShardedJob if request.param == "pieces" else Job
        sizes = {"workers": [2] * machines, "steps": 10_000, "slots": 10}
        job = kind(World(0), coordinators=coordinators, policy=policy, compute_s=0.2, **sizes)
        job.habits.names_at = BEST
        comes_to(job, BEST + 2)
        return job

    storage = {"blocks": in_blocks, "pieces": with_pieces}.get(request.param)
    with storage(is_shared=False) if storage else nullcontext():
        yield begin


def holders(job, step, agents=None):
    file = step, job.referee.history.checkpoints[step].digest
    return [each for each in agents or job.agents() if file in each.disk.files()]


def drain(job, agent):
    agent.after(0, agent.member.take_notice, 1000)
    assert job.world.run(200, lambda: not agent.alive)
    assert agent.last_copies == ()


def resize(job, machines):
    job.ledger.leaders()[0].leader.request_resize(machines)
    assert job.world.run(200, lambda: len(job.referee.history.view.machines) == machines)


@pytest.fixture(autouse=True)
def nobody_comes_back(monkeypatch):
    start = Job.start_agents

    def start_new(job, *names):
        if new := [each for each in names or job.homes if each not in job.world.processes]:
            start(job, *new)

    monkeypatch.setattr(Job, "start_agents", start_new)


@pytest.mark.parametrize("machines", [1, 3])
def test_every_writer_is_drained_in_turn(begin, machines):
    job = begin(machines)
    for agent in job.agents():
        add(job, 1)
        job.world.run(1)
        drain(job, agent)
        assert len(holders(job, BEST)) == len(holders(job, 0)) == machines


def test_a_job_that_a_notice_stops_first_copies_what_the_leaver_holds(begin):
    job = begin(4)
    job.referee.excused.add(Exit.STOPPED)
    leaver, *others = job.agents()
    drain(job, leaver)
    assert job.referee.history.halt.code is Exit.STOPPED
    assert all(holders(job, step, others) == others for step in job.referee.history.retention.kept)


def test_a_spare_takes_the_copies_if_every_member_leaves(begin):
    job = begin(2)
    job.referee.excused.add(Exit.STOPPED)
    (first, second), spares = job.agents(), add(job, 1)
    job.world.run(1)
    second.member.take_notice(1000)
    drain(job, first)
    assert all(holders(job, step, spares) for step in job.referee.history.retention.kept)


def test_a_named_checkpoint_outlives_the_loss_of_each_writer_in_turn(begin):
    job = begin(3)
    for agent in job.agents():
        add(job, 1)
        agent.die()
        assert job.world.run(100, lambda: len(holders(job, BEST)) == 3)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_shrink_sends_no_last_copy_away(begin, is_full):
    job = begin(2)
    first, second = job.agents()
    for name in [x for x in first.home.files if x[0] == 0 or "step-000000000" in x]:
        del first.home.files[name]
    assert holders(job, 0) == [second]
    first.home.full_until = inf if is_full else 0
    resize(job, 1)
    comes_to(job, job.referee.history.cursor + 2)
    assert job.referee.history.view.machines == (first.machine,)
    assert holders(job, 0) == [second if is_full else first]
    assert second.alive == is_full


def test_a_full_disk_holds_a_leaver_until_there_is_room(begin):
    job = begin(2)
    leaver, [heir] = job.agents()[0], add(job, 1)
    heir.home.full_until = job.world.now + 10
    job.world.run(1)
    drain(job, leaver)
    assert job.world.now > heir.home.full_until and heir in holders(job, BEST)


def test_the_log_names_what_a_short_notice_leaves_uncopied(begin, monkeypatch):
    job, said = begin(1), []
    monkeypatch.setattr(job.ledger.leaders()[0].leader.term.port, "warn", said.append)
    [leaver], [heir] = job.agents(), add(job, 1)
    heir.home.full_until = inf
    job.world.run(1)
    leaver.member.take_notice(20)
    assert job.world.run(30, lambda: not leaver.alive)
    assert any(f"steps [0, {BEST}" in each and "so keep the folder" in each for each in said)
    assert {0, BEST} <= set(leaver.last_copies)


def test_a_new_leader_goes_on_with_the_copies(begin):
    job = begin(1, coordinators=3)
    [leaver], [heir] = job.agents(), add(job, 1)
    job.world.run(1)
    [first] = job.ledger.leaders()
    leaver.member.take_notice(1000)
    assert job.world.run(30, lambda: first.leader.term.copies.orders)
    assert heir not in holders(job, BEST)
    first.die()
    assert job.world.run(200, lambda: not leaver.alive)
    assert heir in holders(job, BEST) and leaver.last_copies == ()
