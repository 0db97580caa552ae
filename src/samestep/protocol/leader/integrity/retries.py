"""Settles a step whose retry has given other results than an earlier try.

A faulty machine may have spoilt either try, or the new worker may lack data from outside `state`.
Survivors may have used the first results, so every worker computes the step again. That goes on
trial: a replay from a checkpoint, which rebuilds such data, must come to the same. A step that is
already committed needs no trial, since the ledger has its results.
"""

from msgspec.structs import replace

from samestep.core.entries import Doubt, Grounds, StateSource, View
from samestep.core.messages.agents import ExitOrder
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.term import Term
from samestep.protocol.tally import Tally


def settle(term: Term, view: View, tally: Tally, failure: ExitOrder) -> Doubt | EndOfView:
    """Raises `MustHalt` if the retry came from a replay or a test, which no other could check."""
    history, step = term.history, term.directive.step
    is_tested = step == history.cursor and (history.trial or history.audits.retried)
    if is_tested or view.source is not StateSource.LIVE or tally.difference:
        raise MustHalt(failure.code, failure.reason, failure.cause)
    if step == history.cursor:
        return Doubt(step, Grounds.RETRY, None, term.port.date(), difference=failure.reason)
    term.directive = replace(term.directive, void=True)
    return EndOfView(f"to compute step {step} again, since {Grounds.RETRY}", planned=True)


def dispute(history: History) -> str:
    """Why the step must go on trial, if it must."""
    return Grounds.RETRY.value if history.audits.retried and not history.trial else ""
