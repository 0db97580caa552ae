"""Which links are slow, from rates that vary by chance and may be too high. See `LinkMeter`.

A link is as fast as the better of its last two steps. So one that is new is judged after one step,
one that turns slow after two, and one that turns well after one. The rate out errs most, so a link
that receives slowly must show that it sends well.
"""

from collections import deque
from collections.abc import Container, Mapping
from math import inf
from statistics import median

# A link turns slow below the first part of the usual rate, and counts as usual above the second.
_SLOW, _WELL = 0.65, 0.8
_FORGOTTEN_AFTER = 64  # Steps in which a link carried nothing. It then counts as usual again.


class _Way:
    """One direction, by agent id."""

    def __init__(self) -> None:
        self.slow: dict[int, float] = {}  # Each one's part of the usual rate.
        self.rates: dict[int, float] = {}
        self._last: dict[int, deque[float]] = {}
        self._idle: dict[int, int] = {}

    def learn(self, measured: Mapping[int, float]) -> None:
        self._idle = {x: 0 if rate else self._idle.get(x, 0) + 1 for x, rate in measured.items()}
        known = (agent for agent, idle in self._idle.items() if idle <= _FORGOTTEN_AFTER)
        self._last = {agent: self._last.get(agent, deque(maxlen=2)) for agent in known}
        for agent in filter(measured.get, measured):
            self._last[agent].append(measured[agent])
        self.rates = {agent: max(last) for agent, last in self._last.items() if last}

    def latest(self, agent: int) -> float | None:
        """Unless that is its first, when the machines may have begun one after another."""
        last = self._last.get(agent, deque())
        return last[-1] if len(last) > 1 else None

    def forget(self, agent: int) -> None:
        self._last.pop(agent, None)
        self.rates.pop(agent, None)

    def judge(self, usual: float) -> None:
        parts = ((agent, rate / usual) for agent, rate in self.rates.items())
        self.slow = {x: part for x, part in parts if part < (_WELL if x in self.slow else _SLOW)}


class Rates:
    def __init__(self) -> None:
        self.usual = 0.0  # In bytes a second, once it is known.
        self._out, self._in = _Way(), _Way()

    def learn(
        self,
        measured: Mapping[int, tuple[float, float]],
        spared: Container[int],
        busy: Container[int] = (),
    ) -> None:
        """Takes each member's rates out and in, by its id. They are 0 if it has none.

        The `spared` own so little that their rate in is mostly their senders' queues. So it can
        only show that they are well, and so can their rate out. The `busy` have carried much else,
        so neither of their rates can show that they are slow.
        """
        ways, well, senders = (self._out, self._in), _WELL * self.usual or inf, self._out.slow

        def shown(rate: float, *, is_sure: bool) -> float:
            return rate if is_sure or rate >= well else 0.0

        pairs = measured.items()
        self._out.learn({x: shown(y, is_sure=x not in busy) for x, (y, _) in pairs})
        self._in.learn({x: shown(y, is_sure=not (x in busy or x in spared)) for x, (_, y) in pairs})
        # What one machine sends another receives, so the higher median is only further off.
        self.usual = min((median(x.rates.values()) for x in ways if x.rates), default=self.usual)
        self._out.judge(self.usual)
        for agent in senders.keys() - self._out.slow.keys():
            self._in.forget(agent)
        self._in.judge(self.usual)

    @property
    def slow_senders(self) -> dict[int, float]:
        """By agent id, each one's part of the usual rate. If both its rates are slow, the lower."""
        doubted = (x for x in self._in.slow if (self._out.latest(x) or 0) < _SLOW * self.usual)
        ways = self._out.slow, self._in.slow
        return {x: min(way.get(x, 1) for way in ways) for x in (*self._out.slow, *doubted)}

    @property
    def slow(self) -> dict[int, float]:
        """Likewise, with those that only receive slowly."""
        return self._in.slow | self.slow_senders
