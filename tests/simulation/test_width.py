"""The messages of a step may not grow as the square of the machines."""

from collections import Counter

import pytest

from samestep.core.entries import Policy
from samestep.core.messages.agents import Heartbeat, HeartbeatReply
from samestep.core.messages.peers import Withholding
from samestep.protocol.layout import VOTE_FAN_IN

from .shards import ShardedJob, with_pieces
from .world import World

RELEASE = pytest.mark.slow, pytest.mark.search  # 1,000 agents take over a minute to simulate.


def sharded_step(machines):
    """The messages between agents and coordinators in one step: sender, recipient and kind."""
    world, sent = World(0), []

    def note(sender, recipient, message):
        if "/" not in sender + recipient and not isinstance(message, Heartbeat | HeartbeatReply):
            sent.append((sender, recipient, type(message)))

    with with_pieces(is_shared=False):
        sizes = {"workers": [1] * machines, "steps": 3, "slots": None, "copies": 2}
        job = ShardedJob(world, coordinators=1, policy=Policy(machines, self_test=False), **sizes)
        assert world.run(60, lambda: job.referee.history.cursor == 1)
        world.on_send = note
        assert world.run(60, lambda: job.referee.history.cursor == 2)
    return sent


@pytest.mark.parametrize("machines", [8, 70, pytest.param(1000, marks=RELEASE)])
def test_a_sharded_step_sends_a_few_messages_for_each_machine(machines):
    sent = sharded_step(machines)
    assert len(sent) < 32 * machines
    withholding = Counter(sender for sender, _, kind in sent if kind is Withholding)
    assert withholding.total() == 2 * (machines - 1)
    assert max(withholding.values()) < 2 * VOTE_FAN_IN
