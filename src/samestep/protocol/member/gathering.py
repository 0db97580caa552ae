"""Brings the data that each rank carries outside `state` to the writers of a checkpoint.

Each machine asks its workers for their bytes, and tells each writer their digests, once. So all
writers get the same index. A writer fetches each distinct blob from the first machine to offer it.

All of this belongs to one attempt. A writer does not vote until it has every blob, so the step
cannot pass meanwhile, and a fault makes the next view begin again.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from samestep.core.carried import NOTHING_SINCE
from samestep.core.entries import Machine, View
from samestep.core.messages.agents import Directive
from samestep.core.messages.blocks import Label
from samestep.core.messages.gathering import BlobId, BlobOffer
from samestep.core.messages.workers import GiveCarried
from samestep.core.reduce.combine import Bytes
from samestep.protocol.layout import among_contributors, checkpoint_writers
from samestep.protocol.member.blocks.swarm import Swarm
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.ports import Gathered, MemberPort

_KIND = "carried"  # Such a label's index is a rank.


class Gathering:
    """On a writer, `then` is called once, when all is there."""

    def __init__(
        self,
        port: MemberPort,
        swarm: Swarm,
        me: Machine,
        view: View,
        directive: Directive,
        step: int,
        then: Callable[[Gathered], None],
    ) -> None:
        working = among_contributors(view, directive.following)
        self._writers = checkpoint_writers(working, directive.plan.skipped)
        self._machines = working.machines
        self.is_awaited = me in self._writers
        self._port, self._swarm, self._me, self._then = port, swarm, me, then
        self._attempt, self._world_size = (directive.dealing, step), view.world_size
        self._own: dict[BlobId, Bytes] | None = None  # Set when it is offered.
        self._own_by_label: dict[Label, Bytes] = {}
        self._unheard = set(self._machines)
        self._given: dict[int, BlobId] = {}
        self._modes: str | None = None
        self._blobs: dict[BlobId, Bytes] = {}
        self._coming: set[BlobId] = set()

    def advance(self, local_workers: LocalWorkers) -> None:
        """Asks the workers that have the step's state. Those that are to get it are waited for."""
        if self._own is not None:
            for label in filter(self._own_by_label.__contains__, self._swarm.asked):
                self._swarm.offer(label, self._own_by_label[label])
            return
        step, workers = self._attempt[1], [x for x in local_workers.present if not x.exited]
        givers = [each for each in workers if each.step == step]
        silent = [each for each in givers if each.carried is None and each.can_donate]
        for worker in silent:
            if worker.ask_for_carried():
                self._port.workers.send(worker.local_rank, GiveCarried(step))
        if silent or any(each.step is None for each in workers):
            return
        given = {each.rank: each.carried for each in givers if each.carried}
        self._own = dict(given.values())
        self._own_by_label = {Label(_KIND, step, rank): x[1] for rank, x in given.items()}
        modes = max(((x.rank, x.modes) for x in givers if x.carried), default=(0, ""))[1]
        offer = BlobOffer(*self._attempt, self._me, {k: x[0] for k, x in given.items()}, modes)
        for writer in self._writers:
            if writer == self._me:
                self.receive(offer)
            else:
                self._port.network.to_peer(writer, offer)

    def close(self) -> None:
        self._swarm.drop_if(lambda label: label.kind == _KIND)

    def receive(self, offer: BlobOffer) -> None:
        self._unheard.discard(offer.sender)
        self._given |= offer.given
        if max(self._given, default=None) in offer.given:
            self._modes = offer.modes
        for rank, blob in offer.given.items():
            if blob in self._blobs or blob in self._coming:
                continue
            if self._own and blob in self._own:
                self._blobs[blob] = self._own[blob]
            elif not blob.size:
                self._blobs[blob] = np.empty(0, np.uint8)
            else:
                self._coming.add(blob)
                label, into = Label(_KIND, offer.step, rank), np.empty(blob.size, np.uint8)
                self._swarm.want(label, offer.sender, partial(self._take, blob), into)
        self._end_if_complete()

    def _take(self, blob: BlobId, data: Bytes) -> None:
        self._blobs[blob] = data
        self._coming.remove(blob)
        self._end_if_complete()

    def _end_if_complete(self) -> None:
        if self.is_awaited and not (self._unheard or self._coming):
            self.is_awaited = False
            self._then(self._gathered())

    def _gathered(self) -> Gathered:
        by_rank = [self._given.get(rank) for rank in range(self._world_size)]
        numbers = {blob: n for n, blob in enumerate(dict.fromkeys(filter(None, by_rank)))}
        blobs = [[self._blobs[blob]] if blob.size else [] for blob in numbers]
        # If no rank carries anything, the file must not depend on when its workers began.
        heads = {bytes(pieces[0][: len(NOTHING_SINCE)]) for pieces in blobs if pieces}
        return Gathered(
            [None if blob is None else numbers[blob] for blob in by_rank],
            [[] for _ in blobs] if heads <= {b"", NOTHING_SINCE} else blobs,
            self._modes,
        )
