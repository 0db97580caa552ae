"""With `balance`, a roll call within a step throws away none of the survivors' slots.

A worker goes on with its run if it keeps its slots. So the next view has the same list of machines,
with those that are lost as followers, and deals as the last did. A new leader learns that deal from
the answers. All of this only saves time: a worker whose slots have moved begins again.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from samestep.core.entries import Machine, View
from samestep.core.messages.agents import Directive
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.term import Term


def last_deal(term: Term, cover: Cover) -> Directive | None:
    """The latest directive that has dealt the slots of the open step, if it has begun."""
    told = (each.dealt for each in term.member_heartbeats if each.dealt)
    last = max((term.directive, *told), key=lambda each: each.dealing)
    has_begun = last.step == term.directive.step != term.unbegun and last.dealing > 0
    return last if has_begun and cover.covers_late else None


def keeps_machines(term: Term, cover: Cover, chosen: Sequence[Machine]) -> bool:
    """Whether the choice differs only for lost followers, which can be dropped after the step."""
    step, gone = term.directive.step, {*term.members.values()}.difference(chosen)
    if not (gone and (last := last_deal(term, cover)) and cover.is_on(step)):
        return False
    is_awaited = cover.recalls(step) or any(each.activity.exempt for each in term.member_heartbeats)
    are_covered = all(each.id in last.following and term.roster.lost(each) for each in gone)
    are_covered &= term.history.runs.is_confirmed  # Or each machine must first find a token.
    return are_covered and not (is_awaited or term.stop_requested)


def deal_to_keep(term: Term, cover: Cover, view: View) -> Directive | None:
    """Call as the view begins."""
    views, last = term.history.recent_views, last_deal(term, cover)
    is_same = len(views) > 1 and views[-2].machines == view.machines
    return (
        last
        if last and is_same and (last.view, last.step) == (view.number - 1, view.start)
        else None
    )


def as_dealt(directive: Directive, last: Directive | None) -> Directive:
    if last is None or (last.step, last.slots) != (directive.step, directive.slots):
        return directive
    if last.counts is None or directive.counts is None:
        return directive
    return replace(directive, counts=last.counts, loads=last.loads or directive.loads)
