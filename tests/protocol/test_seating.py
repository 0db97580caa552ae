"""Who gets which place in a view, given zones and the order of `--hosts`."""

from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.leader.roster import Roster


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
