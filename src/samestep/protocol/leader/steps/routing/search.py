"""Finds the fastest schedule by timing the job's own steps under one rival after another.

Every schedule gives the same bits, so a trial costs only time. A job begins with a safe schedule,
and tries the wider ones at once. All other trials are spaced out, so that they take a small part of
the job's time. The rivals are tried again when the machines or the times change, and now and then.

The search is a generator. It yields the trial for the next step, or None for a step under the
best schedule, and is sent that step's times. See journal/finding-the-schedule.md.
"""

from collections.abc import Generator
from statistics import median
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from samestep.core.reduce.teams import FEW_HOPS, Schedule, Team, Trial, form
from samestep.protocol.leader.steps.routing import candidates

# These are fractions of a step's time.
_WORTH_TRYING = 0.02  # If no more is spent waiting, no schedule could gain much.
_MARGIN = 0.02  # A narrower rival must win by this much, since a tie is probably noise.
_CLEAR = 0.15  # A lead that ends a race after one bout.
_FAILED_PROBE = 0.3
_CHANGED = 0.3
_BUDGET = 0.02  # What trials may cost in the long run.

_CONNECTING_S = 1.0  # Opening connections should not explain a longer delay.
_BOUTS = 3
_ADVANCE_STEPS = 10  # Urgent trials may run this far ahead of the budget.
_WINDOW_STEPS = 6  # The best schedule's time is the median of these.
_REST_STEPS = 24  # Between two trials that are not urgent.
_FIRST_PAUSE_STEPS, _LONGEST_PAUSE_STEPS = 200, 6400  # Between two rounds of all the rivals.
_LEAST_SAMPLES, _MOST_SAMPLES, _SAMPLE_S = 2, 8, 0.3


class Times(NamedTuple):
    step_s: float
    wait_s: float  # The part that the slowest worker did not spend computing.


T = TypeVar("T")
_Steps = Generator[Trial | None, Times, T]


