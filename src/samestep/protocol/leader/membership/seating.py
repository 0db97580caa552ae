"""Which new machines join a view, and in what order, so that its neighbours are near each other.

Neighbouring places add up their vectors first, so the order decides what crosses a shared link.
Machines are near if they name the same zone, and probably near if they are neighbours in `--hosts`.
"""

from collections import Counter
from collections.abc import Callable, Sequence

from samestep.core.entries import Machine


def listed_order(machine: Machine) -> tuple[int, int, str]:
    """Sorts by `--hosts`, or else by address and folder, with 9 before 10."""
    return machine.host_number, len(machine.home), machine.home


def seat(
    seated: Sequence[Machine],
    spares: Sequence[Machine],
    count: int,
    is_sound: Callable[[Machine], bool],
) -> list[Machine]:
    """The seated machines, and up to `count` of the spares, which come best first.

    Zones are filled evenly, so that the spares that are left are spread over them too.
    """
    sizes = Counter(machine.zone for machine in seated)
    turns = {}
    for spare in spares:
        sizes[spare.zone] += 1
        turns[spare] = not is_sound(spare), sizes[spare.zone]
    chosen = sorted(sorted(spares, key=turns.__getitem__)[:count], key=listed_order)
    zones = list(dict.fromkeys(machine.zone for machine in (*seated[-1:], *chosen)))
    places, hosts = list(seated), {machine.host_number for machine in seated}
    size = len(seated) + count
    for machine in sorted(chosen, key=lambda machine: zones.index(machine.zone)):
        is_back = seated and machine.host_number < size and machine.host_number not in hosts
        gap = _gap_for(machine, places, size) if is_back else None
        hosts.add(machine.host_number)
        places.insert(len(places) if gap is None else gap, machine)
    return places


def _gap_for(machine: Machine, places: Sequence[Machine], size: int) -> int | None:
    """One of the first `size` hosts, which the job has shrunk without, goes back where it was."""
    listed = [each for each in places if each.host_number < size]
    zones = list(dict.fromkeys(each.zone for each in (*places, machine)))
    row = sorted([*listed, machine], key=lambda each: (zones.index(each.zone), each.host_number))
    return None if row[-1] == machine else places.index(row[row.index(machine) + 1])


def may_improve(machines: Sequence[Machine]) -> bool:
    """Whether an agent that is yet to come might have been seated in place of one of these."""
    return any(machine.zone or machine.host_number >= len(machines) for machine in machines)
