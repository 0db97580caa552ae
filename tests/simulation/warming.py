"""Sharded jobs with `balance` whose newcomers follow first, as if they had to compile."""

from itertools import cycle
from unittest.mock import patch

from samestep.protocol.leader.membership import warming
from samestep.protocol.member.following.follower import Follower

from . import churn


def simulate(world):
    """The leader may change its mind at any time, and may have room for few steps."""
    guesses = cycle(world.random.choice([[True], [True], [True] * 5 + [False]]))
    room = world.random.choice([1, 1 << 30])
    with (
        patch.object(warming, "takes_long", lambda *_: next(guesses)),
        patch.object(warming, "room", lambda *_: room),
    ):
        world.random.choice([churn.simulate, churn.simulate_any_fault])(world)


BUGS = {"a follower gets no new weights": (Follower._give_weights, "is not None]", "is False]")}
