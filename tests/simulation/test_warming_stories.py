"""A sharded job does not stand while a newcomer compiles."""

from itertools import pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import StateSource
from samestep.core.messages.workers import Done
from samestep.protocol.leader.membership import cover, warming

from .churn import ChurnJob, SlowWorker
from .planted import plant
from .shards import with_pieces
from .test_churn_stories import later_views
from .warming import BUGS
from .world import Violation, World

pytestmark = pytest.mark.slow
COMPILE_S = 10


@pytest.fixture(autouse=True)
def compiles():
    """A worker's first slot takes long, be it its own or a proof."""
    run, say = SlowWorker._run, SlowWorker._say

    def compiling(worker, go):
        task = go.assignment
        if not hasattr(worker, "owed_us") and (task.shared or task.proof is not None):
            worker.owed_us = COMPILE_S * 10**6
            yield COMPILE_S
        yield from run(worker, go)

    def telling(worker, message, *data):
        if isinstance(message, Done) and getattr(worker, "owed_us", 0):
            message, worker.owed_us = replace(message, compute_us=worker.owed_us), 0
        say(worker, message, *data)

    with with_pieces(is_shared=True), patch.multiple(SlowWorker, _run=compiling, _say=telling):
        yield


def after_a_loss(*, steps=60, workers=1, memory=0):
    sizes = {"steps": steps, "start_s": 0.5, "compute_s": 0.1, "copies": 2, "memory": memory}
    job = ChurnJob(World(0), [workers] * 4, **sizes)
    assert job.world.run(60, lambda: job.referee.history.cursor == 6)
    job.strike(workers=[*job.agents()[2].local_workers.values()])
    context = job.agents()[2].member.context
    assert job.world.run(60, lambda: context.local_workers.joining)
    return job, context


def longest_gap_s(job):
    assert all(each.source is StateSource.LIVE for each in later_views(job))
    return max(b - a for a, b in pairwise(job.referee.committed_at))


@pytest.mark.parametrize("workers", [1, 2])
def test_no_step_waits_while_a_newcomer_compiles(workers):
    job, context = after_a_loss(steps=90, workers=workers)
    new = list(context.local_workers.all)
    assert job.world.run(60, lambda: context.pieces.owners)
    assert context.local_workers.all == new and all(each.trusted for each in new)
    assert longest_gap_s(job) < COMPILE_S / 4


def test_without_room_for_the_differences_the_step_waits():
    with patch.object(warming, "room", lambda *_: 0):
        assert longest_gap_s(after_a_loss()[0]) > COMPILE_S


@pytest.mark.parametrize("end", ["the job's", "the room's"])
def test_at_an_end_the_job_waits_for_it_and_loses_no_pass(end):
    with patch.object(cover, "MOST_KEPT_STEPS", 5 if end == "the room's" else 1000):
        job, context = after_a_loss(steps=16 if end == "the job's" else 40)
        assert job.world.run(60, lambda: context.local_workers.have_state)
        [new], views = context.local_workers.all, len(job.referee.history.recent_views)
        assert longest_gap_s(job) < COMPILE_S
    assert not any(each.cut_short for each in [*job.referee.history.recent_views][views:])
    assert new.finished


def test_it_keeps_its_workers_when_another_machine_is_lost_meanwhile():
    job, context = after_a_loss(steps=90)
    assert job.world.run(60, lambda: context.local_workers.have_state)
    [new] = context.local_workers.all
    job.world.run(2)
    job.strike([job.agents()[3]])
    assert job.world.run(60, lambda: new.trusted)
    assert longest_gap_s(job) < COMPILE_S / 3


def test_the_referee_sees_a_follower_miss_new_weights():
    with plant(*BUGS["a follower gets no new weights"]), pytest.raises(Violation, match="missed"):
        later_views(after_a_loss()[0])
