"""Odd machines do a simulated pool no harm, and each rule that sees to that is needed."""

from collections import Counter

import pytest

from samestep.protocol.leader.newcomers import Newcomers
from samestep.protocol.member.steps import Steps

from .planted import plant
from .runner import run_seed
from .world import Violation

pytestmark = pytest.mark.slow
_BUGS = {
    "any processor will do": (Newcomers._difference, "in _KIND", "in ()"),
    "an empty pool takes any": (Newcomers._objection, "history.runs.is_proven_pool", "False"),
    "a crash ends the job": (Newcomers._objection, "Exit.FAILED, ", "None, "),
    "no proof is blamed": (Newcomers.settle, "if not known or", "if True or"),
    "spoilt results are kept": (Steps.void, "self._earlier = {}", "pass"),
    "spoilt bodies are kept": (Steps.void, "is_spent = True", "is_spent |= False"),
}


def test_a_pool_goes_on_whoever_comes():
    events = sum((run_seed("pools", seed) for seed in range(40)), Counter())
    oddities = "program", "processor", "bits", "crashes"
    assert all(events[f"turned away for its {each}"] for each in oddities)
    assert events["all of the pool lost"] and events["proof before a witness"]


@pytest.mark.parametrize("bug", _BUGS)
def test_a_planted_bug_is_caught_in_a_pool(bug):
    with plant(*_BUGS[bug]), pytest.raises(Violation, match="Violation: "):
        for seed in range(200):
            run_seed("pools", seed)
