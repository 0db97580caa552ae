"""Neither a step's messages nor the leader's work may grow as the square of the machines."""

from collections import Counter

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.core.messages.agents import Heartbeat, HeartbeatReply
from samestep.core.messages.peers import Withholding
from samestep.protocol.layout import VOTE_FAN_IN
from samestep.protocol.leader.leader import Leader
from tests.work import lines_run_by

from .departures import give_notice
from .job import Job
from .shards import ShardedJob, with_pieces
from .stores import in_blocks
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


def leaders_lines(machines, is_sharded, monkeypatch):
    """From a machine's notice until a step has passed without it."""
    world, lines = World(0), Counter()
    policy = Policy(machines, 2, deadline_s=20, machine_timeout_s=5, pool=True, self_test=False)
    sizes = {"workers": [1] * machines, "steps": 100, "slots": machines, "compute_s": 0.05}

    def count(name):
        def counted(*arguments):
            lines[name] += lines_run_by(method, *arguments)

        method = getattr(Leader, name)
        patches.setattr(Leader, name, counted)

    with with_pieces(is_shared=True) if is_sharded else in_blocks():
        kind, more = (ShardedJob, {"copies": 2}) if is_sharded else (Job, {})
        job = kind(world, coordinators=1, policy=policy, **sizes, **more)
        job.start, history = replace(job.start, balance=True), job.referee.history
        assert world.run(60, lambda: history.cursor == 2)
        with monkeypatch.context() as patches:
            for name in "tick", "heartbeat", "vote", "learned":
                count(name)
            give_notice(job, job.agents()[5], 100)
            assert world.run(60, lambda: len(history.view.machines) < machines)
            assert world.run(60, lambda: history.cursor > history.view.start)
    return lines.total()


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize(
    "machines", [pytest.param(160, marks=pytest.mark.slow), pytest.param(1000, marks=RELEASE)]
)
def test_a_departure_costs_the_leader_no_more_per_machine(machines, is_sharded, monkeypatch):
    leaders_lines(8, is_sharded, monkeypatch)  # The first run also fills caches.
    few, many = (leaders_lines(x, is_sharded, monkeypatch) / x for x in (40, machines))
    assert many < few
