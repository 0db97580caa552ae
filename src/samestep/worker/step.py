"""What a step function is given: the step, and a part for each slot that this rank holds."""

import operator
import time
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from itertools import count, takewhile
from typing import Any, overload

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.core.reduce.arithmetic import OPS
from samestep.core.reduce.spec import Name, Op
from samestep.data.feed import Feed
from samestep.state.tensors import as_dtype, empty_like, is_torch_dtype
from samestep.worker import replay_flag
from samestep.worker.body.run import MAX_KEY_LENGTH, BodyRun
from samestep.worker.body.subtrees import PartialSum
from samestep.worker.compilers import forget_history
from samestep.worker.group import Group
from samestep.worker.metrics import as_text
from samestep.worker.prepare.preparers import Place, Preparers
from samestep.worker.seeding import part_seed
from samestep.worker.streams import AFTER_PARTS, Streams

_NO_VALUES = np.empty(0, np.uint8)


class Step:
    def __init__(self, run: BodyRun, order: Order, feed: Feed, preparers: Preparers | None) -> None:
        self.number = run.assignment.step
        self.rank = run.assignment.rank
        self.world_size = run.assignment.world_size
        self.slots = run.assignment.slots
        self._replayed = run.assignment.replayed
        self.metrics: dict[str, Any] = {}
        """Numbers by name. The ledger records those that are here when the loop's pass ends."""
        self.parts = Parts(run, order.seed, feed, preparers)
        self._run, self._order = run, order
        forget_history()  # The program may have imported torch only after `join`.

    @property
    def epoch(self) -> int:
        return self._order.epoch(self.number)

    @property
    def replayed(self) -> bool:
        """True when this has been done before, and is done again to rebuild the state.

        In the step function, that means that the step is committed. In a pass, it means that every
        rank has ended that pass, and that it made no evaluation. So a program that uses this goes
        back to a checkpoint at each lost worker.
        """
        replay_flag.note_read()
        return self._replayed

    def result(self, key: str, *, group: Group | None = None) -> Any:
        """Waits for a reduction, and returns this rank's own copy. An array is read-only."""
        name = name_of(key, group)
        if group is not None and not any(slot in group for slot in self._run.all_slots()):
            raise UsageError(
                f"rank {self.rank} holds no slot of group {group.name!r}, so it gets no {key!r}"
            )
        self._run.wait_for(name)
        return self._run.result(name)

    def recheck(self) -> None:
        """Has all of this step computed again, and compared between machines, before its commit."""
        self._run.check_open()
        self._run.is_flagged = True

    def lent_result(self, key: str) -> Any:
        """Like `result`, but an array is not copied. This is for `samestep.torch`."""
        self._run.wait_for(("", key))
        return self._run.result(("", key), lent=True)

    def noted(self, topic: str) -> NDArray[Any]:
        """Waits for what was given to `Part.note` or `Part.note_from_all`."""
        self._run.wait_for((topic, ""))
        array: NDArray[Any] = self._run.result((topic, ""))
        return array


class Parts(Sequence["Part"]):
    """This rank's parts of a step. Taking a part seeds the random generators for it."""

    def __init__(self, run: BodyRun, seed: int, feed: Feed, preparers: Preparers | None) -> None:
        self.seed_of = partial(part_seed, seed, run.assignment.step)
        self.streams, self.preparers = Streams(self.seed_of), preparers
        self._run, self._feed = run, feed

    def __len__(self) -> int:
        return len(self._run.all_slots())

    @overload
    def __getitem__(self, index: int) -> "Part": ...
    @overload
    def __getitem__(self, index: slice) -> list["Part"]: ...
    def __getitem__(self, index: int | slice) -> "Part | list[Part]":
        if isinstance(index, slice):
            return [self[each] for each in range(len(self))[index]]
        known = self._run.held.slots
        slot = (known if 0 <= index < len(known) else self._run.all_slots())[index]
        return Part(self, self._run, self._feed, slot)

    def __iter__(self) -> Iterator["Part"]:
        for index in takewhile(self._run.has_slot, count()):
            yield self[index]
        self.streams.begin(AFTER_PARTS)


