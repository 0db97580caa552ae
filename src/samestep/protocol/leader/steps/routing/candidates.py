"""The schedules that are worth trying on a list of machines, and how to try one safely.

If a shared link cuts a team of T machines in half, the vector crosses that link T / 2 times each
way. So wide teams, which are the fastest on a flat network, can be ruinous on any other.
"""

from samestep.core.reduce.teams import Schedule, Team, Trial, form

_LEAST_SAFE_TEAM = 4
_MOST_IN_ONE_TEAM = 128  # With more machines, the connections alone would cost too much.
_SAFE_WIDTH = 8  # A schedule that is no wider than this needs no probe.


def safe(machines: int, borders: tuple[int, ...] = ()) -> Schedule:
    """Teams of about the square root, nested in pairs. The vector crosses no link often."""
    return Schedule(max(1 << (machines.bit_length() - 1) // 2, _LEAST_SAFE_TEAM), borders=borders)


def rivals(best: Schedule, zones: tuple[str, ...], borders: tuple[int, ...]) -> list[Schedule]:
    """Schedules that group these machines otherwise than `best` does, the wide ones first.

    With many machines, two halves come before one team of all. They are about as fast on a flat
    network, so they set a high bar, at which the probes of the riskiest rival fail early.
    """
    machines = len(zones)
    widest = 1 << (machines - 1).bit_length()
    widest = widest if machines <= _MOST_IN_ONE_TEAM else _MOST_IN_ONE_TEAM // 2
    sizes = [widest >> halvings for halvings in range(widest.bit_length())]
    if widest > 2 * _SAFE_WIDTH:
        sizes[:2] = sizes[1], sizes[0]
    found: dict[Team, Schedule] = {form(best, zones): best}
    for team in sizes:
        choices = [Schedule(team, borders=borders)]
        choices += [Schedule(team, in_pairs=False, borders=borders)] * (machines <= team * team)
        choices += [Schedule(team, by_zone=False)] * (team >= widest // 2)
        for choice in choices if team >= safe(machines).team // 2 else ():
            found.setdefault(form(choice, zones), choice)
    return list(found.values())[1:]


def probes(rival: Schedule, best: Schedule, zones: tuple[str, ...]) -> list[Trial]:
    """Trials on growing parts of the vectors, to be passed before the rival gets the whole.

    The first crosses any link a few times at most, and each is at least a quarter of the next. So
    no step of a trial takes more than a few times as long as a usual one.
    """
    if not form(best, zones).parts:
        return []  # Nothing is wider than one team of all.
    width, found, parts = form(rival, zones).width, [], 1
    while width > _SAFE_WIDTH * parts:
        parts *= 4
        found.append(Trial(rival, parts))
    if len(found) > 1:  # A link that a quarter only just fills would make the whole ruinous.
        found.insert(0, Trial(rival, 2))
    return found[::-1]
