"""Draws a bad hour for a pool of preemptible machines, and prints it as JSON.

At full size it has 25 changes, with 0, 30 or 120 s of notice, and 25 of 32 machines on average.
Once six go unwarned, once half go, and once all go. A smaller pool keeps those shares. A faster
clock shortens every time, and changes nothing else.
"""

import argparse
import json
import random
from dataclasses import asdict, dataclass, replace
from math import inf

from options import parser, positive

HOUR_S, CHANGES, NOTICES_S = 3600, 25, (0, 30, 120)
FULL, MEAN, LEAST, BURST = 32, 25, 8, 6
BETWEEN_S = 60, 200  # From one change to the next. A notice may outlast that.
AWAY_S = 60  # A machine that has gone stays away at least so long.
CALM_S = 240  # At the end, so that the last change is seen to be over.
COMING = "join", "return"


@dataclass(frozen=True)
class Change:
    at_s: float
    kind: str  # join, leave, burst, half, all or return.
    machines: tuple[int, ...]
    notice_s: float = 0  # They are gone this long after `at_s`.


@dataclass(frozen=True)
class Stay:
    """One life of a machine, which begins with an empty disk."""

    comes_s: float
    told_s: float = inf
    gone_s: float = inf


@dataclass(frozen=True)
class Schedule:
    seed: int
    least: int
    most: int
    clock: float
    hour_s: float
    first: tuple[int, ...]  # The machines that are there before the hour begins.
    changes: tuple[Change, ...]

    def stays(self, machine: int) -> list[Stay]:
        stays = [Stay(-inf)] * (machine in self.first)
        for each in (each for each in self.changes if machine in each.machines):
            if each.kind in COMING:
                stays.append(Stay(each.at_s))
            else:
                stays[-1] = Stay(stays[-1].comes_s, each.at_s, each.at_s + each.notice_s)
        return stays

    def all_stays(self) -> list[Stay]:
        return [stay for machine in range(self.most) for stay in self.stays(machine)]

    def size(self, at_s: float) -> int:
        return sum(each.comes_s <= at_s < each.gone_s for each in self.all_stays())

    @property
    def mean_size(self) -> float:
        """A machine counts from its command's start until it is gone, notice included."""
        lengths = (min(x.gone_s, self.hour_s) - max(x.comes_s, 0) for x in self.all_stays())
        return sum(lengths) / self.hour_s

    def fixed(self, size: int) -> "Schedule":
        return replace(self, first=tuple(range(size)), changes=())


def generate(seed: int, most: int = FULL, clock: float = 1) -> Schedule:
    if most < 4:
        raise ValueError("a pool that halves and goes on needs at least 4 machines")
    draws = random.Random(seed)
    while True:
        hour = _draw(draws, seed, most)
        if hour and abs(hour.mean_size * FULL / most - MEAN) < 0.5:
            break
    changes = (replace(x, at_s=x.at_s / clock, notice_s=x.notice_s / clock) for x in hour.changes)
    return replace(hour, clock=clock, hour_s=HOUR_S / clock, changes=tuple(changes))


def _draw(draws: random.Random, seed: int, most: int) -> Schedule | None:
    """None if these draws make no such hour."""

    def scaled(count: int) -> int:
        return max(round(count * most / FULL), 1)

    least, kinds = max(scaled(LEAST), 2), ["burst", "half", "all", *[""] * (CHANGES - 4)]
    draws.shuffle(kinds)
    kinds.insert(kinds.index("all") + 1, "return")
    first = tuple(range(draws.randint(scaled(MEAN), most)))
    staying, free_at = set(first), dict.fromkeys(range(len(first), most), 0)
    at_s, changes = 0, []
    for kind in kinds:
        if kind == "return":
            at_s = max(free_at.values()) - AWAY_S
        at_s += draws.randint(*BETWEEN_S)
        free = sorted(machine for machine, since in free_at.items() if since <= at_s)
        kind = kind or ("join" if draws.random() < len(free) / (most - scaled(MEAN)) else "leave")
        count = {
            "join": draws.randint(1, max(len(free), 1)),
            "return": draws.randint(most // 2, most),
            "leave": draws.randint(1, scaled(3)),
            "burst": scaled(BURST),
            "half": len(staying) // 2,
            "all": len(staying),
        }[kind]
        if kind not in (*COMING, "all") and len(staying) - count < least:
            return None
        machines = sorted(draws.sample(free if kind in COMING else sorted(staying), count))
        notice_s = 0 if kind in (*COMING, "burst") else draws.choice(NOTICES_S)
        changes.append(Change(at_s, kind, tuple(machines), notice_s))
        staying ^= {*machines}
        free_at |= dict.fromkeys(machines, at_s + notice_s + AWAY_S)
        free_at = {machine: since for machine, since in free_at.items() if machine not in staying}
    if at_s > HOUR_S - CALM_S:
        return None
    return Schedule(seed, least, most, 1, HOUR_S, first, tuple(changes))


def add_options(own: argparse.ArgumentParser, machines: int = FULL, clock: float = 1) -> None:
    own.add_argument("--machines", type=positive, default=machines, help="the most in the pool")
    own.add_argument("--clock", type=float, default=clock, help="how many times faster time goes")


if __name__ == "__main__":
    command_line = parser(__doc__)
    command_line.add_argument("--seed", type=int, required=True)
    add_options(command_line)
    given = command_line.parse_args()
    schedule = generate(given.seed, given.machines, given.clock)
    print(json.dumps(asdict(schedule) | {"mean_size": schedule.mean_size}))
