"""Deliveries to `job.on_metrics` that the scenario `metrics` does not have."""

import pytest

from . import forks
from .world import World


@pytest.mark.parametrize("seed", range(30))
def test_a_fork_under_faults_delivers_its_parents_steps_and_its_own(seed):
    forks.simulate(world := World(seed), has_callback=True)
    assert world.events["metrics delivered"] >= 5
