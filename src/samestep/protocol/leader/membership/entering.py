"""How new workers come into a sharded job with `balance`, without holding up a step.

    The machine's workers       It is                         It has
    have yet to call `join`     `behind`, for a whole view    no slot, piece or vote
    wait in `join`              needy, in the next view       a vote, and as an entrant some slots
    have had a step committed   like any other                all its slots
    have had two                seated, in a further view     pieces too

So it fetches the state and proves itself while the others compute one step, whose new weights it
gets as they do. Nobody keeps a result for it, unless it must warm up first (`warming.py`).
A machine that still has some workers stays in, with fewer slots until the new ones have entered.
See journal/entering.md.
"""

from collections.abc import Sequence
from itertools import accumulate

from msgspec.structs import replace

from samestep.core.entries import Machine, StateSource, View
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.core.roles import Role
from samestep.core.shards.turns import in_turns
from samestep.protocol.layout import keeps_start
from samestep.protocol.leader.membership import first_rank, warming
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.recovery.plan import Recovery
from samestep.protocol.leader.recovery.shards import budget, shortfall
from samestep.protocol.leader.term import Term
from samestep.protocol.shared_slots import even_counts

_GRAIN = 64


def starting(
    term: Term, cover: Cover, machines: Sequence[Machine], plan: Recovery
) -> tuple[int, ...]:
    """The ids of the machines that the next view goes on without."""
    history, view = term.history, term.history.view
    is_live = plan.source is StateSource.LIVE and not plan.ahead
    if view is None or not (history.sharding and is_live and cover.is_on(plan.start)):
        return ()
    was, will_be = _first_ranks(view.machines), _first_ranks(machines)
    was |= {agent: first for agent, (first, _) in term.invitations.open.items()}

    follows = follows_first(term, cover, view)

    def is_ready(heartbeat: Heartbeat) -> bool:
        """A worker that waits in `join` may be started again if it gets another rank."""
        agent = heartbeat.machine.id
        if first_rank.starts_again(heartbeat, machines):  # A wait costs less than a replay.
            return first_rank.leaves_one([term.roster.heartbeats[x.id] for x in machines], machines)
        if warming.has_followed(heartbeat) and (
            agent in view.behind or heartbeat.step < plan.start
        ):
            return agent in cover.level or agent not in view.behind
        if any(heartbeat.trust):
            return agent in term.members and heartbeat.step == plan.start
        keeps = agent in was and keeps_start(term.roster.policy, was[agent], will_be[agent])
        return heartbeat.activity.joining and keeps and not follows

    behind = tuple(agent for agent in plan.needy if not is_ready(term.roster.heartbeats[agent]))
    rest = [each for each in machines if each.id not in behind]
    is_enough = len(rest) >= term.roster.policy.least_at_work
    return behind if is_enough and not shortfall(history, rest) else ()


def without_entered(
    term: Term, cover: Cover, machines: Sequence[Machine], plan: Recovery
) -> Recovery:
    """A machine whose workers have had a step committed is not trusted yet, but needs nothing."""
    is_live = plan.source is StateSource.LIVE and not plan.ahead
    if not (term.history.sharding and is_live and cover.is_on(plan.start)):
        return plan
    kept = (each for each in term.member_heartbeats if not first_rank.starts_again(each, machines))
    level = (x for x in kept if x.trust and (x.step == plan.start or warming.has_followed(x)))
    entered = {each.machine.id for each in level if min(each.trust) >= Trust.UPDATE_UNTESTED}
    return plan._replace(needy=tuple(each for each in plan.needy if each not in entered))


def _deals(cover: Cover, view: View, step: int) -> bool:
    is_live = view.source is StateSource.LIVE and step >= view.ahead
    return view.shards is not None and cover.is_allowed and is_live


def best_witness(term: Term, view: View, dealt: Sequence[int]) -> int | None:
    """The id of the machine that has slot 0. Any other would compute that after its own slots."""
    if (room := budget(term.history, view, view.start, sum(dealt))) is None:
        return None
    turns = zip(view.machines, in_turns(dealt, room.width), strict=True)
    return next(machine.id for machine, spans in turns if spans and not spans[0][0])


def follows_first(term: Term, cover: Cover, view: View) -> bool:
    has_room = warming.room(term.history, view) > 0
    return has_room and warming.takes_long(term.member_heartbeats, cover.lateness.usual_s)


def review(term: Term, cover: Cover, view: View, step: int) -> str:
    """Call before each step. Lets machines follow, or says why they need a view."""
    if view.shards is None:
        return ""
    if cover.recall_level(step):
        return "new workers have caught up"
    heard = map(term.roster.heartbeats.get, sorted(cover.roles.having(Role.STARTING)))
    ready = [x.machine.id for x in heard if x and x.view == view.number and x.activity.joining]
    if ready and not follows_first(term, cover, view):
        return "new workers have called `join`"
    # A checkpoint waits for followers, so further ones wait for it.
    schedule = term.checkpoint_schedule
    is_due = cover.owes_passes and schedule.due(term.roster.policy, term.port.date())
    for agent in () if is_due else ready:
        cover.roles.let_go(agent)
    return ""


def counts(term: Term, cover: Cover, view: View, step: int) -> tuple[int, ...] | None:
    """Each place's slots, by its workers that have the state. None if all have."""
    if not _deals(cover, view, step):
        return None
    entrants = cover.roles.having(Role.LOADING).intersection(cover.entrants.shares)
    idle = cover.roles.having(Role.STARTING, Role.LOADING) - entrants
    able = []
    for machine in view.machines:
        heartbeat = term.roster.heartbeats.get(machine.id)
        if machine.id in idle:
            able.append(0)
        elif heartbeat is None or machine.id in entrants:
            able.append(machine.workers)
        else:
            able.append(sum(map(bool, heartbeat.trust)))
    if not any(able) or sum(able) == view.world_size:
        return None
    usual = term.pace.counts or [machine.workers for machine in view.machines]
    weighted = {
        place: replace(machine, workers=1 + _GRAIN * usual[place] * able[place] // machine.workers)
        for place, machine in enumerate(view.machines)
        if able[place]
    }
    slots = recorded.slots if (recorded := term.recorded(step)) else term.history.slots
    found = dict(zip(weighted, even_counts(slots, [*weighted.values()]), strict=True))
    return tuple(found.get(place, 0) for place in range(len(able)))


def _first_ranks(machines: Sequence[Machine]) -> dict[int, int]:
    firsts = accumulate((each.workers for each in machines), initial=0)
    return dict(zip((each.id for each in machines), firsts, strict=False))
