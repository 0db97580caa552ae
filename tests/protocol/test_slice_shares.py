"""Shares against a model network, where a transfer ends once its slower end has moved its load."""

import numpy as np
import pytest

from samestep.core.entries import Machine
from samestep.protocol.leader.steps.routing.slice_shares import SliceShares


def seated(count):
    balance = SliceShares()
    balance.enter_view([Machine(place, f"host:{place}", 1, "") for place in range(count)], {})
    return balance


def step(balance, receive, send, noise=1.0):
    """Returns the time, in which a machine of speed 1 moves the vector once."""
    shares = np.array(list(balance.shares or bytes([1] * len(send))), float)
    load = 1 + (len(send) - 2) * shares / shares.sum()
    times = np.maximum.outer(load / receive, load / send) * noise
    np.fill_diagonal(times, 0)
    balance.learn({place: dict(enumerate(row)) for place, row in enumerate(times.tolist())})
    return times.max()


@pytest.mark.parametrize("count", [4, 16, 64])
@pytest.mark.parametrize("way", ["receive", "send"])
def test_a_slow_machine_gets_less_until_it_is_quick_again(count, way):
    balance, speeds = seated(count), {"receive": np.ones(count), "send": np.ones(count)}
    speeds[way][1] = 0.6
    times = [step(balance, **speeds) for _ in range(40)]
    assert times[-1] < 0.76 * times[0]
    speeds[way][1] = 1
    for _ in range(600):
        step(balance, **speeds)
    assert max(balance.shares or b"\1") <= 1.05 * min(balance.shares or b"\1")


def test_noise_costs_equal_machines_little():
    random, even = np.random.default_rng(0), np.ones(16)
    noise = random.lognormal(0, 0.08, (400, 16, 1))
    balance = seated(16)
    balanced = np.mean([step(balance, even, even, each) for each in noise])
    assert balanced < 1.05 * np.mean([step(seated(16), even, even, each) for each in noise])


def test_a_machine_keeps_its_share_in_a_new_view():
    balance, speeds = seated(4), np.array([1, 0.5, 1, 1])
    for _ in range(8):
        step(balance, speeds, speeds)
    slow = balance.shares[1]
    balance.enter_view([Machine(agent, "", 1, "") for agent in (9, 0, 2, 1)], {})
    assert balance.shares[3] == slow == min(balance.shares) < balance.shares[0]


def test_a_new_leader_starts_from_the_shares_that_the_agents_remember():
    balance = SliceShares()
    balance.enter_view([Machine(agent, "", 1, "") for agent in (7, 8, 9)], {8: 20, 9: 90})
    assert list(balance.shares) == [64, 20, 90]


def test_a_machine_is_compared_with_its_own_team():
    balance, ends = seated(8), [1, 1.5, 1, 1, 3, 3, 3, 3]
    for _ in range(4):
        teams = [range(4)] * 4 + [range(4, 8)] * 4
        balance.learn(
            {
                me: {mate: max(ends[me], ends[mate]) * (mate != me) for mate in team}
                for me, team in enumerate(teams)
            }
        )
    assert balance.shares[1] < 32 < 64 < balance.shares[0]
    assert set(balance.shares[4:]) == {64}


def test_an_eighth_at_most_is_spared_for_computing_long_and_only_while_it_does():
    balance = seated(16)
    arrivals = {me: {mate: float(mate != me) for mate in range(16)} for me in range(16)}
    for _ in range(4):
        balance.learn(arrivals, [0.7, 0.9, 0.8] + [0.4] * 13)
    assert list(balance.shares) == [64, 4, 4] + [64] * 13
    for _ in range(4):
        balance.learn(arrivals, [0.5] + [0.4] * 15)
    assert balance.shares == b""
