"""With `balance`, which slots each machine has. No result depends on it.

A machine or a team sends a vector for each subtree that its slots make up, and one stray slot
breaks a subtree into many. So slots are dealt down the nested teams in whole subtrees, and those of
a machine that follows stay near it. See journal/slots-and-zones.md.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence

from msgspec.structs import replace

from samestep.core.entries import Machine
from samestep.core.messages.agents import Directive
from samestep.core.reduce import tree
from samestep.core.reduce.teams import Schedule, Team, form
from samestep.core.reduce.tree import Span, Spans
from samestep.core.shards.turns import in_turns

_SMALLEST_TEAM = 4
_MOST_COVERED = 1 / 3  # A zone covers for its own machines while no more of its workers follow.


def even_counts(
    slots: int, machines: Sequence[Machine], sides: Sequence[Sequence[int]] = (), grain: int = 1
) -> tuple[int, ...]:
    """Slots for each machine in proportion to its workers.

    Those left over go a `grain` each to the first machines of the `sides`, which are teams. Each
    side takes as many as leave it, and those after it, the fewest subtrees.
    """
    return _in_proportion(slots, [machine.workers for machine in machines], sides, grain)


def _in_proportion(
    slots: int, weights: Sequence[int], sides: Sequence[Sequence[int]] = (), grain: int = 1
) -> tuple[int, ...]:
    slots, rest = divmod(slots, grain)
    whole = sum(weights)
    counts = [slots * weight // whole for weight in weights]
    over, later = slots - sum(counts), len(counts)
    for side in sides or [range(len(counts))]:
        held, later = sum(counts[place] for place in side), later - len(side)
        totals = range(held + max(over - later, 0), held + min(over, len(side)) + 1)
        _, total = min((x.bit_count() + (slots - x).bit_count(), x) for x in totals)
        for place in side[: total - held]:
            counts[place] += 1
        over, slots = over - (total - held), slots - total
    least = min(range(len(counts)), key=lambda place: (counts[place] + 1) / (weights[place] + 0.01))
    return tuple(grain * count + rest * (place == least) for place, count in enumerate(counts))


def shared_slots(
    slots: int,
    machines: Sequence[Machine],
    counts: Sequence[int],
    following: Collection[int],
    schedule: Schedule,
    loads: bytes = b"",
    waves: Sequence[Collection[int]] = (),
    width: int = 0,
    grain: int = 1,
) -> list[Spans]:
    """Each contributor's slots: those that it holds anyway, and a share of the followers'.

    The odd ones go to the machines with the least `loads`, in the nearest of the schedule's teams.
    The `waves` have the followers that left within the step, in order. Each deals only the slots
    that its own machines have by then, so it takes none from any other. With a `width`, the
    machines take the slots in turns before the first wave. Slots are dealt `grain` at a time, since
    each odd lot that a machine takes is another vector to send.
    """
    named = tuple(machine.zone for machine in machines)
    everyone = form(replace(schedule, team=_SMALLEST_TEAM, in_pairs=True), named)
    sides = form(schedule, named).sides
    wanted = dict(enumerate(counts or even_counts(slots, machines, sides, grain)))
    held = dict(_dealt(((0, slots),), everyone, wanted))
    places, away = {machine.id: place for place, machine in enumerate(machines)}, set[int]()
    # What each place has beyond its due, as a share of its own slots. `counts` are all due.
    each = slots / sum(machine.workers for machine in machines)
    added = {
        place: float(not counts and count > each * machines[place].workers) * grain / max(count, 1)
        for place, count in wanted.items()
    }

    def workers(places: Collection[int]) -> int:
        return sum(machines[place].workers for place in places)

    def cover(gone: set[int], others: set[int]) -> None:
        freed = tree.joined(span for place in gone for span in held.pop(place, ()))
        # The more leading bits two places have in common, the smaller a team they share.
        far = {place: min(place ^ each for each in gone) for place in others}
        takers = sorted(
            far, key=lambda x: (added[x], far[x] // schedule.team, loads[x : x + 1], far[x])
        )
        weights = [wanted[place] for place in takers]
        weights = weights if any(weights) else [1] * len(takers)
        shares = _in_proportion(tree.size(freed), weights, grain=grain)
        for place, spans in _dealt(freed, everyone, dict(zip(takers, shares, strict=True))):
            held[place] = tree.joined((*held.get(place, ()), *spans))
            added[place] += tree.size(spans) / max(wanted[place], 1)

    def leave(agents: Collection[int]) -> None:
        leaving = {places[agent] for agent in agents if agent in places}
        away.update(leaving)
        zones = [set(zone) for zone in schedule.zones(named) if leaving.intersection(zone)]
        if any(workers(zone & away) > _MOST_COVERED * workers(zone) for zone in zones):
            zones = [set(everyone.members)]
        for zone in zones:
            cover(zone & leaving, zone - away)

    leave(set(following).difference(*waves))
    if width:
        seats = [place for place in wanted if place not in away]
        turns = in_turns([tree.size(held.get(place, ())) for place in seats], width)
        held.update(zip(seats, turns, strict=True))
    for wave in waves:
        leave(wave)
    return [held.get(place, ()) for place in range(len(machines)) if place not in away]


def next_waves(last: Directive, following: Sequence[int]) -> tuple[tuple[int, ...], ...]:
    """The waves that move none of the slots which the `last` directive has given to the others."""
    earlier = (tuple(agent for agent in wave if agent in following) for wave in last.waves)
    new = tuple(agent for agent in following if agent not in last.following)
    return tuple(filter(None, (*earlier, new)))


def _dealt(free: Spans, team: Team, counts: Mapping[int, int]) -> Iterator[tuple[int, Spans]]:
    """Gives each place its count of the slots. Places that get none are left out."""
    parts = team.parts or [Team((place,)) for place in team.members]
    totals = [sum(counts.get(place, 0) for place in part.members) for part in parts]
    for part, spans in zip(parts, _aligned(free, totals), strict=True):
        if spans and len(part.members) > 1:
            yield from _dealt(spans, part, counts)
        elif spans:
            yield part.members[0], spans


def _aligned(free: Spans, counts: Sequence[int]) -> list[Spans]:
    """Cuts the slots into shares of these sizes, with the large subtrees for the large digits.

    If the slots are one subtree for each binary digit of their number, then so is each share.
    """
    subtrees = sorted(tree.cover_all(free, tree.ENDLESS), key=lambda x: (x[1] - x[0], -x[0]))
    found: list[list[Span]] = [[] for _ in counts]
    for power in reversed(range(max(counts).bit_length())):
        for spans, count in zip(found, counts, strict=True):
            wanted = count & 1 << power
            while wanted:
                start, stop = subtrees.pop()
                if start + wanted < stop:
                    subtrees.append((start + wanted, stop))
                    stop = start + wanted
                spans.append((start, stop))
                wanted -= stop - start
    return [tree.joined(spans) for spans in found]
