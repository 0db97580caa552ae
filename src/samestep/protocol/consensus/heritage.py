"""Rule 9: coordinators that start anew elect only with a majority of the job's last ledgers.

Rule 3 lets all coordinators elect though none can vote, on the assumption that at most a minority
is damaged. A list of other hosts breaks that assumption, and their addresses need not show it. So
the ledgers themselves are counted, before an election changes any.

A list commits only after a majority of the last one's ledgers have promised in it, and each stores
that with its promise. So every majority of the earlier list has one that knows of the later.

So it is with a new ledger at an old address. It votes only after a majority of the others have
promised in a ballot that names it, so every majority that has the former one has one that knows.
That holds for a majority of voters too: the former one's memory vouches only for its own disk.
"""

from collections.abc import Collection, Iterator
from itertools import combinations
from typing import NamedTuple, TypeVar

from samestep.core.seats import name_of
from samestep.protocol.consensus.messages import Elector, Lists, PeerStatus

LEFT_OUT = "none"  # The company of a ledger that its host has run coordinators without.

E = TypeVar("E", bound=Elector)


class Service(NamedTuple):
    """Among whom a ledger has served."""

    lists: Lists
    mark: str  # It is written late, so it stands in only for a list that the ledger has not stored.

    @property
    def is_by_mark(self) -> bool:
        return not self.lists[0].name

    @property
    def names(self) -> list[str]:
        """First that of the list in which its log was stored."""
        return [each.name or name_of(self.mark.split(",")) for each in self.lists]

    def was_with(self, best: "Service") -> bool:
        if best.is_by_mark or self.mark == LEFT_OUT:
            return self.mark == best.mark
        return best.names[0] in self.names

    def later_lists(self, best: "Service") -> set[str]:
        """The others in which it has promised, since the stay in which the best log was stored."""
        names, origin, term = self.names, best.names[0], best.lists[0].first_term
        stays = [at for at, name in enumerate(names) if name == origin] or [0]
        since = max((at for at in stays if self.lists[at].first_term <= term), default=stays[0])
        return set(names[since + 1 :]) - {origin}


def lacking_most(names: set[str], present: Collection[Service], seats: int) -> set[str]:
    """Those of these lists that do not have a majority of their ledgers present."""
    return {name for name in names if 2 * sum(name in x.names for x in present) <= seats}


def count_votes(electors: Collection[Elector]) -> int:
    """Rule 3: the most voters of which none has seen another displaced."""
    return max(map(len, _sound_groups([each for each in electors if each.voter])))


def may_be_late(status: PeerStatus, lists: Lists) -> bool:
    """Whether it may be from before its successor came. A ballot must not name such a ledger."""
    return any(
        each.address == status.sender
        and each.ledger_id != status.ledger_id
        and each.last_term > status.echo
        for each in lists[-1].sightings
    )


def is_minority(everyone: Collection[PeerStatus]) -> bool:
    """Whether the log that all these coordinators would adopt may lack commits."""
    best = _best(everyone)
    if _put_back(everyone):
        return True
    has_had_leader = not all(each.heritage for each in best)
    if best[0].position.length <= 1 or (has_had_leader and not _displaced(everyone)):
        return False
    return all(2 * len(_fellows(each, everyone)) <= len(everyone) for each in best)


def shortfall(everyone: Collection[PeerStatus]) -> str | None:
    """Why all these coordinators may not elect, if they may not."""
    best = _best(everyone)
    if not is_minority(everyone) or any(each.heritage and each.heritage.suffices for each in best):
        return None
    first = min(best, key=lambda each: each.sender)
    old = "".join(f", and that of {each} is an older copy" for each in _put_back(everyone))
    later = sorted({name for each in everyone for name in _absent_lists(first, each, everyone)})
    if later:
        old += f", and the job may have gone on among {' or '.join(later)}"
    for each in _displaced(everyone):
        old += f", and another ledger has taken the place of the one that {each} has now"
    remedy = first.heritage.remedy if first.heritage else "`samestep adopt`"
    return (
        f"the ledger of {first.sender} may lack commits, since the first hosts have only a "
        f"minority of the job's last {len(everyone)} ledgers{old}. Put the hosts with the others "
        f"among the first of --hosts. To go on from this ledger, give {remedy} on its host"
    )


