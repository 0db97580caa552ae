"""An exhaustive search of rules 7 to 12 of docs/ledger.md, over moved seats and changed lists.

    python -m tests.simulation.epoch_model HOSTS TERMS

One step is a whole term, which is cut short at any point. Its coordinators are started in any set
that was ever in force, or in a new one on any three hosts, so no launcher's choice is trusted.
Terms do not overlap: the simulator has that. The sets, the guard's names for them, rule 9 and the
choice of a log are the real ones.

One disk may be emptied, at any time. No launch has three empty disks, and no ledger is adopted.
"""

import sys
from functools import cache
from itertools import combinations
from types import SimpleNamespace
from typing import NamedTuple

from samestep.core.seats import Holding, Seats
from samestep.protocol.choice_of_seats import last_set
from samestep.protocol.consensus.heritage import shortfall
from samestep.protocol.consensus.lineage import most_advanced
from samestep.protocol.consensus.messages import (
    NO_LISTS,
    Ending,
    Heritage,
    Position,
    Stay,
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

    @property
    def position(self):
        return Position(self.term, len(self.log))


class State(NamedTuple):
    hosts: tuple
    committed: tuple
    sets: frozenset  # All that have been in force.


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
        return (Stay(name_of(seats), term),)

    def lists_after(self, host, seats, term, *, stores):
        """What a ledger keeps once it has promised in this set, or has stored a log there."""
        name = name_of(seats)
        return (Stay(name, term),) if stores else with_promise(host.lists, name, term)

    def mark_after(self, host, seats):
        """What a launcher leaves, once its set has a leader."""
        return name_of(seats)

    def have_heritage(self, hosts, seats):
        def status(name, host):
            found = {"heritage": Heritage(host.mark, (), False), "promised": host.promised}
            found |= {"lists": host.lists, "seats": seats}
            return SimpleNamespace(sender=name, position=host.position, **found)

        return not shortfall([status(str(at), each) for at, each in enumerate(hosts)])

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
                votes = sum(self.votes(hosts[at], at, seats) for at in roster)
                may_elect = votes >= 2 or (len(own) == 3 and self.have_heritage(own, seats))
                if may_elect and all(self.may_start(each, seats) for each in own):
                    yield seats, roster

    def terms(self, state, seats, roster, entry):
        """Each state in which that term may end."""
        best, hosts = adopted(state, roster), list(state.hosts)
        term, company = 1 + max(hosts[at].promised for at in roster), present(seats)
        for at in roster:
            guard = company * self.votes(hosts[at], at, seats)
            stored = seats if seats.number else hosts[at].seats
            lists = self.lists_after(hosts[at], seats, term, stores=False)
            hosts[at] = hosts[at]._replace(promised=term, guard=guard, seats=stored, lists=lists)
        for proposal in proposals(seats, best, len(hosts), entry):
            for opened in subsets(roster):
                after, sets, log = list(hosts), state.sets | {seats}, state.committed
                for at in opened:
                    among, mark = None if seats.is_plain else seats, hosts[at].mark
                    lists = self.lists_after(hosts[at], seats, term, stores=True)
                    after[at] = Host(best.log, term, term, proposal, among, mark, company, lists)
                if proposal and proposal not in sets and self.is_in_force(proposal, opened):
                    sets, log = sets | {proposal}, best.log
                yield State(tuple(after), log, sets)
                if proposal or len(opened) < 2:
                    continue
                for at in roster:
                    after[at] = after[at]._replace(mark=self.mark_after(after[at], seats))
                for took in subsets(opened):
                    log = (*best.log, entry)
                    grown = (x._replace(log=log) if at in took else x for at, x in enumerate(after))
                    yield State(tuple(grown), log if len(took) >= 2 else best.log, sets)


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
    old, new, rest = serving(first, 1), serving(moved, 3), (Host(),) * (size - 4)
    yield State((old, old, old, Host(), *rest), old.log, frozenset([first]))
    yield State((new, new, old, new, *rest), old.log, frozenset([first, moved]))


def search(rules, size, terms):
    """Returns how many states there are. No election from any may lack a commit, and one is won."""
    rosters = [each for count in (2, 3) for each in combinations(range(size), count)]
    level, count = {(each, False): () for each in starts(rules, size)}, 0
    for entry in range(1, terms + 1):
        for (state, _), story in [each for each in level.items() if not each[0][1]]:
            for at in range(size):
                hosts = *state.hosts[:at], Host(), *state.hosts[at + 1 :]
                level[state._replace(hosts=hosts), True] = (*story, f"{at} is emptied")
        reached, count = {}, count + len(level)
        for (state, is_damaged), story in level.items():
            done = state.committed
            short = [x for x in rosters if adopted(state, x).log[: len(done)] != done]
            for election in rules.elections(state, short):
                raise Violation(f"a commit is lost by {election} after {story}, in {state}")
            if not (is_damaged or next(rules.elections(state, rosters), None)):
                raise Violation(f"no launch goes on after {story}, in {state}")
            for seats, roster in rules.elections(state, rosters) if entry < terms else ():
                for after in rules.terms(state, seats, roster, entry):
                    reached[after, is_damaged] = *story, (seats.order, seats.addresses, roster)
        level = reached
    return count


if __name__ == "__main__":
    print(f"{search(Rules(), *map(int, sys.argv[1:])):,} states, all sound")
