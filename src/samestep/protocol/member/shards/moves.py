"""Brings a new holder its pieces while the step computes, from other machines or a checkpoint.

They stay as they are until the commit, and there is no commit before the new holder has voted.

A piece that no member has comes into the view once, to its owner, which passes it on. So a store
gives a third as much for three copies, and a leaver's last copies are safe three times as soon.
Owners ask for those before anything else, so no two machines wait for each other.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import accumulate

from samestep.core.blocks import Block, block_of
from samestep.core.entries import Machine, StateSource, View
from samestep.core.listing import Listing
from samestep.core.messages.blocks import Label
from samestep.core.reduce.combine import Bytes
from samestep.core.shards.placement import copies_within
from samestep.protocol.layout import contributors
from samestep.protocol.member.blocks.swarm import Swarm
from samestep.protocol.member.shards.pieces import Held, Pieces
from samestep.protocol.ports import MemberPort

TO_HOLD, TO_SAVE = "piece", "piece to save"  # The kinds of labels.
AT_ONCE = 8  # Pieces that one machine has asked others for. It may read as many beside those.
_LOST = "a machine lost a piece of the sharded state"


def take_back(swarm: Swarm, pieces: Pieces, step: int) -> None:
    """Call as the machine leaves the step."""
    for piece in range(len(pieces.placement.owners) if pieces.placement else 0):
        for kind in TO_HOLD, TO_SAVE:
            swarm.take(Label(kind, step, piece))


class Moves:
    """`changed(trouble)` is called when a piece arrives, or with the reason why one cannot."""

    def __init__(
        self,
        port: MemberPort,
        swarm: Swarm,
        pieces: Pieces,
        me: Machine,
        view: View,
        changed: Callable[[str], None],
    ) -> None:
        self.asked: dict[int, Machine] = {}  # For each piece that is on its way, its source.
        self.reading: set[int] = set()
        self._port, self._swarm, self._pieces, self._me = port, swarm, pieces, me
        self._step, self._changed, self._is_over = pieces.step, changed, False
        self._view, self._machines = view, contributors(view, view.behind)
        is_start = pieces.step == view.start
        self._stock = view.shards.stock if view.shards and is_start else ()
        self._sources = defaultdict[int, list[Machine]](list)
        for each in self._stock:
            for piece in each.pieces:
                self._sources[piece].append(each.machine)
        self._copies = copies_within(view) if is_start else Counter()
        self._keepers = view.donors if view.source is StateSource.CHECKPOINT and is_start else ()
        self._saved = view.shards.saved if view.shards and is_start else 0
        self._file = view.start, self._saved or view.state_digest or 0
        self._stored: list[tuple[Block, int]] | None = None  # Empty while the listing is read.
        self._lent: set[Label] = set()  # Read only for a machine that lacks the file.
        if self._keepers and pieces.specs and pieces.owners:
            # Its share may have grown, and no attempt resizes the arena until the workers start.
            port.data.arena.resize(pieces.budget.sending + pieces.budget.owning)

    def close(self) -> None:
        self._is_over = True

    def advance(self) -> None:
        for label in [each for each in self._lent if not self._swarm.is_in_demand(each)]:
            self._lent.remove(label)
            self._swarm.drop(label)
        for label in self._swarm.asked:
            if label.kind in (TO_HOLD, TO_SAVE) and label.step == self._step:
                self._serve(label)
        missing = [x for x in self._pieces.missing if x not in self.asked] if self._step else []
        if self._swarm.is_coming(Label("state", self._step)):  # No slot can begin without that,
            missing = [x for x in missing if self._sources[x]]  # so a checkpoint's come later.
        missing.sort(key=lambda piece: (self._copies[piece], self._owner(piece) != self._me))
        for piece in missing:
            if len(self.reading if self._is_read_here(piece) else self.asked) < AT_ONCE:
                self._fetch(piece)

    def _owner(self, piece: int) -> Machine:
        return self._machines[self._pieces.owners[piece]]

    def _is_read_here(self, piece: int) -> bool:
        is_fetched = self._sources[piece] or self._comes_by_owner(piece)
        return not is_fetched and self._has_file(self._me)

    def _has_file(self, machine: Machine) -> bool:
        is_keeper = machine in self._keepers or machine.id not in self._view.needy
        return bool(self._saved or (self._keepers and is_keeper))

    def _comes_by_owner(self, piece: int) -> bool:
        """A checkpoint on the machine's own disk is nearer, and so is a store for another zone."""
        owner = self._owner(piece)
        is_read = bool(self._view.shared) and self._has_file(owner) and owner.zone == self._me.zone
        is_outside = not self._copies[piece] and (is_read or bool(self._sources[piece]))
        return is_outside and owner != self._me

    def _serve(self, label: Label) -> None:
        def lend(held: Held) -> None:
            self._swarm.offer(label, held.data)
            self._lent.add(label)

        pieces, piece = self._pieces, label.index
        if piece in pieces.held:
            self._swarm.offer(label, pieces.held[piece].data)
        elif piece in pieces.owners or piece in pieces.stock:
            pass  # It is on its way here, or a worker is writing it.
        elif self._has_file(self._me):
            self._read(piece, lend)
        else:
            self._changed(_LOST)

    def _fetch(self, piece: int) -> None:
        def keep(held: Held) -> None:
            if not self._is_over:
                self.asked.pop(piece, None)
                self._pieces.held[piece] = held
                self._changed("")

        def arrived(data: Bytes) -> None:
            self._port.compute(lambda: Held(data, block_of(data)), keep)

        sources = self._sources[piece]
        if self._me not in sources and self._comes_by_owner(piece):
            sources = [self._owner(piece)]
        if self._is_read_here(piece):
            self._read(piece, keep)
        elif self._me in sources or not (sources or self._keepers):
            self._changed(_LOST)
        else:
            loads, zone = Counter(self.asked.values()), self._me.zone
            source = min(sources or self._keepers, key=lambda x: (x.zone != zone, loads[x]))
            self.asked[piece] = source
            self._swarm.want(Label(TO_HOLD, self._step, piece), source, arrived)

    def _read(self, piece: int, then: Callable[[Held], None]) -> None:
        """Does nothing yet if the listing is still to come."""

        def allocated(data: Bytes) -> None:
            self._port.disk.get(*self._file, block, offset, data, partial(read, data))

        def read(data: Bytes, is_sound: bool) -> None:
            if self._goes_on(is_sound=is_sound):
                self.reading.remove(piece)
                then(Held(data, block))

        if self._stored is None:
            self._stored = []
            self._port.disk.listing(*self._file, self._listed)
        elif self._stored and piece not in self.reading:
            self.reading.add(piece)
            block, offset = self._stored[piece]
            self._port.compute(partial(self._port.allocate, block.size), allocated)

    def _listed(self, listing: Listing | None) -> None:
        if self._goes_on(is_sound=listing is not None) and listing is not None:
            offsets = accumulate((block.size for block in listing.blocks), initial=0)
            self._stored = list(zip(listing.blocks, offsets, strict=False))[len(listing.whole) :]
            assert self._pieces.placement and len(self._stored) == len(
                self._pieces.placement.owners
            )
            self._changed("")

    def _goes_on(self, *, is_sound: bool) -> bool:
        if not (is_sound or self._is_over):
            self._changed(f"a copy of the checkpoint of step {self._step} is damaged or missing")
        return is_sound and not self._is_over
