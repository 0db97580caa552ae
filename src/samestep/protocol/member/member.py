"""An agent's state machine. Every event enters here, and is handed to the part that handles it.

    Enrolment     learns the run's number, and reads its token back.
    Directives    takes directives and views from the leader.
    Steps         does what the directive allows at the current step.
    Follower      does so instead while the machine holds no slot, with what a `Supplier` sends.
    WorkerRouter  takes messages and exits from this machine's workers.
    PeerRouter    takes messages from other agents.
    FirstStates   gets the state of step 0 for workers that have built another.
    Copying       copies kept checkpoints from one machine's disk to another's.
    Heartbeats    reports to the leader.

The parts share one `Context`. They do no input or output of their own, but call a `MemberPort`, so
the same code runs in a real agent and in the simulator.
"""

import numpy as np

from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import Enrol, FromLeader, HeartbeatReply
from samestep.core.messages.blocks import ListRequest
from samestep.core.messages.peers import FromPeer
from samestep.core.messages.saving import OfCopies
from samestep.core.messages.workers import FromWorker
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.context import Context
from samestep.protocol.member.copying import Copying
from samestep.protocol.member.directives import Directives
from samestep.protocol.member.enrolment import Enrolment
from samestep.protocol.member.first_state import FirstStates
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.steps import Steps
from samestep.protocol.member.worker_router import WorkerRouter
from samestep.protocol.ports import MemberPort

NOTHING: Bytes = np.empty(0, np.uint8)


class Member:
    def __init__(self, port: MemberPort, me: Machine, policy: Policy, run: int = 0) -> None:
        """`run` is the number that its launcher has given it, if it has one."""
        self.context = Context(port, me, policy)
        self.heartbeats = Heartbeats(self.context, policy, run)
        self._enrolment = Enrolment(port.disk, self.heartbeats)
        steps = Steps(self.context, self.heartbeats)
        self._directives = Directives(self.context, self.heartbeats, steps)
        self._first_states = FirstStates(self.context)
        self._copying = Copying(self.context, self.heartbeats)
        self._workers = WorkerRouter(self.context, self.heartbeats, steps, self._first_states)
        self._peers, self._follower, self._supplier = steps.peers, steps.follower, steps.supplier
        self._advance_pieces = steps.advance_pieces

    def tick(self) -> None:
        """Call this at least twice in each period between heartbeats."""
        self._follower.tick()
        self._supplier.tick(fetching=self._follower.fetcher.state_step)
        self._workers.tick()
        self._first_states.tick()
        self._copying.tick()
        self._advance_pieces()
        self.heartbeats.tick()

    def from_leader(self, message: FromLeader) -> None:
        if isinstance(message, Enrol):
            self._enrolment.hear(message.run)
        else:
            self._directives.receive(message)
        if isinstance(message, HeartbeatReply) and message.copy and self.context.port.disk.job:
            self._copying.obey(message.copy)

    def from_peer(self, message: FromPeer, payload: Bytes = NOTHING) -> None:
        if isinstance(message, OfCopies):
            self._copying.receive(message, payload)
        else:
            self._peers.receive(message, payload)
        if isinstance(message, ListRequest):
            self._first_states.advance()

    def from_worker(self, local_rank: int, message: FromWorker, data: Bytes = NOTHING) -> None:
        self._workers.receive(local_rank, message, data)

    def worker_exited(self, local_rank: int, how: str | None, *, killed: bool = False) -> None:
        """`how` describes the exit, or is None if its code was 0. `killed` means by SIGKILL."""
        self._workers.exited(local_rank, how, killed=killed)

    def unreachable(self, machine: Machine, reason: str) -> None:
        """A connection to another agent has failed, so messages to it may have been lost."""
        self.heartbeats.unreachable(machine, reason)

    def damaged(self, attempt: tuple[int, int], sender: int) -> None:
        """A chunk of that attempt, from the agent with that id, did not match its checksum."""
        self._peers.damaged(*attempt, sender)

    def take_notice(self, within_s: float) -> None:
        self.heartbeats.take_notice(within_s)
