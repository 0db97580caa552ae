"""Jobs that audit, under every other fault. In most, one machine now and then gets a slot wrong.

The referee excuses no wrong result for that. It also requires that a job which audits every slot
commits none unaudited, that only a machine which has erred at a step is blamed for it, and that
a review repeats every slot that is in doubt.
"""

from functools import partial

from msgspec.structs import replace

from samestep.core.entries import Commit, Doubt, Finding, Recover
from samestep.core.errors import Exit
from samestep.protocol import audit_plan
from samestep.protocol.audit_record import AuditRecord
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.leader.integrity import verdicts

from . import job as jobs
from . import shards
from .referee import Referee
from .world import require

BUGS = {
    "opinions are not compared": (verdicts.first_difference, "> 1", "> 9"),
    "the majority is blamed": (verdicts.weigh, "in sides.values() for", "in [upheld] for"),
    "a machine audits itself": (audit_plan.pairs, "place + 1 + ", "place + "),
    "disputed results are kept": (AuditRecord.apply, "self.voids += bool(", "bool("),
}


class AuditReferee(Referee):
    _has_unaudited = False

    def __init__(self, job):
        super().__init__(job)
        self._in_doubt = set()  # Steps and slots, until a second machine has repeated them.

    def voted(self, agent, vote):
        said = (each for report in vote.audits.values() for each in report.opinions)
        self._in_doubt -= {(vote.step, each.slot) for each in said if not each.is_own}
        if len(agent.member.context.view.machines) == 1:
            self._in_doubt = {each for each in self._in_doubt if each[0] != vote.step}
        super().voted(agent, vote)

    def reported(self, index, entry):
        job, events = self._job, self._world.events
        match entry:
            case Commit(audited=audited) if self._may_audit(entry):
                require(audited, f"step {entry.step} was not open to audits")
                is_whole = sum(audited.passed) == entry.slots
                events["step audited whole" if is_whole else "sample"] += any(audited.passed)
                require(is_whole or job.policy.audit < 1, f"step {entry.step} was not audited")
            case Doubt():
                events[f"doubt: {entry.cause.name}"] += 1
            case Finding():
                has_erred = (entry.machine.home, entry.step) in job.errors
                require(has_erred, f"{entry.machine.address} was blamed for step {entry.step}")
                commits = self._commits[entry.sound_at :]
                self._in_doubt = {(x.step, slot) for x in commits for slot in range(x.slots)}
                events["review of slots"] += bool(commits)
        if isinstance(entry, Commit):
            require(not self._in_doubt, "a review computed a slot on only one machine")
            self._has_unaudited |= not entry.audited or sum(entry.audited.passed) < entry.slots
        super().reported(index, entry)

    def _may_audit(self, commit):
        """A job that audits every slot must not let all of its machines but one follow."""
        view = self.history.view
        ranks = self._computed.get((commit.dealing, commit.step), set())
        voters = sum(not ranks.isdisjoint(each) for each in ranks_by_place(view))
        return voters > 1 or (voters and view.machines[1:] and self._job.policy.audit == 1)

    def _halted(self, halt):
        history = self.history
        has_erred = any(step == history.cursor for _, step in self._job.errors)
        if halt.code is Exit.NOT_REPRODUCIBLE and has_erred and len(history.view.machines) < 3:
            self._world.events["no third opinion"] += 1
            self.ending = self.ending or halt
        elif "resume with a spare" in halt.reason and self._has_unaudited and not self._job.slots:
            self.ending = self.ending or halt
        else:
            super()._halted(halt)


class AuditedJob(jobs.Job):
    REFEREE = AuditReferee

    def __init__(self, world, *, workers, policy, **others):
        self.errors, self.odds = set(), 0  # Each machine's home, with a step in which it has erred.
        audit, more = world.random.choice([1, 1, 1, 0.3]), max(3 - policy.machines, 0)
        policy = replace(
            policy, machines=policy.machines + more, audit=audit, recover=Recover.LATEST
        )
        super().__init__(world, workers=workers + [1] * more, policy=policy, **others)

    def errs(self, worker, slot):
        """Not in a proof, a trial or a replay, which have verdicts of their own.

        Where audits take samples, it errs only in a repeat, which no sum can have.
        """
        context, history = worker.agent.member.context, self.referee.history
        is_plain = context.directive.witness is None and history.trial is None
        is_plain &= worker.step >= history.cursor
        is_open = context.attempt and len(context.attempt.layout.seats) > 2 and is_plain
        if not (is_open and worker.go.assignment.duty and worker.agent.address == "a1"):
            return False
        is_repeat = worker.repeating == slot
        if not (self.policy.audit == 1 or is_repeat) or self.world.random.random() >= self.odds:
            return False
        self.errors.add((worker.agent.machine.home, worker.step))
        self.odds = 0
        return True


class AuditFaults(jobs.JobFaults):
    def __init__(self, job, budget):
        super().__init__(job, budget)
        self.kinds = [each for each in self.kinds if each != "misbehave"] or ["kill_worker"]
        job.odds = 0.2 * (not job.errors)


def sharded_job(world, *, policy, **others):
    policy = replace(policy, audit=world.random.choice([1, 0.3]), recover=Recover.LATEST)
    memory = world.random.choice([0, 10_000, 30_000])
    return shards.ShardedJob(world, policy=policy, memory=memory, withholds=0, **others)


def simulate(world):
    if world.random.random() < 0.2:
        with shards.with_pieces(is_shared=True):
            jobs.simulate(world, faults=shards.ShardFaults, job_class=sharded_job)
        return
    run = partial(jobs.simulate, faults=AuditFaults, job_class=AuditedJob, is_sound=True)
    run(world, balance=world.random.random() < 0.3)
