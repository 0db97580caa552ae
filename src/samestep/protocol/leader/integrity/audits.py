"""Has slots computed again on other machines, and compares them before the commit.

    The votes show                      The ledger gets     The step is then run again
    nothing amiss                       the commit
    an odd sum, or the program's flag   a `Doubt`           with every slot on two machines
    two opinions that differ            a `Doubt`           with every slot on three
    in that retry, an outvoted machine  a `Finding`         on two, once `suspects` lets it
    in that retry, no clear majority    a halt
    a repeat that `--audit` asked for,
      and that failed or fell short     a `Doubt`           with every slot on two machines
    the same in that retry              a halt, for the program prevents audits

A replayed step whose sums are not the ledger's is also run again with every slot on three machines,
once, since the ledger cannot say whose slot was wrong. A review of slots has each on two machines,
and on three if those differ.

Each step adds the job's fraction of its slots to a credit, and an audit is made once that pays for
a slot on every worker. All of it follows from the ledger, so a new leader goes on alike. See
journal/audit.md.
"""

from collections import Counter
from math import isfinite, sqrt

from msgspec.structs import replace

from samestep.core.carried import listed
from samestep.core.entries import (
    Audited,
    Commit,
    Doubt,
    Finding,
    Grounds,
    Recover,
    StateSource,
    View,
    Wrong,
    digest_of,
)
from samestep.core.errors import Cause, Exit
from samestep.core.messages.agents import Action
from samestep.core.messages.audits import Audit
from samestep.core.reduce.tree import size
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import contributors
from samestep.protocol.leader.integrity import suspects, verdicts
from samestep.protocol.leader.integrity.proofs import fork_before
from samestep.protocol.leader.integrity.verdicts import Said
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.term import Term
from samestep.protocol.tally import Tally

DEFAULT_FRACTION = 0.01
SPIKE = 4  # An odd norm is over so many times the largest recent one,
_LEAST_NORMS = 8  # of at least so many.
_MOST_DISPUTES = 64  # The slots whose opinions a `Doubt` keeps.
_NO_REPEATS = Audit()
_NO_THIRD = " The job has no third machine to tell which is right."
_NO_MAJORITY = " A third opinion did not single out a machine."


