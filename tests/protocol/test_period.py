"""The period that a pool chooses for its checkpoints."""

import pytest

from samestep.core.entries import Policy
from samestep.launcher.options import AgentOptions
from samestep.protocol.history import History
from samestep.protocol.leader.checkpoints.period import Period

CHOOSES = Policy(32, chooses_period=True)


def steps_between(*, pause_s=8.0, held_s=5.0, took_s=25.0, run_s=0.0, losses=0):
    history = History()
    history.run_s, history.resumed_from = run_s, set(range(losses))
    period = Period(history)
    period.step_s = 55.0
    period.note_save(pause_s, held_s, took_s)
    return -(-period.seconds(CHOOSES) // period.step_s)


def test_it_follows_what_a_save_costs_and_how_often_the_job_goes_back():
    assert steps_between(took_s=5) == 2
    assert steps_between() == 3
    assert steps_between(took_s=55) == steps_between(took_s=100) == 4
    assert steps_between(held_s=70, took_s=100) == 6
    assert steps_between(run_s=3600, losses=5) == 2
    assert steps_between(run_s=3600) == 6


def test_it_has_bounds():
    period = Period(History())
    period.note_save(0.0, 0.0, 0.001)
    assert period.seconds(CHOOSES) == 30
    for _ in range(3):
        assert period.seconds(CHOOSES) == 30
        period.note_save(100, 0.0, 1000)
    assert period.seconds(CHOOSES) == 300


@pytest.mark.parametrize(
    ("given", "seconds"),
    [
        ({"pool": "2-4"}, 30),
        ({"pool": "2-4", "checkpoint_every": 300}, 300),
        ({"pool": "2-4", "checkpoint_every": 0}, 0),
        ({}, 300),
    ],
)
def test_only_a_pool_chooses_and_only_if_its_user_has_not(given, seconds, tmp_path):
    options = AgentOptions([__file__], checkpoint_dir=tmp_path, **given)
    assert Period(History()).seconds(options.policy(4)) == seconds
