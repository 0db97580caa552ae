"""The pieces that a machine has. The agent keeps their memory, so they outlive any worker.

All are of one step, and past step 0 they are the job's own in any view. A piece that a worker is
writing does not count until the worker has answered, and is lost if it never does.
"""

from collections.abc import Callable
from dataclasses import dataclass

from samestep.core.blocks import BLOCK_BYTES, Block
from samestep.core.entries import Budget, Footprint, Machine, Placement, View
from samestep.core.errors import Exit
from samestep.core.messages.shards import Declared, PieceDone, Totals
from samestep.core.reduce.combine import Bytes
from samestep.core.shards import placement
from samestep.core.shards.budget import Budget as Costs
from samestep.core.shards.budget import Load, Sizes, least_batch
from samestep.core.shards.specs import Specs
from samestep.protocol.halt import MustHalt, other_cut
from samestep.protocol.layout import contributors, possible_holders
from samestep.protocol.member.worker import Answered, Worker

_AMPLE = 1 << 60


@dataclass(slots=True)
class Held:
    data: Bytes
    block: Block
    totals: Totals | None = None
    readers: int = 0  # Writes to disk that have yet to end.


class Pieces:
    def __init__(self) -> None:
        self.specs: Specs | None = None  # Once a worker has declared its `Sharded`.
        self.is_declared = False  # Also if a worker has said that it has none.
        self._state_bytes = 0
        self.footprint: Footprint | None = None
        self.placement: Placement | None = None
        self.work: tuple[View, int, bool] | None = None  # Who computes, the slots, if they stream.
        self.owners: dict[int, int] = {}  # By each piece that this machine is to hold, a place.
        self.step = 0
        self.held: dict[int, Held] = {}
        self._writers: dict[int, Worker] = {}
        self._seat: tuple[View, int | None] | None = None
        self._loads: tuple[Load, Load] | None = None  # In the view's first step, and later.

    @property
    def stock(self) -> set[int]:
        """Those that it has, or will have unless a worker dies."""
        return {*self.held, *(piece for piece, worker in self._writers.items() if worker.errands)}

    @property
    def missing(self) -> list[int]:
        return [] if self.is_complete else sorted(self.owners.keys() - self.stock)

    @property
    def is_complete(self) -> bool:
        return self.held.keys() >= self.owners.keys()

    @property
    def budget(self) -> Budget:
        """Of the step in hand. There is one once `specs` is known and an attempt has begun."""
        assert self.work is not None
        view, slots, streams = self.work
        costs = self.costs(view, max(slots, 1))
        width = costs.width if streams else costs.slots
        errands = costs.weights // costs.machines + 3 * costs.batch + 8 * BLOCK_BYTES
        return Budget(width, *costs.rooms(width), errands, 0)

    def costs(self, view: View, slots: int) -> Costs:
        """With `balance`, every machine of the view finds the same."""
        assert self.specs is not None
        load = self._loads and self._loads[self.step != view.start]
        sharding, machines = self.specs.sharding, view.machines
        memory, sizes = min(each.memory or _AMPLE for each in machines), Sizes.of(sharding)
        shape = sharding.copies, slots, len(machines), max(each.workers for each in machines)
        return Costs(memory, sizes.leaf, self._state_bytes, sizes, *shape, load)

    def batch(self, view: View, slots: int) -> int:
        """See `Budget.batch`."""
        if self.specs is None:
            return least_batch(min(each.memory or _AMPLE for each in view.machines))
        return self.costs(view, max(slots, 1)).batch

    def declare(self, declared: Declared) -> None:
        """Raises `MustHalt` unless the job's state is cut in this way."""
        self.is_declared, sharding = True, declared.sharding
        if sharding is None:
            return
        if self.specs is None:
            self.specs, self._state_bytes = Specs(sharding), declared.state_bytes
            self.footprint = declared.footprint
            self._place()
        elif self.specs.sharding != sharding:
            raise MustHalt(Exit.USAGE, "the ranks disagree on the arguments of `Sharded`")

    def begin_view(self, view: View, place: int | None) -> None:
        """Raises `MustHalt` as `declare` does."""
        if not view.start:  # They may have been made from another initial state.
            self.held, self._writers = {}, {}
        self._seat = view, place
        self._place()
        if place is not None:
            self._drop_unplanned(view, contributors(view, view.behind)[place])

    def _drop_unplanned(self, view: View, me: Machine) -> None:
        """A piece that came after the roll call's answer may have no room in the new view."""
        if view.shards is not None:
            known = {piece for x in view.shards.stock if x.machine == me for piece in x.pieces}
            for piece in self.held.keys() - self.owners.keys() - known:
                del self.held[piece]

    def move_to(self, step: int) -> None:
        if step != self.step:
            self.step, self.held, self._writers = step, {}, {}

    def commit(self) -> None:
        """The step is committed. The caller must at once `write` each piece that it changes."""
        self.step, self._writers = self.step + 1, {}
        self.held = {piece: self.held[piece] for piece in self.owners}

    def write(self, piece: int, worker: Worker, check: Callable[[PieceDone], None]) -> Answered:
        """Returns what takes the worker's answer. `check` raises if that is wrong."""
        old, held, writers = self.held.pop(piece, None), self.held, self._writers
        writers[piece] = worker

        def written(done: PieceDone, data: Bytes) -> None:
            del writers[piece]
            check(done)
            assert done.state is not None
            held[piece] = Held(old.data if old and not data.size else data, done.state, done.totals)

        return written

    def _place(self) -> None:
        assert self._seat is not None
        (view, place), sharding = self._seat, self.specs and self.specs.sharding
        self.placement, self.owners = view.shards.placement if view.shards else None, {}
        if sharding and not view.start:
            machines = possible_holders(view)
            self.placement = placement.place(machines, sharding.copies, sharding.lengths)
        elif sharding and (view.shards is None or view.shards.tensors != sharding.tensors):
            raise other_cut(had_one=view.shards is not None)
        if self.placement is not None:
            holders = enumerate(placement.holders(self.placement))
            self.owners = {piece: places[0] for piece, places in holders if place in places}
        self._loads = None
        if self.placement is not None and sharding:
            layout = sharding.lengths, self.placement, contributors(view, view.behind)
            stock = view.shards.stock if view.shards else ()
            self._loads = Load.of(*layout, stock), Load.of(*layout, ())
