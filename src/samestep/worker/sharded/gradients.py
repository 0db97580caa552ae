"""One run's gradients, on their way into the pieces' sums.

A slot's leaf of a piece leaves as soon as all its elements are there. Those that a slot never gives
count as zeros. A leaf that is all zeros takes no memory. A piece has a sum if any slot gave any
element of one of its tensors.
"""

import threading
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import Name, Spec
from samestep.core.reduce.tree import Span, without
from samestep.core.shards.budget import Sizes
from samestep.core.shards.cut import Segment
from samestep.core.shards.specs import CUT
from samestep.transport.memory import Bytes
from samestep.worker.body.run import BodyRun
from samestep.worker.sharded.weights import Weights

_AHEAD_BYTES = 4 << 20, 128 << 20  # It asks ahead for a sixteenth of a gradient, within these.


@dataclass
class Habits:
    """What a worker's slots have needed, which the next are likely to need too."""

    used: dict[int, None] = field(default_factory=dict)  # The pieces that they have given to.
    # The sizes that a slot has taken, by whether its leaves were added to those of the last.
    sizes: dict[bool, list[int]] = field(default_factory=dict)


@dataclass
class _Draft:
    """A leaf that lacks some of its elements."""

    memory: Bytes
    gaps: tuple[Span, ...]


class Gradients:
    def __init__(self, run: BodyRun, weights: Weights, habits: Habits) -> None:
        self.calls: set[Name] = set()
        self._run, self._weights, self._habits = run, weights, habits
        self._used: dict[int, None] = {}
        self._is_second: bool | None = None  # Of the latest slot. See `Habits.sizes`.
        self._needs = 0
        self._leaves = Counter[int]()  # By slot, how many have left this class.
        self._lock = threading.RLock()
        # By slot and tensor, the elements that have been given.
        self._given: defaultdict[int, dict[int, list[Span]]] = defaultdict(dict)
        self._drafts: defaultdict[int, dict[int, _Draft]] = defaultdict(dict)  # By slot and piece.
        self._pieces: defaultdict[int, set[int]] = defaultdict(set)  # By slot, those given to.
        self._ended: set[int] = set()
        run.rounds_pieces, run.owed = weights.specs.sharding.rounds, self._owed
        run.before_slot = run.take_messages

    def add(self, slot: int, tensor: int, start: int, values: NDArray[Any]) -> None:
        """`values` are flat, and fit the tensor."""
        name, stop = self._weights.tensors[tensor].name, start + len(values)
        with self._lock:
            if slot in self._ended:
                raise UsageError(
                    f"slot {slot} contributed to {name!r} after `finish`, `norm` or `update`"
                )
            if start == stop:
                return
            if not self._given[slot]:
                self._begin_slot(slot)
            given = self._given[slot].setdefault(tensor, [])
            at = bisect_left(given, (stop, 0))
            if at and given[at - 1][1] > start:
                raise UsageError(f"slot {slot} contributed elements of {name!r} twice in one step")
            given.insert(at, (start, stop))
            for piece, each in self._weights.window(tensor, start, stop):
                self._pieces[slot].add(piece)
                self._used[piece] = None
                self._fill(slot, piece, each, values[each.start - start : each.stop - start])

    def end(self, slot: int) -> None:
        """The slot contributes no more."""
        with self._lock:
            if slot in self._ended:
                return
            self._ended.add(slot)
            for piece, draft in self._drafts.pop(slot, {}).items():
                values = draft.memory.view(self._weights.dtypes[piece])
                for start, stop in draft.gaps:
                    values[start:stop] = 0
                self._give(slot, piece, values, draft.memory)
            for piece in range(len(self._weights.pieces)):
                if piece not in self._pieces[slot]:
                    self._give(slot, piece, None)

    def call(self, name: Name) -> NDArray[np.uint8]:
        """Waits for every slot's call. Returns, for each tensor, whether any gave it a gradient."""
        weights, run = self._weights, self._run
        cut, is_first = np.array([weights.specs.digest], np.uint64), not run.assignment.step
        with self._lock:
            for slot in () if name in self.calls else run.all_slots():
                self.end(slot)
                flags = np.zeros(len(weights.pieces) + len(weights.tensors), np.uint8)
                flags[[x for tensor in self._given[slot] for x in weights.pieces_of(tensor)]] = 1
                flags[len(weights.pieces) :][list(self._given[slot])] = 1
                self._add_to_maximum(name, slot, flags)
                if is_first and not self.calls:
                    self._add_to_maximum(CUT, slot, cut)
            self.calls.add(name)
            self._note_habits(None)
            run.expect_room((), 0)
        if is_first and self._result(CUT) != cut:
            raise UsageError("the ranks disagree on the arguments of `Sharded`")
        return self._result(name)[len(weights.pieces) :]

    def _begin_slot(self, slot: int) -> None:
        """Asks for its first room."""
        run, habits, sharding = self._run, self._habits, self._weights.specs.sharding
        earlier = slot - next(start for start, stop in run.held.subtrees if start <= slot < stop)
        self._note_habits(is_second := bool(earlier % 2))
        sizes, (least, most) = Sizes.of(sharding, habits.used or None), _AHEAD_BYTES
        self._needs = sizes.stack(earlier + 1)
        run.expect_room(habits.sizes.get(is_second, ()), min(max(sizes.leaf // 16, least), most))

    def _note_habits(self, is_second: bool | None) -> None:
        if self._is_second is not None and self._used:
            self._habits.used = self._used
            self._habits.sizes[self._is_second] = self._run.grants.taken
        self._is_second = is_second

    def _owed(self) -> tuple[int | None, int]:
        pieces = len(self._weights.pieces)
        owed = (slot for slot in self._run.held.slots if self._leaves[slot] < pieces)
        return min(owed, default=None), self._needs

    def _give(
        self, slot: int, piece: int, values: NDArray[Any] | None, own: Bytes | None = None
    ) -> None:
        spec = self._weights.specs.sum(piece, self._run.assignment.slots)
        self._run.add_leaf(spec, slot, values, own)
        self._leaves[slot] += 1

    def _add_to_maximum(self, name: Name, slot: int, leaf: NDArray[Any]) -> None:
        slots = self._run.assignment.slots
        spec = Spec(*name, "max", leaf.dtype.name, leaf.shape, False, (), 0, slots)
        self._run.add_leaf(spec, slot, leaf)

    def _result(self, name: Name) -> NDArray[Any]:
        self._run.wait_for(name)
        return np.asarray(self._run.result(name))

    def _fill(self, slot: int, piece: int, segment: Segment, values: NDArray[Any]) -> None:
        length, drafts, place = self._weights.lengths[piece], self._drafts[slot], segment.in_piece
        if len(values) == length:
            self._give(slot, piece, values)
            return
        if piece not in drafts:
            drafts[piece] = _Draft(self._run.take_room(length * values.itemsize), ((0, length),))
        draft = drafts[piece]
        leaf = draft.memory.view(values.dtype)
        leaf[place], draft.gaps = values, without(draft.gaps, [(place.start, place.stop)])
        if not draft.gaps:
            self._give(slot, piece, leaf, drafts.pop(piece).memory)
