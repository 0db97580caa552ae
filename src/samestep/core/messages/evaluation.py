"""An evaluation's sums, and the messages that share its work out. None belongs to a view.

The data is cut into parts, which are the leaves of the sum tree. A task is a whole subtree of
parts, so neither who does a task nor how large tasks are can change a bit of the total.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Record, digest_of
from samestep.core.errors import UsageError
from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce.tree import Span


class Value(Record, frozen=True):
    """One key's sum. The ledger stores it, so never reorder or remove a field."""

    dtype: str  # As the function returned it. `data` has the partial dtype.
    shape: tuple[int, ...]
    tensor: bool
    data: bytes

    @property
    def array(self) -> NDArray[Any]:
        dtype = arithmetic.partial_dtype(arithmetic.DTYPES[self.dtype])
        return np.frombuffer(self.data, dtype)


Sums = dict[str, Value]


class Call(Record, frozen=True):
    """One worker's call of `job.evaluate`."""

    step: int  # The step that the state is about to enter.
    key: int  # A digest of all that the sums are known to depend on.
    in_pass: bool  # Whether it is made in a pass of the loop, and not before or after the loop.
    number: int  # Counts this worker's calls at this step, from 1.
    world_size: int
    rank: int | None  # The rank that computes the sums alone, or None if the ranks share the work.

    @property
    def place(self) -> tuple[int, int]:
        """Where the history files the sums."""
        return self.step, self.key

    @property
    def reply_key(self) -> int:
        """Replies carry this, so that a rank which computes alone never takes another's."""
        return digest_of((self.key, self.rank))


class Wanted(Record, frozen=True, tag=True):
    """From a worker: it needs this call's answer, and will do a task towards it."""

    call: Call
    tasks: int  # For a rank that computes alone, the whole pass is one task.
    done: int | None = None  # The task that it has just finished,
    sums: Sums | None = None  # with these sums.
    working: bool = False  # It only says that it is getting on with the task that it has.


class Evaluated(Record, frozen=True, tag=True):
    """From a worker: it has left `evaluate`."""


class Ask(Record, frozen=True, tag=True):
    """From an agent to the leader, repeated until the answer comes."""

    agent: int
    seat: int
    wanted: Wanted
    free: bool  # Whether the worker is waiting for a task.
    quiet_s: float = 0.0  # How long ago the agent last heard from the worker.


class Grant(Record, frozen=True, tag=True):
    """The leader has the sums of `done`. With no `task`, every other one is in hand."""

    key: int
    seat: int
    done: int | None
    task: int | None
    overdue: bool = False  # The worker may have hung, so the deadline applies to it again.


class Answer(Record, frozen=True, tag=True):
    key: int
    sums: Sums
    error: str = ""


class TreeSum:
    """Adds two subtrees as soon as both are there, so leaves may come in any order."""

    def __init__(self, leaves: int) -> None:
        self.total: Sums | None = None
        self._leaves = leaves
        self._starting: dict[int, tuple[Span, Sums]] = {}
        self._stopping: dict[int, tuple[Span, Sums]] = {}

    def add(self, leaf: int, sums: Sums) -> None:
        """Each leaf once. Raises `UsageError` if it does not fit the others."""
        span = leaf, leaf + 1
        while span != (0, self._leaves):
            left, right = self._stopping.get(span[0]), self._starting.get(span[1])
            if left and tree.siblings(left[0], span, self._leaves):
                taken, span, sums = left[0], (left[0][0], span[1]), _added(left[1], sums)
            elif right and tree.siblings(span, right[0], self._leaves):
                taken, span, sums = right[0], (span[0], right[0][1]), _added(sums, right[1])
            else:
                self._starting[span[0]] = self._stopping[span[1]] = span, sums
                return
            del self._starting[taken[0]], self._stopping[taken[1]]
        self.total = sums


def _added(left: Sums, right: Sums) -> Sums:
    sums = {}
    for key in sorted(left.keys() | right.keys()):
        kinds = _kind(left.get(key)), _kind(right.get(key))
        if kinds[0] != kinds[1]:
            raise UsageError(
                f"key {key!r} of the evaluation is {kinds[0]} in one part and {kinds[1]} in "
                "another. Return the same keys, dtypes and shapes from every part"
            )
        one, out = left[key], np.empty_like(left[key].array)
        arithmetic.fold(out, (one.array, right[key].array), b"\0\1", "sum")
        sums[key] = Value(one.dtype, one.shape, one.tensor, out.tobytes())
    return sums


def _kind(value: Value | None) -> str:
    if value is None:
        return "absent"
    return f"{value.dtype}{list(value.shape)}" + (" (a tensor)" if value.tensor else "")
