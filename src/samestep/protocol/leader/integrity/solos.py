"""Finds which of two machines has spoilt a replayed step. The ledger is the third opinion.

It has digests only of whole steps. So each machine computes the step alone, in a view of its own.

    The ledger's bits come from   The job
    one of them                   takes the other for a suspect
    both                          computes the step on both again, and halts if it differs again
    neither                       halts

Only the leader knows of this. The next one begins anew when the step differs.
"""

from msgspec.structs import replace

from samestep.core.entries import Finding, View, Wrong
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.leader.integrity import audits, suspects
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.term import Solos, Term


def begin(term: Term, view: View, mismatch: str) -> EndOfView | None:
    """Call if a step's results are not the recorded ones."""
    step, roster, known = term.directive.step, term.roster, term.solos
    is_tried = known and known.due == view.machines
    may_part = roster.fixed_slots and not any(roster.shortfall([x]) for x in view.machines)
    is_possible = len(view.machines) == 2 and may_part and not term.history.suspects.in_review
    if is_tried or not (is_possible and audits.may_blame_machine(term, view, step)):
        return None
    term.solos = Solos(step, view, [])
    return _again(term, f"to compute step {step} on each machine alone, since {mismatch}")


def judge(term: Term, view: View, mismatch: str) -> Finding | EndOfView | None:
    """Call with each replayed step. A machine may differ on its way to the one in question."""
    solos, step = term.solos, term.directive.step
    if solos is None or view.machines != solos.due or not (mismatch or step == solos.step):
        return None
    if view.machines[1:]:
        term.solos = solos if mismatch else None
        return None
    solos.mismatches.append(mismatch and f"step {step}: {mismatch}")
    if solos.due:
        return _again(term, f"{view.machines[0].address} has computed step {step} alone")
    if all(solos.mismatches):
        return None
    place = next(at for at, each in enumerate(solos.mismatches) if each)
    odd, sound = solos.view.machines[place], solos.view.machines[1 - place]
    why = f"{solos.mismatches[place]} on the machine at {odd.address}, and not on {sound.address}."
    sound_at, ranks = term.history.audits.sound_at_of(odd), ranks_by_place(solos.view)[place]
    return suspects.convict(term, odd, Wrong.SLOT, sound_at, why, ranks=ranks)


def _again(term: Term, reason: str) -> EndOfView:
    term.directive = replace(term.directive, void=True)
    return EndOfView(reason, planned=True)
