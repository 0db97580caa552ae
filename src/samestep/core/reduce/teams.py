"""How machines are grouped into teams, each of which adds up its part before it sends any out.

A team sends a vector out and takes one in, however many machines it has, if its leaves make up one
subtree. So teams that follow the network's racks and zones spare the links between those. Within a
team all talk to each other, which takes the fewest hops. No result depends on the teams.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import groupby

from samestep.core.entries import Record


class Schedule(Record, frozen=True):
    """A rule that groups any list of machines."""

    team: int  # The most machines in one of the smallest teams. It is a power of two.
    in_pairs: bool = True  # Whether those teams nest two by two, or else all meet at once.
    by_zone: bool = True  # Whether each zone adds up its own machines first.
    borders: tuple[int, ...] = ()  # The places at which a zone that nobody named seems to begin.

    def zones(self, named: Sequence[str]) -> list[list[int]]:
        """The places of each zone, given the zone that each place names."""
        found: dict[tuple[str, int], list[int]] = {}
        for place, name in enumerate(named):
            zone = (name, bisect_right(self.borders, place)) if self.by_zone else ("", 0)
            found.setdefault(zone, []).append(place)
        return list(found.values())


# A reduction of less than this costs no link anything, so it always takes this schedule's few hops.
TINY_BYTES = 16 << 10
FEW_HOPS = Schedule(32, in_pairs=False, by_zone=False)


class Trial(Record, frozen=True):
    """One `parts`-th of each vector follows this schedule, so that the leader can time it."""

    schedule: Schedule
    parts: int = 1


class Routing(Record, frozen=True):
    """What the leader has chosen about the ways that vectors take. It is fixed for an attempt."""

    schedule: Schedule = FEW_HOPS
    shares: bytes = b""  # How much each place adds up, beside its team's others. Empty means equal.
    trial: Trial | None = None


class Learned(Record, frozen=True):
    """What one machine keeps of the last `Routing`, so that a new leader can go on from it."""

    schedule: Schedule
    share: int  # Zero if all were equal.


@dataclass(frozen=True, slots=True)
class Team:
    members: Sequence[int]  # Indexes in the list of machines.
    parts: tuple["Team", ...] = ()  # The teams that make it up. The smallest teams have none.

    def smallest(self) -> Iterator["Team"]:
        if not self.parts:
            yield self
        for part in self.parts:
            yield from part.smallest()

    def among(self, indexes: Mapping[int, int]) -> "Team":
        """What is left if only these machines take part, each under its new index."""
        if parts := [part for each in self.parts if (part := each.among(indexes)).members]:
            return _joined(parts)
        return Team(tuple(indexes[each] for each in self.members if each in indexes))

    @property
    def sides(self) -> list[Sequence[int]]:
        """The members of its largest parts, between which a narrow link is likeliest."""
        return [part.members for part in self.parts]

    @property
    def width(self) -> int:
        """The most machines that meet at once, anywhere in it."""
        return max([len(self.parts or self.members), *(part.width for part in self.parts)])

    def __str__(self) -> str:
        sizes = [len(team.members) for team in self.smallest()]
        if not self.parts:
            return f"one team of {sizes[0]}"
        least, most = min(sizes), max(sizes)
        size = f"{least} to {most}" if least < most else most
        return f"{len(sizes)} teams of {size}" + ", nested" * (len(sizes) > len(self.parts))


@lru_cache(maxsize=256)
def form(schedule: Schedule, zones: tuple[str, ...], places: tuple[int, ...] = ()) -> Team:
    """The team of all machines, given the zone that each names, or else of those at `places`.

    A machine that takes no part leaves a gap, so that no other slips across a border.
    """
    if 0 < len(places) < len(zones):
        return form(schedule, zones).among({place: index for index, place in enumerate(places)})
    return _joined([_split(tuple(members), schedule) for members in schedule.zones(zones)])


def _split(members: tuple[int, ...], schedule: Schedule) -> Team:
    """Cuts at multiples of powers of two, as the sum tree does, so that teams hold few subtrees."""
    if len(members) <= schedule.team:
        return Team(members)
    half = 1 << (members[0] ^ members[-1]).bit_length() - 1
    size = half if schedule.in_pairs else schedule.team
    runs = groupby(members, lambda index: index // size)
    return _joined([_split(tuple(run), schedule) for _, run in runs])


def _joined(parts: list[Team]) -> Team:
    members = tuple(index for part in parts for index in part.members)
    return Team(members, tuple(parts)) if len(parts) > 1 else parts[0]
