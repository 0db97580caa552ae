"""Sharded state needs no replay as long as each piece has one holder left."""

from functools import partial
from unittest.mock import patch

import pytest

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit
from samestep.protocol.leader.checkpoints import checkpoint_schedule
from samestep.protocol.member.shards.pieces import Pieces
from samestep.protocol.member.shards.saving import PieceSaving
from samestep.protocol.member.shards.step import ShardedStep

from .planted import SHARD_BUGS, plant
from .shards import LENGTHS, ShardedJob, with_pieces
from .world import Violation, World

MOMENTS = "Contribution", "Update", "PieceDone", "Vote", "NewWeights", "Committed"


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=False):
        yield


def begin(seed, machines, at=2, keep_every=None, **options):
    policy = Policy(
        machines, deadline_s=3, machine_timeout_s=1, min_machines=1, keep_every=keep_every
    )
    sizes = {"workers": [2] * machines, "steps": 9, "slots": 7}
    job = ShardedJob(World(seed), coordinators=1, policy=policy, **sizes, **options)
    assert job.world.run(20, lambda: job.referee.history.cursor == at)
    return job


def at_next(job, kind, strike):
    """`strike` gets the agents at both ends of the next such message."""

    def on_send(sender, recipient, message):
        is_of_piece = not hasattr(message, "label") or message.label.kind == "piece"
        if type(message).__name__ == kind and is_of_piece:
            job.world.on_send = lambda *_: None
            ends = [job.world.processes[each.partition("/")[0]] for each in (sender, recipient)]
            job.world.after(0.0001, strike, *ends)

    job.world.on_send = on_send


def replays(job):
    assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED
    views = list(job.referee.history.recent_views)[1:]
    assert views, "no fault happened"
    return any(view.source is not StateSource.LIVE for view in views)


def test_no_machine_has_all_the_pieces():
    job = begin(0, 4, copies=2)
    stocks = [agent.member.context.pieces.stock for agent in job.agents()]
    assert sum(map(len, stocks)) == 2 * len(LENGTHS) and max(map(len, stocks)) < len(LENGTHS)


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("copies", [1, 2])
def test_a_lost_machine_costs_a_replay_only_if_it_had_the_last_copy(moment, copies):
    job = begin(1, 4, copies=copies)
    at_next(job, moment, lambda agent, _: agent.die())
    assert replays(job) == (copies == 1)


@pytest.mark.parametrize("moment", MOMENTS)
def test_a_machine_that_loses_all_its_workers_costs_none(moment):
    job = begin(2, 3, copies=2)
    at_next(job, moment, lambda agent, _: [each.crash() for each in agent.local_workers.values()])
    assert not replays(job)


@pytest.mark.parametrize("end", [0, 1])
@pytest.mark.parametrize("moment", ["ListRequest", "BlockPart"])
def test_either_end_of_a_move_may_be_lost(end, moment):
    job = begin(3, 6, copies=3)
    job.agents()[0].die()
    at_next(job, moment, lambda *ends: ends[end].die())
    assert job.world.run(20, lambda: len(job.agents()) == 4)
    assert not replays(job)


def test_a_job_shrinks_to_one_machine_with_no_replay():
    job = begin(4, 5, copies=1)
    job.ledger.leaders()[0].leader.request_resize(1)
    assert not replays(job)
    assert job.world.events["pieces from a leaver"]


def test_a_slow_move_after_a_break_is_not_taken_for_ranks_that_left_early():
    job = begin(7, 4, copies=2)
    job.habits.breaks_at = 4
    assert job.world.run(20, lambda: job.referee.history.broke_at)
    job.agents()[1].die()  # A new rank 0 would be started again, and have to come to the `break`.
    for agent in job.agents():
        agent.compute = lambda work, then, agent=agent: agent.after(1, lambda: then(work()))
    assert not replays(job)


def test_a_writers_hung_disk_holds_up_neither_the_job_nor_its_checkpoints():
    job = begin(5, 5, keep_every=4, copies=1)
    job.agents()[0].disk.hung_until = 1e9
    assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert job.referee.history.checkpoints.keys() == {0, 4, 8, 9}


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("victim", [0, 3])
def test_a_last_copy_that_is_lost_in_a_save_comes_from_the_checkpoint_before(is_shared, victim):
    with with_pieces(is_shared=is_shared):
        job = begin(6, 4, at=6, keep_every=3, copies=1)
        assert job.world.run(5, lambda: job.agents()[0].member.context.gathering)
        job.agents()[victim].die()
        assert replays(job) and job.referee.history.recent_views[1].start == 3


