"""What covering a late machine costs, in simulated time, where a busy host cannot disturb it."""

from collections import Counter, defaultdict
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from statistics import median
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core import blocks
from samestep.core.entries import Policy
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action
from samestep.core.messages.blocks import BlockPart
from samestep.core.messages.workers import Donate
from samestep.protocol.leader.membership import cover
from samestep.protocol.member.blocks import assembly, download
from samestep.protocol.member.following.supplier import Supplier

from . import program
from .job import Job, shrunk
from .world import World


def balancing_job(seed, steps=60, slots=32, spares=0, balance=True):
    job = Job(
        World(seed),
        coordinators=3,
        workers=[2] * (4 + spares),
        policy=Policy(4),
        steps=steps,
        slots=slots,
        compute_s=0.1,
        stateless=steps > 100,  # The state would overflow.
    )
    job.start = replace(job.start, balance=balance)
    job.habits = program.Habits(shares_update=bool(seed % 2))
    assert job.world.run(60, lambda: job.referee.history.cursor == 25)
    return job


@contextmanager
def slow_blocks(job, delay_s):
    """The state is four blocks, of which each takes this long. Yields the senders of messages."""
    send, senders = job.world.send, defaultdict(list)
    job.world.on_send = lambda sender, _, message: senders[type(message)].append(sender)

    def send_slowly(sender, recipient, message, *extras, **more):
        call = partial(send, sender, recipient, message, *extras, **more)
        job.world.after(late_s := delay_s * isinstance(message, BlockPart), call)
        job.world.disturb(late_s)

    with (
        patch.object(job.world, "send", send_slowly),
        patch.object(blocks, "BLOCK_BYTES", 256),
        patch.object(assembly, "PART_BYTES", 256),
        patch.object(download, "WINDOW_BYTES", 1),
    ):
        yield senders


def test_no_step_waits_for_a_state_that_takes_eight_steps_to_arrive():
    job = balancing_job(0)
    world, history, most_kept = job.world, job.referee.history, 0
    with patch.object(cover, "KEPT_BYTES", 1), slow_blocks(job, 1.2):
        for worker in list(job.agents()[2].local_workers.values()):
            worker.crash()
        for step in range(26, 60):
            assert world.run(20, lambda step=step: history.cursor == step)
            most_kept = max(most_kept, *(len(x.member._supplier._kept) for x in job.agents()))
    gaps = [b.time - a.time for a, b in pairwise(history.recent_commits)]
    assert max(gaps[20:]) < 2 * median(gaps[:20])
    assert most_kept <= cover.LEAST_KEPT_STEPS + 1
    assert history.view.start == 25
    assert not next(x for x in job.ledger.running() if x.leader).leader.term.directive.following


def test_newcomers_that_come_at_different_steps_share_one_snapshot():
    job = balancing_job(0)
    with slow_blocks(job, 1.5) as senders:
        for number, agent in enumerate(job.agents()[1::2]):  # These ask the same donor.
            for worker in list(agent.local_workers.values()):
                worker.crash()
            job.world.run(1, lambda agent=agent: not agent.member.context.local_workers.have_state)
            agent.local_workers[0].pause(0.5 + 2 * number)
        assert job.world.run(100, lambda: job.referee.history.cursor == 55)
    assert senders[Donate] == ["a2"]
    assert Counter(senders[BlockPart]) == {"a2": 4, "a1": 4}
    assert job.world.run(10, job.ended) and job.referee.ending.code is Exit.FINISHED


def workers_of(job):
    return {worker for agent in job.agents() for worker in agent.local_workers.values()}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("fault", ["hung worker", "killed worker", "paused", "cut off"])
def test_no_step_waits_for_a_time_out(fault, seed):
    job = balancing_job(seed)
    world, agent, before = job.world, job.agents()[2], workers_of(job)
    world.run(0.15)
    worker, others = agent.local_workers[1], set(world.processes) - {agent.address}
    if fault == "killed worker":
        worker.crash()
    elif fault == "cut off":
        world.cut([(agent.address, x) for x in others] + [(x, agent.address) for x in others], 8)
    else:
        (worker if fault == "hung worker" else agent).pause(8)
    assert world.run(60, lambda: job.referee.history.cursor == 59)
    gaps = [b.time - a.time for a, b in pairwise(job.referee.history.recent_commits)]
    assert max(gaps[20:]) < 4 * median(gaps)
    assert job.referee.history.view.number <= 3
    assert before - workers_of(job) == ({worker} if fault == "killed worker" else set())
    assert not next(x for x in job.ledger.running() if x.leader).leader.term.directive.following
    assert world.run(10, job.ended) and job.referee.ending.code is Exit.FINISHED


@pytest.mark.slow
@pytest.mark.parametrize(("victim", "least", "most"), [("worker", 1.75, 2.1), ("agent", 1.25, 1.7)])
def test_a_silent_machine_is_covered_sooner_than_one_that_answers(victim, least, most):
    job = balancing_job(0, slots=128)
    history, agent, began = job.referee.history, job.agents()[2], job.world.now
    usual_s = median(b.time - a.time for a, b in pairwise(history.recent_commits))
    job.world.run(usual_s / 2)
    (agent if victim == "agent" else agent.local_workers[1]).pause(3 * usual_s)
    assert job.world.run(20, lambda: job.world.events["late machine covered"])
    assert least < (job.world.now - began) / usual_s < most


