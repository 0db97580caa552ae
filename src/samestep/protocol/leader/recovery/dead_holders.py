"""A sharded job's roll call does not wait out the time-out for a machine that is plainly dead.

A stall closes no connection, so a machine that is only silent still gets its time-out. One whose
connections have failed, and which has then missed its heartbeats, is given up at once if the job
can go on without it. See journal/sharded-losses.md.
"""

from collections.abc import Collection

from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.recovery import carried, shards
from samestep.protocol.leader.term import Term

_MISSED_HEARTBEATS = 2


def give_up(term: Term, cover: Cover, unanswered: Collection[int]) -> None:
    """With a dead one go the others that have fallen silent, since no link need lead to those."""
    history, roster = term.history, term.roster
    if history.sharding is None or not cover.is_allowed:
        return
    silent = {agent for agent in unanswered if roster.has_missed(agent, _MISSED_HEARTBEATS)}
    rest = {x.machine.id: x for x in term.member_heartbeats if x.machine.id not in unanswered}
    if not any(silent.intersection(each.unreachable) for each in rest.values()):
        return
    machines = [each.machine for each in rest.values() if each.holds is not None]
    is_enough = len(machines) >= roster.policy.least_at_work and not roster.shortfall(machines)
    step = max(each.holds or 0 for each in rest.values())
    is_enough &= not carried.moves_keeper(history, roster.policy, silent)
    if is_enough and shards.are_whole(history, step, rest):
        for agent in sorted(silent):
            roster.give_up(agent)
