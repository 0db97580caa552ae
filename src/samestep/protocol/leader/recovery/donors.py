"""When a new worker may get its carried data from a donor, so that the job need not replay.

The last commit must have shown that data equal on all ranks. That was one pass ago, so the next
votes must show it equal again, until one has all ranks. If they do not, the copies are given up.
See journal/donors.md.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from samestep.core.carried import listed
from samestep.core.common import span
from samestep.core.entries import Alike, Common, Policy, Recover
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.history import History
from samestep.protocol.layout import seats_of
from samestep.protocol.tally import Tally


def at_hand(history: History, start: int, holders: Sequence[Heartbeat]) -> Common:
    """What a view may take from the workers that hold the state of `start`.

    Unless all ranks were compared at that very step, two workers must have run the last pass, and
    one of them be no keeper. Otherwise nothing would show that only the donor had changed the data.
    """
    checks = history.checks
    if not (checks.common.names and history.view):
        return Common()
    since = {(x.machine.id, local): at for x in holders for local, at in x.loop.admitted_at.items()}
    seats = enumerate(seats_of(history.view.machines))
    passed = {rank for rank, seat in seats if since.get(seat, start) < start}
    has_witness = len(passed) > 1 and not passed <= checks.common.keepers
    is_compared = start == checks.common_at and not checks.common.is_partial
    is_sure = start >= checks.common_at and (is_compared or has_witness)
    return checks.common if is_sure else Common()


def names_to_give(history: History, policy: Policy) -> tuple[str, ...]:
    return () if policy.recover is Recover.LOSSY else history.checks.common.names


def found_in(tally: Tally, history: History) -> Common:
    """What a step's votes show. In a replay, a rank that is to become a keeper is one already."""
    size = history.view.world_size if history.view else 0
    checks = history.checks
    found = tally.showing.common(checks.common, size) if tally.showing else Common()
    if tally.step >= history.cursor or not found.names:
        return found
    apart = [each.apart for each in (found, checks.newest) if each.apart]
    return (
        replace(found, apart=span(*apart) if apart else None) if checks.newest.names else Common()
    )


def news_of_replay(tally: Tally, history: History, policy: Policy) -> Alike | None:
    """The entry without which a replayed step may not pass. So a new leader knows as much."""
    checks, ahead = history.checks, history.view.ahead if history.view else 0
    if (
        policy.replay_from is not None
        or not max(checks.common_at, ahead) <= tally.step < history.cursor
    ):
        return None
    found = found_in(tally, history)
    is_news = found != checks.common or (checks.has_copies and not found.is_partial)
    return Alike(tally.step, found) if is_news else None


def doubt(tally: Tally, history: History, policy: Policy) -> str:
    """Why a worker that is new, or has another rank, may have other data than it should."""
    checks = history.checks
    if not checks.has_copies or policy.recover is Recover.LOSSY or tally.step < checks.common_at:
        return ""
    before, now = checks.common, found_in(tally, history)
    if gone := [name for name in before.names if name not in now.names]:
        return f"the ranks are no longer known to be equal in {listed(gone)}"
    if now.keepers - before.keepers:
        return f"rank {min(now.keepers - before.keepers)} has come to carry data of its own"
    return ""
