"""What becomes of a machine whose new workers hold up a step: they never call `join`, or hang.

    They have missed    The job                             So
    one deadline        is to stop                          the other machines save the state
    two                 can do without that machine         a spare takes over, or it shrinks
    the first of a run  is to stop, and has run no step     it stops, with nothing to save
    five                is to stop, and needs that machine  its other workers save, if several

Each deadline is twice the one before, so five are about as long as a hang of all ranks gets. Such
a hang counts as five, if no worker has a state.

A machine that is hung in the step itself (see `deadlines`) is left out likewise. Either is out only
until the next commit, so a wrong guess costs time. `newcomers` says when it is turned away.
"""

from collections.abc import Container, Sequence

from samestep.core.entries import Recover, StateSource
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.leader.steps.deadlines import SILENT_MISSES
from samestep.protocol.leader.term import Term

TO_STOP, TO_LEAVE, TO_GIVE_UP = 1, 2, SILENT_MISSES


def stuck(term: Term, answers: Sequence[Heartbeat], misses: int) -> list[Heartbeat]:
    """Those that have missed that many before `join`, and could go."""
    missed = term.deadlines.missed_starts
    starting = (each.machine.id for each in answers if each.activity.starting)
    return _free(term, answers, {agent for agent in starting if missed[agent] >= misses})


def _free(
    term: Term, answers: Sequence[Heartbeat], agents: Container[int], *, moves_pass: bool = False
) -> list[Heartbeat]:
    """Those of the agents whose workers have no pass left to run, unless another may run it again.

    If no worker has the latest state, a stop does not wait for the replay that would rebuild it.
    """
    cursor = term.history.cursor
    saves_nothing = term.stop_requested and all(each.holds != cursor for each in answers)
    return [
        each
        for each in answers
        if each.machine.id in agents
        if not (each.loop.passing or each.loop.owing or (each.loop.rewind and not moves_pass))
        if each.holds in (None, cursor) or saves_nothing
    ]


def ends_stop(term: Term, answers: Sequence[Heartbeat]) -> bool:
    """Whether a stop that cannot go on without them has waited enough."""
    is_cold = term.history.view is not None and term.history.view.source is not StateSource.LIVE
    preparing = any(each.activity.preparing for each in stuck(term, answers, TO_STOP))
    return (is_cold and preparing) or bool(stuck(term, answers, TO_GIVE_UP))


def to_leave_out(term: Term, answers: Sequence[Heartbeat]) -> set[int]:
    """None is left out if the others would lack a state that it has.

    Nor if they are as slow to start, unless a pool's run has shown that its program can start.
    """
    history, is_origin = term.history, term.roster.policy.recover is Recover.ORIGIN
    if not history.cursor or history.trial or is_origin:
        return set()
    hung = _free(term, answers, term.deadlines.hung, moves_pass=term.roster.policy.pool)
    leaving = stuck(term, answers, TO_LEAVE) + hung
    agents = {each.machine.id for each in leaving}
    rest = [x for x in answers if x.machine.id not in agents and not x.activity.starting]
    is_held = any(x.holds == history.cursor for x in rest) or all(x.holds is None for x in leaving)
    return agents if (rest or history.runs.is_proven_pool) and is_held else set()
