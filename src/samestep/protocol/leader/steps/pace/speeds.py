"""Estimates how slow each machine is, from times that vary by chance from step to step.

A machine's slowness is its time for a given amount of work, over the usual machine's. It is a mean
of recent steps, in which one odd step counts for little. Two odd steps in a row replace the mean,
so a machine that turns slow, or well again, is known after two steps.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

_MOST_STEPS = 16  # The mean is over about this many.
_ODD = 3.0  # In standard deviations.
_SURE = 3.5  # A difference of more standard errors is not chance.
_MEDIAN_TO_DEVIATION = 1.48  # For the distances from the middle of normal noise.
_LEAST_NOISE = 0.01
_NOISE_WEIGHT = 0.15  # That of the newest step.
_FORGOTTEN_AFTER = 100  # Steps without work. The machine then counts as usual, and so gets some.


class Speeds:
    """The arrays are by place, and hold logarithms. `known` has slownesses by agent id."""

    def __init__(self, agents: Sequence[int], known: Mapping[int, float], noise: float) -> None:
        self.noise = noise  # The deviation of a machine's time between steps. 0 until it is known.
        self._agents = agents
        self._means = np.log([known.get(agent, 1.0) for agent in agents])
        self._steps = np.array([_MOST_STEPS / 2 * (agent in known) for agent in agents])
        self._last = np.full(len(agents), np.nan)  # The last step's, less what all machines shared.
        self._odd = np.zeros(len(agents))  # How far it was off the mean, if that was odd.
        self._idle = np.zeros(len(agents))

    def inherit(self, old: "Speeds") -> None:
        """Goes on where that one was with the agents that both have."""
        places = {agent: place for place, agent in enumerate(old._agents)}
        here = [place for place, agent in enumerate(self._agents) if agent in places]
        there = [places[self._agents[place]] for place in here]
        for new, known in zip(self._arrays, old._arrays, strict=True):
            new[here] = known[there]

    @property
    def _arrays(self) -> tuple[Floats, ...]:
        return self._means, self._steps, self._last, self._odd, self._idle

    def learn(self, round_s: Floats) -> NDArray[np.bool_]:
        """Takes each machine's time for one round, or NaN. Returns whose speeds have jumped."""
        off = np.log(round_s) - self._means
        off -= _usual(off)
        works, last, self._last = ~np.isnan(off), self._last, off + self._means
        if len(changes := (self._last - last)[~np.isnan(self._last - last)]) > 1:
            # With normal noise, half of the changes lie within about one deviation of their median.
            noise = max(float(np.median(abs(changes - np.median(changes)))), _LEAST_NOISE)
            self.noise += (noise - self.noise) * (_NOISE_WEIGHT if self.noise else 1)
        off = np.where(works, off, 0.0)
        bound = np.where(self._steps * self.noise > 0, _ODD * self.noise, np.inf)
        odd = np.where(abs(off) > bound, off, 0.0)
        jumped = odd * self._odd > 0
        self._idle = np.where(works, 0, self._idle + 1)
        self._steps = np.where(jumped, 2, np.minimum(self._steps + works, _MOST_STEPS))
        self._steps[self._idle > _FORGOTTEN_AFTER] = 0
        lesser = np.sign(odd) * np.minimum(abs(odd), abs(self._odd))
        self._means += np.where(jumped, lesser, off.clip(-bound, bound) / self._steps.clip(1))
        self._odd = np.where(jumped, 0.0, odd)
        return np.asarray(jumped)

    @property
    def slowness(self) -> Floats:
        """A difference from the usual machine counts only as far as it is unlikely to be chance."""
        known = self._steps > 0
        if not (self.noise and known.any()):
            return np.ones(len(known))
        off = np.where(known, self._means - _usual(self._means[known]), 0.0)
        chance = self.noise**2 / self._steps.clip(1)  # The variance of each mean.
        # If the means are spread more than chance explains, the machines differ by the rest.
        real = max((_MEDIAN_TO_DEVIATION * _usual(abs(off[known]))) ** 2 - _usual(chance), 0.0)
        return np.exp(np.where(off**2 > _SURE**2 * chance, off, off * real / (real + chance)))


def _usual(values: Floats) -> float:
    """The lower median of those that are numbers."""
    numbers = np.sort(values[~np.isnan(values)])
    return float(numbers[(len(numbers) - 1) // 2]) if len(numbers) else 0.0
