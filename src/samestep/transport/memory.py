"""Shared memory: anonymous files (memfd) that are passed over Unix sockets and mapped.

They have no name to leak and no `/dev/shm` limit, and they vanish with their last user. A fresh
one costs about ten times as much to fill as a used one, so they are pooled.
"""

import ctypes
import fcntl
import mmap
import os
import resource
import threading
import weakref
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from itertools import count

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.reduce.combine import Bytes as Bytes
from samestep.system import _forks
from samestep.system.linux import memfd_create
from samestep.system.memory_limit import memory_limit
from samestep.system.parallel import in_threads
from samestep.system.written_pages import Writes, can_tell_writes

MIN_SHARED_BYTES = 8 << 10
"""Anything smaller is cheaper to copy through a socket."""

_MAP_FIXED = 0x10
_MREMAP_MAYMOVE_FIXED_DONTUNMAP = 1 | 2 | 4
HUGE_PAGE_BYTES = 2 << 20  # One page table maps this much, and an aligned one moves whole.
_MIN_HELD_BYTES = HUGE_PAGE_BYTES
_MADV_REMOVE = 9
MADV_POPULATE_WRITE = 23  # From Linux 5.14.
_MADV_COLLAPSE = 25  # From Linux 6.1, even where shared memory has no huge pages by default.
_FAILED = ctypes.c_void_p(-1).value
_MIN_SIDE_BY_SIDE_BYTES, _STRETCH_BYTES, _MOST_THREADS = 16 << 20, 2 << 20, 8
_IDLE_STEPS = 16
_KEPT_STEPS = 2

_libc = ctypes.CDLL(None, use_errno=True)
_pointer, _size, _int = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_libc.mmap.argtypes = [_pointer, _size, _int, _int, _int, ctypes.c_long]
_libc.mremap.argtypes = [_pointer, _size, _size, _int, _pointer]
_libc.munmap.argtypes = [_pointer, _size]
_libc.madvise.argtypes = [_pointer, _size, _int]
_libc.mmap.restype = _libc.mremap.restype = _pointer
_ids = count(1)


def raise_descriptor_limit() -> None:
    """Each region and link holds a descriptor, and the usual soft limit is only 1024."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def map_privately(address: int, descriptor: int, span: range) -> None:
    """Replaces the pages at `address`, locked or not, by a private mapping of a file's bytes."""
    _mmap(address, len(span), mmap.MAP_PRIVATE | _MAP_FIXED, descriptor, span.start)


def _mmap(address: int | None, size: int, flags: int, descriptor: int, offset: int = 0) -> int:
    protection = mmap.PROT_READ | mmap.PROT_WRITE if descriptor >= 0 else 0
    mapped: int = _libc.mmap(address, size, protection, flags, descriptor, offset)
    if mapped == _FAILED:
        raise MemoryError(f"cannot map {size} bytes: {os.strerror(ctypes.get_errno())}")
    return mapped


class _Addresses:
    """A reserved run of addresses. It stays mapped while any array looks at it."""

    def __init__(self, size: int) -> None:
        slack = HUGE_PAGE_BYTES if size >= HUGE_PAGE_BYTES else 0
        first = _mmap(None, size + slack, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)
        self.start = first + (-first % slack if slack else 0)
        weakref.finalize(self, _libc.munmap, first, size + slack).atexit = False


class Lease:
    """Calls `on_end`, on any thread, once nothing refers to it."""

    def __init__(self, on_end: Callable[[], object]) -> None:
        self._on_end = on_end

    def __del__(self) -> None:
        self._on_end()


class _Window:
    """The base of one lent array, and so of every view of that array."""

    def __init__(
        self, region: "Region", size: int, lease: Lease | None, writable: bool, start: int | None
    ) -> None:
        assert (start or 0) + size <= region.size
        self.region, self.addresses, self.lease, self.start = region, region.addresses, lease, start
        data = (self.addresses.start + (start or 0), not writable)
        self.__array_interface__ = {"version": 3, "shape": (size,), "typestr": "|u1", "data": data}


