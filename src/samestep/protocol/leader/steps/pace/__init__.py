"""Which machines hold the job up, and what the leader does about them. No result depends on it.

With `balance`, slow machines give slots to fast ones as soon as their speeds are known, and take
them back as soon. New counts of slots come from a forecast, and are dropped if steps get no
shorter. A machine that stays slow changes places with a spare. The ledger has what is known, for
the next leader.

A machine's place is its index in the view. A round is the time that one slot takes on a core of
its own.
"""

from collections import Counter, deque
from collections.abc import Mapping, Sequence
from statistics import median
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Machine, Pacing, StateSource, View
from samestep.core.reduce import tree
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.leader.steps.pace.counts import Counts, Forecast, rounds, with_parts
from samestep.protocol.leader.steps.pace.grain import Grain
from samestep.protocol.leader.steps.pace.links import Links
from samestep.protocol.leader.steps.pace.speeds import Floats, Speeds
from samestep.protocol.shared_slots import even_counts

_SKIPPED_STEPS = 1  # After a fault a view begins with restores, proofs and cold caches.
_SAMPLE_S = 0.02  # Of steps that are shorter, only some are looked at.
# The time between two forecasts doubles while they change nothing, unless a machine's speed jumps.
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 1.0, 8.0
_TRIAL_STEPS = 3
_LEAST_GAIN = 0.03  # The fraction of a step that new counts must be forecast to save.
_LEAST_CHANCE = 0.25  # In rounds, by how much a forecast from one step's links may be off.
_FIRST_REST, _LONGEST_REST = 10, 320  # Steps without a change, after counts were dropped.

_SLOW = 1.25  # A slow machine takes this many times as long as the usual one for the same work.
# A slow machine also loses at least this fraction of a step, and this many seconds.
_LEAST_COST, _LEAST_COST_S = 0.1, 0.01
_SLOW_STEPS = 15  # A machine that is slow for so long is swapped.
# The most swaps in a row for one place. If its new machines are slow too, the cause is its ranks'
# work.
_MOST_SWAPS = 2
_LEAST_SWAP_GAIN = 0.05  # Without `balance` a swap stalls the job, so it must save this fraction.


class Slow(NamedTuple):
    machine: Machine
    cost_s: float  # How much longer an even share of a step takes it than the usual machine.
    since: float
    steps: int


class _Step(NamedTuple):
    step_s: float
    exchange_s: float
    round_s: Floats  # By place. NaN for a machine that had no slot.


class _Usual(NamedTuple):
    """What a forecast needs besides the machines' slownesses."""

    step_s: float
    round_s: float
    send_s: float
    chance_s: float


