"""Reads a checkpoint's share of the weights from the worker that has lent it, beside the step.

A loan ends at the commit, so the vote waits for what is unread, unless the disk holds that up. A
share fits the machine's memory, and is read at once. All of the weights may not, and then each
batch is stored before the next is read.
"""

from bisect import bisect_right
from collections.abc import Callable
from functools import partial
from itertools import accumulate, pairwise

from samestep.core.blocks import Block
from samestep.core.messages.saving import WENT_ON
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.blocks.loan import Loan
from samestep.protocol.member.context import Context


class LentSaving:
    """It calls `failed`, or else `then` with a `SaveOrder`'s `state` and `tensors`.

    `moved` is called when it may no longer hold the vote.
    """

    def __init__(
        self,
        context: Context,
        then: Callable[[Bytes, tuple[Block, ...]], None],
        failed: Callable[[str], None],
        moved: Callable[[], None],
    ) -> None:
        self._context, self._then, self._failed, self._moved = context, then, failed, moved
        self._step, self._plan = context.step, context.directive.plan
        self._loan: Loan | None = None
        self._unread: tuple[Block, ...] = ()
        self._is_read = self._is_over = False
        self._idle_since: float | None = None  # It is set unless the worker owes something.

    @property
    def holds_vote(self) -> bool:
        context, since = self._context, self._idle_since
        is_stuck = since is not None and context.port.now() - since > context.policy.deadline_s / 2
        return not (self._is_over or self._is_read or is_stuck)

    def advance(self) -> None:
        if self._idle_since is not None and self.holds_vote:
            self._context.note_progress()  # That wait has a limit of its own.

    def begin(self, loan: Loan, batch: int | None) -> None:
        """With no `batch`, there is room for all."""
        if self._is_over or self._loan is not None:
            loan.close()
            return
        self._loan, loan.failed = loan, self._note_idle  # The worker's death ends the attempt.
        tensors = loan.blocks[loan.heads :]
        if batch is None or sum(each.size for each in tensors) <= batch:
            loan.read(loan.blocks, self._take_all)
        else:
            self._unread = tensors
            loan.read(loan.blocks[: loan.heads], partial(self._next_batch, batch, tensors))

    def end_attempt(self) -> None:
        if not self._is_read:
            self._fail(WENT_ON)

    def _take_all(self, state: Bytes) -> None:
        self._end_loan()
        self._then(state, ())
        self._moved()

    def _next_batch(self, batch: int, tensors: tuple[Block, ...], head: Bytes) -> None:
        def read(data: Bytes) -> None:
            self._note_idle()
            parts = [data[start:stop] for start, stop in pairwise([0, *ends[:count]])]
            self._context.port.disk.put(self._step, parts, self._plan, written)
            if not self._unread:
                self._end_loan()
                self._moved()

        def written(found: tuple[Block, ...], error: str) -> None:
            if error or found != blocks:
                self._fail(error or "a block of the weights changed in memory as it was saved")
            elif not self._is_over:
                self._next_batch(batch, tensors, head)

        if not self._unread:
            self._is_over = True
            self._then(head, tensors)
            return
        assert self._loan is not None
        ends = list(accumulate(each.size for each in self._unread))
        count = max(bisect_right(ends, batch), 1)
        blocks, self._unread, self._idle_since = self._unread[:count], self._unread[count:], None
        self._loan.read(blocks, read)

    def _note_idle(self) -> None:
        self._idle_since = self._context.port.now()

    def _end_loan(self) -> None:
        assert self._loan is not None
        self._is_read = True
        self._loan.close()

    def _fail(self, error: str) -> None:
        if self._loan is not None:
            self._loan.close()
        if not self._is_over:
            self._is_over = True
            self._context.port.soon(partial(self._failed, error))  # Not halfway into a new view.
            self._context.port.soon(self._moved)
