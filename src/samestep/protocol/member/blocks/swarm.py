"""The one way in which a state, or any other large run of bytes, gets from machine to machine.

One machine *offers* bytes under a label, and others *want* that label. They pull it block by block,
check each block by its hash, and pass it on at once to whoever has asked them. A request waits
until it can be served, so nobody has to say what it has.

Offers, wants and requests end with the view. The blocks that have come do not: the next want of
that kind starts from them. A lost message ends the view, so there is no timer here.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, filterfalse, pairwise

from samestep.core.blocks import Block, block_of, cuts
from samestep.core.entries import Machine
from samestep.core.messages.blocks import (
    BlockList,
    BlockPart,
    BlockRequest,
    BlocksLacking,
    Label,
    ListRequest,
    OfBlocks,
)
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.blocks.assembly import Assembly, in_parts
from samestep.protocol.member.blocks.download import Download, Order, Stored
from samestep.protocol.member.blocks.loan import Loan
from samestep.protocol.member.blocks.routes import Route
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.ports import MemberPort


def blocks_in(data: Bytes, sizes: Sequence[int] = ()) -> tuple[Block, ...]:
    """With no `sizes`, the bytes are cut as one tensor would be."""
    ends = list(accumulate(sizes or map(len, cuts(0, [len(data)])), initial=0))
    assert ends[-1] == len(data)
    return tuple(block_of(data[start:stop]) for start, stop in pairwise(ends))


class _Entry:
    """All that concerns one label."""

    def __init__(self) -> None:
        self.is_provided = False  # Whether this machine has offered or wanted it.
        self.offered: Assembly | None = None
        self.loan: Loan | None = None
        self.download: Download | None = None
        self.unlisted: dict[Machine, None] = {}  # Those that wait for the list.
        self.takers: dict[Machine, list[Block]] = {}  # Those that need more, and what they await.
        self.moved_at = 0.0

    @property
    def assembly(self) -> Assembly | None:
        return self.download.assembly if self.download else self.offered

    @property
    def is_at_work(self) -> bool:
        if self.download is None:
            return self.is_provided and self.offered is None and self.loan is None
        return bool(self.download.reads or (self.assembly and self.assembly.tasks))


class Swarm:
    def __init__(self, port: MemberPort, me: Machine) -> None:
        self.on_change: Callable[[], None] = lambda: None  # `asked` has grown, or a want is met.
        self.on_damage: Callable[[int], None] = lambda _: None  # It gets the sender's id.
        self._port, self._me, self._view = port, me, 0
        self._entries: dict[Label, _Entry] = {}
        self._kept: dict[Label, Assembly] = {}  # What was last wanted, by its label at step 0.
        self._early: list[tuple[OfBlocks, Bytes]] = []

    def offer(self, label: Label, data: Bytes, sizes: Sequence[int] = ()) -> None:
        """`data` must not change until the label is dropped. `sizes` are those of its blocks."""

        def hashed(blocks: tuple[Block, ...]) -> None:
            entry.offered = assembly = Assembly(self._port, blocks)
            assembly.data, assembly.have = data, set(blocks)
            self._serve(label)

        if not (entry := self._entry(label)).is_provided:
            entry.is_provided = True
            self._port.compute(partial(blocks_in, data, sizes), hashed)

    def lend(self, label: Label, loan: Loan) -> None:
        """Like `offer`. Blocks are read on request, so the takers' windows bound the memory."""
        if not (entry := self._entry(label)).is_provided:
            entry.is_provided, entry.loan = True, loan
            self._serve(label)

    def want(
        self,
        label: Label,
        source: Machine | Route,
        then: Callable[[Bytes], None],
        into: Bytes | None = None,
        *,
        stored: Stored | None = None,
        workers: LocalWorkers | None = None,
    ) -> None:
        """`then` gets the bytes later, and they are then on offer. A repeated call does nothing."""

        def met(data: Bytes) -> None:
            then(data)
            self.on_change()

        if (entry := self._entry(label)).is_provided:
            return
        route = source if isinstance(source, Route) else Route((source,))
        order = Order(ListRequest(self._view, label, self._me), route, met, into, stored, workers)
        serve, entry.is_provided = partial(self._serve, label), True
        entry.download = Download(self._port, order, self._kept, serve, self.on_damage)
        entry.download.begin()

    def withdraw(self, label: Label) -> None:
        """Takes back a want or an offer. Peers that wait are served from the next."""
        if old := self._entries.get(label):
            self.drop(label)
            new = self._entry(label)
            new.unlisted, new.takers = old.unlisted, old.takers

    def drop(self, label: Label) -> None:
        if (entry := self._entries.pop(label, None)) and entry.download:
            entry.download.end()

    def drop_if(self, is_done: Callable[[Label], bool]) -> None:
        for label in list(filter(is_done, self._entries)):
            self.drop(label)

    def take(self, label: Label) -> None:
        """Drops the label, and keeps none of its blocks, so that their memory may be written to."""
        self.drop(label)
        self._kept.pop(Label(label.kind, 0, label.index), None)

    def forget(self) -> None:
        """Frees the blocks that were kept for a later want."""
        self._kept.clear()

    def begin_view(self, view: int) -> None:
        self.drop_if(lambda _: True)
        early, self._early, self._view = self._early, [], view
        for message, payload in early:
            self._take(message, payload)

    def receive(self, message: OfBlocks, payload: Bytes) -> None:
        self._take(message, payload)
        if (entry := self._entries.get(message.label)) and not entry.is_provided:
            self.on_change()

    def filled(self, blocks: Sequence[Block]) -> None:
        for download in self._downloads():
            download.filled(blocks)

    @property
    def asked(self) -> list[Label]:
        """The labels that peers wait for, and that this machine has neither offered nor wanted."""
        return [x for x, entry in self._entries.items() if not entry.is_provided]

    @property
    def is_at_work(self) -> bool:
        """Whether it waits for a thread or for the disk."""
        return any(each.is_at_work for each in self._entries.values())

    @property
    def reading_s(self) -> float:
        """For how long the disk has owed a block and given none."""
        return max((self._port.now() - x.read_at for x in self._downloads() if x.reads), default=0)

    def of_kind(self, kind: str) -> list[Label]:
        return [label for label in self._entries if label.kind == kind]

    def is_coming(self, label: Label) -> bool:
        """Whether this machine wants these bytes, and has yet to get them all."""
        entry = self._entries.get(label)
        return bool(entry and entry.download and not (entry.assembly and entry.assembly.is_whole))

    def is_in_demand(self, label: Label) -> bool:
        entry = self._entries.get(label)
        return entry is not None and bool(entry.takers or entry.unlisted)

    def quiet_s(self, label: Label) -> float:
        """For how long nothing has been asked for or has come under this label."""
        entry = self._entries[label]
        return 0.0 if entry.is_at_work else self._port.now() - entry.moved_at

    def _downloads(self) -> list[Download]:
        return [each.download for each in self._entries.values() if each.download]

    def _entry(self, label: Label) -> _Entry:
        entry = self._entries.setdefault(label, _Entry())
        entry.moved_at = self._port.now()
        return entry

    def _take(self, message: OfBlocks, payload: Bytes) -> None:
        if message.view > self._view:
            self._early.append((message, payload))
        if message.view != self._view:
            return
        label, entry = message.label, self._entries.get(message.label)
        match message:
            case ListRequest():
                self._entry(label).unlisted[message.sender] = None
            case BlockRequest() if message.blocks:
                self._entry(label).takers.setdefault(message.sender, []).extend(message.blocks)
            case BlockRequest() if entry:
                entry.takers.pop(message.sender, None)
            case BlockList() | BlockPart() | BlocksLacking() if entry and entry.download:
                entry.download.receive(message, payload)
        self._serve(label)

    def _serve(self, label: Label) -> None:
        entry, send = self._entries.get(label), self._port.network.to_peer
        if entry is not None and entry.loan is not None:
            self._serve_lent(label, entry, entry.loan)
        if entry is None or (assembly := entry.assembly) is None:
            return
        entry.moved_at, head = self._port.now(), (self._view, label, self._me.id)
        if assembly.is_whole or not assembly.is_small:
            unlisted, entry.unlisted = entry.unlisted, {}
            enclosed = assembly.data if assembly.is_small else None
            for machine in unlisted:
                send(machine, BlockList(*head, assembly.blocks), enclosed)
                if enclosed is None:
                    entry.takers.setdefault(machine, [])
        for machine, awaited in entry.takers.items():
            self._refuse(label, machine, awaited, assembly.places.__contains__)
            for block in filter(assembly.have.__contains__, awaited):
                for offset, part in assembly.parts_of(block).items():
                    send(machine, BlockPart(*head, block, offset), part)
            awaited[:] = [each for each in awaited if each not in assembly.have]

    def _serve_lent(self, label: Label, entry: _Entry, loan: Loan) -> None:
        def pass_on(machine: Machine, block: Block, data: Bytes) -> None:
            for offset, part in in_parts(data).items():
                send(machine, BlockPart(*head, block, offset), part)

        send, head = self._port.network.to_peer, (self._view, label, self._me.id)
        entry.moved_at, unlisted, entry.unlisted = self._port.now(), entry.unlisted, {}
        for machine in unlisted:
            send(machine, BlockList(*head, loan.blocks))
            entry.takers.setdefault(machine, [])
        for machine, awaited in entry.takers.items():
            self._refuse(label, machine, awaited, loan.has)
            for block in awaited:
                loan.read([block], partial(pass_on, machine, block))
            awaited.clear()

    def _refuse(
        self, label: Label, machine: Machine, awaited: list[Block], has: Callable[[Block], bool]
    ) -> None:
        """Takes the blocks that this machine will never have out of `awaited`, and says so."""
        if lacking := tuple(filterfalse(has, awaited)):
            awaited[:] = filter(has, awaited)
            message = BlocksLacking(self._view, label, self._me.id, lacking)
            self._port.network.to_peer(machine, message)
