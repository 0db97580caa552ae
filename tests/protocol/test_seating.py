"""Who gets which place in a view, given zones and the order of `--hosts`."""

import pytest

from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.leader.membership.roster import Roster
from samestep.protocol.leader.membership.seating import seat


def machines(zones):
    """Their addresses sort the other way round from their numbers in `--hosts`."""
    return [Machine(n, "", 1, f"host{9 - n}", zone.strip(), n) for n, zone in enumerate(zones)]


def choose(live, wanted, members=(), *, at=5.0):
    roster = Roster(0.0, Policy(wanted))
    for machine in (*members, *live):
        roster.hear(Heartbeat(machine, roster.policy, 1, (0, 0), 0), 0.0)
    for machine in set(members) - set(live):
        roster.forget(machine.id)
    roster.expire(at)
    chosen = roster.choose_machines(members, wanted, resize=False)
    return chosen if isinstance(chosen, str) else [machine.id for machine in chosen]


def test_places_follow_the_list_of_hosts():
    assert choose(machines("     ")[::-1], 4, at=0.0) == [0, 1, 2, 3]


def test_a_spare_that_starts_early_gives_way_to_a_host_that_starts_late():
    early = machines("     ")[1:]
    assert "further machines" in choose(early, 4, at=0.0)
    assert choose(early, 4) == [1, 2, 3, 4]


def test_a_zone_has_neighbouring_places_and_keeps_a_spare():
    assert choose(machines("ababab"), 4) == [0, 2, 1, 3]
    assert choose(machines("aaabbb"), 4) == [0, 1, 3, 4]


def test_a_lost_place_goes_to_a_spare_of_its_zone_if_there_is_one():
    a0, a1, b0, b1, spare_b, spare_c = machines("aabbbc")
    assert choose([a1, b1, spare_b, spare_c], 4, [a0, a1, b0, b1]) == [5, 1, 4, 3]


@pytest.mark.parametrize("zones", ["      ", "aaabbb", "ababab"])
@pytest.mark.parametrize("away", [[0], [2], [3], [5], [1, 2, 4]])
def test_hosts_that_the_job_has_shrunk_without_go_back_to_their_places(zones, away):
    full = seat([], machines(zones), 6, bool)
    rest = [each for each in full if each.id not in away]
    assert seat(rest, [each for each in full if each not in rest], len(away), bool) == full


def test_further_machines_come_last_so_that_no_rank_changes():
    *seated, spare = machines("    ")
    unlisted = Machine(9, "", 1, "a")
    assert seat(seated, [spare], 1, bool) == [*seated, spare]
    assert seat(seated, [unlisted], 1, bool) == [*seated, unlisted]
