"""The room in the agent's arena that one run has for its sharded gradients.

It asks a few pieces ahead, so that it waits for the agent only if the machine is short of room.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from itertools import count
from weakref import WeakValueDictionary

import numpy as np

from samestep.transport.memory import MIN_SHARED_BYTES, Bytes, writable


class Grants:
    """`ask(sizes)` orders arrays. `wait()` takes one message, and has any room `received`."""

    def __init__(self, ask: Callable[[tuple[int, ...]], None], wait: Callable[[], None]) -> None:
        self.taken: list[int] = []  # The sizes since the last `expect`.
        self._ask, self._wait = ask, wait
        self._stock: defaultdict[int, list[Bytes]] = defaultdict(list)
        self._ahead = Counter[int]()  # By size, how many have been asked for and not yet taken.
        self._unasked, self._most_ahead = deque[int](), 0
        self._in_use, self._numbers = WeakValueDictionary[int, Bytes](), count()

    @property
    def held(self) -> int:
        """The bytes that it has, or has asked for."""
        return self._bytes_ahead + sum(map(len, self._in_use.values()))

    def expect(self, sizes: Iterable[int], ahead: int) -> None:
        """These are likely to be taken next, in this order. It asks for `ahead` bytes at most."""
        self._ahead -= Counter({size: len(arrays) for size, arrays in self._stock.items()})
        self._stock.clear()
        self.taken, self._unasked, self._most_ahead = [], deque(sizes), ahead
        self._order()

    def received(self, array: Bytes) -> None:
        self._stock[len(array)].append(writable(array))

    def allocate(self, size: int) -> Bytes:
        if size < MIN_SHARED_BYTES:
            return np.empty(size, np.uint8)
        if not self._ahead[size]:
            if size in self._unasked:
                self._unasked.remove(size)
            self._order(size)
        while not self._stock[size]:
            self._wait()
        array = self._in_use[next(self._numbers)] = self._stock[size].pop()
        self._ahead -= Counter([size])
        self.taken.append(size)
        if 2 * self._bytes_ahead <= self._most_ahead:
            self._order()
        return array

    @property
    def _bytes_ahead(self) -> int:
        return sum(self._ahead.elements())

    def _order(self, *needed: int) -> None:
        sizes, room = list(needed), self._most_ahead - self._bytes_ahead
        while self._unasked and self._unasked[0] <= room:
            sizes.append(self._unasked.popleft())
            room -= sizes[-1]
        if sizes:
            self._ahead.update(sizes)
            self._ask(tuple(sizes))