class _Held:
    """The base of an array that keeps its values for good. See `held`."""

    def __init__(self, region: "Region", size: int) -> None:
        self.addresses = _Addresses(size)
        own = os.open(f"/proc/self/fd/{region.fileno()}", os.O_RDONLY)  # A dup has no own lock.
        try:
            fcntl.flock(own, fcntl.LOCK_SH)
            map_privately(self.addresses.start, own, range(size))
        finally:
            os.close(own)
        data = self.addresses.start, True
        self.__array_interface__ = {"version": 3, "shape": (size,), "typestr": "|u1", "data": data}


class Region:
    """One shared file and this process's mapping of it. Takes over the descriptor.

    The writes to a `private` mapping reach nobody else.
    """

    def __init__(self, descriptor: int, *, private: bool = False) -> None:
        self.id = next(_ids)
        self.size = os.fstat(descriptor).st_size
        self._descriptor = descriptor
        self._close = weakref.finalize(self, os.close, descriptor)
        self._close.atexit = False
        self.addresses = _Addresses(self.size)
        self._map(self.addresses, mmap.MAP_PRIVATE if private else mmap.MAP_SHARED)

    @classmethod
    def create(cls, size: int, *, huge: bool = False) -> "Region":
        region = cls.unreserved(size)
        # Otherwise a lack of memory would crash the first write.
        region.reserve(0, region.size, huge=huge)
        return region

    @classmethod
    def populated(cls, size: int) -> "Region":
        """Like `create`, on all the caller's cores. See journal/getting-state-back.md.

        A virtual machine may take seconds for each GiB, and one call of `fallocate` uses one core.
        """

        def populate(at: int) -> None:
            stretch = min(_STRETCH_BYTES, region.size - at)
            _libc.madvise(region.addresses.start + at, stretch, MADV_POPULATE_WRITE)

        region = cls.unreserved(size)
        if size >= _MIN_SIDE_BY_SIDE_BYTES:
            threads = min(len(os.sched_getaffinity(0)), _MOST_THREADS)
            in_threads(populate, range(0, region.size, _STRETCH_BYTES), threads)
        region.reserve(0, region.size, huge=False)
        return region

    @classmethod
    def unreserved(cls, size: int) -> "Region":
        """It has no pages yet, so several processes can `reserve` them side by side."""
        descriptor = memfd_create("samestep")
        os.ftruncate(descriptor, _whole_pages(size))
        return cls(descriptor)

    def reserve(self, start: int, stop: int, *, huge: bool) -> None:
        """Gets the memory for these bytes. With `huge`, in huge pages where Linux can give them.

        Those are quicker to write to and to look up. But a virtual machine may take several times
        as long to get them, so they suit memory that is used again and again.
        """
        first, last = start + -start % HUGE_PAGE_BYTES, stop - stop % HUGE_PAGE_BYTES
        try:
            if huge and first < last:
                # Linux makes no huge page of a range that is all empty, so put one page in each.
                for offset in range(first, last, HUGE_PAGE_BYTES):
                    os.posix_fallocate(self._descriptor, offset, mmap.PAGESIZE)
                _libc.madvise(self.addresses.start + first, last - first, _MADV_COLLAPSE)
            os.posix_fallocate(self._descriptor, start, stop - start)
        except OSError as error:
            size = stop - start
            raise MemoryError(f"cannot get {size} bytes of shared memory: {error}") from None

    def fileno(self) -> int:
        return self._descriptor

    def is_held(self) -> bool:
        """Whether any process has an array of it from `held`."""
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.flock(self._descriptor, fcntl.LOCK_UN)
        return False

    def close_file(self) -> None:
        """Frees the descriptor. The mapping stays, but cannot be sent, sealed or made afresh."""
        self._close()
        self._descriptor = -1

    def discard(self) -> None:
        """Frees its pages, whoever still maps them."""
        _libc.madvise(self.addresses.start, self.size, _MADV_REMOVE)

    def lend(
        self,
        size: int,
        lease: Lease | None = None,
        *,
        writable: bool = True,
        start: int | None = None,
    ) -> Bytes:
        """The first `size` bytes. The lease lasts as long as any view of them.

        With `start` they are an *extent*, which shares the region with others.
        """
        return np.asarray(_Window(self, size, lease, writable, start))

    def seal(self) -> None:
        """Cuts off every array lent so far: they stay usable, but their writes go nowhere.

        The shared mapping moves to new addresses with its page tables, which takes microseconds,
        and a private one takes its place.
        """
        old, new = self.addresses, _Addresses(self.size)
        flags = _MREMAP_MAYMOVE_FIXED_DONTUNMAP
        if _libc.mremap(old.start, self.size, self.size, flags, new.start) == _FAILED:
            self._map(new, mmap.MAP_SHARED)  # Linux before 5.13.
        self._map(old, mmap.MAP_PRIVATE)
        self.addresses = new

    def _map(self, addresses: _Addresses, flags: int) -> None:
        _mmap(addresses.start, self.size, flags | _MAP_FIXED, self._descriptor)


