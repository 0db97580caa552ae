"""With `balance`, finds the followers that work steadily, and still fall further behind.

Such a machine's passes alone take longer than the others' steps. It must run every one, so covering
it only piles them up for the next stop. The job waits for it instead. Its votes then show how slow
it is, so that it can give up slots, or its place to a spare.
"""

from collections.abc import Mapping
from typing import NamedTuple

_SPELLS = 2  # Of one machine time-out each. One long pass does not make a machine fail both.
_LEAST_STEPS = 2  # That it must get through in a spell to count as working.
# It is awaited for at least this many steps and time-outs, which is enough for a swap.
_AWAITED_STEPS, _AWAITED_TIMEOUTS = 60, 6


class _Spell(NamedTuple):
    began_at: float
    step: int  # The follower's, then.
    lag: int
    failed: int  # How many spells in a row before this one it has lost ground in.


class Laggards:
    def __init__(self) -> None:
        self.awaited: dict[int, tuple[int, float]] = {}  # By agent id: until which step and time.
        # Whether one has stood at the same step for a time-out. To wait for it would not speed it.
        self.has_stuck = False
        self._spells: dict[int, _Spell] = {}
        self._moved: dict[int, tuple[int, float]] = {}  # By agent id: to which step, and when.

    def review(self, followers: Mapping[int, int], step: int, now: float, timeout_s: float) -> None:
        """`followers` has the step that each one with a state is at, by its agent's id."""
        self.awaited = {x: end for x, end in self.awaited.items() if step < end[0] or now < end[1]}
        still = {x: last for x, last in self._moved.items() if followers.get(x) == last[0]}
        self._moved = {agent: (at, now) for agent, at in followers.items()} | still
        self.has_stuck = any(now - since > timeout_s for _, since in still.values())
        before, self._spells = self._spells, {}
        for agent, at in followers.items():
            spell = before.get(agent, _Spell(now, at, step - at, 0))
            if now - spell.began_at >= timeout_s:
                lost_ground = at >= spell.step + _LEAST_STEPS and step - at > spell.lag
                spell = _Spell(now, at, step - at, (spell.failed + 1) * lost_ground)
            if spell.failed < _SPELLS:
                self._spells[agent] = spell
            else:
                self.awaited[agent] = step + _AWAITED_STEPS, now + _AWAITED_TIMEOUTS * timeout_s
