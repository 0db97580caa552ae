"""Sending arrays between two processes on one machine. Large ones are lent, not copied.

The sender keeps a lent array alive, and so out of its pool, until the receiver has let go of every
view of it. Each region's descriptor is sent once, and stays mapped until the sender frees it.
"""

import errno
import weakref
from collections import deque
from functools import partial
from itertools import count
from typing import Generic, TypeVar

import msgspec
import numpy as np

from samestep.system.linux import too_many_files
from samestep.transport.memory import Bytes, Lease, Region, region_of

Message = TypeVar("Message")


class Envelope(msgspec.Struct, Generic[Message], array_like=True, omit_defaults=True, gc=False):
    message: Message
    # The array's bytes, or the ticket, region and size of an array that is lent.
    data: bytes | tuple[int, int, int] | None = None
    returned: tuple[int, ...] = ()  # The tickets of borrowed arrays that are given back.
    freed: tuple[int, ...] = ()  # The regions that the sender has freed.


class ArrayLender:
    """One end of the link.

    With `private`, what it receives is read-only, and no write reaches the sender.
    """

    def __init__(self, *, private: bool) -> None:
        self._private = private
        self._tickets = count()
        self._lent: dict[int, Bytes] = {}
        self._introduced: weakref.WeakKeyDictionary[Region, Lease] = weakref.WeakKeyDictionary()
        self._borrowed: dict[int, Region] = {}
        self._returned: deque[int] = deque()  # These three are filled from any thread.
        self._used: deque[Region] = deque()
        self._freed: deque[int] = deque()

    def wrap(self, message: Message, data: Bytes | None) -> tuple[Envelope[Message], Region | None]:
        """The envelope, and the region whose descriptor must go with it."""
        envelope = Envelope(message, None, _drain(self._returned), _drain(self._freed))
        if data is None:
            return envelope, None
        region = region_of(data)
        if region is None:
            envelope.data = data.tobytes()
            return envelope, None
        ticket, region_id, freed = next(self._tickets), region.id, self._freed
        self._lent[ticket] = data
        envelope.data = ticket, region_id, len(data)
        if region in self._introduced:
            return envelope, None
        self._introduced[region] = Lease(lambda: freed.append(region_id))
        return envelope, region

    def unwrap(self, envelope: Envelope[Message], descriptors: deque[int]) -> Bytes | None:
        for ticket in envelope.returned:
            del self._lent[ticket]
        for region_id in envelope.freed:
            del self._borrowed[region_id]
        if not isinstance(envelope.data, tuple):
            return None if envelope.data is None else np.frombuffer(envelope.data, np.uint8)
        ticket, region_id, size = envelope.data
        region = self._borrowed.get(region_id)
        if region is None:
            if not descriptors:
                raise OSError(errno.EMFILE, too_many_files())
            region = Region(descriptors.popleft(), private=self._private)
            self._borrowed[region_id] = region
        elif self._private:
            # Only now are the contents final. A page that was locked or pinned since `tidy` holds
            # a copy of the old ones.
            region.forget_writes()
        lease = Lease(partial(self._give_back, ticket, region))
        return region.lend(size, lease, writable=not self._private)

    def close(self) -> None:
        """The other end is gone, and so will give nothing back. Borrowed arrays stay usable."""
        self._lent.clear()
        self._borrowed.clear()

    def tidy(self) -> None:
        """Undoes writes to what was given back, which saves `unwrap` the time. Call when idle."""
        while self._used:
            self._used.popleft().forget_writes()

    def _give_back(self, ticket: int, region: Region) -> None:
        if self._private:
            self._used.append(region)
        self._returned.append(ticket)


def _drain(queue: deque[int]) -> tuple[int, ...]:
    return tuple([queue.popleft() for _ in range(len(queue))]) if queue else ()
