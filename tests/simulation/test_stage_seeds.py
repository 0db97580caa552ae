"""Slots that change at a step survive random faults, and each planted bug is found."""

from collections import Counter

import pytest

from . import stages
from .planted import plant
from .world import Violation, World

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


@pytest.mark.parametrize("name", stages.BUGS)
def test_a_planted_bug_in_the_stages_is_caught(name):
    with plant(*stages.BUGS[name]), pytest.raises(Violation):
        for seed in range(2000):
            run(seed)
