"""Does this machine's part in a checkpoint, when the leader asks for one.

A few machines are *writers*: they gather what the ranks carry, and can write the checkpoint's own
file. With a shared folder, many machines each copy and write a *share* of the state's blocks.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from samestep.core.blocks import Block
from samestep.core.entries import StateSource, View
from samestep.core.listing import ALL
from samestep.core.messages.saving import Join, Saved, SavePlan
from samestep.core.messages.workers import GiveShare, ShareGiven
from samestep.core.reduce.combine import Bytes
from samestep.protocol.layout import among_contributors, checkpoint_sharers, checkpoint_writers
from samestep.protocol.member.blocks.loan import Loan
from samestep.protocol.member.context import Context
from samestep.protocol.member.gathering import Gathering
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.shards.lent_saving import LentSaving
from samestep.protocol.member.shards.saving import PieceSaving, share_of_pieces
from samestep.protocol.member.state_transfer import StateTransfer
from samestep.protocol.ports import Gathered, SaveOrder

SAVES_SOON_S = 20.0  # This long before a checkpoint is due, a worker gets the memory for it ready.


@dataclass
class _Request:
    view: int
    step: int
    share: tuple[int, int]
    plan: SavePlan
    is_writer: bool
    dealing: int = 0  # That of its last gathering.
    state: Bytes | None = None
    gathered: Gathered | None = None
    tensors: tuple[Block, ...] = ()  # See `SaveOrder`.
    pieces: PieceSaving | None = None
    lent: LentSaving | None = None
    is_saving: bool = False
    is_joining: bool = False
    held_s: float = 0.0  # See `Saved`.

    @property
    def parts(self) -> list[PieceSaving | LentSaving]:
        """What a sharded job reads beside the step."""
        return [each for each in (self.pieces, self.lent) if each is not None]


class CheckpointWriter:
    def __init__(self, context: Context, heartbeats: Heartbeats, moved: Callable[[], None]) -> None:
        """`moved` is called when a piece has come or has been written."""
        self._context, self._heartbeats, self._moved = context, heartbeats, moved
        self._latest = _Request(-1, 0, ALL, SavePlan(), is_writer=False, is_saving=True)
        self._latest_at = context.port.now()

    def saves_soon(self, view: View) -> int:
        """The count of shares, if this machine is likely to be asked for one before long, or 0."""
        context = self._context
        every_s = context.directive.plan.every_s or context.policy.checkpoint_every_s
        due_in_s = self._latest_at + every_s - context.port.now()
        share = self._share(view, split=True) if due_in_s < SAVES_SOON_S else None
        return share[1] if share else 0

    def save(self, view: View, step: int, transfer: StateTransfer) -> Gathering | None:
        """Writes once it has the state, and the gathering that it returns has ended.

        A repeated request does nothing, but that each dealing gathers anew.
        """
        if (view.number, step) != (self._latest.view, self._latest.step):
            self._begin(view, step, transfer)
        context, request = self._context, self._latest
        if not step or request.dealing == context.dealing:
            return None
        request.dealing = context.dealing

        def take(gathered: Gathered) -> None:
            if request.is_writer and not request.is_saving:
                request.gathered = gathered
                self._write(request)

        given = context.swarm, context.me, view, context.directive, step, take
        return Gathering(context.port, *given)

    def _begin(self, view: View, step: int, transfer: StateTransfer) -> None:
        self.end_attempt()
        if self._latest.pieces is not None:
            self._latest.pieces.give_up()
        context, port, me = self._context, self._context.port, self._context.me
        directive = context.directive
        working, plan = among_contributors(view, directive.following), directive.plan
        share = self._share(working, split=plan.split)
        is_writer = me in checkpoint_writers(working, plan.skipped)
        request = _Request(view.number, step, share or ALL, plan, is_writer)
        self._latest, self._latest_at = request, port.now()
        if is_writer and not step:  # Nothing is carried yet, and a fresh state is compared with it.
            request.gathered = Gathered()
        if share and step and (placement := context.pieces.placement):
            wanted = share_of_pieces(placement, working, share)
            saved = partial(self._part_saved, request)
            request.pieces = PieceSaving(context, wanted, self._moved, saved, self._heartbeats.fail)
        if share and not self._ask_worker(view, request):
            transfer.give(partial(self._take_state, request))

    @property
    def holds_vote(self) -> bool:
        """Whether it has yet to get something that other machines keep only until the commit."""
        gathering = self._context.gathering
        parts = [] if self._context.directive.plan.is_pause else self._latest.parts
        return bool(gathering and gathering.is_awaited) or any(x.holds_vote for x in parts)

    def advance(self) -> None:
        for part in self._latest.parts:
            if part.holds_vote:
                self._latest.held_s = self._context.port.now() - self._latest_at
            part.advance()

    def given(self, message: ShareGiven, state: Bytes | Loan) -> None:
        request = self._latest
        is_wanted = (message.step, message.share) == (request.step, request.share)
        if not isinstance(state, Loan):
            if is_wanted:
                request.lent = None
                self._take_state(request, state)
        elif is_wanted and request.lent and request.pieces:
            request.lent.begin(state, request.pieces.batch if request.share == ALL else None)
        else:
            state.close()

    def join(self, join: Join) -> None:
        request = self._latest
        if (join.view, join.step) == (request.view, request.step) and not request.is_joining:
            request.is_joining = True
            self._context.port.disk.join(join, self._written)

    def _share(self, view: View, *, split: bool) -> tuple[int, int] | None:
        me = self._context.me
        if not (split and self._context.port.disk.is_shared):
            writers = checkpoint_writers(view, self._context.directive.plan.skipped)
            return ALL if me in writers else None
        sharers = checkpoint_sharers(view)
        return (sharers.index(me), len(sharers)) if me in sharers else None

    def _ask_worker(self, view: View, request: _Request) -> bool:
        """Returns False if a whole snapshot is wanted, or has just been given to the workers."""
        step, workers = request.step, self._context.local_workers.all
        holders = [each for each in workers if each.can_donate and each.step == step]
        is_restored = step == view.start and view.source is not StateSource.LIVE
        is_lent = request.pieces is not None
        if (request.share == ALL and not is_lent) or is_restored or not (step and holders):
            return False
        if is_lent:
            then, failed = partial(self._take_state, request), partial(self._part_saved, request)
            request.lent = LentSaving(self._context, then, failed, self._moved)
        holders = [each for each in holders if each.trusted] or holders
        giver = next((each for each in holders[::-1] if each.blocked), holders[-1])
        giver.owe_shares(1)
        self._context.port.workers.send(giver.local_rank, GiveShare(step, request.share))
        return True

    def _take_state(self, request: _Request, state: Bytes, tensors: tuple[Block, ...] = ()) -> None:
        if not request.is_saving:
            request.state, request.tensors = state, tensors
            self._write(request)

    def _part_saved(self, request: _Request, error: str) -> None:
        if error:
            request.state, request.gathered, request.is_saving = None, None, True
            self._written(Saved(request.view, request.step, 0, error))
        elif request is self._latest:
            self._write(request)

    def _write(self, request: _Request) -> None:
        if request.state is None or (request.is_writer and request.gathered is None):
            return
        order = SaveOrder(
            request.view,
            request.step,
            request.state,
            request.gathered,
            request.share,
            request.plan.base,
            edition=request.plan.edition,
            tensors=request.tensors,
        )
        if (pieces := request.pieces) is not None:
            if not pieces.is_done:
                return
            order = order._replace(pieces=pieces.blocks, piece_count=pieces.total)
        request.state, request.gathered, request.is_saving = None, None, True
        self._context.port.disk.save(order, self._written)

    def _written(self, saved: Saved) -> None:
        """An older save can end later than a newer one."""
        if (saved.view, saved.step) == (self._latest.view, self._latest.step):
            self._heartbeats.report_saved(replace(saved, held_s=self._latest.held_s))

    def review_pieces(self) -> None:
        """Call once a new view has placed them."""
        if self._latest.pieces is not None:
            self._latest.pieces.change_view()

    def end_attempt(self, *, same_step: bool = False) -> None:
        """A gathering does not outlive it, so a state that waits for one is freed.

        The pieces of a save that began in a pause are written on, until the step has passed.
        """
        lasts = same_step and self._latest.plan.is_pause
        for part in self._latest.parts:
            if not (lasts and part is self._latest.pieces):
                part.end_attempt()
        if self._latest.is_writer and self._latest.gathered is None:
            self._latest.state, self._latest.is_saving = None, True
