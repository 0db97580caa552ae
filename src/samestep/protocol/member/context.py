"""What all the parts of a member share: its workers, and where it stands in the job."""

from math import inf

from samestep.core.entries import Machine, Policy, View
from samestep.core.messages.agents import Action, Directive
from samestep.protocol.member.assignments import Assignments
from samestep.protocol.member.attempt import Attempt
from samestep.protocol.member.barriers import Barriers
from samestep.protocol.member.blocks.swarm import Swarm
from samestep.protocol.member.delivery import RowRelay
from samestep.protocol.member.evaluations import EvaluationRelay
from samestep.protocol.member.gathering import Gathering
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.loose_inputs import LooseInputs
from samestep.protocol.member.meeting import Meetings
from samestep.protocol.member.shards.moves import Moves
from samestep.protocol.member.shards.pieces import Pieces
from samestep.protocol.member.state_transfer import StateTransfer
from samestep.protocol.ports import MemberPort


class Context:
    def __init__(self, port: MemberPort, me: Machine, policy: Policy) -> None:
        self.port, self.me = port, me
        self.local_workers = LocalWorkers(port.workers)
        self.assignments = Assignments(port, self.local_workers)
        self.meetings = Meetings(port, self.local_workers)
        self.evaluations = EvaluationRelay(port, self.local_workers, me.id)
        self.loose_inputs = LooseInputs()
        self.barriers = Barriers(port, self.local_workers, lambda: self.directive.step)
        self.rows = RowRelay(port, self.local_workers)
        self.pieces = Pieces(self.local_workers, lambda: self.directive)
        self.swarm = Swarm(port, me)

        # Only `directives.py` changes these, when it hears from the leader.
        self.view: View | None = None
        self.place: int | None = None  # This machine's index in the view, or None for a spare.
        self.directive = Directive(0, 0, 0, 0, Action.WAIT)
        self.dealing = 0  # The latest that any directive has named.
        self.policy = policy  # The agent's own options apply until a view brings the job's.

        # Only `steps.py` changes these. The last four belong to this dealing and step.
        self.step = 0
        self.attempt: Attempt | None = None
        self.transfer: StateTransfer | None = None
        self.gathering: Gathering | None = None
        self.moves: Moves | None = None

        self.progress_at = port.now()  # Waiting is measured from this time.
        self.following_at = -inf  # When it last applied a step as a follower, or got part of one.

    @property
    def follows(self) -> bool:
        """Whether others compute its current step, or it has yet to get a state from them."""
        if self.view is None or self.place is None:
            return False
        is_new = self.me.id in self.view.behind and not self.local_workers.have_state
        return is_new or self.step < self.directive.step or self.me.id in self.directive.following

    @property
    def caught_up(self) -> bool:
        """Whether it follows, and its workers are proven and can only wait for more results."""
        return self.follows and all(
            each.run and (each.run.waiting or each.run.done) and not each.owes_proof
            for each in self.local_workers.present
        )

    def note_progress(self) -> None:
        self.progress_at = self.port.now()
