"""A model of the worker's side of a loan. A checkpoint's blocks come from the production class."""

from collections import deque

import numpy as np

from samestep.core.blocks import block_of
from samestep.core.messages.agents import Action
from samestep.core.messages.shards import DropRun
from samestep.core.messages.workers import Donation, Go, Lent, ShareGiven
from samestep.state.lent_blocks import LentBlocks

from . import program
from .worker import Worker


class _Raw:
    """The model's workers give one another their state's bytes, with no header."""

    heads = 0

    def __init__(self, state):
        self._parts = np.split(state.view(np.uint8), range(256, state.nbytes, 256))
        self.blocks = tuple(map(block_of, self._parts))

    def copy(self, index, into):
        into[:] = self._parts[index]
        return block_of(into) == self.blocks[index]


class Lender:
    def __init__(self, worker, blocks):
        self._worker, self._blocks, self._step = worker, blocks, worker.step
        self._reads, self.is_closed = deque(), False

    def read(self, index, into, then):
        self._reads.append((index, into, then))
        if len(self._reads) == 1:
            self._later()

    def close(self):
        self.is_closed = True

    def _later(self):
        self._worker.agent.after(self._worker.world.duration(0.002), self._answer)

    def _answer(self):
        worker, (index, into, then) = self._worker, self._reads.popleft()
        if self._reads:
            self._later()
        has_ended = worker.go is not None and worker.go.assignment.action is Action.FINISH
        is_open = worker.alive and worker.step == self._step and not (self.is_closed or has_ended)
        worker.world.events["block lent" if is_open else "block refused"] += 1
        then(is_open and self._blocks.copy(index, into))


class LendingWorker(Worker):
    def __init__(self, agent, local_rank):
        super().__init__(agent, local_rank)
        self.lenders = deque()  # Those that its agent has yet to hear of.

    def _for_pieces(self, message, data):
        if isinstance(message, DropRun | Go):
            self._is_dropped = isinstance(message, DropRun)

    def _donate(self, request):
        self.world.events["state given in a step function"] += bool(
            self._body and not self._is_dropped
        )
        if not request.may_lend:
            return super()._donate(request)
        self._say(Donation(self.step, lent=self._lend(_Raw(self.state))))

    def _give_share(self, share):
        lent = self._lend(LentBlocks(program.arrays_of(self.state), {}, share))
        self._say(ShareGiven(self.step, share, lent))

    def _lend(self, blocks):
        self.lenders.append(Lender(self, blocks))
        return Lent(blocks.blocks, blocks.heads)