def update_pieces_while_their_write_hangs():
    job = begin(0, 1, copies=1)
    (agent,), history = job.agents(), job.referee.history
    agent.disk.hung_until = job.world.now + 1
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    assert job.world.run(1, lambda: history.cursor == 7)
    agent.local_workers[0].pause(2)
    assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert [*history.checkpoints] == [0, 3, 9]


def test_a_slow_write_saves_the_pieces_of_its_own_step():
    update_pieces_while_their_write_hangs()
    bug = plant(*SHARD_BUGS["a piece changes while it is saved"])
    unchecked = plant(PieceSaving._put, "x.block != now", "False")  # Else no such save counts.
    unvoted = plant(checkpoint_schedule._vouched, "if saved.pieces and", "if False and")
    with bug, unchecked, unvoted, pytest.raises(Violation, match="checkpoint 3 has a wrong piece"):
        update_pieces_while_their_write_hangs()


def save_with_little_memory(hung_s, *, has_room=False):
    """Returns how many pieces the update had to copy."""
    job = begin(0, 1, copies=1, memory=10_000)
    (agent,), history = job.agents(), job.referee.history
    agent.disk.hung_until, agent.disk.has_room = job.world.now + hung_s, has_room
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert (3 in history.checkpoints) == (hung_s < 1) and len(history.recent_views) == 1
    return job.world.events["update written COPY"]


def test_a_machine_short_of_memory_waits_for_its_save_or_gives_it_up():
    assert save_with_little_memory(0.5) <= 1
    assert save_with_little_memory(2.5) <= 1
    bug = plant(PieceSaving._take_batch, "self.batch", "1e9")
    with bug, pytest.raises(Violation, match="more pieces than can be copied"):
        save_with_little_memory(0.5)


def test_a_finished_job_ends_though_a_piece_for_its_last_workers_is_lost():
    job = begin(0, 2, at=8, copies=2)
    world, (first, second) = job.world, job.agents()
    assert world.run(20, lambda: job.referee.history.finished)
    for worker in second.local_workers.values():
        worker.pause(60)
    assert world.run(20, lambda: all(x.exited for x in first.member.context.local_workers.all))
    at_next(job, "ListRequest", lambda *_: world.cut([(first.address, second.address)], 0.005))
    second.die()
    job.start_agents(second.address)
    assert world.run(15, job.ended) and job.referee.ending.code is Exit.FINISHED


def lose_a_machine_in_a_step_with_no_update(seed):
    job = begin(seed, 4, at=3, copies=2)
    for agent in job.agents():  # So the step's sums end before the pieces have moved.
        swarm = agent.member.context.swarm
        swarm.receive = partial(agent.after, 0.1, swarm.receive)
    job.agents()[0].die()
    replays(job)


def begin_again_with_another_first_state(seed):
    job = begin(seed, 2, at=0, copies=2)
    job.unseeded = True
    workers = (each for agent in job.agents() for each in agent.local_workers.values())
    at_next(job, "PieceDone", lambda *_: [each.crash() for each in workers])
    replays(job)


@pytest.mark.parametrize(
    ("story", "bug"),
    [
        (
            lose_a_machine_in_a_step_with_no_update,
            (ShardedStep.advance, " or not pieces.is_complete", ""),
        ),
        (begin_again_with_another_first_state, (Pieces.begin_view, "not view.start", "False")),
    ],
)
def test_a_rare_story_passes_and_catches_its_planted_bug(story, bug):
    with plant(*bug), pytest.raises(Violation, match="piece"):
        for seed in range(30):
            story(seed)
    story(seed)


@pytest.mark.parametrize("place", [0, 3], ids=["a writer's own", "one that writers fetch"])
def test_a_piece_that_flips_at_rest_enters_no_checkpoint(place):
    job = begin(0, 4, at=8, copies=1)
    job.referee.excused.update([Exit.FAILED, Exit.NOT_REPRODUCIBLE])
    job.referee.failure = "a piece of the sharded state"
    job.referee.require_piece = lambda *_: None  # It would object to the flip itself.
    pieces, moved = job.agents()[place].member.context.pieces, PieceSaving.advance
    flipped = []

    def flip_then_save(saving):
        if not flipped and pieces.step == 9 and pieces.is_complete:
            flipped.append(held := next(iter(pieces.held.values())))
            held.data[0] ^= 1
        if flipped:
            moved(saving)

    with patch.object(PieceSaving, "advance", flip_then_save):
        assert job.world.run(120, lambda: job.referee.history.halt)
    assert "a piece of the sharded state" in job.referee.history.halt.reason
    assert 9 not in job.referee.history.checkpoints
