"""What the leader does about a machine that others have outvoted."""

from samestep.core.entries import Finding, Machine, Wrong
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.leader.term import Term


def convict(term: Term, machine: Machine, what: Wrong, sound_at: int, difference: str) -> Finding:
    """The entry to append in place of the current step's commit. It ends the view."""
    view = term.history.view
    assert view is not None
    rank = ranks_by_place(view)[view.machines.index(machine)][0]
    step, date = term.directive.step, term.port.date()
    return Finding(machine, rank, step, what, sound_at, difference, date)


def story(finding: Finding) -> str:
    return (
        f"the machine at {finding.machine.address} had a wrong {finding.what} "
        f"at step {finding.step}"
    )
