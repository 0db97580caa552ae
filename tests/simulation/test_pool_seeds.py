"""Odd machines do a simulated pool no harm, and each rule that sees to that is needed."""

from collections import Counter

import pytest

from samestep.protocol.leader.newcomers import Newcomers
from samestep.protocol.member.steps import Steps
from samestep.storage import pool_sets
from samestep.storage.archive import Archive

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
    events = sum((run_seed("pools", seed) for seed in [*range(40), 1004]), Counter())
    oddities = "program", "processor", "bits", "crashes"
    assert all(events[f"turned away for its {each}"] for each in oddities)
    assert events["all of the pool lost"] and events["proof before a witness"]


@pytest.mark.parametrize("bug", _BUGS)
def test_a_planted_bug_is_caught_in_a_pool(bug):
    with plant(*_BUGS[bug]), pytest.raises(Violation, match="Violation: "):
        for seed in range(200):
            run_seed("pools", seed)


_SET_BUGS = {
    "no fence": (Archive.segments, "if own and (", "if False and ("),
    "only a formed set fences": (Archive.segments, "sets.claimed > own.claimed or", ""),
    "a claim is not exclusive": (pool_sets.form, "if not create_new(", "if None is create_new("),
    "a set begins empty": (pool_sets.form, "if payloads:", "if False:"),
    "a claim is taken for a set": (Archive.segments, "(own or sets).formed", "(own or sets)[0]"),
}


def test_no_set_of_coordinators_loses_what_another_has_saved():
    events = sum((run_seed("sets", seed) for seed in range(150)), Counter())
    assert events["write fenced"] and events["set not formed"] and events["set taken up"]


@pytest.mark.parametrize("bug", _SET_BUGS)
def test_a_planted_bug_is_caught_among_sets(bug):
    with plant(*_SET_BUGS[bug]), pytest.raises(Violation, match="Violation: "):
        for seed in range(500):
            run_seed("sets", seed)
