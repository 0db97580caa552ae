"""A leader yields only while its history stands still, and ever more seldom."""

from samestep.protocol.leader.membership.abdication import Abdication


def yields(saved_at, *, is_behind=True):
    clock = Abdication()
    return [now for now in range(1000) if clock.is_due(saved_at(now), now, is_behind=is_behind)]


def test_a_history_that_moves_or_lacks_nothing_keeps_its_leader():
    assert not yields(lambda now: now) and not yields(lambda _: 5, is_behind=False)


def test_an_outage_causes_ever_fewer_elections():
    assert yields(lambda _: 5) == [31, 93, 215, 457, 939]


def test_a_slow_store_gets_its_time():
    assert max(yields(lambda now: 1 + now // 100)) < 400