def check_mappings() -> None:
    """Raises `UsageError` unless a contribution comes through this kernel unharmed."""
    shared = Region.create(mmap.PAGESIZE)
    reader = Region(os.dup(shared.fileno()))
    seen = []
    for value in 1, 2:
        buffer = shared.lend(1)
        buffer[0] = value
        shared.seal()
        buffer[0] = 0
        seen.append(reader.lend(1)[0])
    if seen != [1, 2]:
        raise UsageError(
            "this kernel does not map shared memory as Linux does, so sums would be wrong; "
            "run the job outside this sandbox"
        )


@cache
def huge_pages_work() -> bool:
    """Some kernels before 6.11 report every huge page of a private mapping as written to."""
    if not can_tell_writes():
        return False
    shared = Region.create(HUGE_PAGE_BYTES, huge=True)
    private = Region(os.dup(shared.fileno()), private=True)
    private.lend(1).sum()  # Reading it maps it.
    return 1 not in Writes().pages(private.addresses.start, private.size)


def region_of(array: Bytes) -> Region | None:
    """The region that lent this very array, unless that is an extent."""
    window = array.base
    return window.region if isinstance(window, _Window) and window.start is None else None


def extent_of(array: Bytes) -> tuple[Region, int, Lease | None] | None:
    """Where this very array lies, if it is an extent, and what it holds that by."""
    if isinstance(window := array.base, _Window) and window.start is not None:
        return window.region, window.start, window.lease
    return None


def writable(extent: Bytes, size: int | None = None) -> Bytes:
    """An extent, or its first `size` bytes, which are an extent too."""
    found, size = extent_of(extent), len(extent) if size is None else size
    assert found is not None and size <= len(extent)
    return found[0].lend(size, found[2], start=found[1])


def held(array: Bytes) -> Bytes | None:
    """A borrowed array whose values are final, as a read-only one that no later step changes.

    It is a private mapping with a lock on the region, and no pool reuses a locked region. Linux
    keeps the lock while any process has the mapping, a forked child too, and needs no descriptor
    for that. None if a copy is quicker, or is the only way. See journal/held-results.md.
    """
    if len(array) < _MIN_HELD_BYTES or (region := region_of(array)) is None or not _can_hold():
        return None
    return np.asarray(_Held(region, len(array)))


@cache
def _can_hold() -> bool:
    """Whether a mapping keeps its file's lock on this kernel. No manual promises it."""
    with suppress(OSError):
        region = Region.create(mmap.PAGESIZE)
        mapping = _Held(region, region.size)
        was_held = region.is_held()
        del mapping
        return was_held and not region.is_held()
    return False


def sealed(array: Bytes) -> Bytes:
    """The contents of a lent array, which no write to that array or its views can reach."""
    window = array.base
    assert isinstance(window, _Window)
    window.region.seal()
    return window.region.lend(len(array), window.lease)


def allocate(size: int) -> Bytes:
    """Memory that can be sent to another process, for one use."""
    if size < MIN_SHARED_BYTES:
        return np.empty(size, np.uint8)
    return Region.populated(size).lend(size)