class Part:
    """One slot's share of a step."""

    def __init__(self, parts: Parts, run: BodyRun, feed: Feed, slot: int) -> None:
        self.step, self.slot = run.assignment.step, slot
        self._parts, self._run, self._feed = parts, run, feed
        self._place = run.assignment.step, slot, run.assignment.slots
        self._stream = parts.streams.begin(slot)

    @property
    def seed(self) -> int:
        """A function of the job's seed, the step and the slot."""
        return self._parts.seed_of(self.slot)

    @property
    def ids(self) -> NDArray[np.int64]:
        self._parts.streams.resume(self.slot)
        return self._ids

    @property
    def records(self) -> Sequence[Any]:
        self._parts.streams.resume(self.slot)
        return self._records

    @property
    def prepared(self) -> Any:
        """What the loop's `prepare` function has made of this part. None if it has no records."""
        self._parts.streams.resume(self.slot)
        return self._prepared

    @cached_property
    def _ids(self) -> NDArray[np.int64]:
        return self._feed.ids(*self._place)

    @cached_property
    def _records(self) -> Sequence[Any]:
        began = time.perf_counter()
        records = self._feed.records(*self._place)
        self._run.read_s += time.perf_counter() - began
        return records

    @cached_property
    def _prepared(self) -> Any:
        if self._parts.preparers is None:
            raise UsageError("part.prepared needs a function, so pass prepare= to the loop")
        began = time.perf_counter()
        value = self._parts.preparers.value(Place(*self._place), self._run.held.likely)
        self._run.read_s += time.perf_counter() - began
        return value

    @cached_property
    def sources(self) -> NDArray[np.str_]:
        """The name of each record's source, in a mixture."""
        return self._feed.sources(*self._place)

    def buffer(self, key: str, shape: int | Sequence[int], dtype: Any) -> Any:
        """An uninitialised array, or tensor, that `contribute` takes with no copy if large."""
        name_of(key, None)
        lengths = shape if isinstance(shape, (tuple, Sequence)) else (shape,)
        array = self._run.buffer(tuple(map(operator.index, lengths)), as_dtype(dtype))
        return empty_like(array) if is_torch_dtype(dtype) else array

    def contribute(
        self, key: str, array: Any, *, op: Op = "sum", group: Group | None = None
    ) -> None:
        """Starts a reduction and returns at once. Every slot of the group must do this."""
        if op not in OPS:
            raise UsageError(f"key {key!r}: op must be one of {', '.join(OPS)}, not {op!r}")
        self._give(name_of(key, group), array, op, group)

    def recheck(self) -> None:
        """As `Step.recheck`."""
        self._run.check_open()
        self._run.is_flagged = True

    def draft(self, key: str, length: int) -> PartialSum | None:
        """Begins a float32 vector to be summed, which is written piece by piece.

        None if it must be given whole to `contribute`. This is for `samestep.torch`.
        """
        return self._run.draft(self.slot, key, length)

    def finish_draft(self, draft: PartialSum) -> None:
        self._run.finish_draft(draft)

    def note(self, topic: str, array: NDArray[Any]) -> None:
        """Gives all ranks slot 0's array, outside the digest. This is for `samestep.torch`."""
        self._give((topic, ""), array, "broadcast", None, range(1))

    def note_from_all(self, topic: str, array: NDArray[Any]) -> None:
        """Like `note`, but every slot gives an array, and they are stacked."""
        self._give((topic, ""), array, "gather", None)

    def gather(self, key: str, array: Any, *, group: Group | None = None) -> None:
        """The result stacks every slot's array, by rising slot."""
        self._give(name_of(key, group), array, "gather", group)

    def barrier(self, key: str, *, group: Group | None = None) -> None:
        """`step.result(key)` then waits until every slot of the group has come this far."""
        self._give(name_of(key, group), _NO_VALUES, "max", group)

    def broadcast(self, key: str, array: Any, *, root: int = 0, group: Group | None = None) -> None:
        """The result is slot `root`'s array. Other slots' arrays are ignored, and may be None."""
        slots = range(self._place[2]) if group is None else group.slots
        if root not in slots:
            raise UsageError(f"key {key!r}: the root, slot {root}, is not in the group")
        name = name_of(key, group)
        # Only the root sends the array, so without this a disagreement could pass unseen.
        self._give((name[0], f"{name[1]} (broadcast from slot {root})"), _NO_VALUES, "agree", group)
        if self.slot == root:
            leaf = slots.index(root)
            self._give(name, array, "broadcast", group, range(leaf, leaf + 1))

    def _give(
        self, name: Name, array: Any, op: Op, group: Group | None, leaves: range | None = None
    ) -> None:
        slots = self._place[2]
        if group is not None and (self.slot not in group or group.slots[-1] >= slots):
            raise UsageError(
                f"key {name[1]!r}: {group!r} must hold this part's slot, {self.slot}, "
                f"and no slot past the step's last, {slots - 1}"
            )
        leaves = leaves or range(slots if group is None else len(group.slots))
        self._run.contribute(self.slot, name, array, op, group.runs if group else (), leaves)


def run_of(holder: Step | Part) -> BodyRun:
    if not isinstance(holder, Step | Part):
        raise UsageError(f"expected the step function's step or part, not {holder!r:.80}")
    return holder._run


def name_of(key: str, group: Group | None) -> Name:
    if not isinstance(key, str) or not 0 < len(key) <= MAX_KEY_LENGTH:
        raise UsageError(f"a key is a string of 1 to {MAX_KEY_LENGTH} characters, not {key!r:.80}")
    if group is not None and not isinstance(group, Group):
        raise UsageError(f"group must be a samestep.Group, not {group!r:.80}")
    return ("" if group is None else group.name), as_text(key, "a key")