def test_a_late_machine_that_had_no_slot_anyway_catches_up():
    job = balancing_job(0, slots=2)
    job.agents()[3].local_workers[0].pause(2)
    before = workers_of(job)
    assert job.world.run(30, job.ended)
    assert job.world.events["late machine covered"]
    assert job.world.events["eviction"] == 0 and not any(each.step < 60 for each in before)


@pytest.mark.slow
def test_machines_that_are_often_a_little_late_are_seldom_covered():
    job = balancing_job(0, steps=1000)
    world, history, before = job.world, job.referee.history, workers_of(job)
    while history.cursor < 980:
        world.random.choice(job.agents()).pause(0.6)
        world.run(10)
    assert 1 <= world.events["late machine covered"] + history.view.number - 1 <= 10
    assert workers_of(job) == before


@pytest.mark.slow
@pytest.mark.parametrize("apart_s", [0.1, 0.3, 0.5, 0.7])
def test_a_follower_that_returns_just_after_a_check_of_the_states_gets_its_witness(apart_s):
    job = balancing_job(0, steps=45)
    for agent in job.agents()[2:]:
        agent.local_workers[1].crash()
        job.world.run(apart_s)
    assert job.world.run(60, job.ended)
    assert not [view for view in job.referee.history.recent_views if "witness" in view.reason]


@pytest.mark.slow
@pytest.mark.parametrize("balance", [False, True])
@pytest.mark.parametrize("long_pass", [False, True])
def test_a_swap_repeats_no_step_and_cuts_no_pass_short(balance, long_pass):
    job = balancing_job(0, steps=200, spares=1, balance=balance)
    world, history, slow = job.world, job.referee.history, job.agents()[1]
    slow.home.slowness = 3
    assert world.run(
        200, lambda: slow.member.context.directive.action is Action.WAIT and invited(job)
    )
    view, step, before = history.view.number, history.cursor, set(slow.local_workers.values())
    assert not any(worker.go and worker.step == step for worker in workers_of(job))
    if long_pass:
        slow.local_workers[0].pause(5)
    assert world.run(10, lambda: history.view.number > view)
    assert history.view.start == step and not history.view.cut_short
    assert ("put off" if long_pass else "stayed slow") in history.view.reason
    assert world.run(10, lambda: history.cursor > step + 1)
    assert before & workers_of(job) == (before if long_pass else set())


def invited(job):
    return job.agents()[4].member.context.local_workers.joining


def stalls_alone(seed):
    """Returns how often a machine was covered."""
    world = World(seed)
    draw, machines = world.random, world.random.randint(2, 6)
    policy = Policy(machines, checkpoint_every_s=draw.choice([1, 300]))
    workers = [draw.randint(1, 3) for _ in range(machines)]
    with shrunk(draw), patch.object(cover, "MOST_KEPT_STEPS", 10_000):
        slots, compute_s = draw.choice([2, 7, 16]), draw.choice([0.002, 0.02])
        job = Job(
            world,
            coordinators=1,
            workers=workers,
            policy=policy,
            steps=40,
            slots=slots,
            compute_s=compute_s,
        )
        job.start, job.splits_grad = replace(job.start, balance=True), draw.random() < 0.3
        job.habits = program.Habits(
            period=draw.choice([1, 4]),
            breaks_at=draw.choice([None, 30]),
            names_at=draw.choice([None, 20]),
            shares_update=draw.random() < 0.3,
        )
        history = job.referee.history
        assert world.run(10, lambda: history.cursor == 4)
        before = workers_of(job)
        while not history.finished:
            draw.choice([*job.agents(), *sorted(before, key=lambda x: x.address)]).pause(
                draw.uniform(0.1, 1.5)
            )
            world.run(draw.uniform(0, 1.5), lambda: history.finished)
            assert world.now < 60, job.stuck()
        assert all(worker.step == job.end for worker in before)
    assert all(view.planned for view in history.recent_views if view.number > 1)
    return world.events["late machine covered"]


@pytest.mark.slow
def test_stalls_alone_restart_no_worker_and_meet_no_time_out():
    assert sum(map(stalls_alone, range(100))) > 100


def test_a_follower_repeats_a_lost_request_though_later_results_keep_coming(monkeypatch):
    job, serve, lost = balancing_job(0), Supplier.serve, []

    def lose_the_first(self, fetch, *more):
        serve(self, fetch, *more) if lost else lost.append(fetch)

    monkeypatch.setattr(Supplier, "serve", lose_the_first)
    job.world.run(0.15)
    job.agents()[2].local_workers[1].pause(4)
    assert job.world.run(60, lambda: job.referee.history.cursor == 40)
    assert lost[0].step == 25 and not job.agents()[2].member.context.follows
