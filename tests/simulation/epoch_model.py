"""An exhaustive search of rules 7 to 12 of docs/ledger.md, over moved seats and changed lists.

    python -m tests.simulation.epoch_model HOSTS TERMS [SWAPS]

One step is a whole term, which is cut short at any point. Its coordinators are started in any set
that was ever in force, or in a new one on any three hosts, so no launcher's choice is trusted.
Terms do not overlap: the simulator has that. The sets, the guard's names for them, rule 9 and the
choice of a log are the real ones.

One disk may be emptied, at any time. No launch has three empty disks, and no ledger is adopted.
With a third number, so many times a host gives its address to the one that has none. None reboots.
"""

import sys
from functools import cache
from itertools import combinations
from types import SimpleNamespace
from typing import NamedTuple

from samestep.core.seats import Holding, Seats
from samestep.protocol.choice_of_seats import last_set
from samestep.protocol.consensus.heritage import count_votes, shortfall
from samestep.protocol.consensus.lineage import most_advanced
from samestep.protocol.consensus.messages import (
    NO_LISTS,
    Ending,
    Heritage,
    Position,
    next_stay,
    with_promise,
)
from samestep.storage.rollback_guard import company_of

from .world import Violation


class Host(NamedTuple):
    log: tuple = ()  # Each entry is the number of the step that made it.
    term: int = 0
    promised: int = 0
    proposal: Seats | None = None
    seats: Seats | None = None
    mark: str = ""
    guard: int = 0  # The company in which it is a voter.
    lists: tuple = NO_LISTS
    ledger_id: int = 0

    @property
    def position(self):
        return Position(self.term, len(self.log))


class State(NamedTuple):
    hosts: tuple
    committed: tuple
    sets: frozenset  # All that have been in force.
    outsider: Host = Host(ledger_id=98)  # It has no address.


def subsets(items):
    return [each for size in range(1, len(items) + 1) for each in combinations(items, size)]


@cache
def companies(seats, place):
    return {company_of(seats, number) for number in seats.tenure(str(place))}


@cache
def present(seats):
    return company_of(seats, seats.number)


@cache
def name_of(seats):
    return seats.name


class Rules:
    @staticmethod
    @cache
    def new_set(places, heard):
        listed, last = Seats.of(map(str, places)), last_set(heard)
        return listed.after(last) if last else listed

    def votes(self, host, place, seats):
        return host.guard in companies(seats, place)

    def first_lists(self, seats, term):
        ids = {address: 1 + int(address) for address in seats.addresses}
        return self.lists_after(Host(), seats, term, ids, stores=True)

    def lists_after(self, host, seats, term, ids, *, stores):
        """What a ledger keeps once it has promised in this set, or has stored a log there."""
        facts = host.lists, name_of(seats), term, ids
        return (next_stay(*facts),) if stores else with_promise(*facts)

    def mark_after(self, host, seats):
        """What a launcher leaves, once its set has a leader."""
        return name_of(seats)

    def have_heritage(self, hosts, seats):
        return not shortfall(self.statuses(hosts, seats))

    def count_votes(self, hosts, seats):
        return count_votes(self.statuses(hosts, seats))

    def statuses(self, hosts, seats):
        """`hosts` has each by its place."""

        def status(at, host):
            found = {"heritage": Heritage(host.mark, (), False), "promised": host.promised}
            found |= {"lists": host.lists, "seats": seats, "ledger_id": host.ledger_id}
            found |= {"voter": self.votes(host, at, seats)}
            return SimpleNamespace(sender=str(at), position=host.position, **found)

        return [status(at, each) for at, each in hosts.items()]

    def is_in_force(self, proposal, opened):
        return sum(str(place) in proposal.addresses for place in opened) >= 2

    def may_start(self, host, seats):
        return Holding(host.seats).start_among(seats) == seats

    def elections(self, state, rosters):
        """Each set and roster that can win a term."""
        hosts = state.hosts
        for roster in rosters:
            own, sets = [hosts[at] for at in roster], set(state.sets)
            longest = max((each.log[:-1] for each in own), key=len)
            if any(longest[: len(x.log[:-1])] != x.log[:-1] for x in own) or not longest:
                continue
            for heard in (hosts, own) if len(own) == 3 else ():
                held = tuple(Holding(each.seats, len(each.log[:-1])) for each in heard)
                sets.add(self.new_set(roster, held))
            for seats in (x for x in sets if all(str(at) in x.addresses for at in roster)):
                placed = dict(zip(roster, own, strict=True))
                votes = self.count_votes(placed, seats)
                may_elect = votes >= 2 or (len(own) == 3 and self.have_heritage(placed, seats))
                if may_elect and all(self.may_start(each, seats) for each in own):
                    yield seats, roster

    def terms(self, state, seats, roster, entry):
        """Each state in which that term may end."""
        best, hosts = adopted(state, roster), list(state.hosts)
        term, company = 1 + max(hosts[at].promised for at in roster), present(seats)
        ids = dict.fromkeys(seats.addresses, 0) | {str(at): hosts[at].ledger_id for at in roster}
        for at in roster:
            guard = company * self.votes(hosts[at], at, seats)
            stored = seats if seats.number else hosts[at].seats
            lists = self.lists_after(hosts[at], seats, term, ids, stores=False)
            hosts[at] = hosts[at]._replace(promised=term, guard=guard, seats=stored, lists=lists)
        for proposal in proposals(seats, best, len(hosts), entry):
            for opened in subsets(roster):
                after, sets, log = list(hosts), state.sets | {seats}, state.committed
                for at in opened:
                    among, mark = None if seats.is_plain else seats, hosts[at].mark
                    lists = self.lists_after(hosts[at], seats, term, ids, stores=True)
                    facts = proposal, among, mark, company, lists, hosts[at].ledger_id
                    after[at] = Host(best.log, term, term, *facts)
                if proposal and proposal not in sets and self.is_in_force(proposal, opened):
                    sets, log = sets | {proposal}, best.log
                yield State(tuple(after), log, sets, state.outsider)
                if proposal or len(opened) < 2:
                    continue
                for at in roster:
                    after[at] = after[at]._replace(mark=self.mark_after(after[at], seats))
                for took in subsets(opened):
                    log = (*best.log, entry)
                    grown = (x._replace(log=log) if at in took else x for at, x in enumerate(after))
                    committed = log if len(took) >= 2 else best.log
                    yield State(tuple(grown), committed, sets, state.outsider)


