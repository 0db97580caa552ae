"""One run's gradients, on their way into the pieces' sums.

A slot's leaf of a piece leaves as soon as all its elements are there. Those that a slot never gives
count as zeros. A leaf that is all zeros takes no memory. A piece has a sum if any slot gave any
element of one of its tensors.
"""

import threading
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import Name, Spec
from samestep.core.reduce.tree import Span, without
from samestep.core.shards.budget import Sizes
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
    """`usual` are the pieces that the step before `used`."""

    def __init__(self, run: BodyRun, weights: Weights, pool: Pool, usual: Collection[int]) -> None:
        self.calls: set[Name] = set()
        self.used: dict[int, None] = {}  # The pieces that any slot has given to, in that order.
        self._run, self._weights, self._pool, self._usual = run, weights, pool, usual
        self._lock = threading.RLock()
        # By slot and tensor, the elements that have been given.
        self._given: defaultdict[int, dict[int, list[Span]]] = defaultdict(dict)
        self._drafts: defaultdict[int, dict[int, _Draft]] = defaultdict(dict)  # By slot and piece.
        self._pieces: defaultdict[int, set[int]] = defaultdict(set)  # By slot, those given to.
        self._ended: set[int] = set()
        run.rounds_pieces, run.before_slot = weights.specs.sharding.rounds, self._wait_for_room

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
                self._pieces[slot].add(piece)
                self.used[piece] = None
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
                self._run.add_leaf(self._spec(piece), slot, values, draft.memory)
            for piece in range(len(self._weights.pieces)):
                if piece not in self._pieces[slot]:
                    self._run.add_leaf(self._spec(piece), slot, None)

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
        self._pool.trim()  # The new weights need the room.
        if is_first and self._result(CUT) != cut:
            raise UsageError("the ranks disagree on the arguments of `Sharded`")
        return self._result(name)[len(weights.pieces) :]

    def _wait_for_room(self, slot: int) -> None:
        """Only a worker that gives its slots in order can wait. See `member.shards.gate`."""
        run, sharding = self._run, self._weights.specs.sharding
        with self._lock:
            earlier = (x for x in run.held.slots if x < slot and x not in self._ended)
            if self._is_given(slot) or not all(map(self._is_given, earlier)):
                return
            sizes, likely = Sizes.of(sharding, self.used), list(self.used or self._usual)
        first = next(start for start, stop in run.held.subtrees if start <= slot < stop)
        run.wait_for_room(slot, sizes.stack(slot - first + 1))
        if not (slot - first) % 2:  # The next leaf is added to this one, and so is never kept.
            lengths, dtypes = self._weights.lengths, self._weights.dtypes
            self._pool.expect(lengths[piece] * dtypes[piece].itemsize for piece in likely)

    def _is_given(self, slot: int) -> bool:
        has_all = len(self._pieces[slot]) == len(self._weights.pieces) and not self._drafts[slot]
        return has_all or slot in self._ended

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