class Search:
    def __init__(self) -> None:
        self.best = FEW_HOPS
        self.trial: Trial | None = None
        self.borders: tuple[int, ...] = ()  # Where zones seem to begin. It may be set at any time.
        self._borders: tuple[int, ...] = ()  # Those that the rivals have.
        self._zones: tuple[str, ...] = ()
        self._rivals: list[Schedule] = []
        self._urgent = False
        self._interrupted: Schedule | None = None  # A view ended during this rival's trial.
        self._debt_s = 0.0  # What trials have cost, beyond the budget.
        self._pause_steps = _FIRST_PAUSE_STEPS
        self._usual: Times | None = None  # The best schedule's, when it won or last changed.
        self._steps = self._run()

    def enter_view(
        self, zones: tuple[str, ...], remembered: Schedule | None, *, same_machines: bool
    ) -> None:
        """`remembered` is the best schedule of an earlier leader, if the machines know it.

        `same_machines` means that none is new to the job, and that few have gone or come back.
        """
        if self.trial is not None:
            if self.trial.schedule == self._interrupted:  # It may be what ends the views.
                self._rivals = [each for each in self._rivals if each != self._interrupted]
            self._interrupted = self.trial.schedule
        known, self._zones = self._zones, zones
        if not known:
            self.best = remembered or candidates.safe(len(zones))
        if zones != known:
            self.borders = self._borders = moved = self.best.borders
            self._rivals = [replace(x, borders=x.borders and moved) for x in self._rivals]
        if not same_machines and (zones != known or not self._rivals):
            self._look_again(urgent=len(zones) > len(known) if known else remembered is None)
        self._steps = self._run()
        self.trial = next(self._steps)

    def learn(self, times: Times) -> None:
        """Call only between steps, since all machines must route an attempt's vectors alike."""
        self._debt_s = max(self._debt_s - _BUDGET * times.step_s, 0)
        self.trial = self._steps.send(times)

    def _look_again(self, *, urgent: bool) -> None:
        self._rivals = candidates.rivals(self.best, self._zones, self.borders)
        self._urgent, self._borders = urgent, self.borders

    def _heed_borders(self) -> None:
        """If the best teams end there already, only the slots have yet to respect them."""
        if self.borders != self._borders:
            bordered = replace(self.best, by_zone=True, borders=self.borders)
            if suits := _smallest(bordered, self._zones) == _smallest(self.best, self._zones):
                self.best = bordered
            self._look_again(urgent=self._urgent or not suits)

    @property
    def _safe(self) -> Schedule:
        return candidates.safe(len(self._zones), self._borders)

    def _run(self) -> _Steps[None]:
        yield None  # A view's first step also starts workers and opens connections.
        recent = yield from _time(None)
        while True:
            recent = yield from self._rest(recent)
            rival = self._rivals[0]
            lead, theirs = yield from self._race(rival, recent)
            self._rivals.remove(rival)
            if lead > (_MARGIN if rival.team < self.best.team else 0):
                self.best, recent, self._usual = rival, theirs, _median(theirs)
            elif lead < -_CLEAR and rival.team < self.best.team:
                self._rivals = [each for each in self._rivals if each.team >= rival.team]

    def _rest(self, recent: list[Times]) -> _Steps[list[Times]]:
        """Runs the best schedule until the next trial is due. Returns its latest times."""
        rested = 0
        self._heed_borders()
        while not self._is_due(_median(recent), rested):
            recent = [*recent, (yield None)][-_WINDOW_STEPS:]
            rested += 1
            self._heed_borders()
            if len(recent) == _WINDOW_STEPS:
                self._compare_with_usual(_median(recent))
            if not self._rivals and rested >= self._pause_steps:
                self._pause_steps = min(2 * self._pause_steps, _LONGEST_PAUSE_STEPS)
                self._look_again(urgent=False)
        return recent

    def _is_due(self, now: Times, rested: int) -> bool:
        if not self._rivals or now.wait_s <= _WORTH_TRYING * now.step_s:
            return False
        rival = self._rivals[0]  # Once the wider rivals have had their turn, nothing is urgent.
        width = rival.team * (1 if rival.borders in ((), self.best.borders) else 2)
        self._urgent &= width >= self.best.team or rival == self._safe
        if self._urgent and self._debt_s < _ADVANCE_STEPS * now.step_s:
            return True
        return rested >= _REST_STEPS and not self._debt_s

    def _compare_with_usual(self, now: Times) -> None:
        usual = self._usual = self._usual or now
        change_s = now.wait_s - usual.wait_s
        if abs(change_s) <= _CHANGED * min(now.step_s, usual.step_s):
            return
        # A link may have become narrow, and then the safe schedule is the likeliest cure.
        stricken = change_s > usual.step_s
        self._look_again(urgent=stricken)
        self._usual, self._pause_steps = now, _FIRST_PAUSE_STEPS
        if stricken:
            self._rivals.sort(key=lambda rival: rival != self._safe)

    def _race(self, rival: Schedule, recent: list[Times]) -> _Steps[tuple[float, list[Times]]]:
        """Returns the rival's lead, as a fraction of a step, and the rival's times."""
        ours, theirs = list(recent), list[Times]()
        for probe in candidates.probes(rival, self.best, self._zones):
            if not (yield from self._passes(probe, _median(ours))):
                return -1.0, theirs
        for bout in range(1, _BOUTS + 1):
            if bout > 1:
                yield None
                ours += yield from _time(None)
            usual, trial = _median(ours), Trial(rival)
            if not (yield from self._passes(trial, usual)):
                return -1.0, theirs
            for times in (yield from _time(trial)):
                self._debt_s += max(times.wait_s - usual.wait_s, 0)
                theirs.append(times)
            lead = (usual.wait_s - _median(theirs).wait_s) / usual.step_s
            # Wide teams are usually the fastest, so a wider rival need only be ahead once.
            if abs(lead) > _CLEAR / bout or (lead > 0 and rival.team > self.best.team):
                break
        return lead, theirs

    def _passes(self, trial: Trial, usual: Times) -> _Steps[bool]:
        """Whether a step is not much slower. The first may be, since it opens connections."""
        found: list[Times] = []
        while not _is_enough(found):
            found.append((yield trial))
            lost_s = found[-1].wait_s - usual.wait_s
            self._debt_s += max(lost_s, 0)
            if lost_s <= _FAILED_PROBE * usual.step_s:
                return True
            if lost_s > max(usual.step_s, _CONNECTING_S):
                break
        return False


def _smallest(schedule: Schedule, zones: tuple[str, ...]) -> list[Team]:
    return list(form(schedule, zones).smallest())


def _time(trial: Trial | None) -> _Steps[list[Times]]:
    found: list[Times] = []
    while not _is_enough(found):
        found.append((yield trial))
    return found


def _is_enough(found: list[Times]) -> bool:
    """Short steps are noisy and cheap, so more of them are timed."""
    long_enough = sum(each.step_s for each in found) >= _SAMPLE_S
    return len(found) >= (_LEAST_SAMPLES if long_enough else _MOST_SAMPLES)


def _median(times: list[Times]) -> Times:
    return Times(*map(median, zip(*times, strict=True)))