class Audits:
    def __init__(self, term: Term, view: View) -> None:
        self._term, self._view, self._record = term, view, term.history.audits
        self._world_size, self._has_warned = view.world_size, False
        self._is_by_step = False  # See `Report`. It is known from the view's first votes on.
        had_others = any(each.machines[1:] for each in [*term.history.recent_views][-2:])
        is_news = had_others or view.source is not StateSource.LIVE
        if term.roster.policy.audit and not (view.machines[1:] or view.stands_for) and is_news:
            term.port.warn("--audit does nothing while the job has only one machine")

    def order(self, step: int, *, is_busy: bool) -> Audit | None:
        """For a step that is run. None is sampled if it `is_busy` with new workers."""
        history, record = self._term.history, self._record
        if self._is_inquest(step):
            return Audit(0, record.turn, is_whole=True, auditors=2)
        if _is_reviewed(self._term, step):
            return Audit(0, record.turn, is_whole=True)
        if step < history.cursor or history.start is None:
            return None
        if record.doubt:
            return Audit(0, record.turn, is_whole=True, auditors=1 + record.is_disputed)
        if not (fraction := self._fraction):
            return None
        if fraction == 1:
            return Audit(0, record.turn, is_whole=True)
        is_busy |= self._term.roster.policy.audit is None and not record.knows_program
        rounds = 0 if is_busy else int(self._credit / self._round_cost + 1e-9)
        return Audit(rounds, record.turn) if rounds else _NO_REPEATS

    def judge(self, tally: Tally) -> Doubt | Finding | EndOfView | None:
        """What takes the place of the step's commit, if any. Raises `MustHalt`."""
        term, record = self._term, self._record
        is_new = term.directive.action is Action.RUN and not term.directive.replayed
        if term.directive.action is Action.RUN and not is_new:
            return self._judge_replay(tally)
        # A proof that fails is settled by a trial.
        if not is_new or tally.dispute or not (tally.audits or record.doubt):
            return None
        self._is_by_step |= any(each.is_by_step for each in tally.audits.values())
        if self._is_asked and (names := _handed_over(tally)):
            raise _prevented(_changes(names))
        slots = self._opinions(tally)
        if record.doubt and record.is_disputed:
            return self._decide(tally, record.doubt, slots) or self._shortfall(tally, slots)
        disputed = [x for x in slots.values() if verdicts.first_difference(x) is not None]
        if disputed and len(self._view.machines) < 3:
            raise self._halt(disputed[0], _NO_THIRD)
        if disputed:
            said = (each for slot in disputed[:_MOST_DISPUTES] for each in slot)
            return Doubt(tally.step, Grounds.DISPUTE, _digest(tally), term.port.date(), tuple(said))
        is_checked = record.doubt or (term.directive.audit and term.directive.audit.is_whole)
        if not is_checked and len(tally.machines) > 1 and (cause := self._oddness(tally)):
            return Doubt(tally.step, cause, _digest(tally), term.port.date())
        return self._shortfall(tally, slots)

    def _judge_replay(self, tally: Tally) -> Finding | EndOfView | None:
        term, step = self._term, tally.step
        slots, is_inquest = self._opinions(tally), self._is_inquest(step)
        if is_inquest:
            verdict = verdicts.weigh(slots, {})
            if verdict.outvoted and not verdict.blames_program:
                term.inquest = None
                return self._convict(verdict, slots)
        if not suspects.reviews_slots(term.history, step):
            return None
        disputed = [x for x in slots.values() if verdicts.first_difference(x) is not None]
        if disputed and opens_inquest(term, self._view):
            return EndOfView(f"to compute step {step} on three machines", planned=True)
        if disputed:
            raise self._halt(disputed[0], _NO_MAJORITY if is_inquest else _NO_THIRD)
        is_by_step = any(each.is_by_step for each in tally.audits.values())
        alone = verdicts.unseconded(slots, is_by_step=is_by_step)
        suspects.require_others(term.history, step, alone if slots else self._view.machines)
        return None

    def _shortfall(self, tally: Tally, slots: dict[int, list[Said]]) -> Doubt | None:
        """A repeat may fail once for a passing cause, such as a read, or a faulty machine."""
        unchecked = verdicts.unchecked(slots, is_by_step=self._is_by_step)
        has_passed = self._record.has_passed or any(map(verdicts.has_passed, slots.values()))
        if has_passed and self._fraction < 1:  # Samples promise no particular slot.
            unchecked = [x for x in unchecked if any(x in y.errors for y in tally.audits.values())]
        if not (unchecked and self._is_asked):
            return None
        if not (self._record.doubt and self._record.doubt.cause is Grounds.UNCHECKED):
            return Doubt(tally.step, Grounds.UNCHECKED, _digest(tally), self._term.port.date())
        raise _prevented(_why_unchecked(tally, unchecked[0]))

    def stamped(self, commit: Commit, tally: Tally) -> Commit:
        """The commit, with what the step's audit has shown."""
        audit, record = self._term.directive.audit, self._record
        if audit is None or not (audit.repeats or self._fraction):
            return commit
        machines, following = self._view.machines, self._term.directive.following
        sizes = (size(tally.held[place]) for place in range(len(tally.held)))
        held = tuple(0 if each.id in following else next(sizes) for each in machines)
        credit = min(max(self._credit - audit.rounds * self._round_cost, 0), self._most_credit)
        audited = Audited(credit, _norms(tally), held if held != record.held else ())
        if audit.repeats:
            slots = self._opinions(tally).values()
            passed = Counter(map(verdicts.has_passed, slots))
            assert all(verdicts.first_difference(each) is None for each in slots)
            assert not (audit.is_whole and any(map(verdicts.is_self_audited, slots)))
            audited = replace(audited, passed=tuple(passed[each] for each in machines))
        if audit.repeats and not self._has_warned and (names := _handed_over(tally)):
            self._has_warned = True
            self._term.port.warn(f"no slot is audited, since {_changes(names)}")
        if (doubt := record.doubt) and doubt.digest not in (None, commit.digest):
            self._term.port.warn(
                f"step {commit.step} was computed again, since {doubt.cause}, and came out "
                "otherwise. Two machines agree on each slot now, and only that is committed. Some "
                "machine has erred once, and it is not known which"
            )
        return replace(commit, audited=audited)

    def _is_inquest(self, step: int) -> bool:
        return step == self._term.inquest and _may_inquire(self._term, self._view, step)

    @property
    def _is_barred(self) -> bool:
        policy = self._term.roster.policy
        return policy.audit == 0 or policy.recover is Recover.ORIGIN or not self._view.machines[1:]

    @property
    def _is_asked(self) -> bool:
        return bool(self._term.roster.policy.audit) and not self._is_barred

    @property
    def _fraction(self) -> float:
        """By default, only if the user has said that any worker may compute any slot."""
        term, policy = self._term, self._term.roster.policy
        if self._is_barred:
            return 0
        if policy.audit is not None:
            return policy.audit
        if self._is_by_step:
            return 0
        return DEFAULT_FRACTION if term.balances or (policy.pool and term.history.sharding) else 0

    @property
    def _credit(self) -> float:
        return self._record.credit + self._fraction * self._term.history.slots

    @property
    def _most_credit(self) -> float:
        return self._term.history.slots + self._round_cost

    @property
    def _round_cost(self) -> float:
        """In slots, what it takes from the job that all wait while each worker repeats one."""
        history, members = self._term.history, self._term.members
        moves = self._term.balances  # A slow machine then has fewer slots, but repeats as many.
        slowness = (each for agent, each in history.pacing.slowness.items() if agent in members)
        return min(history.slots, self._world_size) * max([1.0, *slowness] if moves else [1.0])

    def _opinions(self, tally: Tally) -> dict[int, list[Said]]:
        voters = contributors(self._view, self._term.directive.following)
        reports = sorted(tally.audits.items())
        return verdicts.by_slot((voters[at], x) for at, each in reports for x in each.opinions)

    def _oddness(self, tally: Tally) -> Grounds | None:
        record = self._record
        if any(each.is_flagged for each in tally.audits.values()):
            return None if self._is_barred else Grounds.FLAG
        if _handed_over(tally) or not self._fraction:
            return None
        for dtype, norm in _norms(tally).items():
            recent = record.norms.get(dtype, ())
            is_spike = len(recent) >= _LEAST_NORMS and norm > SPIKE * max(recent) > 0
            cause = Grounds.SPIKE if isfinite(norm) else Grounds.NOT_FINITE
            if (is_spike or not isfinite(norm)) and record.may_raise(cause):
                return cause
        return None

    def _decide(self, tally: Tally, doubt: Doubt, now: dict[int, list[Said]]) -> Finding | None:
        before = verdicts.by_slot(doubt.opinions)
        verdict = verdicts.weigh(now, before)
        if verdict.blames_program:
            first = next(iter(before.values()))
            raise self._halt(first, _NO_MAJORITY)
        return self._convict(verdict, now | before)

    def _convict(self, verdict: verdicts.Verdict, slots: dict[int, list[Said]]) -> Finding | None:
        findings = []
        for machine, slot in verdict.outvoted.items():
            other = next(each for each in slots[slot] if each[0] != machine)
            reason = self._difference([(machine, other[1]), other])
            sound_at = self._record.sound_at_of(machine)
            findings.append(suspects.convict(self._term, machine, Wrong.SLOT, sound_at, reason))
        return suspects.together(self._term, findings) if findings else None

    def _halt(self, said: list[Said], remark: str) -> MustHalt:
        machines = (*self._view.machines, *(machine for machine, _ in said))
        fork = fork_before(self._term.history, min(map(self._record.sound_at_of, machines)))
        return MustHalt(
            Exit.NOT_REPRODUCIBLE,
            f"{self._difference(said, remark)} If it is hardware, earlier steps may be wrong too, "
            f"so go on from before those, on sound machines, with {fork}.",
            Cause.DISPUTED,
        )

    def _difference(self, said: list[Said], remark: str = "") -> str:
        (first, opinion), (second, _), *_ = said
        return (
            f"step {self._term.directive.step}: in an audit, the machines at {first.address} and "
            f"{second.address} computed different bits for slot {opinion.slot}.{remark} Either "
            "hardware is faulty, or the step function is not deterministic, or depends on its rank "
            "or on something that is missing from `state`. `--audit 0` turns audits off."
        )


