"""Makes pieces durable, as blocks of a checkpoint.

Those that the machine holds are written from where they lie, and until then an update makes a copy.
So they go in batches that it has room to copy. Meanwhile it sets the later batches aside on its own
disk, so that no step waits for a slow store. A machine that writes the whole checkpoint fetches
the others, a few at a time. Pieces last only until the commit, so its vote waits for those that it
has yet to begin on, unless its disks hold them up.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate

from msgspec.structs import replace

from samestep.core.blocks import Block
from samestep.core.entries import Placement, View
from samestep.core.errors import Exit
from samestep.core.messages.blocks import Label
from samestep.core.messages.saving import WENT_ON
from samestep.core.reduce.combine import Bytes
from samestep.core.shards.budget import least_batch, least_memory
from samestep.core.shards.placement import holders, holders_of
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import checkpoint_sharers, contributors
from samestep.protocol.member.context import Context
from samestep.protocol.member.shards import moves
from samestep.protocol.member.shards.pieces import Held

_CHANGED = "a piece of the sharded state has changed in memory since its update"


def share_of_pieces(placement: Placement, view: View, share: tuple[int, int]) -> list[int]:
    """Each piece belongs to its owner's share, if that has one."""
    numbers = {machine: number for number, machine in enumerate(checkpoint_sharers(view))}
    owners = enumerate(view.machines[places[0]] for places in holders(placement))
    return [piece for piece, owner in owners if numbers.get(owner, piece) % share[1] == share[0]]


class PieceSaving:
    """`then(error)` is called once: when `blocks` has all the `wanted` pieces, or never will."""

    def __init__(
        self,
        context: Context,
        wanted: Sequence[int],
        moved: Callable[[], None],
        then: Callable[[str], None],
        fail: Callable[[MustHalt], None],
    ) -> None:
        assert context.pieces.placement is not None and context.view is not None
        self.total = len(context.pieces.placement.owners)
        self.blocks: dict[int, Block] = {}
        self._context, self._then, self._step, self._count = (
            context,
            then,
            context.step,
            len(wanted),
        )
        self._own = context.pieces.owners.keys() & wanted
        self._foreign = deque(piece for piece in wanted if piece not in self._own)
        self._fetching = self._writing = 0
        self.batch = least_batch(least_memory(context.view.machines))
        if context.pieces.specs or context.directive.budget:
            self.batch = context.pieces.budget.batch
        self._is_writing_own, self._may_set_aside = False, True
        self._aside: deque[dict[int, Held]] = deque()  # Batches that no update can change.
        self._moved, self._fail, self._plan = moved, fail, context.directive.plan
        self._is_sole = len(holders_of(context.pieces.placement, 0)) == 1
        self._moved_at, self._is_over = context.port.now(), not wanted

    @property
    def is_done(self) -> bool:
        return len(self.blocks) == self._count

    @property
    def holds_vote(self) -> bool:
        context = self._context
        is_stuck = context.port.now() - self._moved_at > context.policy.deadline_s / 2
        is_waiting = bool(self._own or self._foreign) and not is_stuck
        return not self._is_over and (is_waiting or self._fetching > 0)

    def advance(self) -> None:
        context, pieces = self._context, self._context.pieces
        if self._is_over:
            return
        if self._writing and not self._fetching and self.holds_vote:
            context.note_progress()  # That wait has a limit of its own, and no retry would end it.
        if not self._is_writing_own and (own := self._next_batch()):
            self._is_writing_own = True
            self._put({piece: held.data for piece, held in own.items()}, list(own.values()))
        if self._may_set_aside and (own := self._take_batch()):
            self._set_aside(own)
        while self._foreign and self._fetching + self._writing < moves.AT_ONCE:
            assert pieces.placement is not None and context.view is not None
            label = Label(moves.TO_SAVE, self._step, self._foreign.popleft())
            places = holders_of(pieces.placement, label.index)
            machines = contributors(context.view, context.view.behind)
            holder = machines[places[(context.place or 0) % len(places)]]
            self._fetching += 1
            context.swarm.want(label, holder, partial(self._fetched, label))

    def end_attempt(self) -> None:
        if self._own or self._foreign or self._fetching:
            self._end(WENT_ON)

    def change_view(self) -> None:
        """The step is the same, and so are the pieces that this machine still has."""
        if self._foreign or self._fetching or self._own - self._context.pieces.held.keys():
            self._end(WENT_ON)

    def give_up(self) -> None:
        self._end(WENT_ON)

    def _take_batch(self) -> dict[int, Held]:
        """Each of its pieces gets a reader. It is empty until the machine has all that are left."""
        held, order = self._context.pieces.held, sorted(self._own)
        if not held.keys() >= self._own:
            return {}
        sizes = list(accumulate(len(held[piece].data) for piece in order))
        batch = {x: held[x] for x in order[: max(bisect_right(sizes, self.batch), 1)]}
        self._own -= batch.keys()
        for each in batch.values():
            each.readers += 1
        return batch

    def _next_batch(self) -> dict[int, Held]:
        """The newest is first, since it may still be in memory."""
        return self._aside.pop() if self._aside else self._take_batch()

    def _set_aside(self, batch: dict[int, Held]) -> None:
        def copied(copies: list[Bytes] | None) -> None:
            self._may_set_aside = copies is not None
            if copies and any(each is batch for each in self._aside):
                for (piece, held), copy in zip([*batch.items()], copies, strict=True):
                    held.readers -= 1
                    batch[piece] = Held(copy, held.block, readers=1)
                self._moved_at = self._context.port.now()
            self.advance()
            self._moved()

        self._may_set_aside = False
        self._aside.append(batch)
        self._context.port.disk.set_aside([each.data for each in batch.values()], copied)

    def _fetched(self, label: Label, data: Bytes) -> None:
        self._fetching -= 1
        self._context.swarm.take(label)
        self._put({label.index: data}, [])
        self._moved()

    def _put(self, pieces: dict[int, Bytes], pinned: list[Held]) -> None:
        def written(blocks: tuple[Block, ...], error: str) -> None:
            if error:  # The disk may only be silent, and still read the pieces.
                self._end(error)
                return
            for held in pinned:
                held.readers -= 1
            changed = [(x, now) for x, now in zip(pinned, blocks, strict=False) if x.block != now]
            if changed and self._is_sole:
                why = f"before step {self._step}: {_CHANGED}, and no other machine has it"
                self._fail(MustHalt(Exit.NOT_REPRODUCIBLE, f"{why}. Resume on sound machines."))
            for held, now in () if self._is_sole else changed:
                held.block = now  # So its next vote differs from the other holders'.
            if changed:
                self._end(_CHANGED)
                return
            self._is_writing_own &= not pinned
            self._writing, self._moved_at = self._writing - 1, context.port.now()
            self.blocks.update(zip(pieces, blocks, strict=True))
            context.note_progress()
            self.advance()
            if self.is_done:
                self._end("")
            self._moved()

        context = self._context
        self._writing, self._moved_at = self._writing + 1, context.port.now()
        plan = self._plan if pinned else replace(self._plan, base=None)
        context.port.disk.put(self._step, list(pieces.values()), plan, written)

    def _end(self, error: str) -> None:
        if not self._is_over:
            self._is_over = True
            while self._aside:
                for held in self._aside.pop().values():
                    held.readers -= 1
            self._context.port.soon(partial(self._then, error))  # Not halfway into a new view.