class Pool:
    """Keeps used regions for the next request of their size, until they have idled a while.

    A size that the step before did not ask for takes the place of regions that this step has not
    used, so sizes that change hoard nothing. Any thread may call it.
    """

    def __init__(self) -> None:
        # By size, each with the step in which it was last lent.
        self._free: dict[int, deque[tuple[int, Region]]] = {}
        self._step = 0
        self._sizes: set[int] = set()  # Those that this step has asked for,
        self._last_sizes: set[int] = set()  # and the last that asked for any.
        self._exposed: dict[Region, int] = {}  # Those that the program has, and since when.
        self._held: list[tuple[int, Region]] = []  # Free, but found to be `held` in this step.
        self._lock = threading.Lock()

    def has(self, size: int) -> bool:
        """Whether `allocate` needs no new memory."""
        if size < MIN_SHARED_BYTES:
            return True
        with self._lock:
            free = self._free.get(_whole_pages(size), deque())
            if found := self._take_unheld(free):
                free.append(found)
        return found is not None

    def allocate(self, size: int, *, exposed: bool = False) -> Bytes:
        """Memory that can be sent to another process. It comes back when no view of it is left.

        `exposed` memory goes to the program. If that keeps it, it soon gives up its descriptor.
        """
        if size < MIN_SHARED_BYTES:
            return np.empty(size, np.uint8)
        pages = _whole_pages(size)
        with self._lock:
            self._sizes.add(pages)
            if not self._free.get(pages) and pages not in self._last_sizes:
                self._make_room(pages)
            free = self._free.setdefault(pages, deque())
            used = self._take_unheld(free)
        region = used[1] if used else lasting_region(size)
        forks, step = _forks.count(), self._step
        if exposed:
            self._exposed[region] = step

        def give_back() -> None:
            is_ours = not exposed or self._exposed.pop(region, None) is not None
            # After a fork, a child may still be looking at it.
            if is_ours and _forks.count() == forks:
                free.append((step, region))

        return region.lend(size, Lease(give_back))

    def age(self) -> None:
        """Call once a step."""
        with self._lock:
            self._step += 1
            while self._held:
                last = self._held.pop()
                self._free.setdefault(last[1].size, deque()).append(last)
            self._last_sizes, self._sizes = self._sizes or self._last_sizes, set()
            for region, since in self._exposed.copy().items():
                if since < self._step - _KEPT_STEPS and self._exposed.pop(region, None) is not None:
                    region.close_file()
            if not self._step % _IDLE_STEPS:
                self._drop_idle(before=self._step - _IDLE_STEPS)

    def trim(self) -> None:
        """Drops the free regions, if they are a large part of the machine's memory."""
        with self._lock:
            if sum(size * len(free) for size, free in self._free.items()) > memory_limit() // 64:
                self._drop_idle(before=self._step + 1)

    def _take_unheld(self, free: deque[tuple[int, Region]]) -> tuple[int, Region] | None:
        """The last to have come back that nobody holds. The held ones wait for the next step."""
        while free:
            step, region = last = free.pop()
            if region.size < _MIN_HELD_BYTES or not region.is_held():
                return last
            if step >= self._step - _KEPT_STEPS:  # Otherwise the program means to keep it.
                self._held.append(last)
        return None

    def _make_room(self, size: int) -> None:
        """Drops what the last step did not use either, or else the region nearest in size."""
        if self._drop_idle(before=self._step - 1):
            return
        idle = [each for each, free in self._free.items() if free and free[0][0] < self._step]
        if idle:
            self._free[min(idle, key=lambda each: max(each / size, size / each))].popleft()

    def _drop_idle(self, *, before: int) -> bool:
        dropped = False
        for size, free in list(self._free.items()):
            while free and free[0][0] < before:
                free.popleft()
                dropped = True
            if not free and size not in self._sizes and size not in self._last_sizes:
                del self._free[size]
        return dropped


def lasting_region(size: int) -> Region:
    """One that will be used again and again."""
    return Region.create(size, huge=size >= HUGE_PAGE_BYTES and huge_pages_work())


def _whole_pages(size: int) -> int:
    return -(-size // mmap.PAGESIZE) * mmap.PAGESIZE
