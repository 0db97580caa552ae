"""What all the parts of a member share: its workers, and where it stands in the job."""

from samestep.core.entries import Machine, Policy, View
from samestep.core.messages.agents import Action, Directive
from samestep.protocol.member.assignments import Assignments
from samestep.protocol.member.attempt import Attempt
from samestep.protocol.member.evaluations import EvaluationRelay
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.meeting import Meetings
from samestep.protocol.member.state_transfer import StateTransfer
from samestep.protocol.ports import MemberPort


class Context:
    def __init__(self, port: MemberPort, me: Machine, policy: Policy) -> None:
        self.port, self.me = port, me
        self.local_workers = LocalWorkers(port.workers)
        self.assignments = Assignments(port, self.local_workers)
        self.meetings = Meetings(port, self.local_workers)
        self.evaluations = EvaluationRelay(port, self.local_workers, me.id)

        # Only `directives.py` changes these, when it hears from the leader.
        self.view: View | None = None
        self.place: int | None = None  # This machine's index in the view, or None for a spare.
        self.directive = Directive(0, 0, 0, 0, Action.WAIT)
        self.policy = policy  # The agent's own options apply until a view brings the job's.

        # Only `steps.py` changes these. The attempt and the transfer belong to this view and step.
        self.step = 0
        self.attempt: Attempt | None = None
        self.transfer: StateTransfer | None = None

        self.progress_at = port.now()  # Waiting is measured from this time.

    def note_progress(self) -> None:
        self.progress_at = self.port.now()
