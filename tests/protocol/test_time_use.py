"""Which part of a run's time counts as that of first-time steps."""

from samestep.core.entries import Commit, StateSource, Timing, View
from samestep.protocol.time_use import TimeUse


def noted(*dates):
    """A negative date is a view's."""
    use = TimeUse()
    for date in dates:
        view = View(1, (), 0, StateSource.LIVE, None, (), (), (), "", -date)
        commit = Commit(0, 1, 1, 0, 0, 0, None, b"", {}, Timing(compute_us=1_000_000), date)
        use.note(view if date < 0 else commit)
    return use


def test_a_start_and_a_replay_do_not_count():
    use = noted(-100, 110, 112, 114, -120, 150, 152)
    assert (use.first_time_s, use.spent_s()) == (1 + 2 + 2 + 2 + 2, 52)


def test_a_wait_counts_against_it_while_it_lasts():
    assert noted(-100, 101, 102).spent_s(160) == 60


def test_a_leader_whose_clock_is_behind_takes_no_time_back():
    use = noted(-100, 101, 102, -50, 51, 52)
    assert use.first_time_s == use.spent_s() == 4