def _put_back(everyone: Collection[PeerStatus]) -> list[str]:
    """Those that once had commits which none of these has now."""
    longest = max(each.position.length for each in everyone)
    return sorted(x.sender for x in everyone if x.heritage and x.heritage.once_settled > longest)


def _displaced(everyone: Collection[PeerStatus]) -> list[str]:
    return sorted(each.sender for each in everyone if _is_displaced(each, everyone))


def _best(everyone: Collection[PeerStatus]) -> list[PeerStatus]:
    """Only a log's last entry can be outvoted, and terms order the logs that come that near."""
    longest = max(each.position.length for each in everyone)
    position = max(each.position for each in everyone if each.position.length >= longest - 1)
    return [each for each in everyone if each.position == position]


def _fellows(best: PeerStatus, everyone: Collection[PeerStatus]) -> set[str]:
    """The ledgers that served with this one, and know of no later list that is not at hand.

    They are the most of which none has seen another displaced. The word of one outside them is not
    needed, and may be stale.
    """
    found = [
        each
        for each in everyone
        if each.position.term
        # With no heritage, it has had a leader among the present coordinators.
        if not each.heritage
        or (_served_with(best, each) and not _absent_lists(best, each, everyone))
    ]
    sound = _sound_groups(found)
    return max(({name for each in group for name in _ledgers(each)} for group in sound), key=len)


def _sound_groups(electors: Collection[E]) -> Iterator[tuple[E, ...]]:
    groups = (each for size in range(len(electors) + 1) for each in combinations(electors, size))
    return (group for group in groups if not any(_is_displaced(each, group) for each in group))


def _ledgers(status: PeerStatus) -> tuple[str, ...]:
    return (status.heritage and status.heritage.ledgers) or (status.sender,)


def _is_displaced(one: Elector, witnesses: Collection[Elector]) -> bool:
    """Whether a ballot that is later than its log has had another ledger in its stead."""
    own = (x.address for stay in one.lists for x in stay.sightings if x.ledger_id == one.ledger_id)
    addresses = {one.sender, *own}
    return bool(one.position.term) and any(
        each.address in addresses and each.last_term > one.position.term
        for witness in witnesses
        for stay in witness.lists
        if all(each.ledger_id != one.ledger_id for each in stay.sightings)
        for each in stay.sightings
    )


def _service(status: PeerStatus) -> Service:
    return Service(status.lists, status.heritage.company if status.heritage else "")


def _served_with(best: PeerStatus, one: PeerStatus) -> bool:
    ours, its = _service(best), _service(one)
    is_by_marks = ours.is_by_mark or its.mark == LEFT_OUT
    is_fellow = its.was_with(ours) or (is_by_marks and _had_one_leader(best, one))
    return is_fellow and ours.mark != LEFT_OUT


def _absent_lists(best: PeerStatus, one: PeerStatus, everyone: Collection[PeerStatus]) -> set[str]:
    """The lists that may have gone on from the best log, as far as this ledger can tell."""
    later = _service(one).later_lists(_service(best))
    later.update(one.heritage.elsewhere if one.heritage else ())
    present = [_service(each) for each in everyone if each.position.term]
    return lacking_most(later - {one.seats.name}, present, len(everyone))


def _had_one_leader(*two: PeerStatus) -> bool:
    """A mark may lag behind its log. But so may a log behind its mark, after a later promise."""
    first, second = (each.position.term for each in two)
    marks = {each.heritage.company for each in two if each.heritage} - {""}
    return first == second and (len(marks) < 2 or all(each.promised == first for each in two))
