"""A job keeps a few old checkpoints, ever further apart."""

from samestep.core.entries import Checkpoint
from samestep.protocol.retention import Retention

AN_HOUR = 12  # Steps, each with a checkpoint.


def kept_after_each_step(ages, time_of):
    retention = Retention()
    for step in range(100 * AN_HOUR):
        retention.add(step, Checkpoint(step, 1, 1e9 + time_of(step)))
        retention.review(step, latest=2, usable=step, pinned=(0, *retention.older(ages)), reach=())
        yield step, list(retention.kept)


def test_one_of_each_age_is_always_there_and_six_at_most():
    for step, kept in kept_after_each_step(3, lambda step: 300 * step):
        assert len(kept) <= 3 + 6
        for age in (hours * AN_HOUR for hours in (1, 4, 16)):
            assert step < age or any(age <= step - each <= 2 * age for each in kept)


def test_a_pause_of_a_week_leaves_older_ones():
    found = dict(kept_after_each_step(3, lambda step: 300 * step + 604_800 * (step > 1000)))
    assert any(0 < each < 1000 - AN_HOUR for each in found[1002])


def test_a_ledger_of_an_earlier_release_keeps_what_it_kept():
    assert dict(kept_after_each_step(0, lambda step: 300 * step))[999] == [0, 998, 999]