def opens_inquest(term: Term, view: View) -> bool:
    """Call if a step's results are not the recorded ones. Returns whether it is to run again."""
    step = term.directive.step
    opens = step != term.inquest and _may_inquire(term, view, step)
    term.inquest = step if opens else None
    if opens:
        term.directive = replace(term.directive, void=True)
    return opens


def _may_inquire(term: Term, view: View, step: int) -> bool:
    is_wanted = _is_reviewed(term, step) or may_blame_machine(term, view, step)
    return is_wanted and len(view.machines) >= 3


def may_blame_machine(term: Term, view: View, step: int) -> bool:
    """Other bits in a replay show a fault only where any worker may compute any slot.

    In a trial they are a restarted worker's, so the program is their likely cause, unless a suspect
    takes part.
    """
    history, policy = term.history, term.roster.policy
    slots_move = policy.pool or term.balances if policy.audit is None else policy.audit > 0
    is_possible = slots_move and policy.recover is not Recover.ORIGIN
    has_suspect = any(each.home in history.suspects.latest for each in view.machines)
    doubts_program = history.edited or (history.trial and not has_suspect)
    return is_possible and step < history.cursor and not doubts_program


def _is_reviewed(term: Term, step: int) -> bool:
    may_repeat = term.roster.policy.recover is not Recover.ORIGIN
    return may_repeat and bool(suspects.reviews_slots(term.history, step))


