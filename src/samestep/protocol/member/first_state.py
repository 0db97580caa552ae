"""Gets the checkpoint of step 0 for workers that have built another first state than the job's.

Each machine of the view serves its own disk's copy, under a label with its place, or one byte if it
has none. They are asked in turn, this machine first. No other job reads or sends anything.
"""

from functools import partial

import numpy as np

from samestep.core.messages.blocks import Label
from samestep.core.messages.workers import FirstState
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.blocks.download import Stored
from samestep.protocol.member.context import Context
from samestep.protocol.member.worker import Worker

_KIND = "first state"
_NO_COPY: Bytes = np.zeros(1, np.uint8)
PATIENCE_S = 60.0  # For a machine that sends nothing.


class FirstStates:
    def __init__(self, context: Context) -> None:
        self._context, self._swarm = context, context.swarm
        self._waiting: list[Worker] = []
        self._copies: dict[Label, Bytes] = {}  # Those that the swarm still has.
        self._view = 0
        self._tried: set[int] = set()  # The places in that view that gave no copy.

    def want(self, worker: Worker) -> None:
        self._waiting.append(worker)
        self.advance()

    def advance(self) -> None:
        context = self._context
        view, place = context.view, context.place
        if view is None or place is None:
            return
        if self._view != view.number:
            self._view, self._tried, self._copies = view.number, set(), {}
        if (digest := context.directive.past.first_checkpoint) is None:
            return  # A roll call's directive does not have it.
        if Label(_KIND, 0, place) in self._swarm.asked:
            self._ask(place, digest)
        self._waiting = [x for x in self._waiting if x in context.local_workers.all]
        if not self._waiting:
            return
        state = next(iter(self._copies.values()), None)
        untried = [at for at in (place, *range(len(view.machines))) if at not in self._tried]
        if state is None and untried:
            self._ask(untried[0], digest)
            return
        while self._waiting:
            if not (worker := self._waiting.pop()).exited:
                context.port.workers.send(worker.local_rank, FirstState(), state)

    def tick(self) -> None:
        """Gives up on a silent machine, and frees the copies that nobody is getting."""
        for label in self._swarm.of_kind(_KIND):
            is_done = label in self._copies and not self._swarm.is_in_demand(label)
            wait_s = self._context.policy.machine_timeout_s if is_done else PATIENCE_S
            if self._swarm.quiet_s(label) > wait_s:
                self._swarm.take(label)
                if self._copies.pop(label, None) is None:
                    self._tried.add(label.index)
        self.advance()

    def _ask(self, place: int, digest: int) -> None:
        context, label = self._context, Label(_KIND, 0, place)
        assert context.view is not None
        then = partial(self._answered, label)
        if place != context.place:
            if label not in self._swarm.of_kind(_KIND):  # To ask again would restart the patience.
                self._swarm.want(label, context.view.machines[place], then)
        elif (0, digest) in context.port.disk.files():
            stored = Stored(0, digest, partial(self._lack, label))
            self._swarm.want(label, context.me, then, stored=stored)
        else:
            self._lack(label)

    def _lack(self, label: Label) -> None:
        self._swarm.withdraw(label)
        self._swarm.offer(label, _NO_COPY)
        self._answered(label, _NO_COPY)

    def _answered(self, label: Label, state: Bytes) -> None:
        if len(state) == len(_NO_COPY):
            self._tried.add(label.index)
        else:
            self._copies[label] = state
        self.advance()
