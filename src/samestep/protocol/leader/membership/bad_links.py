"""The links between agents that have failed, and whom to leave out so that a view has none of them.

A link counts from the second attempt in a row that fails on links. No view has it then, if any view
can do without. If none can, some links may have healed, and those that failed longest ago are tried
again first. So each further failure adds a link that is really bad to those that are avoided, and
the leader comes to a set of machines that all reach each other, if there is one.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Set
from math import inf

Link = frozenset[int]  # The ids of its ends.
Peers = dict[int, set[int]]  # For each agent, those that it has a bad link to.

# Links are forgotten when steps have passed for this many time-outs. Trying one again costs two
# time-outs, so it must be rare.
_KEPT_TIMEOUTS = 30
# Weighing a choice takes time for each live agent. A search may spend this much, in agents.
_SEARCH_EFFORT, _LEAST_CHOICES = 4000, 8


class BadLinks:
    def __init__(self) -> None:
        self.failing: set[Link] = set()  # Those that have failed since a step last passed.
        self.unavoidable = False  # Whether the last choice had to keep some that count.
        self._failed_in: dict[Link, int] = {}  # Those that count, and the last failure of each.
        self._peers: Peers = {}
        self._failures = self._in_a_row = 0
        self._failing_since = self._forget_at = inf
        self._doublings = 0

    def note(self, links: Set[Link], now: float) -> None:
        """Takes the links on which the last attempt failed, although both ends are alive."""
        if not links:
            return
        self._failures, self._in_a_row = self._failures + 1, self._in_a_row + 1
        self._failing_since = min(self._failing_since, now)
        first, self.failing = self.failing, self.failing | links
        if self._in_a_row >= 2:
            earlier = dict.fromkeys(first, self._failures - 1)
            self._keep(earlier | self._failed_in | dict.fromkeys(links, self._failures))
            self._forget_at = inf

    def passed(self, agents: Iterable[int], now: float, timeout_s: float, *, replay: bool) -> None:
        """Call when these agents have ended a step together, which shows that their links work.

        Trying a link again may undo a replay, so the time doubles until a step is committed.
        """
        if self._failed_in and (self.unavoidable or self._forget_at == inf):
            sound = {*agents}
            self._keep({link: at for link, at in self._failed_in.items() if not link <= sound})
        self.failing, self.unavoidable = set(), False
        self._in_a_row, self._failing_since = 0, inf
        self._doublings *= replay
        if now >= self._forget_at:
            self._forget_at, self._doublings = inf, self._doublings + replay
            self._keep({})
        elif self._failed_in and self._forget_at == inf:
            self._forget_at = now + _KEPT_TIMEOUTS * 2**self._doublings * timeout_s

    def failing_s(self, now: float) -> float:
        """For how long links have kept every step from passing."""
        return max(now - self._failing_since, 0.0)

    @property
    def retry_pause_s(self) -> float:
        """The pause before the next view. A refused link fails at once, so retries would spin."""
        return min(0.1 * max(self._in_a_row - 1, 0), 2.0)

    def count(self, agent: int) -> int:
        return len(self._peers.get(agent, ()))

    def cut_off(self, members: Collection[int]) -> set[int]:
        """The other agents that have a bad link to one of these."""
        near = (self._peers[agent] for agent in members if agent in self._peers)
        return set[int]().union(*near).difference(members)

    def in_turn(self, spares: Iterable[int], members: Collection[int]) -> list[tuple[int, int]]:
        """Each spare and the member whose link to it failed longest ago, in that order too."""

        def failed_in(ends: tuple[int, int]) -> int:
            return self._failed_in.get(frozenset(ends), 0)

        best = (min(((spare, member) for member in members), key=failed_in) for spare in spares)
        return sorted(best, key=failed_in)

    def unusable(self, members: Collection[int], live: Set[int]) -> set[int]:
        """The spares that must stay out if all the members stay."""
        out = self.cut_off(members)
        peers = self._among(live - out - {*members}, 0)
        return out | next(_covers(peers, lambda agent, bad, _: (bad, agent), lambda _: True))

    def to_leave_out(
        self,
        members: Collection[int],
        live: Set[int],
        size: Callable[[set[int]], int],
        *,
        holders: Set[int],
        may_lose_holders: bool,
    ) -> set[int]:
        """The agents without which the next view is largest, and has no bad link.

        `size(agents)` is that of the view without them, or 0 if there can be none. One of the
        `holders` stays if it can.
        """
        found: dict[int, set[int] | None] = {}

        def can_avoid(since: int) -> bool:
            peers = self._among(live, since)
            found[since] = _best(peers, members, len(live), size, holders)
            if found[since] is None and holders and may_lose_holders:
                found[since] = _best(peers, members, len(live), size, set())
            return found[since] is not None

        self.unavoidable = bool(self._failed_in) and not can_avoid(0)
        if self.unavoidable:
            bisect_left(sorted({*self._failed_in.values()})[1:], True, key=can_avoid)
        return next((out for _, out in sorted(found.items()) if out is not None), set())

    def _keep(self, failed_in: dict[Link, int]) -> None:
        self._failed_in, self._peers = failed_in, _peers_of(failed_in)

    def _among(self, agents: Set[int], since: int) -> Peers:
        return _peers_of(x for x, at in self._failed_in.items() if at >= since and x <= agents)


def _peers_of(links: Iterable[Link]) -> Peers:
    peers = defaultdict(set)
    for first, second in links:
        peers[first].add(second)
        peers[second].add(first)
    return dict(peers)


def _best(
    peers: Peers,
    members: Collection[int],
    live: int,
    size: Callable[[set[int]], int],
    holders: Set[int],
) -> set[int] | None:
    """Tries first to keep the members that have no bad link to another, then those with fewest."""
    places = {agent: place for place, agent in enumerate(members)}
    settled = {agent for agent in places if places.keys().isdisjoint(peers.get(agent, ()))}
    best, best_size, whole = None, 0, size(set())
    choices = max(_SEARCH_EFFORT // max(live, 1), _LEAST_CHOICES)

    def rank(agent: int, bad: int, undecided: Set[int]) -> tuple[int, ...]:
        is_needed = agent in holders and holders <= undecided
        place = places.get(agent, len(places))
        return not is_needed, agent not in settled, bad, agent not in holders, place, agent

    def size_without(out: set[int]) -> int:
        nonlocal choices
        choices -= 1
        return 0 if choices < 0 or (holders and holders <= out) else size(out)

    def is_promising(out: set[int]) -> bool:
        return size_without(out) > best_size

    for out in _covers(peers, rank, is_promising):
        if (its_size := size_without(out)) > best_size:
            best, best_size = out, its_size
        if best_size >= whole:
            break
    return best


def _covers(
    peers: Peers,
    rank: Callable[[int, int, Set[int]], tuple[int, ...]],
    is_promising: Callable[[set[int]], bool],
) -> Iterator[set[int]]:
    """The sets of agents that hold an end of every link.

    It keeps the agent of least `rank(agent, its links, those that are not yet kept)` and leaves out
    its peers. Later it leaves out that agent instead, if what is left out then is promising.
    """
    stack = [({*peers}, set[int]())]
    while stack:
        rest, out = stack.pop()
        if out and not is_promising(out):
            continue
        while near := {agent: bad for agent in rest if (bad := peers[agent] & rest)}:
            unkept = near.keys() | out
            kept = min((rank(agent, len(bad), unkept), agent) for agent, bad in near.items())[1]
            stack.append((near.keys() - {kept}, out | {kept}))
            rest, out = near.keys() - near[kept] - {kept}, out | near[kept]
        yield out
