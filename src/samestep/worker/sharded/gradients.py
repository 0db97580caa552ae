"""One run's gradients, on their way into the pieces' sums.

A slot's leaf of a piece leaves as soon as all its elements are there. Those that a slot never gives
count as zeros. A leaf that is all zeros takes no memory, and a piece with no other leaf has no sum.
"""

import threading
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import Name, Spec
from samestep.core.reduce.tree import Span, without
from samestep.core.shards.cut import Segment
from samestep.core.shards.specs import CUT
from samestep.transport.memory import Bytes, Pool
from samestep.worker.body.run import BodyRun
from samestep.worker.sharded.weights import Weights


@dataclass
class _Draft:
    """A leaf that lacks some of its elements."""

    memory: Bytes
    gaps: tuple[Span, ...]


class Gradients:
    def __init__(self, run: BodyRun, weights: Weights, pool: Pool) -> None:
        self.calls: set[Name] = set()
        self._run, self._weights, self._pool = run, weights, pool
        self._lock = threading.RLock()
        # By slot and tensor, the elements that have been given.
        self._given: defaultdict[int, dict[int, list[Span]]] = defaultdict(dict)
        self._drafts: defaultdict[int, dict[int, _Draft]] = defaultdict(dict)  # By slot and piece.
        self._slots: dict[int, set[int]] = {}  # By piece, the slots that have given to it.
        self._ended: dict[int, None] = {}  # Slots, in order.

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
            given = self._given[slot].setdefault(tensor, [])
            at = bisect_left(given, (stop, 0))
            if at and given[at - 1][1] > start:
                raise UsageError(f"slot {slot} contributed elements of {name!r} twice in one step")
            given.insert(at, (start, stop))
            for piece, each in self._weights.window(tensor, start, stop):
                self._begin(piece).add(slot)
                self._fill(slot, piece, each, values[each.start - start : each.stop - start])

    def end(self, slot: int) -> None:
        """The slot contributes no more."""
        with self._lock:
            if slot in self._ended:
                return
            self._ended[slot] = None
            for piece, draft in self._drafts.pop(slot, {}).items():
                values = draft.memory.view(self._weights.dtypes[piece])
                for start, stop in draft.gaps:
                    values[start:stop] = 0
                self._run.add_leaf(self._spec(piece), slot, values, draft.memory)
            for piece in (piece for piece, slots in self._slots.items() if slot not in slots):
                self._run.add_leaf(self._spec(piece), slot, None)

    def call(self, name: Name) -> NDArray[np.uint8]:
        """Waits for every slot's call. Returns, for each tensor, whether any gave it a gradient."""
        weights, run = self._weights, self._run
        cut, is_first = np.array([weights.specs.digest], np.uint64), not run.assignment.step
        with self._lock:
            for slot in () if name in self.calls else run.all_slots():
                self.end(slot)
                flags = np.zeros(len(weights.pieces) + len(weights.tensors), np.uint8)
                flags[[piece for piece, slots in self._slots.items() if slot in slots]] = 1
                flags[len(weights.pieces) :][list(self._given[slot])] = 1
                self._add_to_maximum(name, slot, flags)
                if is_first and not self.calls:
                    self._add_to_maximum(CUT, slot, cut)
            self.calls.add(name)
        if is_first and self._result(CUT) != cut:
            raise UsageError("the ranks disagree on the arguments of `Sharded`")
        result = self._result(name)
        with self._lock:
            for piece in weights.specs.with_gradients(result):
                self._begin(piece)
        return result[len(weights.pieces) :]

    def _add_to_maximum(self, name: Name, slot: int, leaf: NDArray[Any]) -> None:
        slots = self._run.assignment.slots
        spec = Spec(*name, "max", leaf.dtype.name, leaf.shape, False, (), 0, slots)
        self._run.add_leaf(spec, slot, leaf)

    def _result(self, name: Name) -> NDArray[Any]:
        self._run.wait_for(name)
        return np.asarray(self._run.result(name))

    def _begin(self, piece: int) -> set[int]:
        if piece not in self._slots:
            self._slots[piece] = set()
            for slot in self._ended:
                self._run.add_leaf(self._spec(piece), slot, None)
        return self._slots[piece]

    def _fill(self, slot: int, piece: int, segment: Segment, values: NDArray[Any]) -> None:
        length, drafts, place = self._weights.lengths[piece], self._drafts[slot], segment.in_piece
        if len(values) == length:
            self._run.add_leaf(self._spec(piece), slot, values)
            return
        if piece not in drafts:
            drafts[piece] = _Draft(self._pool.allocate(length * values.itemsize), ((0, length),))
        draft = drafts[piece]
        leaf = draft.memory.view(values.dtype)
        leaf[place], draft.gaps = values, without(draft.gaps, [(place.start, place.stop)])
        if not draft.gaps:
            self._run.add_leaf(self._spec(piece), slot, leaf, drafts.pop(piece).memory)

    def _spec(self, piece: int) -> Spec:
        return self._weights.specs.sum(piece, self._run.assignment.slots)
