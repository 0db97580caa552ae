"""Which checkpoints version 0.6 kept for reviews, so that its ledgers need no deleted file.

It guessed from names and places whose steps in doubt a newcomer took over. No review goes by that.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import zip_longest

from samestep.core.entries import Machine

Trail = list[int]
"""The step from which a machine's work so far is in doubt: now, and after each further audit."""


def earliest(trails: Iterable[Trail]) -> Trail:
    return [min(x for x in steps if x is not None) for steps in zip_longest(*trails)]


class GuessedHeirs:
    """`trail_of` gives a home's own trail."""

    def __init__(self, trail_of: Callable[[str], Trail]) -> None:
        self.inherited = defaultdict[str, Trail](list)  # By home.
        self._trail_of = trail_of
        self._gone = defaultdict[str, set[str]](set)  # The homes that have left each host.

    def hand_down(self, before: tuple[Machine, ...], after: tuple[Machine, ...]) -> None:
        old, new = _homes_by_host(before), _homes_by_host(after)
        for host, homes in old.items():
            self._gone[host] |= homes - new[host]
        for host, homes in new.items():
            if not (arrived := homes - old[host]) or not (gone := self._gone[host]):
                continue
            arrived, gone = arrived - gone, gone - arrived
            trail = earliest([*map(self._trail_of, gone), *(self.inherited[x] for x in gone)])
            for home in arrived:
                self.inherited[home] = earliest([trail, self.inherited[home]])
            self._gone[host] = gone if len(arrived) < len(gone) else set()


def _homes_by_host(machines: tuple[Machine, ...]) -> defaultdict[str, set[str]]:
    homes = defaultdict[str, set[str]](set)
    for machine in machines:
        name = machine.home.partition(":/")[0].partition("#")[0]
        for host in "", name, machine.address.rpartition(":")[0]:
            homes[host].add(machine.home)
    return homes
