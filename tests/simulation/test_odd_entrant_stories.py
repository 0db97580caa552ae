"""An entrant's slots go into a step's sums before its proof is judged."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.protocol.leader.membership.entrants import Entrants

from .pools import PoolJob
from .test_notice_stories import add, comes_to
from .world import World


@pytest.mark.parametrize("seed", range(3))
def test_one_with_other_bits_is_turned_away_though_its_step_is_dealt_again(seed, monkeypatch):
    monkeypatch.setattr(Entrants, "is_quick", True)
    policy = Policy(5, 2, deadline_s=60, machine_timeout_s=10, self_test=False, pool=True)
    sizes = {"workers": [1] * 4, "steps": 1000, "slots": 60, "compute_s": 1}
    job = PoolJob(world := World(seed), coordinators=1, policy=policy, **sizes)
    job.start, history = replace(job.start, balance=True), job.referee.history
    comes_to(job, 6)
    elder, [odd] = job.agents()[2], add(job, 1)
    odd.oddity = "bits"

    def has_spoilt_sum():
        context = elder.member.context
        return odd.machine.id in context.directive.donors and context.attempt.for_followers

    assert world.run(60, lambda: elder.member.context.attempt and has_spoilt_sum())
    elder.pause(1e9)
    comes_to(job, history.cursor + 2)
    assert world.events["turned away for its bits"] == 1
    assert history.view.source is StateSource.LIVE and not history.resumed_from
