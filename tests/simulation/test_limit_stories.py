"""Waits that nothing would end by itself have a limit, and a next party to try."""

from collections import Counter

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.core.errors import Exit
from samestep.core.messages.agents import Process
from samestep.protocol.member.heartbeats import Heartbeats

from .job import Job
from .shards import ShardedJob, with_pieces
from .stores import in_blocks
from .test_hung_machine_stories import Unattended, at_each_step
from .test_long_pass_stories import slow_passes
from .test_notice_stories import add, comes_to, schedule_of
from .test_pass_stories import job_at
from .world import Violation, World


def tell_of_disks(monkeypatch, process_of):
    """Only the real agent knows how its disk fares, so a story must say it."""
    build = Heartbeats.build

    def with_process(self):
        return replace(build(self), process=process_of(self._port))

    monkeypatch.setattr(Heartbeats, "build", with_process)


def test_ranks_that_all_hang_for_good_fail_the_job_after_three_replacements(monkeypatch):
    job = job_at(5, deadline_s=0.2)
    at_each_step(monkeypatch, lambda worker: worker.step == 8 and worker.pause(10**6))
    with pytest.raises(Violation, match=r"ranks 0-1 were silent for 48 s, .* 4 tries at step 8"):
        job.world.run(200)
    assert job.world.events["eviction"] == 3 * 2


def test_hangs_at_different_steps_do_not_add_up(monkeypatch):
    job, tries = job_at(5, deadline_s=0.2), Counter()

    def hang_twice(worker):
        tries[worker.step, worker._rank] += 1
        return 10**6 * (worker.step in (10, 50) and tries[worker.step, worker._rank] <= 2)

    slow_passes(monkeypatch, hang_twice)
    assert job.world.run(2000, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert job.world.events["eviction"] == 4 * 2


def test_a_pool_whose_only_machine_hangs_waits_for_another(monkeypatch):
    job = Unattended([1], machines=2, min_machines=1, pool=True)
    [odd] = job.agents()
    at_each_step(monkeypatch, lambda worker: worker.agent is odd and worker.pause(10**6))
    assert job.world.run(600, lambda: job.world.events["eviction"] == 4)
    assert not job.ended()


def test_a_source_of_pieces_goes_when_its_notice_ends():
    policy = Policy(3, 2, deadline_s=1000, machine_timeout_s=1, self_test=False)
    sizes = {"workers": [1] * 3, "steps": 1000, "slots": 6, "copies": 1}
    with with_pieces(is_shared=True):
        job = ShardedJob(World(0), coordinators=1, policy=policy, compute_s=0.05, **sizes)
        comes_to(job, 6)
        world, history, leaver = job.world, job.referee.history, job.agents()[2]
        leaver.member.context.swarm.receive = lambda *_: None  # It answers no request.
        job.left = lambda *_: None
        leaver.after(0, leaver.member.take_notice, 10)
        assert world.run(9, lambda: leaver.machine in history.view.piece_sources)
        cursor = history.cursor
        assert not world.run(8, lambda: not leaver.alive or history.cursor > cursor)
        assert world.run(3, lambda: not leaver.alive)
        assert world.run(5, lambda: history.cursor > cursor)


@pytest.mark.parametrize("is_essential", [False, True])
def test_writers_that_move_no_byte_give_way_to_the_next(monkeypatch, is_essential):
    policy = Policy(4, deadline_s=1, machine_timeout_s=1, self_test=False)
    policy = replace(policy, keep_every=10 if is_essential else None)
    with in_blocks(is_shared=False):
        sizes = {"workers": [1] * 4, "steps": 10 if is_essential else 1000, "slots": 4}
        job = Job(World(0), coordinators=1, policy=policy, compute_s=0.05, **sizes)
        comes_to(job, 6)
        world, history, since = job.world, job.referee.history, {}
        for agent in job.agents():
            agent.disk.hung_until = 10**6 * (agent.member.context.place < 3)

        def process_of(agent):
            if not (agent.disk._tasks and agent.disk.hung_until):
                return Process()
            return Process(save_still_s=world.now - since.setdefault(agent, world.now))

        tell_of_disks(monkeypatch, process_of)
        if not is_essential:
            schedule_of(job).hasten()
        assert not world.run(2, lambda: max(history.checkpoints))
        assert world.run(10, lambda: max(history.checkpoints))


def lose_all_workers_beside_a_silent_disk(monkeypatch, **size):
    """No other machine has a checkpoint."""
    job = Unattended([1] * 3, machines=3, **size)
    odd = job.agents()[1]
    silent = Process(disk_trouble="its checkpoint folder has not answered")
    tell_of_disks(monkeypatch, lambda agent: silent if agent is odd else Process())
    job.world.run(1)
    for agent in job.agents():
        agent.home.files.clear()
        agent.local_workers[0].crash()
    cursor = job.referee.history.cursor + 1
    assert not job.world.run(9, lambda: job.referee.history.cursor > cursor)
    return job, cursor


@pytest.mark.parametrize("size", [{"min_machines": 2}, {"min_machines": 2, "pool": True}], ids=str)
def test_a_job_that_can_do_without_a_machine_whose_disk_is_silent_goes_on(monkeypatch, size):
    job, cursor = lose_all_workers_beside_a_silent_disk(monkeypatch, **size)
    assert job.world.run(30, lambda: job.referee.history.cursor > cursor)


def test_a_job_that_needs_a_machine_whose_disk_is_silent_waits_for_a_spare(monkeypatch):
    job, cursor = lose_all_workers_beside_a_silent_disk(monkeypatch)
    assert not job.world.run(30, lambda: job.referee.history.cursor > cursor)
    add(job, 1)
    assert job.world.run(30, lambda: job.referee.history.cursor > cursor)
