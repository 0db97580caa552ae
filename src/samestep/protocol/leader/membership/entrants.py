"""With `balance`, a machine whose new workers wait in `join` has slots in the very next step.

It is an *entrant* in that step. A donor copies the state for it before computing, and it repeats
slot 0 before a witness. It has as many slots fewer as those two take, so that nobody waits for it.
If that would leave it none, it follows first, as does one that turns out to be late.

A sharded step function waits for the sums, so the proof of an entrant with slots is added to the
step. It has slots only if the others then end sooner by more than that, as when many come together.
Otherwise it only votes in its first step. See `entering.py`.

How long an entry takes is learned from the steps that had one. A wrong guess costs time, and no
bit. See journal/entrants.md.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from heapq import heapify, heapreplace

from samestep.core.entries import Machine
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.protocol.history import History
from samestep.protocol.leader.recovery.shards import budget
from samestep.protocol.leader.steps.lateness import Lateness
from samestep.protocol.shared_slots import even_counts

_FIRST_GUESS_S = 0.5  # A copy of a small state, its restore, and a slot with cold memory.
_BYTES_A_SECOND = 100e6  # For a sharded job's weights, whose size the ledger has.
_RISK = 0.25  # Of an entry's time. A sharded job cannot cover an entrant that takes longer.
_MOST_WORK = 4  # The last step may have had a fault.
_WEAR = 0.9  # At each entry that held nobody up, and each that was not tried.
_LATE_STEPS = 0.9  # The others then run out of slots, so one that has no state yet is covered.


class Entrants:
    def __init__(self, history: History, lateness: Lateness) -> None:
        self.ids: frozenset[int] = frozenset()
        self.donors: dict[int, int] = {}  # By entrant.
        self.shares: dict[int, float] = {}  # By entrant, of the time that the others compute for.
        self.is_dealt = False  # Not while the ranks have only compared their states at this step.
        self._history, self._lateness = history, lateness
        self._entry_s = _FIRST_GUESS_S
        self._opened: tuple[int, Sequence[Machine]] | None = None
        self._last_new: int | None = None  # The last step that it opened, unless that was a replay.
        self._is_comparable = False  # See `_learn`.

    @property
    def is_quick(self) -> bool:
        """Whether an entrant's workers would have time for a slot each, beside their proofs."""
        history, share = self._history, self._share
        return history.view is not None and share * history.slots >= 2 * history.view.world_size

    def open(self, step: int, machines: Sequence[Machine]) -> bool:
        """Returns False if the slots are dealt, so that an entry would move finished ones."""
        if self._opened != (step, machines):
            self._learn(step, machines)
            self._opened, self.shares, self.is_dealt = (step, machines), {}, False
        is_new, self.is_dealt = not self.is_dealt, True
        self.ids, self.donors = frozenset(), {}
        return is_new

    def pass_over(self) -> None:
        """A follower shows nothing of an entry's time, so one is tried again after a while."""
        self._entry_s = max(_WEAR * self._entry_s, min(self._entry_s, _FIRST_GUESS_S))

    def take(self, new: Sequence[Machine], others: Sequence[Heartbeat], *, is_new: bool) -> None:
        """`others` are the other contributors. The last have the fewest slots, and give first."""
        self.ids = frozenset(each.id for each in new)
        if is_new:
            self.shares = dict.fromkeys(self.ids, self._share)
        able = [each.machine for each in reversed(others) if Trust.TRUSTED in each.trust]
        zones: dict[str, list[Machine]] = {}
        for machine in able:
            zones.setdefault(machine.zone, []).append(machine)
        turns = Counter[str]()
        for machine in new if able else ():
            near = zones.get(machine.zone, able[:1])  # Then one copy crosses the border.
            self.donors[machine.id] = near[turns[machine.zone] % len(near)].id
            turns[machine.zone] += 1

    def have_state(self) -> None:
        """They have got it before the slots are dealt, so only their proofs are left."""
        self.shares = dict.fromkeys(self.shares, 1.0)

    def counts(
        self, slots: int, paced: Sequence[int], sides: Sequence[Sequence[int]]
    ) -> tuple[int, ...] | None:
        """Each place's slots, if the entrants cannot have as many as at another step."""
        assert self._opened is not None
        (step, machines), history = self._opened, self._history
        usual = paced if sum(paced) == slots else even_counts(slots, machines, sides)
        rounds = _rounds(usual, machines)
        most = {
            place: max(round(self.shares[each.id] * rounds) - 1, 1) * each.workers
            for place, each in enumerate(machines)
            if each.id in self.shares
        }
        if not (history.sharding and history.view):
            return _with_at_most(most, usual, machines)
        if (room := budget(history, history.view, step, slots)) and room.width < max(usual):
            # Its smaller subtrees would come first in the sums, and all would wait for room.
            most = {place: count - count % room.width for place, count in most.items()}
        working, idle = (_with_at_most(x, usual, machines) for x in (most, dict.fromkeys(most, 0)))
        saved = 1 - (_rounds(working or usual, machines) + 1) / _rounds(idle or usual, machines)
        return working if saved > _RISK * (1 - self._share) else idle

    @property
    def work(self) -> float:
        """In usual steps. It may take as long as the last, since a pool that grows was small."""
        commits, usual_s = self._history.recent_commits, self._lateness.usual_s
        last = (commits[-1].time - commits[-2].time) / usual_s if usual_s else 1.0
        return min(max(last, 1.0), _MOST_WORK)

    def are_overdue(self, elapsed_s: float) -> bool:
        return elapsed_s > _LATE_STEPS * self.work * self._lateness.usual_s

    def were_late(self, agents: Collection[int]) -> None:
        if not self.ids.isdisjoint(agents):
            self._entry_s = max(2 * self._entry_s, self._lateness.usual_s)

    @property
    def _share(self) -> float:
        usual_s, sizes = self._lateness.usual_s, self._history.footprint
        entry_s = self._entry_s + (sizes.weights / _BYTES_A_SECOND if sizes else 0.0)
        return max(1 - entry_s / usual_s, 0.0) if usual_s else 0.0

    def _learn(self, step: int, machines: Sequence[Machine]) -> None:
        """An entry has held its step up if that took longer than the step before.

        Only if it had all of that step's machines, and no fault or replay came between the two.
        """
        last_step, last_machines = self._opened or (-1, ())
        has_passed = last_step + 1 == step == self._history.cursor
        commits = self._history.recent_commits
        if self.ids and has_passed and self._is_comparable and len(commits) > 2:
            over_s = commits[-1].time - 2 * commits[-2].time + commits[-3].time
            if over_s > 0:
                self._entry_s += min(over_s, self._lateness.usual_s)
            else:
                self._entry_s *= _WEAR
        has_all = machines is last_machines or set(machines).issuperset(last_machines)
        self._is_comparable = has_passed and has_all and last_step == self._last_new
        self._last_new = step if step == self._history.cursor else None


def _rounds(counts: Sequence[int], machines: Sequence[Machine]) -> float:
    return max(count / each.workers for count, each in zip(counts, machines, strict=True))


def _with_at_most(
    most: Mapping[int, int], usual: Sequence[int], machines: Sequence[Machine]
) -> tuple[int, ...] | None:
    """The slots beyond these places' limits go to the least busy others. None if none move."""
    counts = [min(count, most.get(place, count)) for place, count in enumerate(usual)]
    others = (place for place, count in enumerate(usual) if count and place not in most)
    turns = [((usual[place] + 1) / machines[place].workers, place) for place in others]
    if not turns or counts == list(usual):
        return None
    heapify(turns)
    for _ in range(sum(usual) - sum(counts)):
        place = turns[0][1]
        counts[place] += 1
        heapreplace(turns, ((counts[place] + 1) / machines[place].workers, place))
    return tuple(counts)
