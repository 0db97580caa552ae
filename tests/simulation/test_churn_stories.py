"""What machines that come and go cost a sharded job."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import StateSource
from samestep.core.errors import Exit
from samestep.core.shards.placement import holders
from samestep.protocol.leader.membership import entering
from samestep.protocol.leader.membership.entrants import Entrants
from samestep.protocol.leader.recovery import shards
from samestep.protocol.leader.steps.lateness import Lateness
from samestep.protocol.member.shards import moves

from .churn import ChurnJob
from .job import Home
from .runner import run_seed
from .shards import with_pieces
from .test_shard_stories import at_next
from .world import World


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=True):
        yield


def begin(workers, *, copies=2, start_s=0.05, steps=30, at=3):
    job = ChurnJob(World(0), workers, steps=steps, start_s=start_s, compute_s=0.1, copies=copies)
    assert job.world.run(20, lambda: job.referee.history.cursor == at)
    return job


def later_views(job):
    assert job.world.run(300, job.ended) and job.referee.ending.code is Exit.FINISHED
    return list(job.referee.history.recent_views)[1:]


def test_a_job_whose_every_step_has_a_view_of_its_own_still_saves():
    job = begin([1] * 4, steps=12)
    history, term = job.referee.history, job.ledger.leaders()[0].leader.term
    with patch.object(shards, "should_move", lambda *_: True):
        assert job.world.run(20, lambda: history.cursor == 5)
        term.checkpoint_schedule.hasten()
        assert job.world.run(20, lambda: history.cursor == 9)
        assert max(history.checkpoints) >= 5


def computes(agent, step):
    return agent.member.context.step == step and agent.member.context.pieces.is_complete


def weakest(job):
    term = job.ledger.leaders()[0].leader.term
    return shards.weakest_copies(term.history, term.roster.heartbeats.values())


@pytest.mark.parametrize("comes", ["worker", "machine", "one of two workers"])
def test_no_step_waits_for_a_new_worker_or_is_retried_for_it(comes):
    job = begin([2 if comes == "one of two workers" else 1] * 4, start_s=8, steps=60)
    history, agent = job.referee.history, job.agents()[1]
    job.strike(*([[agent]] if comes == "machine" else [[], [agent.local_workers[0]]]))
    job.start_agents()
    agent, fault_at = job.world.processes[agent.address], job.world.now
    context = agent.member.context
    assert job.world.run(20, lambda: context.local_workers.joining)
    assert sum(at > fault_at for at in job.referee.committed_at) >= 8

    def first_run():
        return context.local_workers.all[0].run

    assert job.world.run(20, first_run)
    assert first_run().assignment.proof == 0
    if comes != "one of two workers":
        assert first_run().assignment.shared == () and not context.pieces.owners
    entered_at = history.cursor
    assert job.world.run(20, lambda: context.step == entered_at + 1 and first_run())
    assert first_run().slots
    assert job.world.run(20, lambda: context.step == entered_at + 2 and first_run())
    assert context.pieces.owners
    fault, *rest = later_views(job)
    assert fault.source is StateSource.LIVE and all(each.planned for each in rest)


def test_the_last_step_waits_for_a_machine_that_starts():
    job = begin([1] * 4, start_s=30, steps=8)
    job.strike(workers=job.agents()[0].local_workers.values())
    *_, going_on, last = later_views(job)
    assert going_on.behind and not last.behind and last.start == 8


def test_a_step_that_waits_for_a_new_worker_is_not_retried_for_it():
    job = begin([2] * 2, start_s=3)
    with patch.object(entering, "starting", lambda *_: ()):
        job.strike(workers=job.agents()[0].local_workers.values())
        assert not any("no witness" in each.reason for each in later_views(job))


def test_a_machine_that_starts_hands_over_the_only_copies():
    job = begin([1] * 4, copies=1, start_s=3)
    agent = job.agents()[0]
    assert job.world.run(5, lambda: computes(agent, 3))
    agent.local_workers[0].crash()
    first, *rest = later_views(job)
    assert first.behind and agent.machine in first.piece_sources
    assert all(each.source is StateSource.LIVE for each in (first, *rest))


@pytest.mark.parametrize("balance", [False, True])
@pytest.mark.parametrize("period", [1, 7])
def test_one_worker_left_on_each_machine_is_no_lone_survivor(balance, period):
    job = ChurnJob(World(0), [2, 3], steps=30, start_s=0.5, compute_s=0.1, balance=balance)
    job.habits.period = period
    for step, spared in (5, 0), (15, 1):  # The second time, only replacements are left.
        assert job.world.run(20, lambda step=step: job.referee.history.cursor == step)
        assert job.world.run(5, lambda at=step: all(computes(x, at) for x in job.agents()))
        for agent in job.agents():
            for worker in [x for x in agent.local_workers.values() if x.local_rank != spared]:
                worker.crash()
    assert all(x.source is StateSource.LIVE and not x.ahead for x in later_views(job))


@pytest.mark.parametrize("moment", ["PieceDone", "NewWeights", "BlockList", "GiveShare"])
def test_all_holders_may_go_in_an_update_a_move_or_a_save(moment):
    job = begin([1] * 4, at=12)
    history, job.may_replay = job.referee.history, True

    def lose_a_piece(*_):
        view, agents = history.view, job.agents()
        piece = min(view.shards.stock[0].pieces) if view.shards and view.shards.stock else 0
        seated = holders(next(filter(None, (x.member.context.pieces.placement for x in agents))))
        for agent in agents:
            context = agent.member.context
            if piece in context.pieces.stock or context.place in seated[piece]:
                agent.die()

    at_next(job, moment, lose_a_piece)
    if moment == "BlockList":
        max(job.agents(), key=lambda each: len(each.member.context.pieces.owners)).die()
    replay, *_ = [each for each in later_views(job) if each.source is not StateSource.LIVE]
    assert "no copy left" in replay.reason and replay.source is StateSource.CHECKPOINT


def test_the_weakest_piece_shows_a_loss_until_it_is_mended():
    job, seen = begin([1] * 5, copies=3), []
    job.world.run(0.3)
    for agent in job.agents():  # This slows the moves down.
        agent.compute = lambda work, then, agent=agent: agent.after(0.3, lambda: then(work()))
    job.agents()[0].die()
    assert job.world.run(10, lambda: seen.append(weakest(job)) or seen[-1] == 3 > min(seen))
    assert seen[0] == 3 and min(seen) == 2


def test_pieces_with_one_copy_left_are_fetched_first(monkeypatch):
    job, asked = begin([1] * 7, copies=3), {}
    fetch = moves.Moves._fetch

    def note(self, piece):
        asked.setdefault(self, []).append(sum(piece in each.pieces for each in self._stock))
        fetch(self, piece)

    monkeypatch.setattr(moves.Moves, "_fetch", note)
    last = holders(job.agents()[0].member.context.pieces.placement)[2]
    job.strike([job.agents()[place] for place in last[:2]])
    later_views(job)
    assert any(len(set(each)) > 1 for each in asked.values())
    assert all(each == sorted(each) for each in asked.values())


def test_a_job_that_is_down_to_one_holder_saves_at_once():
    job = ChurnJob(World(0), [3, 3], steps=30, start_s=1, compute_s=0.1, copies=2, every_s=1e9)
    assert job.world.run(20, lambda: job.referee.history.cursor == 5)
    job.agents()[0].die()
    later_views(job)
    assert min(job.referee.history.checkpoints.keys() - {0}) <= 7


@pytest.mark.slow
@pytest.mark.parametrize(("scenario", "first"), [("churn", 0), ("churn", 30), ("entering", 0)])
def test_no_piece_is_lost_or_updated_twice(scenario, first):
    seeds = range(first, first + (30 if scenario == "churn" else 20))
    events = [run_seed(scenario, seed) for seed in seeds]
    for name in "commit without every rank", "pieces moved", "pieces restored":
        assert any(each[name] for each in events), name


def test_a_new_worker_has_slots_at_once_if_the_weights_come_in_a_small_part_of_a_step():
    job = ChurnJob(World(0), [1] * 4, steps=10, start_s=1, compute_s=1, slots=32)
    history, agent = job.referee.history, job.agents()[1]
    assert job.world.run(200, lambda: history.cursor == 6)
    job.strike([], [agent.local_workers[0]])
    workers = agent.member.context.local_workers
    assert job.world.run(100, lambda: workers.joining)
    assert job.world.run(100, lambda: workers.all[0].run)
    assert workers.all[0].run.assignment.proof == 0 and workers.all[0].run.assignment.shared
    assert all(each.source is StateSource.LIVE for each in later_views(job))
    guess = Entrants(history, Lateness(history))
    assert guess.is_quick
    history.footprint = replace(history.footprint, weights=1 << 30)
    assert not guess.is_quick


@pytest.mark.parametrize(("newcomers", "has_slots"), [(1, False), (8, True)])
def test_newcomers_with_large_weights_have_slots_at_once_only_if_that_pays(newcomers, has_slots):
    job = ChurnJob(World(0), [1] * 8, steps=12, start_s=0.1, compute_s=0.1, slots=128, copies=2)
    history, most = job.referee.history, 8 + newcomers
    assert job.world.run(200, lambda: history.cursor == 5)
    for number in range(8, most):
        job.homes[f"a{number}"] = Home(f"a{number}", 1)
    job.start_agents()
    job.ledger.leaders()[0].leader.request_resize(most)
    with patch.object(Entrants, "_share", 0.6):
        assert job.world.run(100, lambda: len(history.view.needy) == newcomers)
        step, contexts = history.view.start, [each.member.context for each in job.agents()]
        assert job.world.run(100, lambda: all(x.step == step and x.attempt for x in contexts))
    counts = contexts[0].directive.counts
    assert all(counts[8:]) if has_slots else not any(counts[8:])
    assert max(counts) + has_slots <= 16 - 2 * has_slots
    assert all(each.source is StateSource.LIVE for each in later_views(job))
