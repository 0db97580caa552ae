"""Which seat a launched job's leader moves next."""

from samestep.core.messages.seats import Offer
from samestep.core.seats import Seats
from samestep.protocol.succession import Succession

FIRST = Seats.of(["a:1", "b:2", "c:3"])
TIMEOUT_S = 10


def move(succession, hosts, *, seats=FIRST, leaving="", now=0.0, leader="a:1"):
    """`hosts` gives each live one's zone."""
    for host, zone in hosts.items():
        succession.hear(Offer(host, zone, 1.0, host in leaving), now)
    voters = {each for each in seats.addresses if each[0] in hosts}
    return succession.next_move(seats, leader, voters, TIMEOUT_S, now)


def settled(hosts, seats=FIRST, **how):
    succession = Succession()
    for _ in range(9):
        if (found := move(succession, hosts, seats=seats, **how)) is None:
            return seats.addresses
        seats = seats.replacing(*found, line=1, length=0)
    raise AssertionError("the seats never come to rest")


def test_a_lost_seat_moves_after_two_time_outs_to_the_zone_with_fewest():
    succession, hosts = Succession(), dict(zip("abdef", "xyxzy", strict=True))
    assert move(succession, hosts) is move(succession, hosts, now=19) is None
    assert move(succession, hosts, now=20) == ("c:3", "e:3")


def test_a_host_that_does_not_answer_is_passed_over():
    succession, hosts = Succession(), dict.fromkeys("abde", "")
    moves = [move(succession, hosts, now=now) for now in (0, 20, 30, 36)]
    assert moves == [None, ("c:3", "d:3"), ("c:3", "d:3"), ("c:3", "e:3")]


def test_a_notice_first_fills_a_lost_seat_and_may_put_two_on_a_host():
    succession, hosts = Succession(), dict.fromkeys("ab", "")
    assert move(succession, hosts) is move(succession, hosts, now=100) is None
    assert settled(hosts, leaving="b") == ("a:1", "a:2", "a:3")
    assert move(Succession(), hosts, leaving="b") == ("c:3", "a:3")


def test_nothing_moves_if_all_hosts_leave():
    assert settled(dict.fromkeys("abcd", ""), leaving="abcd") == FIRST.addresses


def test_seats_spread_over_hosts_and_zones_and_the_leader_stays():
    zones = dict(zip("abcdefghi", "xxxyyyzzz", strict=True))
    assert settled(zones, leader="c:3") == ("g:1", "d:2", "c:3")
    assert settled(dict(zip("abcde", "xxxyy", strict=True))) == ("a:1", "b:2", "d:3")
    assert settled(dict.fromkeys("abcdef", "")) == FIRST.addresses
    crowded = Seats.of(["a:1", "a:2", "a:3"])
    assert settled(dict.fromkeys("abc", ""), crowded) == ("a:1", "c:2", "b:3")
