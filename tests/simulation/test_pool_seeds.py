"""Odd machines do a simulated pool no harm."""

from collections import Counter

import pytest

from .runner import run_seed

pytestmark = pytest.mark.slow


def test_a_pool_goes_on_whoever_comes():
    events = sum((run_seed("pools", seed) for seed in [*range(40), 1004]), Counter())
    oddities = "program", "processor", "bits", "crashes"
    assert all(events[f"turned away for its {each}"] for each in oddities)
    assert events["all of the pool lost"] and events["proof before a witness"]


def test_no_set_of_coordinators_loses_what_another_has_saved():
    events = sum((run_seed("sets", seed) for seed in range(150)), Counter())
    assert events["write fenced"] and events["set not formed"] and events["set taken up"]