def extra_work(term: Term) -> float:
    """How many usual steps this step's audit is worth."""
    audit, view = term.directive.audit, term.history.view
    if not (audit and audit.repeats and view):
        return 0.0
    share = min(audit.rounds * view.world_size / term.directive.slots, 1)
    return audit.auditors if audit.is_whole else share


def extra_s(term: Term) -> float:
    """How much longer than the others a rank may compute at this step, for its part in an audit."""
    audit, commits = term.directive.audit, term.history.recent_commits
    if not (audit and audit.repeats and commits):
        return 0.0
    return audit.auditors * (commits[-1].timing.read_us + commits[-1].timing.compute_us) / 1e6


def _handed_over(tally: Tally) -> tuple[str, ...]:
    return max((each.handed_over for each in tally.audits.values()), default=())


def _changes(names: tuple[str, ...]) -> str:
    return (
        f"the step function changes {listed(names)}, which it or the loop uses, and an audit would "
        "change that again. Return what the loop needs instead, and count by `part.step`"
    )


def _why_unchecked(tally: Tally, slot: int) -> str:
    where = f"slot {slot} of step {tally.step}"
    for report in tally.audits.values():
        if slot in report.errors:
            return (
                f"the step function failed when another machine computed {where} "
                f"({report.errors[slot]}). Let every worker be able to compute any slot"
            )
    return (
        f"the step function contributes most of {where} only after it has waited for a result, or "
        "only on the slot's own worker, and no audit can repeat that. Contribute the gradients "
        "before the first `step.result`, and scale them afterwards"
    )


def _prevented(why: str) -> MustHalt:
    return MustHalt(Exit.USAGE, f"--audit cannot check this program: {why}. Or drop --audit")


def _digest(tally: Tally) -> int:
    return digest_of([each.digest for each in tally.results()])


def _norms(tally: Tally) -> dict[str, float]:
    squares: dict[str, float] = {}
    for report in tally.audits.values():
        for dtype, value in report.squares.items():
            squares[dtype] = squares.get(dtype, 0.0) + value
    return {dtype: sqrt(value) for dtype, value in squares.items()}
