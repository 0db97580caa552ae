"""Sending arrays between two processes on one machine. Large ones are lent, not copied.

The sender keeps a lent array alive, and so out of its pool, until the receiver has let go of every
view of it. Each region's descriptor is sent once, and stays mapped until the sender frees it.
A borrowed extent of the agent's arena can be sent back, and is then named by its ticket.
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
from samestep.transport import memory
from samestep.transport.memory import Bytes, Lease, Region, extent_of, region_of

Message = TypeVar("Message")
_SENT_BACK = -1  # In place of a region.


class Envelope(msgspec.Struct, Generic[Message], array_like=True, omit_defaults=True, gc=False):
    message: Message
    # The array's bytes, or the ticket, region and size of an array that is lent.
    data: bytes | tuple[int, int, int] | None = None
    returned: tuple[int, ...] = ()  # The tickets of borrowed arrays that are given back.
    freed: tuple[int, ...] = ()  # The regions that the sender has freed.
    start: int | None = None  # Where a lent array lies in its region, if it is an extent.


class _Loan(Lease):
    def __init__(self, ticket: int, returned: deque[int]) -> None:
        super().__init__(partial(returned.append, ticket))
        self.ticket, self.returned = ticket, returned


class ArrayLender:
    """One end of the link.

    What it receives is the sender's own memory, and is read-only unless it is to be `writable`.
    """

    def __init__(self, *, writable: bool) -> None:
        self._writable = writable
        self._tickets = count()
        self._lent: dict[int, Bytes] = {}
        self._introduced: weakref.WeakKeyDictionary[Region, Lease] = weakref.WeakKeyDictionary()
        self._borrowed: dict[int, Region] = {}
        self._returned: deque[int] = deque()  # These two are filled from any thread.
        self._freed: deque[int] = deque()

    def wrap(self, message: Message, data: Bytes | None) -> tuple[Envelope[Message], Region | None]:
        """The envelope, and the region whose descriptor must go with it."""
        envelope = Envelope(message, None, _drain(self._returned), _drain(self._freed))
        if data is None:
            return envelope, None
        region, envelope.start, lease = extent_of(data) or (region_of(data), None, None)
        if isinstance(lease, _Loan):
            assert lease.returned is self._returned
            envelope.data = lease.ticket, _SENT_BACK, len(data)
            return envelope, None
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
        if region_id == _SENT_BACK:
            return memory.writable(self._lent[ticket], size)
        if (region := self._borrowed.get(region_id)) is None:
            if not descriptors:
                raise OSError(errno.EMFILE, too_many_files())
            region = self._borrowed[region_id] = Region(descriptors.popleft())
        lease = _Loan(ticket, self._returned)
        return region.lend(size, lease, writable=self._writable, start=envelope.start)

    def close(self) -> None:
        """The other end is gone, and cannot write or give back. Borrowed arrays stay usable."""
        self._lent.clear()
        self._borrowed.clear()


def _drain(queue: deque[int]) -> tuple[int, ...]:
    return tuple([queue.popleft() for _ in range(len(queue))]) if queue else ()