class Pace:
    def __init__(self, known: Pacing) -> None:
        self.known = known  # It is replaced when there is news for the ledger.
        self.counts = self.known.counts  # How many slots each place has. Empty means an even split.
        self.slow: dict[int, Slow] = {}  # By place.
        self.links, self.grain = Links(), Grain()
        self._machines: tuple[Machine, ...] = ()
        self._speeds = Speeds((), {}, 0.0)
        self._recent: deque[_Step] = deque(maxlen=_SLOW_STEPS)
        self._age = 0  # How many of those steps had today's counts and speeds.
        self._sampled_at = self._decided_at = -np.inf
        self._pause_s = _FIRST_PAUSE_S
        self._to_skip = 0
        self._cold: list[int] = []  # The places whose first step says nothing, in a planned view.
        # While new counts are being tried, the old counts and the time that a step took with them.
        self._before: tuple[tuple[int, ...], float] | None = None
        self._rest, self._next_rest = 0, _FIRST_REST
        self._usual: _Usual | None = None
        self._is_fitted, self._keeps_parts = True, False
        self._worth_swapping: list[Slow] = []
        self._proven: set[int] = set()  # The slow places that were so with an even share too.
        self._swaps: Counter[int] = Counter()
        self._well: Counter[int] = Counter()  # The steps since each swapped place was last slow.

    def enter_view(self, view: View | None) -> None:
        self._view, self._to_skip, self._before, self._cold = view, _SKIPPED_STEPS, None, []
        self.links.enter_view(view.machines if view else ())
        # Under churn most steps are the first of their view.
        if view and view.planned and view.source is StateSource.LIVE and self._machines:
            settled = {each.id for each in self._machines} - {*view.needy, *view.behind}
            self._to_skip = 0
            self._cold = [at for at, each in enumerate(view.machines) if each.id not in settled]
        if view is None or view.machines == self._machines:
            return
        if self._machines:
            self._note_known()
        # A newcomer begins with its place's count, so that the others' slots stay as they are.
        if self.known.workers != tuple(machine.workers for machine in view.machines):
            self.counts, self._is_fitted = (), False
        self._machines, agents = view.machines, [machine.id for machine in view.machines]
        old, self._speeds = self._speeds, Speeds(agents, self.known.slowness, self.known.noise)
        self._speeds.inherit(old)
        self._recent.clear()
        self._proven.clear()
        self.slow, self._worth_swapping, self._age, self._rest = {}, [], 0, 0
        self._decided_at = -np.inf

    def keep_parts(self) -> None:
        """From now on, leaves a slot for each worker. Call only as a view begins."""
        if self.counts and not self._keeps_parts:
            self._take(())
        self._keeps_parts = self.grain.is_single = True

    def fit_counts(self, slots: int, sides: Sequence[Sequence[int]]) -> None:
        """After a resize, goes by the known speeds at once, since an even split may be far off."""
        if not self._is_fitted and self._usual:
            self._rebalance(self._even(slots, sides), self._usual, sides)
        self._is_fitted, self._before = True, None

    def fit_slots(self, slots: int, sides: Sequence[Sequence[int]]) -> None:
        """Call before each directive, since a job's slots may change at any step."""
        if self.counts and sum(self.counts) != slots:
            self._take(())
            self._is_fitted = False
            self.fit_counts(slots, sides)

    @property
    def loads(self) -> bytes:
        """By place, how long it would take over a further slot, on a scale where 64 is usual."""
        counts = np.array(self.counts or [machine.workers for machine in self._machines])
        each = counts / [machine.workers for machine in self._machines]
        loads = 64 * self._speeds.slowness * np.maximum(each / each.mean(), 1)
        return bytes(loads.clip(0, 255).astype(np.uint8))

    def learn(
        self,
        busy_s: Mapping[int, float],
        step_s: float,
        exchange_s: float,
        now: float,
        *,
        slots: int,
        balance: bool,
        sides: Sequence[Sequence[int]] = (),
    ) -> None:
        """Call only between steps, since all machines must use the same counts in an attempt."""
        view, self._to_skip, cold, self._cold = self._view, self._to_skip - 1, self._cold, []
        if view is None or not 1 < len(view.machines) == len(busy_s):
            return
        is_cold, links = self._to_skip >= 0, self.links
        if links.has_news:  # A slow link costs too much to wait for.
            links.has_news = False
            self._decided_at, self._before, self._rest = -np.inf, None, 0
        elif is_cold or now < self._sampled_at + _SAMPLE_S:
            return
        self._sampled_at = now
        even = self._even(slots, sides) if balance else _fixed(slots, view)
        counts = np.array(self.counts) if balance and self.counts else even
        busy = np.maximum([busy_s[place] for place in range(len(busy_s))], 1e-6)
        round_s = busy / np.where(counts, rounds(counts, view.machines), np.nan)
        if np.isfinite(np.delete(round_s, cold)).any():
            round_s[cold] = np.nan
        self._recent.append(_Step(step_s, exchange_s, round_s))
        self._age += 1
        if not is_cold and (jumped := self._speeds.learn(round_s)).any():
            self._decided_at = -np.inf
            if self._before and (jumped & (counts == (self._before[0] or even))).any():
                self._before = None  # Its count is not new, so the trial would mislead.
            if self._age > _TRIAL_STEPS:  # Or else the cause may be the new counts.
                self._age, self._rest = 2, 0
        slowness = self._speeds.slowness
        is_uneven = links.has_slow_sender or (slowness != 1).any()
        if not (self.counts or self.slow or self._swaps or is_uneven):
            return
        steps = list(self._recent)[-min(self._age, 5) :]
        step_s = median(each.step_s for each in steps)
        usual_s = float(np.nanmedian([each.round_s for each in steps] / slowness))
        even_rounds = rounds(even, view.machines)
        self._note_slow(slowness, usual_s * even_rounds, step_s, now)
        self._prove_slow(counts >= even, steps)
        self._worth_swapping = self._choose_swaps(even_rounds, step_s, balance=balance)
        if balance and self._may_change(step_s) and now >= self._decided_at + self._pause_s:
            self._decided_at, self._pause_s = now, min(2 * self._pause_s, _LONGEST_PAUSE_S)
            send_s = median(each.exchange_s for each in self._recent) / 2
            chance_s = usual_s * float(np.median(even_rounds)) * self._speeds.noise + 1e-6
            self._usual = _Usual(step_s, usual_s, send_s, chance_s)
            self._rebalance(counts, self._usual, sides)

    def was_slow(self) -> list[int]:
        """The agents that the ledger knows to have been slow."""
        return [agent for agent, slowness in self.known.slowness.items() if slowness > _SLOW]

    # Moving slots.

    def _even(self, slots: int, sides: Sequence[Sequence[int]]) -> Counts:
        grain = self.grain.of(slots, self._machines)
        return np.array(even_counts(slots, self._machines, sides, grain))

    def _may_change(self, step_s: float) -> bool:
        """Also ends the trial of new counts, when it is time."""
        if self._before is not None and self._age >= _TRIAL_STEPS:
            (counts, before_s), self._before = self._before, None
            if step_s > before_s:
                self._take(counts)
                self._rest = self._next_rest
                self._next_rest = min(2 * self._next_rest, _LONGEST_REST)
        self._rest = max(self._rest - 1, 0)
        return self._before is None and not self._rest

    def _rebalance(self, counts: Counts, usual: _Usual, sides: Sequence[Sequence[int]]) -> None:
        round_s = usual.round_s * self._speeds.slowness
        forecast = Forecast(self._machines, round_s, usual.send_s, usual.chance_s, sides)
        if sending := self.links.sending:  # Its subtrees go straight to their owners.
            chance_s = max(usual.chance_s, _LEAST_CHANCE * usual.round_s)
            forecast = Forecast(self._machines, round_s, 0.0, chance_s, sending=sending)
        best = forecast.best_counts(int(counts.sum()))
        best = with_parts(best, self._machines) if self._keeps_parts else best
        if forecast.step_s(counts) - forecast.step_s(best) > _LEAST_GAIN * usual.step_s:
            self._before = self.counts, usual.step_s
            self._take(tuple(best.tolist()))

    def _take(self, counts: tuple[int, ...]) -> None:
        self.counts, self._age, self._pause_s = counts, 0, _FIRST_PAUSE_S
        self._note_known()

    def _note_known(self) -> None:
        agents = (machine.id for machine in self._machines)
        members = dict(zip(agents, self._speeds.slowness.tolist(), strict=True))
        # Of the agents that have left, only the last few slow ones matter. They may be spares.
        gone = [agent for agent in self.was_slow() if agent not in members][-len(members) :]
        slowness = {agent: self.known.slowness[agent] for agent in gone} | members
        workers = tuple(machine.workers for machine in self._machines)
        self.known = Pacing(slowness, self._speeds.noise, workers, self.counts)

    # Swapping machines.

    def to_swap(self, since: float) -> list[Machine]:
        """The machines that have been slow ever since the time `since`, the slowest first."""
        return [slow.machine for slow in self._worth_swapping if slow.since <= since]

    def are_proven_slow(self, machines: Sequence[Machine]) -> bool:
        """If not, the next steps are shared evenly to find out. Call only between steps.

        With few slots, what a worker does once in each step makes every slot seem slow.
        """
        if all(self._machines.index(each) in self._proven for each in machines):
            return True
        if self.counts:
            self._take(())
            self._before, self._rest = None, _TRIAL_STEPS + 1
        return False

    def swapped(self, machines: Sequence[Machine]) -> None:
        places = [place for place, slow in self.slow.items() if slow.machine in machines]
        self._swaps.update(places)
        self._worth_swapping = []
        self.slow = {place: slow for place, slow in self.slow.items() if place not in places}

    def _note_slow(self, slowness: Floats, usual_s: Floats, step_s: float, now: float) -> None:
        costs, least = (slowness - 1) * usual_s, max(_LEAST_COST * step_s, _LEAST_COST_S)
        old, self.slow = self.slow, {}
        for place in np.flatnonzero((slowness > _SLOW) & (costs > least)).tolist():
            since, steps = (old[place].since, old[place].steps) if place in old else (now, 0)
            self.slow[place] = Slow(self._machines[place], float(costs[place]), since, steps + 1)
        self._well = Counter({at: self._well[at] + 1 for at in self._swaps if at not in self.slow})
        for place in [place for place, steps in self._well.items() if steps > _SLOW_STEPS]:
            del self._swaps[place]

    def _prove_slow(self, has_share: NDArray[np.bool_], steps: Sequence[_Step]) -> None:
        self._proven &= self.slow.keys()
        if (doubted := self.slow.keys() - self._proven) and len(steps) >= _TRIAL_STEPS:
            round_s = np.median([each.round_s for each in steps], axis=0)
            is_slow = round_s > _SLOW * np.nanquantile(round_s, 0.5, method="lower")
            for place in (each for each in doubted if has_share[each]):
                if is_slow[place]:
                    self._proven.add(place)
                else:
                    del self.slow[place]

    def _choose_swaps(self, even_rounds: Floats, step_s: float, *, balance: bool) -> list[Slow]:
        """The machines that stay slow, unless the steps would end about as late without them."""
        stayed = [
            place
            for place, slow in self.slow.items()
            if slow.steps >= _SLOW_STEPS and self._swaps[place] < _MOST_SWAPS
        ]
        if stayed and not balance:
            recent = np.array([each.round_s for each in self._recent])
            without = recent.copy()
            without[:, stayed] = np.nanquantile(recent, 0.5, axis=1, method="lower", keepdims=True)
            now, then = (np.nanmax(each * even_rounds, axis=1) for each in (recent, without))
            if np.median(now - then) <= _LEAST_SWAP_GAIN * step_s:
                return []
        return sorted((self.slow[place] for place in stayed), key=lambda slow: -slow.cost_s)


def _fixed(slots: int, view: View) -> Counts:
    """Without `balance`, each machine is as busy as if all of its ranks were like the first."""
    ranks, world_size = ranks_by_place(view), view.world_size
    return np.array([len(each) * len(tree.cut(slots, world_size, each[0])) for each in ranks])
