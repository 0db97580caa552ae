"""Slots that change at a step survive random faults."""

from collections import Counter

import pytest

from . import stages
from .world import World

pytestmark = pytest.mark.slow


def run(seed):
    stages.simulate(world := World(seed))
    return world.events


def test_changing_slots_survive_random_faults():
    events = sum(map(run, range(30)), Counter())
    wanted = (
        "other slots at a resume",
        "followed by a worker",
        "uneven counts",
        "update written IN_PLACE",
    )
    assert all(events[name] for name in wanted), events
