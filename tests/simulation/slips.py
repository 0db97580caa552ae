"""A worker gets a slot wrong once, where no audit sees it, under every other fault.

It does so in a step that it does not live to vote for, or in a replay on two machines. The referee
excuses no wrong result, and no machine is blamed.
"""

from functools import partial

from msgspec.structs import replace

from samestep.core.entries import Doubt, Finding, Recover, StateSource, View
from samestep.core.errors import Cause

from . import job as jobs
from .audits import AuditFaults
from .referee import Referee
from .world import require


class SlipReferee(Referee):
    def reported(self, index, entry):
        require(not isinstance(entry, Finding), "a machine was blamed for one slip")
        self._world.events["retry in doubt"] += isinstance(entry, Doubt)
        self._world.events["step computed alone"] += isinstance(entry, View) and (
            "has computed step" in entry.reason
        )
        super().reported(index, entry)

    def _halted(self, halt):
        if halt.cause is Cause.OTHER_RETRY and self.history.view.source is not StateSource.LIVE:
            self.ending = self.ending or halt  # Beside a lone survivor, the retry is a replay.
        else:
            super()._halted(halt)


class SlippingJob(jobs.Job):
    REFEREE = SlipReferee

    def __init__(self, world, *, policy, **others):
        self.errors, self.odds = set(), 0
        policy = replace(policy, audit=1e-9, recover=Recover.LATEST)  # It lets slots move.
        super().__init__(world, policy=policy, **others)

    def errs(self, worker, _slot):
        context, history = worker.agent.member.context, self.referee.history
        is_plain = context.directive.witness is None and history.trial is None
        # A replay would differ anyway after an edit, or with another first state.
        is_plain &= not (history.edited or (self.unseeded and not history.cursor))
        if self.errors or not (is_plain and context.attempt) or worker.go.assignment.duty:
            return False
        is_replay = worker.step < history.cursor
        if is_replay and not (len(context.view.machines) == 2 and self.slots):
            return False
        if self.world.random.random() >= self.odds * (1 if is_replay else 0.05):
            return False
        self.errors.add((worker.agent.machine.home, worker.step))
        worker.dies_when_done |= not is_replay
        return True


simulate = partial(jobs.simulate, faults=AuditFaults, job_class=SlippingJob, is_sound=True)
