"""What a slow link costs a sharded job, in simulated seconds."""

from collections import Counter
from random import Random
from statistics import mean
from unittest.mock import patch

import pytest

from samestep.core.shards.placement import holders
from samestep.protocol.leader.steps.pace import links
from samestep.protocol.member.link_meter import LinkMeter

from .runner import run_seed
from .shards import ShardedReferee
from .slow_links import WiredJob, with_many_pieces

pytestmark = pytest.mark.slow
REASON = "for their links' speeds"
EVEN_S = 45  # A step of six machines with nine slots each, if no link is slow.


@pytest.fixture
def pieces():
    with with_many_pieces(48):
        yield


def moves(job):
    return sum(REASON in each.reason for each in job.history.recent_views)


def owned(job):
    view = job.history.view
    found = Counter(view.machines[x[0]].address for x in holders(view.shards.placement))
    return [found[f"a{number}"] for number in range(len(view.machines))]


@pytest.mark.usefixtures("pieces")
@pytest.mark.parametrize("ways", [("out", "in"), ("in",), ("out",)])
def test_a_slow_link_costs_only_its_first_step_much(ways):
    """Another machine must take on each slot that it gives up, and with six that costs 8%."""
    job = WiredJob(6, 54)
    job.cap(5, 1 / 3, ways)
    first, *later = job.run_steps(5)
    assert first > 1.35 * EVEN_S
    assert mean(later) < 1.2 * EVEN_S
    assert moves(job) == 1
    assert owned(job)[5] <= 4
    assert not job.history.view.piece_sources
    directive = job.ledger.leaders()[0].leader.term.directive
    assert (directive.counts or (9,) * 6) == ((10,) * 5 + (4,) if "out" in ways else (9,) * 6)
    assert directive.routing.shares[5] < min(directive.routing.shares[:5]) / 4


@pytest.mark.usefixtures("pieces")
def test_owners_move_without_balance_too():
    job = WiredJob(6, 48, balance=False)
    job.cap(5, 1 / 4, ["in"])
    first, *later = job.run_steps(3)
    assert owned(job)[5] <= 4
    assert max(later) < 0.85 * first


@pytest.mark.usefixtures("pieces")
def test_a_link_that_turns_slow_and_well_again():
    job = WiredJob(6, 54)
    job.run_steps(1)
    job.cap(2, 1 / 3)
    job.run_steps(1)
    assert not moves(job)  # One slow step may be chance.
    job.run_steps(2)
    assert owned(job)[2] <= 4
    job.cap(2, 1)
    job.run_steps(8)
    assert owned(job)[2] >= 8
    assert job.ledger.leaders()[0].leader.term.directive.counts in [(), (9,) * 6]
    assert moves(job) == 2


@pytest.mark.usefixtures("pieces")
def test_links_that_vary_by_a_fifth_move_nothing():
    job = WiredJob(6, 54, noise=0.2)
    job.run_steps(12)
    assert not moves(job)


def with_wild_links(scenario, seed):
    """Runs it with links whose rates jump, and no patience. Returns how often owners moved."""

    def reported(self, index, entry, reported=ShardedReferee.reported):
        self._world.events[REASON] += REASON in getattr(entry, "reason", "")
        reported(self, index, entry)

    draws = Random(seed)
    with (
        patch.object(LinkMeter, "rate", property(lambda _: 10 ** draws.uniform(3, 5))),
        patch.multiple(links, _LEAST_PATIENCE_S=0, _PATIENCE=0),
        patch.object(ShardedReferee, "reported", reported),
    ):
        return run_seed(scenario, seed)[REASON]


@pytest.mark.parametrize("scenario", ["shards", "churn"])
def test_owners_may_move_amid_any_faults(scenario):
    assert sum(with_wild_links(scenario, seed) for seed in range(8)) >= 4
