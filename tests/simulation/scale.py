"""Counts each process's messages and peers per step as the job grows, with no faults.

Run: python -m tests.simulation.scale
"""

from collections import Counter, defaultdict
from typing import NamedTuple
from unittest.mock import patch

from samestep.core.entries import Policy
from samestep.core.messages.agents import Directive, Heartbeat, HeartbeatReply, ResultList, Vote
from samestep.protocol import layout

from .job import Job
from .world import World, require

_STEPS = 3


class Load(NamedTuple):
    """The busiest process's messages in one step, sent and received, and its distinct peers."""

    messages: float
    peers: int


class Loads(NamedTuple):
    leader: Load  # Votes and decisions.
    agent_votes: Load
    agent_data: Load  # For the program's four reductions.


def measure(machines, fan_in=layout.VOTE_FAN_IN):
    world = World(0)
    messages, peers = defaultdict(Counter), defaultdict(lambda: defaultdict(set))

    def count(sender, recipient, message):
        if "/" in sender + recipient or isinstance(message, Heartbeat | HeartbeatReply):
            return  # A worker's messages stay on its machine, and heartbeats go by the clock.
        for me, other in (sender, recipient), (recipient, sender):
            voting = isinstance(message, Vote | ResultList | Directive)
            kind = "leader" if me[0] == "c" else "agent_votes" if voting else "agent_data"
            messages[kind][me] += 1
            peers[kind][me].add(other)

    with patch.object(layout, "VOTE_FAN_IN", fan_in):
        job = Job(
            world,
            coordinators=1,
            workers=[1] * machines,
            policy=Policy(machines, self_test=False),
            steps=_STEPS + 2,
            slots=None,
        )
        history = job.referee.history
        world.run(60, lambda: history.cursor == 1)
        world.on_send = count
        world.run(60, lambda: history.cursor == 1 + _STEPS)
        world.on_send = None
        require(world.run(60, job.ended), f"the job did not end: {job.stuck()}")
    return Loads(
        *(
            Load(max(messages[kind].values()) / _STEPS, max(map(len, peers[kind].values())))
            for kind in Loads._fields
        )
    )


if __name__ == "__main__":
    print("| Machines | Votes | Leader | Busiest agent, votes | Busiest agent, data |")
    print("| --- | --- | --- | --- | --- |")
    for size in 8, 32, 64, 250, 1000:
        for name, width in ("tree", layout.VOTE_FAN_IN), ("direct", size):
            cells = (f"{load.messages:.0f} ({load.peers})" for load in measure(size, width))
            print("|", " | ".join([str(size), name, *cells]), "|", flush=True)
