"""Copies a checkpoint from another machine's disk, and serves such copies from this one's.

Its own file comes first, and then each block that this disk lacks, one at a time. The file is
written last. A copy belongs to no view and holds up no step. One that fails is reported to the
leader, and the next try keeps the blocks that were written.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from samestep.core.blocks import Block
from samestep.core.listing import Lacking
from samestep.core.messages.saving import Copy, CopyPart, CopyRequest, OfCopies
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.blocks import assembly
from samestep.protocol.member.context import Context
from samestep.protocol.member.heartbeats import Heartbeats


@dataclass
class _Question:
    request: CopyRequest
    view: int  # A new view closes the links, and so may lose the request or its answer.
    then: Callable[[list[Bytes]], None]
    parts: dict[int, Bytes] = field(default_factory=dict)


class Copying:
    def __init__(self, context: Context, heartbeats: Heartbeats) -> None:
        self._context, self._port, self._heartbeats = context, context.port, heartbeats
        self._order: Copy | None = None  # While it is being carried out.
        self._question: _Question | None = None
        self._latest, self._tickets = (0, 0), 0
        self._moved_at, self._lapses = 0.0, 0

    def obey(self, order: Copy) -> None:
        """An order may be repeated, or come after a later one."""
        if order.number > self._latest:
            self._order, self._latest = order, order.number
            self._ask(order, None, partial(self._file_came, order))

    def tick(self) -> None:
        order, question, context = self._order, self._question, self._context
        if order is None:
            return
        if question and question.view != context.directive.view:
            self._ask(order, question.request.block, question.then)
        elif self._port.now() - self._moved_at > context.policy.machine_timeout_s * 2**self._lapses:
            self._lapses += 1
            self._end(order, "nothing came" if question else "its disk has not answered")

    def receive(self, message: OfCopies, payload: Bytes) -> None:
        if isinstance(message, CopyRequest):
            self._port.disk.stored(message.file, message.block, partial(self._answer, message))
        elif self._order and (asked := self._question) and asked.request.ticket == message.ticket:
            asked.parts[message.offset], self._moved_at = payload, self._port.now()
            if message.size is None:
                self._end(self._order, "it could not be read there")
            elif sum(map(len, asked.parts.values())) >= message.size:
                self._question = None
                asked.then([asked.parts[at] for at in sorted(asked.parts)])

    def _answer(self, request: CopyRequest, data: Bytes | None) -> None:
        send = partial(self._port.network.to_peer, request.sender)
        if data is None:
            send(CopyPart(request.ticket, 0, None))
            return
        for at in range(0, max(len(data), 1), assembly.PART_BYTES):
            send(CopyPart(request.ticket, at, len(data)), data[at : at + assembly.PART_BYTES])

    def _ask(self, order: Copy, block: Block | None, then: Callable[[list[Bytes]], None]) -> None:
        self._tickets, self._moved_at = self._tickets + 1, self._port.now()
        request = CopyRequest(self._tickets, self._context.me, order.file, block)
        self._question = _Question(request, self._context.directive.view, then)
        self._port.network.to_peer(order.source, request)

    def _file_came(self, order: Copy, file: list[Bytes]) -> None:
        self._port.disk.lacking(order, file, partial(self._go_on, order, file))

    def _go_on(self, order: Copy, file: list[Bytes], blocks: Sequence[Lacking], error: str) -> None:
        disk = self._port.disk
        if error or order is not self._order:
            self._end(order, error)
        elif blocks:
            written = partial(self._go_on, order, file, blocks[1:])
            self._ask(order, blocks[0].block, lambda x: disk.add(order, blocks[0], x, written))
        else:
            self._moved_at = self._port.now()
            disk.add(order, None, file, partial(self._end, order))

    def _end(self, order: Copy, error: str) -> None:
        if order is self._order:
            self._order = self._question = None
            self._lapses *= bool(error)
            self._heartbeats.uncopied = (order, error) if error else None
            self._heartbeats.send()
