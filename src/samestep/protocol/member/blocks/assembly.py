"""Memory that holds a list of blocks end to end, and fills as they come from anywhere.

Only bytes that match their block's hash are written to it. So a copy that ends late, or twice, does
no harm, and the memory can serve one view after another.
"""

from collections.abc import Callable, Sequence

from samestep.core.blocks import Block, block_of
from samestep.core.reduce.combine import Bytes
from samestep.protocol.ports import MemberPort, Value

PART_BYTES = 1 << 20  # The most in one message. Less is not worth waking a thread for, either.


def in_parts(data: Bytes) -> dict[int, Bytes]:
    """By offset."""
    return {at: data[at : at + PART_BYTES] for at in range(0, max(len(data), 1), PART_BYTES)}


class Assembly:
    def __init__(self, port: MemberPort, blocks: tuple[Block, ...]) -> None:
        self.blocks, self.size = blocks, 0
        self.places: dict[Block, list[int]] = {}  # Equal blocks, such as zeros, travel once.
        for block in blocks:
            self.places.setdefault(block, []).append(self.size)
            self.size += block.size
        self.have: set[Block] = set()
        self.data: Bytes | None = None
        self.tasks = 0  # How many threads work for it.
        self.changed: Callable[[], None] = lambda: None
        self._port = port

    @property
    def is_small(self) -> bool:
        return self.size <= PART_BYTES

    @property
    def is_whole(self) -> bool:
        return self.data is not None and len(self.have) == len(self.places)

    def bytes_of(self, block: Block) -> Bytes:
        assert self.data is not None
        return self.data[self.places[block][0] :][: block.size]

    def parts_of(self, block: Block) -> dict[int, Bytes]:
        assert block in self.have
        return in_parts(self.bytes_of(block))

    def open(self, into: Bytes | None, earlier: "Assembly | None") -> None:
        """Gets the memory, and copies the blocks that an `earlier` assembly shares with this."""
        old = {x: [earlier.bytes_of(x)] for x in self.places if earlier and x in earlier.have}

        def prepare() -> tuple[Bytes, list[Block]]:
            data = self._port.allocate(self.size) if into is None else into
            assert len(data) == self.size
            return data, [block for block, parts in old.items() if self._write(data, block, parts)]

        def prepared(result: tuple[Bytes, list[Block]]) -> None:
            self.data = result[0]
            self.have.update(result[1])

        self._work(prepare, prepared)

    def take(self, blocks: dict[Block, Sequence[Bytes]], then: Callable[[bool], None]) -> None:
        """Each block comes in parts. `then` hears whether all were sound."""
        data = self.data
        assert data is not None

        def write() -> list[Block]:
            return [block for block, parts in blocks.items() if self._write(data, block, parts)]

        def written(sound: list[Block]) -> None:
            self.have.update(sound)
            then(len(sound) == len(blocks))

        self._work(write, written)

    def _write(self, data: Bytes, block: Block, parts: Sequence[Bytes]) -> bool:
        if block_of(*parts) != block:
            return False
        for at in self.places[block]:
            for part in parts:
                data[at : at + len(part)] = part
                at += len(part)
        return True

    def _work(self, work: Callable[[], Value], then: Callable[[Value], None]) -> None:
        def done(value: Value) -> None:
            self.tasks -= 1
            then(value)
            self.changed()

        self.tasks += 1
        if self.is_small:
            self._port.soon(lambda: done(work()))
        else:
            self._port.compute(work, done)
