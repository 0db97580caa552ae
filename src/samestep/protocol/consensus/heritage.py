"""Rule 9: coordinators that start anew elect only with a majority of the job's last ledgers.

Rule 3 lets all coordinators elect though none can vote, on the assumption that at most a minority
is damaged. A list of other hosts breaks that assumption, and their addresses need not show it. So
the ledgers themselves are counted, before an election changes any.
"""

from collections.abc import Collection

from samestep.protocol.consensus.messages import PeerStatus

LEFT_OUT = "none"  # The company of a ledger that its host has run coordinators without.


def is_minority(everyone: Collection[PeerStatus]) -> bool:
    """Whether the log that all these coordinators would adopt may lack commits."""
    best = _best(everyone)
    if _put_back(everyone):
        return True
    if best[0].position.length <= 1 or not all(each.heritage for each in best):
        return False
    return all(2 * len(_fellows(each, everyone)) <= len(everyone) for each in best)


def shortfall(everyone: Collection[PeerStatus]) -> str | None:
    """Why all these coordinators may not elect, if they may not."""
    best = _best(everyone)
    if not is_minority(everyone) or any(each.heritage and each.heritage.suffices for each in best):
        return None
    first = min(best, key=lambda each: each.sender)
    assert first.heritage
    old = "".join(f", and that of {each} is an older copy" for each in _put_back(everyone))
    return (
        f"the ledger of {first.sender} may lack commits, since the first hosts have only a "
        f"minority of the job's last {len(everyone)} ledgers{old}. Put the hosts with the others "
        f"among the first of --hosts. To go on from this ledger, give {first.heritage.remedy} on "
        "its host"
    )


def _put_back(everyone: Collection[PeerStatus]) -> list[str]:
    """Those that once had commits which none of these has now."""
    longest = max(each.position.length for each in everyone)
    return sorted(x.sender for x in everyone if x.heritage and x.heritage.once_settled > longest)


def _best(everyone: Collection[PeerStatus]) -> list[PeerStatus]:
    """Only a log's last entry can be outvoted, and terms order the logs that come that near."""
    longest = max(each.position.length for each in everyone)
    position = max(each.position for each in everyone if each.position.length >= longest - 1)
    return [each for each in everyone if each.position == position]


def _fellows(best: PeerStatus, everyone: Collection[PeerStatus]) -> set[str]:
    """The ledgers that served together with this one, and whose entries are at hand."""
    assert best.heritage
    found: set[str] = set()
    for each in everyone:
        if not each.position.term:
            continue
        if not each.heritage:  # It has had a leader among the present coordinators.
            found.add(each.sender)
        elif best.heritage.company != LEFT_OUT and (
            each.heritage.company == best.heritage.company or _had_one_leader(best, each)
        ):
            found.update(each.heritage.ledgers or [each.sender])
    return found


def _had_one_leader(*two: PeerStatus) -> bool:
    """A mark may lag behind its log. But so may a log behind its mark, after a later promise."""
    first, second = (each.position.term for each in two)
    marks = {each.heritage.company for each in two if each.heritage} - {""}
    return first == second and (len(marks) < 2 or all(each.promised == first for each in two))