@cache
def best_of(logs):
    endings = (Ending(len(log[:-1]), hash(log[:-1]), hash(log)) for log, _ in logs)
    positions = (Position(term, len(log)) for log, term in logs)
    return most_advanced(list(zip(positions, endings, strict=True)))


def adopted(state, roster):
    return state.hosts[roster[best_of(tuple(state.hosts[at][:2] for at in roster))]]


def proposals(seats, best, size, line):
    if best.proposal and best.proposal.is_next_after(seats):
        return [best.proposal]
    free = sorted({*map(str, range(size))} - {*seats.addresses})
    origin = {"line": line, "length": len(best.log)}
    return [None, *(seats.replacing(old, new, **origin) for old in seats.addresses for new in free)]


def starts(rules, size):
    """A job on its first three hosts, and the same after one seat has moved."""

    def serving(seats, term):
        stored, company = None if seats.is_plain else seats, present(seats)
        lists = rules.first_lists(seats, term)
        return Host((0, 0), term, term, None, stored, name_of(seats), company, lists)

    first = Seats.of("012")
    moved = first.replacing("2", "3", line=99, length=2)
    old, new = serving(first, 1), serving(moved, 3)
    for hosts, sets in ((old, old, old), [first]), ((new, new, old, new), [first, moved]):
        if len(hosts) <= size:
            every = enumerate((*hosts, *[Host()] * (size - len(hosts))), 1)
            named = tuple(each._replace(ledger_id=number) for number, each in every)
            yield State(named, old.log, frozenset(sets))


def with_host(state, at, host):
    return state._replace(hosts=(*state.hosts[:at], host, *state.hosts[at + 1 :]))


def search(rules, size, terms, swaps=0):
    """Returns how many states there are. No election from any may lack a commit, and one is won."""
    rosters = [each for count in (2, 3) for each in combinations(range(size), count)]
    level, count = {(each, False, 0): () for each in starts(rules, size)}, 0
    for entry in range(1, terms + 1):
        fit = set(level)  # These have had no new fault since their last term.
        for (state, _, swapped), story in [each for each in level.items() if not each[0][1]]:
            for at in range(size):
                after = with_host(state, at, Host(ledger_id=99))
                level[after, True, swapped] = (*story, f"{at} is emptied")
        for (state, is_damaged, swapped), story in list(level.items()):
            for at in range(size) if swapped < swaps else ():
                after = with_host(state, at, state.outsider)
                after = after._replace(outsider=state.hosts[at])
                level[after, is_damaged, swapped + 1] = (*story, f"{at} is swapped")
        reached, count = {}, count + len(level)
        for (state, is_damaged, swapped), story in level.items():
            done = state.committed
            short = [x for x in rosters if adopted(state, x).log[: len(done)] != done]
            for election in rules.elections(state, short):
                raise Violation(f"a commit is lost by {election} after {story}, in {state}")
            must_go_on = not is_damaged and (state, is_damaged, swapped) in fit
            if must_go_on and not next(rules.elections(state, rosters), None):
                raise Violation(f"no launch goes on after {story}, in {state}")
            for seats, roster in rules.elections(state, rosters) if entry < terms else ():
                for after in rules.terms(state, seats, roster, entry):
                    told = *story, (seats.order, seats.addresses, roster)
                    reached[after, is_damaged, swapped] = told
        level = reached
    return count


if __name__ == "__main__":
    print(f"{search(Rules(), *map(int, sys.argv[1:])):,} states, all sound")
