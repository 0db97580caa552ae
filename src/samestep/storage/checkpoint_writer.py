"""One machine's part in writing a checkpoint. Every method may block, and raises `DataError`."""

from collections.abc import Container

from samestep.core.errors import DataError
from samestep.core.listing import Listing
from samestep.core.messages.saving import Join, Saved, Share, digest_of_pieces
from samestep.protocol.ports import SaveOrder
from samestep.state.checkpoint_file import Cut
from samestep.storage.checkpoints import Checkpoints


class ShareWriter:
    def __init__(self) -> None:
        self._waiting: tuple[SaveOrder, Cut] | None = None  # What the listing will need.

    def save(self, store: Checkpoints, order: SaveOrder, cut: Cut, *, job: int) -> Saved:
        """Writes the share, and the checkpoint's own file too if the share is all there is."""
        self._waiting, request = None, (order.view, order.step)
        store = store.in_edition(order.edition)
        if cut.whole and not order.piece_count:
            return Saved(*request, store.save(order.step, *cut.whole, job=job))
        parts = [[each] for each in cut.tensors]
        blocks = order.tensors or store.put(order.step, parts, job=job, base=order.base)
        pieces = dict(order.pieces)
        if order.gathered is not None:
            rest = order._replace(state=order.state[:0].copy(), gathered=None, pieces={})
            head = [[part.copy() for part in each] for each in cut.head]  # This frees the share.
            self._waiting = rest, cut._replace(whole=[], head=head, tensors=[])
            if len(blocks) == cut.total and len(pieces) == order.piece_count:
                in_order = tuple(pieces[number] for number in range(len(pieces)))
                return self.join(store, Join(*request, blocks, in_order), job=job)
        share = Share(cut.layout, cut.first, cut.total, blocks, pieces, order.piece_count)
        return Saved(*request, 0, share=share)

    def forget(self, steps: Container[int]) -> None:
        """Another writer has listed these steps. The carried bytes that wait may be large."""
        if self._waiting and self._waiting[0].step in steps:
            self._waiting = None

    def join(self, store: Checkpoints, join: Join, *, job: int) -> Saved:
        """Writes the header and the carried bytes, and then the listing."""
        waiting, self._waiting = self._waiting, None
        if waiting is None or (waiting[0].view, waiting[0].step) != (join.view, join.step):
            raise DataError("a later checkpoint displaced it")
        order, cut = waiting
        store = store.in_edition(order.edition)
        parts = [*cut.head, *cut.carried]
        own = store.put(join.step, parts, job=job, base=order.base, carried=len(cut.carried))
        listing = Listing(own[: len(cut.head)] + join.tensors, own[len(cut.head) :], join.pieces)
        digest = store.publish(join.step, listing, job=job)
        return Saved(join.view, join.step, digest, pieces=digest_of_pieces(join.pieces))
