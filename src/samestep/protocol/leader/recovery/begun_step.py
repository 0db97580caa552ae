"""With `balance`, a roll call within a step throws away none of the survivors' slots.

A worker goes on with its run if it keeps its slots. So the next view has the same list of machines,
with those that are lost as followers, and deals as the last did. A new leader learns that deal from
the answers. All of this only saves time: a worker whose slots have moved begins again.

A sharded job does the same if its budget keeps the subtrees. Its followers are `behind`, so that
view also gives their pieces to others. See journal/sharded-losses.md.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from samestep.core.entries import Machine, StateSource, View
from samestep.core.messages.agents import Directive
from samestep.protocol.history import History
from samestep.protocol.leader.membership import entering, first_rank
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.recovery import carried
from samestep.protocol.leader.recovery.plan import Recovery, plan_recovery
from samestep.protocol.leader.term import Term


def last_deal(term: Term, cover: Cover) -> Directive | None:
    """The latest directive that has dealt the slots of the open step, if it has begun."""
    told = (each.dealt for each in term.member_heartbeats if each.dealt)
    last = max((term.directive, *told), key=lambda each: each.dealing)
    has_begun = last.step == term.directive.step != term.unbegun and last.dealing > 0
    keeps_sums = cover.covers_late or (cover.is_allowed and last.budget and last.budget.keeping)
    return last if has_begun and keeps_sums else None


def keeps_machines(term: Term, cover: Cover, chosen: Sequence[Machine]) -> bool:
    """Whether the choice differs only for lost followers, which can be dropped after the step."""
    step, gone = term.directive.step, {*term.members.values()}.difference(chosen)
    if not (gone and (last := last_deal(term, cover)) and cover.is_on(step)):
        return False
    are_covered = all(each.id in last.following and term.roster.lost(each) for each in gone)
    return are_covered and _may_go_on(term, cover)


def sharded_plan(
    term: Term, cover: Cover, chosen: Sequence[Machine]
) -> tuple[Recovery, tuple[int, ...]] | None:
    """A plan for the same machines, and the ids of those that it leaves behind.

    Those are the ones that are not chosen, that have lost their workers, or that were behind.
    """
    history, roster, step = term.history, term.roster, term.directive.step
    last, same = last_deal(term, cover), tuple(term.members.values())
    if not (history.sharding and last and cover.is_on(step) and _may_go_on(term, cover)):
        return None
    gone = {each.id for each in {*same}.difference(chosen)}
    leavers = [each for each in term.member_heartbeats if each.machine.id in gone]
    if any(x.machine.id not in roster.going or x.loop.passing or x.loop.rewind for x in leavers):
        return None
    if carried.moves_keeper(history, roster.policy, gone) or any(
        first_rank.starts_again(each, same) for each in term.member_heartbeats
    ):
        return None
    away = gone.union(last.following)
    staying = [each for each in same if each.id not in away]
    if not any(roster.heartbeats[each.id].holds == step for each in staying):
        return None
    plan = plan_recovery(history, staying, roster.within_reach(same), roster.policy, patient=True)
    if plan is None or (plan.source, plan.start) != (StateSource.LIVE, step):
        return None
    away.update(entering.starting(term, cover, same, plan))
    rest = [each for each in same if each.id not in away]
    if len(rest) < roster.policy.least_at_work or roster.shortfall(rest):
        return None
    admitted_at = (x for each in rest for x in roster.heartbeats[each.id].loop.admitted_at.values())
    if not history.is_matched(step, [*admitted_at]):  # The survivor's passes come first.
        return None
    plan = plan._replace(needy=tuple(agent for agent in plan.needy if agent not in away))
    behind = tuple(each.id for each in same if each.id in away)
    return entering.without_entered(term, cover, same, plan), behind


def left_behind(history: History) -> set[int]:
    """The ids of those that a sharded job's present view has left behind for a fault."""
    views = [*history.recent_views][-2:]
    if len(views) < 2 or views[1].planned or not views[1].shards:
        return set()
    return {each.id for each in views[0].machines}.intersection(views[1].behind)


def _may_go_on(term: Term, cover: Cover) -> bool:
    """Whether the step can end without some of its ranks."""
    is_awaited = cover.recalls(term.directive.step) or term.stop_requested
    is_awaited |= any(each.activity.exempt for each in term.member_heartbeats)
    return term.history.runs.is_confirmed and not is_awaited  # Or each must first find a token.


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
    loads = last.loads or directive.loads
    return replace(directive, counts=last.counts, loads=loads, grain=last.grain)
