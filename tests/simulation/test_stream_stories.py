"""Partial sums stay within a machine's room, however late another is, and nothing deadlocks."""

from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit
from samestep.protocol.member.shards import sums
from samestep.protocol.member.shards.gate import Gate, grant
from samestep.protocol.member.state_transfer import StateTransfer

from .planted import plant
from .shards import LENGTHS, ShardedJob, with_pieces
from .test_shard_stories import at_next
from .world import Violation, World

GRADIENT = 4 * sum(LENGTHS)


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=False), patch.object(sums, "IN_FLIGHT_BYTES", 1):
        yield


def begin(*, balance, workers=1, seed=0, **options):
    def prepare(job):
        job.start = replace(job.start, balance=balance)
        job.homes["a0"].slowness = 8

    policy = Policy(4, deadline_s=30, machine_timeout_s=5, min_machines=1, self_test_new_job=False)
    sizes = {"workers": [workers] * 4, "steps": 3, "slots": 96, "compute_s": 0.05}
    short = {"copies": 2, "memory": 2 * GRADIENT, "prepare": prepare}
    return ShardedJob(World(seed), coordinators=1, policy=policy, **sizes, **short, **options)


def finish(job, watch=lambda: False):
    """Returns the views after the first."""
    assert job.world.run(200, lambda: watch() or job.ended()), "it hangs"
    assert job.referee.ending.code is Exit.FINISHED
    return list(job.referee.history.recent_views)[1:]


def most_held(**options):
    """The most gradients' worth that any machine has had to send, and has held as an owner."""
    job, most = begin(**options), [0, 0]

    def watch():
        for attempt in (agent.member.context.attempt for agent in job.agents()):
            if attempt and attempt.shards._made:
                own = attempt.shards._made[0]
                unsent = sum(map(len, own._offered.values()))
                owned = (x for waiting in own._owned._waiting.values() for x in waiting.values())
                most[:] = map(max, most, (unsent, sum(len(node.memory) for node in owned)))

    assert not finish(job, watch)
    return [each / GRADIENT for each in most]


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("balance", [False, True])
def test_a_slow_machine_makes_no_other_hoard(balance, workers):
    unsent, owned = most_held(balance=balance, workers=workers)
    assert unsent <= (2 * workers if balance else 3)
    assert owned <= 7 * 4 * max(LENGTHS) / GRADIENT  # A stack for 96 slots, of the largest piece.


def test_that_would_catch_a_gate_that_is_always_open():
    with plant(Gate.review, "spare >= 0", "True"):
        assert most_held(balance=True)[0] > 2


def test_a_gate_that_waits_for_higher_slots_would_deadlock():
    bug = Gate.review, "sums.has_unsent_below(slot)", "sums.held"
    with plant(*bug), pytest.raises(AssertionError):
        assert not finish(begin(balance=True, workers=2))


def test_with_room_for_one_gradient_a_slot_is_given_while_the_last_is_leaving():
    def overlaps():
        job, found = begin(balance=True), False

        def watch():
            nonlocal found
            for attempt in (agent.member.context.attempt for agent in job.agents()):
                if attempt and attempt.shards._made:
                    found |= len(+attempt.shards._made[0]._unsent) > 1

        assert not finish(job, watch)
        return found

    assert overlaps()
    with plant(Gate.review, "- run.holds", "- run.asks.needs"):
        assert not overlaps()


def test_room_that_comes_late_does_not_reach_a_workers_successor():
    def crash_as_the_arena_grows():
        job = begin(balance=True)
        assert job.world.run(100, lambda: job.referee.history.cursor)
        arena = (agent := job.agents()[1]).data.arena

        def order(sizes, then):
            del arena.order
            agent.after(0, agent.local_workers[0].crash)
            agent.after(0.5, then, list(map(arena.take, sizes)))

        arena.order = order
        finish(job)

    crash_as_the_arena_grows()
    with plant(grant, "worker in local_workers.all and", ""), pytest.raises(Violation):
        crash_as_the_arena_grows()


def test_that_would_catch_an_owner_that_takes_everything():
    with plant(sums.Sums._has_room, "self._room", "1e9"):
        assert most_held(balance=True)[1] > 7 * 4 * max(LENGTHS) / GRADIENT


def lose_a_worker_in_mid_step(balance, seed):
    """Returns how often a machine has had both a copy of the state and gradients.

    Without `balance` it has room for both. Then it counts the states that a step function gave.
    """
    job, both = begin(balance=balance, seed=seed), 0
    swarm = (agent := job.agents()[3]).member.context.swarm
    swarm.receive = partial(agent.after, 0.3, swarm.receive)  # The state takes a while.

    def watch():
        nonlocal both
        for context in (agent.member.context for agent in job.agents()):
            if context.attempt and context.transfer.has_copy:
                both += any(x.run and x.run.leaves_given for x in context.local_workers.all)

    assert job.world.run(100, lambda: watch() or job.referee.history.cursor)
    job.world.run(0.2)
    agent.local_workers[0].crash()
    finish(job, watch)
    return both if balance else job.world.events["state given in a step function"]


@pytest.mark.parametrize(
    ("balance", "bug"),
    [
        (False, (StateTransfer._ask, "if self.drops_runs", "if False")),
        (True, (Gate.review, "if has_copy and", "if False and")),
    ],
)
def test_a_donor_leaves_its_run_and_no_copy_lies_beside_gradients(balance, bug):
    for seed in range(8):
        assert not lose_a_worker_in_mid_step(balance, seed)
        with plant(*bug):
            if lose_a_worker_in_mid_step(balance, seed):
                return
    pytest.fail("no seed caught the bug")


@pytest.mark.parametrize("share", [0.02, 0.05])
def test_a_program_that_waits_with_slots_still_to_end_does_not_deadlock(share):
    assert not finish(job := begin(balance=True, withholds=share))
    assert job.world.events["slot withheld in a wait"]
    with plant(Gate._withholds, "return owes or", "return"), pytest.raises(AssertionError):
        assert not finish(begin(balance=True, withholds=share))


@pytest.mark.parametrize("balance", [False, True])
@pytest.mark.parametrize("end", [0, 1])
@pytest.mark.parametrize("moment", ["SubtreeOffer", "SubtreeWanted", "Chunk"])
def test_either_end_of_a_subtree_in_flight_may_be_lost(moment, end, balance):
    job = begin(balance=balance)

    def is_held_back():
        workers = (x for agent in job.agents() for x in agent.member.context.local_workers.all)
        return job.referee.history.cursor and any(x.run and x.run.asks for x in workers)

    assert job.world.run(100, is_held_back)
    at_next(job, moment, lambda *ends: ends[end].die())
    assert {view.source for view in finish(job)} == {StateSource.LIVE}
