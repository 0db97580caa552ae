"""What a machine that goes within a step costs, in simulated time, with the default time-outs."""

from collections import Counter
from itertools import pairwise

import pytest

from samestep.core.entries import Policy

from .dealings import balancing, freeze, plain_program
from .world import World

MACHINES, SLOTS, STEP = 12, 8, 7  # The slots are each machine's. The faults come at that step.


@pytest.fixture(autouse=True)
def _plain():
    with plain_program():
        yield


def pool(step_s=2.0, **options):
    sizes = {"coordinators": 1, "steps": 200, "slots": MACHINES * SLOTS}
    job = balancing(
        World(0), [1] * MACHINES, Policy(MACHINES, **options), compute_s=step_s / SLOTS, **sizes
    )
    assert job.world.run(20 * step_s, lambda: job.referee.history.cursor == STEP)
    return job


def directive(job):
    return job.ledger.running()[0].leader.term.directive


def ends_step(job, *gone):
    """Returns how long the step took. No survivor has computed a slot twice, and no view ended."""
    history, survivors = job.referee.history, set(job.agents()).difference(gone)
    assert job.world.run(200, lambda: history.cursor > STEP)
    computed = sum((job.referee.slots[STEP, each] for each in survivors), Counter())
    assert computed == Counter(range(MACHINES * SLOTS))
    assert history.view.number == 1
    return history.recent_commits[-1].time - history.recent_commits[-2].time


def test_a_silent_machine_costs_two_heartbeats_and_a_slot():
    job = pool()
    job.world.run(0.5)
    freeze(gone := job.agents()[3], 1000)
    assert ends_step(job, gone) < 3.2


def test_a_second_loss_in_a_step_moves_no_slot():
    job = pool()
    first, second = job.agents()[3:5]
    freeze(first, 1000)
    assert job.world.run(10, lambda: directive(job).following)
    freeze(second, 1000)
    assert ends_step(job, first, second) < 6


def test_machines_that_go_together_are_covered_together():
    job = pool()
    gone = job.agents()[1::4]
    for agent in gone:
        freeze(agent, 1000)
    assert job.world.run(10, lambda: directive(job).following)
    assert directive(job).waves == (tuple(each.machine.id for each in gone),)
    assert ends_step(job, *gone) < 3.5


def test_a_machine_that_refuses_its_peers_is_covered_with_no_view():
    job = pool()
    job.world.run(1.5)
    (gone := job.agents()[3]).die()
    job.agents()[0].member.unreachable(gone.machine, "the connection was closed")
    assert ends_step(job, gone) < 2.5


def test_a_machine_that_goes_after_its_contributions_costs_only_its_slots():
    job = pool()
    job.world.run(0.5)
    gone = job.agents()[3]
    gone.to_leader = lambda message, send=gone.to_leader: (
        gone.member.context.attempt.vote or send(message)
    )
    assert job.world.run(10, lambda: gone.member.context.attempt.vote)
    freeze(gone, 1000)
    assert ends_step(job, gone) < 5
    assert job.world.events["slots added after the body had returned"] == SLOTS


def test_a_pause_early_in_a_long_step_is_not_covered():
    job = pool(step_s=30)
    job.world.run(5)
    freeze(job.agents()[3], 4)
    ends_step(job)


def test_a_silent_machine_is_covered_before_its_time_out_however_long_the_step():
    job = pool(step_s=120)
    job.world.run(5)
    freeze(gone := job.agents()[3], 1000)
    assert job.world.run(9.9, lambda: directive(job).following == (gone.machine.id,))


def test_a_link_that_fails_after_all_have_voted_ends_the_view():
    job = pool()
    history, (first, second, *_) = job.referee.history, job.agents()
    job.habits.names_at, first.disk.save = STEP + 1, lambda *_: None  # It waits for that save.
    assert job.world.run(10, lambda: directive(job).save)
    first.member.unreachable(second.machine, "the connection was closed")
    assert job.world.run(3, lambda: "cannot reach" in history.view.reason)


def test_needless_covers_grow_rare_while_heartbeats_are_held_up():
    """As on a full link, which delays what an agent sends and stops none of its work."""
    job = pool()
    for turn in range(20):
        job.agents()[turn % MACHINES].pause(2.5)
        job.world.run(8)
    assert 1 <= job.world.events["late machine covered"] <= 5


def test_a_checkpoint_that_is_due_holds_no_step_up_for_a_hung_follower():
    job = pool(checkpoint_every_s=30)
    history = job.referee.history
    job.agents()[5].local_workers[0].pause(100)
    assert job.world.run(200, lambda: history.cursor == STEP + 40)
    assert max(b.time - a.time for a, b in pairwise(history.recent_commits)) < 6
    assert job.world.run(60, lambda: max(history.checkpoints) > STEP + 40)


def test_earlier_losses_do_not_lengthen_the_wait_for_a_hung_worker():
    job = pool()
    history = job.referee.history
    for agent in job.agents()[1:4]:
        freeze(agent, 9)
        job.world.run(30)
    step = history.cursor + 1
    assert job.world.run(10, lambda: history.cursor == step)
    job.agents()[5].local_workers[0].pause(1000)
    assert job.world.run(5, lambda: history.cursor > step)
