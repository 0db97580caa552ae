"""The messages that share out the work of an evaluation. None of them belongs to a view.

The data is cut into parts, which are the leaves of the sum tree. A task is a whole subtree of
parts, so neither who does a task nor how large tasks are can change a bit of the total.

Only ranks whose functions read the same values share parts. Any others make a total of their own,
which must have the bits of the first total. They then get that one.
"""

from samestep.core.entries import Record, digest_of
from samestep.core.reduce.tree_sum import Sums


class Call(Record, frozen=True):
    """One worker's call of `job.evaluate`."""

    step: int  # The step that the state is about to enter.
    key: int  # A digest of all that the sums are known to depend on.
    in_pass: bool  # Whether it is made in a pass of the loop, and not before or after the loop.
    number: int  # Counts this worker's calls at this step, from 1.
    world_size: int
    rank: int | None  # The rank that computes the sums alone, or None if the ranks share the work.
    caller: int = 0  # The worker's rank.
    code: int = 0  # A digest of the function's code, if the work is shared,
    reads: int = 0  # and one of the values that it can be seen to read.
    varying: tuple[str, ...] = ()  # The keys in which two totals may differ.

    @property
    def place(self) -> tuple[int, int]:
        """The step and key under which the ledger's history lists the sums."""
        return self.step, self.key

    @property
    def reply_key(self) -> int:
        """Replies carry this, so that no rank takes one that is meant for another function."""
        return digest_of((self.key, self.rank, self.code, self.reads))


class Wanted(Record, frozen=True, tag=True):
    """From a worker: it needs this call's answer, and will do a task towards it."""

    call: Call
    tasks: int  # For a rank that computes alone, the whole pass is one task.
    done: int | None = None  # The task that it has just finished,
    sums: Sums | None = None  # with these sums.
    working: bool = False  # True if this only reports progress on the task that it has.


class Evaluated(Record, frozen=True, tag=True):
    """From a worker: it has left `evaluate`."""


class Ask(Record, frozen=True, tag=True):
    """From an agent to the leader, repeated until the answer comes."""

    agent: int
    local_rank: int
    wanted: Wanted
    free: bool  # Whether the worker is waiting for a task.
    quiet_s: float = 0.0  # How long ago the agent last heard from the worker.


class Grant(Record, frozen=True, tag=True):
    """The leader has the sums of `done`. With no `task`, all the rest are with other workers."""

    key: int
    local_rank: int
    done: int | None
    task: int | None
    overdue: bool = False  # The worker may have hung, so the deadline applies to it again.


class Answer(Record, frozen=True, tag=True):
    key: int
    ranks: tuple[int, ...]  # The callers that it is for.
    sums: Sums
    error: str = ""
