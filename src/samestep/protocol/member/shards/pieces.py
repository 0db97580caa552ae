"""The pieces that a machine has. The agent keeps their memory, so they outlive any worker.

All are of one step, and past step 0 they are the job's own in any view. A piece that a worker is
writing does not count until the worker has answered, and is lost if it never does.
"""

from collections.abc import Callable
from dataclasses import dataclass

from samestep.core.blocks import Block
from samestep.core.entries import Budget, Footprint, Machine, Placement, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Directive
from samestep.core.messages.shards import Declared, PieceDone, Totals
from samestep.core.reduce.combine import Bytes
from samestep.core.shards import placement
from samestep.core.shards.budget import plan
from samestep.core.shards.specs import Specs
from samestep.protocol.halt import MustHalt, other_cut
from samestep.protocol.layout import contributors, placement_of
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Answered, Worker


@dataclass(slots=True)
class Held:
    data: Bytes
    block: Block
    totals: Totals | None = None
    readers: int = 0  # Writes to disk that have yet to end.


class Pieces:
    def __init__(self, workers: LocalWorkers, directive: Callable[[], Directive]) -> None:
        self._workers, self._directive = workers, directive
        self.specs: Specs | None = None  # Once a worker has declared its `Sharded`.
        self.hands = 1  # See `Declared`.
        self.is_declared = False  # Also if a worker has said that it has none.
        self.footprint: Footprint | None = None
        self.placement: Placement | None = None
        self.owners: dict[int, int] = {}  # By each piece that this machine is to hold, a place.
        self.step = 0
        self.held: dict[int, Held] = {}
        self._writers: dict[int, Worker] = {}
        self._seat: tuple[View, int | None] | None = None
        self._proven: set[int] = set()  # The agents whose present workers have updated pieces.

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
        """Of the step in hand, once `specs` is known.

        It is the leader's. But only a commit tells the leader the sizes, so until then each
        machine makes the same one by itself.
        """
        directive = self._directive()
        if directive.budget is not None:
            return directive.budget
        assert self.specs and self.placement and self._seat
        view, cut = self._seat[0], (self.specs.sharding, self.footprint, self.placement)
        stock = view.shards.stock if view.shards and self.step == view.start else ()
        balance = directive.counts is not None or bool((x := self._workers.start) and x.balance)
        return plan(*cut, stock, contributors(view, view.behind), directive.slots, balance=balance)

    def doubted(self, updated: list[int]) -> list[int]:
        """Which of its pieces it must try, so that each new holder's update is compared in time.

        Other copies are compared only after the commit. See journal/sharded-losses.md.
        """
        assert self._seat is not None
        view, place = self._seat
        machines = enumerate(contributors(view, view.behind))
        new = {at for at, each in machines if each.id not in self._proven}
        if place in new and all(self.owners[piece] != place for piece in updated):
            return updated
        return [piece for piece in updated if self.owners[piece] in new]

    def declare(self, declared: Declared) -> None:
        """Raises `MustHalt` unless the job's state is cut in this way."""
        self.is_declared, sharding = True, declared.sharding
        if sharding is None:
            return
        self.hands = declared.hands
        if self.specs is None:
            self.specs, self.footprint = Specs(sharding), declared.footprint
            self._place()
        elif self.specs.sharding != sharding:
            raise MustHalt(Exit.USAGE, "the ranks disagree on the arguments of `Sharded`")

    def begin_view(self, view: View, place: int | None) -> None:
        """Raises `MustHalt` as `declare` does."""
        if not view.start:  # They may have been made from another initial state.
            self.held, self._writers = {}, {}
        follows = self._seat is not None and self._seat[0].number + 1 == view.number
        is_live = follows and view.source is StateSource.LIVE and view.start > 0
        # The view does not say which machine has one new worker among several.
        same = {x.id for x in view.machines if is_live and (x.workers == 1 or not view.restores)}
        self._proven &= same.difference(view.needy, view.behind)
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
        if self.placement and self._seat and self.step == self._seat[0].start + 1:
            machines = contributors(self._seat[0], self._seat[0].behind)
            self._proven = {machines[place].id for place in self.placement.seats}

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
            self.placement = placement_of(view, sharding)
        elif sharding and (view.shards is None or view.shards.tensors != sharding.tensors):
            raise other_cut(had_one=view.shards is not None)
        if self.placement is not None:
            holders = enumerate(placement.holders(self.placement))
            self.owners = {piece: places[0] for piece, places in holders if place in places}
