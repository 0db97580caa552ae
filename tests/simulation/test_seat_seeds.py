"""Random seeds find nothing wrong with replacing coordinators, and do find each planted bug."""

from collections import Counter

import pytest

from .planted import plant
from .runner import run_seed
from .seats import SEAT_BUGS
from .world import Violation

MUST_HAPPEN = {
    *("replaced", "leader replaced", "seat regained", "sets passed over"),
    *("disk rollback", "outage", "pause", "partition"),
}


@pytest.mark.parametrize("first", [0, pytest.param(30, marks=pytest.mark.slow)])
def test_no_entry_is_lost_while_seats_change_hands(first):
    seeds = range(first, 150 if first else 30)
    events = sum((run_seed("seats", seed) for seed in seeds), Counter())
    assert events.keys() >= MUST_HAPPEN
    assert events["change begun"] > events["replaced"] + events["leader replaced"]


@pytest.mark.slow
@pytest.mark.parametrize("name", SEAT_BUGS)
def test_a_planted_bug_of_seats_is_caught(name):
    with plant(*SEAT_BUGS[name]), pytest.raises(Violation, match=r"Violation: .*\nreplay: "):
        for seed in range(2000):
            try:
                run_seed("seats", seed)
            except Violation as found:
                if isinstance(found.__cause__, Violation):  # A mere crash does not count.
                    raise
