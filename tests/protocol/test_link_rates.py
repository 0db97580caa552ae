"""Which links the leader takes to be slow."""

import pytest

from samestep.protocol.leader.steps.pace.rates import Rates


def learn(rates, *pairs, spared=(), busy=()):
    rates.learn(dict(enumerate(pairs)), spared, busy)
    return rates.slow


def test_senders_that_took_turns_make_no_other_seem_slow():
    """From a real first step, in MB/s. All links were of 25, but the last, which had a third."""
    out = 33.1, 62.6, 42.6, 83.3, 89, 97.2, 41.9, 62, 8.9
    into = 21.4, 26, 24.6, 25, 26.5, 26.7, 24.2, 27.6, 8.02
    assert learn(Rates(), *zip(out, into, strict=True)) == {8: pytest.approx(1 / 3, abs=0.02)}


def test_a_known_link_turns_slow_after_two_steps_and_well_after_one():
    rates, usual = Rates(), [(100, 100)] * 3
    found = [learn(rates, *usual, (last, 100)) for last in (100, 30, 100, 30, 40, 75, 90, 70, 70)]
    assert [each.get(3) for each in found] == [None] * 4 + [0.4, 0.75] + [None] * 3


def test_a_slow_link_that_carries_nothing_is_tried_again_in_the_end():
    rates, usual = Rates(), [(100, 100)] * 3
    learn(rates, *usual, (10, 10))
    found = [bool(learn(rates, *usual, (0, 0))) for _ in range(100)]
    assert found == [True] * 64 + [False] * 36


def test_owning_little_does_not_keep_a_link_slow():
    rates, usual = Rates(), [(100, 100)] * 3
    learn(rates, *usual, (30, 30))
    assert learn(rates, *usual, (30, 5), spared=[3]) == {3: 0.3}
    assert learn(rates, *usual, (100, 5), spared=[3]) == {}


def test_a_link_that_receives_slowly_must_show_that_it_sends_well():
    """From a real first step, in which the slow machine's flows took turns. It sends at 9."""
    for later, senders in (9, {3: pytest.approx(0.32)}), (25, {}):
        rates, usual = Rates(), [(40, 25)] * 3
        learn(rates, *usual, (81.5, 8))
        assert rates.slow_senders == {3: pytest.approx(0.32)}
        learn(rates, *usual, (later, 8), spared=[3])
        assert rates.slow_senders == senders
        assert 3 in rates.slow


def test_a_link_that_carries_much_else_can_only_show_that_it_is_well():
    rates, usual = Rates(), [(100, 100)] * 3
    assert learn(rates, *usual, (30, 30), (30, 30), busy=[3]) == {4: 0.3}
    assert learn(rates, *usual, (30, 30), (100, 100), busy=[3, 4]) == {}


def test_a_link_that_is_slow_both_ways_sends_at_the_lower_rate():
    """From a real first step too. At 12.6 it seemed to lose nothing by keeping its slots."""
    rates = Rates()
    for _ in range(2):
        learn(rates, *[(40, 26)] * 7, (40, 8), (12.6, 8.27))
    assert rates.slow_senders == {8: pytest.approx(8.27 / 26)}
