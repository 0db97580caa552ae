"""Gets one label's blocks in one view: first their list, and then those that the machine lacks.

Each source is asked for its blocks in the list's order, a few ahead. So the first block that some
machine lacks has always been asked for, and machines that pass blocks on never wait in a circle.
"""

from collections import Counter, deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from samestep.core.blocks import Block
from samestep.core.entries import Machine
from samestep.core.listing import Listing
from samestep.core.messages.blocks import (
    BlockList,
    BlockPart,
    BlockRequest,
    BlocksLacking,
    Label,
    ListRequest,
)
from samestep.core.messages.workers import Fill
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.blocks.assembly import Assembly
from samestep.protocol.member.blocks.routes import Route
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.ports import MemberPort

WINDOW_BYTES = 32 << 20  # How far ahead one source is asked.


class Stored(NamedTuple):
    """The checkpoint from which a machine reads the blocks that it is its own source of."""

    step: int
    digest: int
    failed: Callable[[], None]


class Order(NamedTuple):
    request: ListRequest
    route: Route
    then: Callable[[Bytes], None]
    into: Bytes | None
    stored: Stored | None
    workers: LocalWorkers | None  # If given, one that waits in `join` adds the blocks that it has.


class Download:
    """`changed` is called when it has more to pass on. `kept` is as in `Swarm`."""

    def __init__(
        self,
        port: MemberPort,
        order: Order,
        kept: dict[Label, Assembly],
        changed: Callable[[], None],
        damaged: Callable[[int], None],
    ) -> None:
        self.assembly: Assembly | None = None
        self.reads, self.read_at = 0, 0.0  # How many the disk owes, and when it last got further.
        self._port, self._order, self._me = port, order, order.request.sender
        self._kept, self._changed, self._damaged = kept, changed, damaged
        self._is_over = self._is_filling = self._has_filled = False
        self._enclosed: tuple[int, Bytes] | None = None  # Who sent which bytes with the list.
        self._unasked: dict[Machine, deque[Block]] | None = None
        self._owed: Counter[int] = Counter()  # Bytes, by agent.
        self._parts: dict[Block, dict[int, Bytes]] = {}  # Of each block on its way, by offset.

    def begin(self) -> None:
        order, disk = self._order, self._port.disk
        if order.route.lister != self._me:
            self._port.network.to_peer(order.route.lister, order.request)
            return

        def listed(listing: Listing | None) -> None:
            if self._end_read(is_sound=listing is not None) and listing is not None:
                self._open(listing.whole)

        disk.listing(*self._begin_read(), listed)

    def end(self) -> None:
        self._is_over = True
        if self.assembly is not None and self.assembly.changed == self._advance:
            self.assembly.changed = lambda: None  # Or the memory would wait for the collector.

    def receive(self, message: BlockList | BlockPart | BlocksLacking, payload: Bytes) -> None:
        if isinstance(message, BlockList):
            if self.assembly is None:
                self._enclosed = (message.sender, payload) if len(payload) else None
                self._open(message.blocks)
        elif isinstance(message, BlocksLacking):
            self._ask_origin(message)
        elif (parts := self._parts.get(block := message.block)) is not None:
            parts[message.offset] = payload
            if sum(map(len, parts.values())) >= block.size:
                del self._parts[block]
                self._owed[message.sender] -= block.size
                self._take(message.sender, {block: [parts[at] for at in sorted(parts)]})
                self._ask()

    def filled(self, blocks: Sequence[Block]) -> None:
        """The worker may have written these for an earlier download, so they are checked too."""

        def checked(_: bool) -> None:
            self._is_filling = False

        if self._is_filling and (assembly := self.assembly) is not None:
            known = (each for each in blocks if each in assembly.places)
            assembly.take({each: [assembly.bytes_of(each)] for each in known}, checked)

    def _open(self, blocks: tuple[Block, ...]) -> None:
        label, into = self._order.request.label, self._order.into
        earlier = self._kept.get(key := Label(label.kind, 0, label.index))
        if earlier is not None and earlier.blocks == blocks and into is None:
            self.assembly = earlier
        else:
            self.assembly = self._kept[key] = Assembly(self._port, blocks)
            self.assembly.open(into, earlier)
        self.assembly.changed = self._advance
        self._advance()

    def _advance(self) -> None:
        assembly = self.assembly
        assert assembly is not None
        self._changed()
        if assembly.data is None:
            return
        if assembly.is_whole:
            self.end()
            for source in () if assembly.is_small else dict.fromkeys(self._order.route.lanes):
                self._request(source, ())
            self._order.then(assembly.data)
        elif self._enclosed is not None:
            (sender, data), self._enclosed, self._unasked = self._enclosed, None, {}
            self._take(sender, {x: [data[at[0] :][: x.size]] for x, at in assembly.places.items()})
        else:
            self._ask()

    def _ask(self) -> None:
        assembly = self.assembly
        assert assembly is not None
        if self._unasked is None:
            self._unasked = {}
            route = self._order.route  # A small state's list is passed on only with all of it.
            route = Route((route.lister,)) if assembly.is_small else route
            sources = route.sources([each.size for each in assembly.places])
            for block, source in zip(assembly.places, sources, strict=True):
                self._unasked.setdefault(source, deque()).append(block)
        if not (self._has_filled or assembly.is_small):
            self._ask_worker(assembly)
        for source, queue in () if self._is_filling else self._unasked.items():
            blocks = []
            while queue and self._owed[source.id] < WINDOW_BYTES:
                if (block := queue.popleft()) not in assembly.have:
                    self._owed[source.id] += block.size
                    blocks.append(block)
            if blocks:
                self._request(source, tuple(blocks))

    def _ask_origin(self, lacking: BlocksLacking) -> None:
        """Donors may differ in their headers and their carried data."""
        origin = self._order.route.origin
        if origin is None or origin.id == lacking.sender or self._unasked is None or self._is_over:
            return
        blocks = [each for each in lacking.blocks if self._parts.pop(each, None) is not None]
        self._owed[lacking.sender] -= sum(each.size for each in blocks)
        self._unasked.setdefault(origin, deque()).extendleft(reversed(blocks))
        self._ask()

    def _ask_worker(self, assembly: Assembly) -> None:
        """Blocks travel while the workers start, since none may turn out to have any."""
        workers = self._order.workers.all if self._order.workers else ()
        if (worker := next((each for each in workers if each.joining), None)) is None:
            return
        self._has_filled = True
        unasked = (block for queue in (self._unasked or {}).values() for block in queue)
        if lacking := tuple((x, assembly.places[x][0]) for x in unasked if x not in assembly.have):
            self._is_filling = True
            worker.owe_shares(1)
            self._port.workers.send(worker.local_rank, Fill(lacking), assembly.data)

    def _request(self, source: Machine, blocks: tuple[Block, ...]) -> None:
        assert self.assembly is not None
        if source != self._me:
            self._parts |= {block: {} for block in blocks}
            first = self._order.request
            request = BlockRequest(first.view, first.label, self._me, blocks)
            self._port.network.to_peer(source, request)
            return
        for block in blocks:
            data, offset = np.empty(block.size, np.uint8), self.assembly.places[block][0]
            read = partial(self._read, block, data)
            self._port.disk.get(*self._begin_read(), block, offset, data, read)

    def _read(self, block: Block, data: Bytes, is_sound: bool) -> None:
        if is_sound:  # The next view can use it, if this one is over.
            self._take(self._me.id, {block: [data]})
        if self._end_read(is_sound=is_sound):
            self._owed[self._me.id] -= block.size
            self._ask()

    def _take(self, sender: int, blocks: dict[Block, Sequence[Bytes]]) -> None:
        def checked(is_sound: bool) -> None:
            if not (is_sound or self._is_over):
                self._damaged(sender)

        assert self.assembly is not None
        self.assembly.take(blocks, checked)

    def _begin_read(self) -> tuple[int, int]:
        assert self._order.stored is not None
        self.read_at = self.read_at if self.reads else self._port.now()
        self.reads += 1
        return self._order.stored[:2]

    def _end_read(self, *, is_sound: bool) -> bool:
        """Returns whether the download goes on."""
        assert self._order.stored is not None
        self.reads, self.read_at = self.reads - 1, self._port.now()
        if not (is_sound or self._is_over):
            self.end()
            self._order.stored.failed()
        return not self._is_over
