"""A worker that becomes rank 0, or ceases to be, is started again as that view begins.

Its heartbeat came before that, so the leader plans with the one that it is about to send.
See journal/assuming-a-read.md.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from samestep.core.entries import Machine
from samestep.core.messages.agents import Heartbeat, Trust


def starts_again(heartbeat: Heartbeat, machines: Sequence[Machine]) -> bool:
    """Whether its first worker has a state, and will lose it in a view of these machines."""
    is_first = heartbeat.machine in machines[:1]
    has_state = any(heartbeat.trust[:1])
    return has_state and heartbeat.loop.began_first != is_first and heartbeat.machine in machines


def leaves_one(heartbeats: Sequence[Heartbeat], machines: Sequence[Machine]) -> bool:
    """Whether such a start leaves only one of these machines' workers with a state."""
    lost = sum(starts_again(each, machines) for each in heartbeats)
    return lost > 0 and sum(bool(x) for each in heartbeats for x in each.trust) - lost == 1


def as_seated(
    heartbeats: Mapping[int, Heartbeat], among: Sequence[Machine]
) -> dict[int, Heartbeat]:
    return {x: _without_first(y) if starts_again(y, among) else y for x, y in heartbeats.items()}


def _without_first(heartbeat: Heartbeat) -> Heartbeat:
    loop, rest = heartbeat.loop, heartbeat.trust[1:]
    admitted_at = {rank: step for rank, step in loop.admitted_at.items() if rank}
    return replace(
        heartbeat,
        trust=(Trust.NO_STATE, *rest),
        holds=heartbeat.holds if admitted_at and Trust.TRUSTED in rest else None,
        loop=replace(loop, admitted_at=admitted_at, since=loop.since if any(rest) else None),
    )
