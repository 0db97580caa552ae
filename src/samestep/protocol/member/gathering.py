"""Brings the data that each rank carries outside `state` to the writers of a checkpoint.

Each machine asks its workers for their bytes, and tells each writer their digests, once. So all
writers get the same index. A writer fetches each distinct blob from the first machine to offer it.

All of this belongs to one attempt. A writer does not vote until it has every blob, so the step
cannot pass meanwhile, and a fault makes the next view begin again.
"""

from collections.abc import Callable, Sequence

from samestep.core.carried import NOTHING_SINCE
from samestep.core.entries import Machine, View
from samestep.core.messages.gathering import BlobId, BlobOffer, BlobPiece, BlobRequest, OfGathering
from samestep.core.messages.workers import GiveCarried
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes
from samestep.protocol.layout import among_contributors, checkpoint_writers
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.reduction import Garbled
from samestep.protocol.member.state_transfer import PIECE_BYTES
from samestep.protocol.ports import Gathered, MemberPort


class Gathering:
    """On a writer, `then` is called once, when all is there."""

    def __init__(
        self,
        port: MemberPort,
        me: Machine,
        view: View,
        following: Sequence[int],
        step: int,
        then: Callable[[Gathered], None],
    ) -> None:
        working = among_contributors(view, following)
        self._writers, self._machines = checkpoint_writers(working), working.machines
        self.is_awaited = me in self._writers
        self._port, self._me, self._then = port, me, then
        self._attempt, self._world_size = (view.number, step), view.world_size
        self._own: dict[BlobId, Bytes] | None = None  # Set when it is offered.
        self._unheard = set(self._machines)
        self._given: dict[int, BlobId] = {}
        self._modes: str | None = None
        self._pieces: dict[BlobId, dict[int, Bytes]] = {}  # By offset.
        self._checksums: dict[BlobId, int] = {}  # Of the pieces so far, while some are missing.

    def advance(self, local_workers: LocalWorkers) -> None:
        """Asks the workers that have the step's state. Those that are to get it are waited for."""
        if self._own is not None:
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
        modes = max(((x.rank, x.modes) for x in givers if x.carried), default=(0, ""))[1]
        offer = BlobOffer(*self._attempt, self._me, {k: x[0] for k, x in given.items()}, modes)
        for writer in self._writers:
            if writer == self._me:
                self.receive(offer, None)
            else:
                self._port.network.to_peer(writer, offer)

    def receive(self, message: OfGathering, payload: Bytes | None) -> None:
        """Raises `Garbled`."""
        match message:
            case BlobOffer():
                self._take_offer(message)
            case BlobRequest():
                self._serve(message)
            case BlobPiece():
                assert payload is not None
                self._take_piece(message, payload)
        if self.is_awaited and not (self._unheard or self._checksums):
            self.is_awaited = False
            self._then(self._gathered())

    def _take_offer(self, offer: BlobOffer) -> None:
        self._unheard.discard(offer.sender)
        self._given |= offer.given
        if max(self._given, default=None) in offer.given:
            self._modes = offer.modes
        for blob in offer.given.values():
            if blob in self._pieces:
                continue
            self._pieces[blob] = {}
            if self._own and blob in self._own:
                self._pieces[blob][0] = self._own[blob]
            elif blob.size:
                self._checksums[blob] = 0
                request = BlobRequest(*self._attempt, self._me, blob)
                self._port.network.to_peer(offer.sender, request)

    def _serve(self, request: BlobRequest) -> None:
        assert self._own is not None
        data = self._own[request.blob]
        for offset in range(0, len(data), PIECE_BYTES):
            piece = BlobPiece(*self._attempt, self._me.id, request.blob, offset)
            self._port.network.to_peer(request.sender, piece, data[offset : offset + PIECE_BYTES])

    def _take_piece(self, piece: BlobPiece, payload: Bytes) -> None:
        blob, pieces = piece.blob, self._pieces[piece.blob]
        if piece.offset in pieces:
            return
        pieces[piece.offset] = payload
        self._checksums[blob] += checksum(payload, piece.offset)
        if len(pieces) * PIECE_BYTES >= blob.size:
            if self._checksums[blob] % 2**64 != blob.digest:
                raise Garbled(next(each for each in self._machines if each.id == piece.sender))
            del self._checksums[blob]

    def _gathered(self) -> Gathered:
        by_rank = [self._given.get(rank) for rank in range(self._world_size)]
        numbers = {blob: n for n, blob in enumerate(dict.fromkeys(filter(None, by_rank)))}
        blobs = [[data for _, data in sorted(self._pieces[blob].items())] for blob in numbers]
        # If no rank carries anything, the file must not depend on when its workers began.
        heads = {bytes(pieces[0][: len(NOTHING_SINCE)]) for pieces in blobs if pieces}
        return Gathered(
            [None if blob is None else numbers[blob] for blob in by_rank],
            [[] for _ in blobs] if heads <= {b"", NOTHING_SINCE} else blobs,
            self._modes,
        )
