"""Runs the program's `prepare` function for coming parts, in processes of the worker's own.

They are forked once, when the loop begins. A part is always prepared in one of them, from its own
seed, so its value does not depend on whether it was foreseen. The value comes back as a file in
shared memory. See journal/prepare.md.
"""

import errno
import os
import select
import signal
import socket
import struct
import threading
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property, partial
from io import FileIO
from itertools import islice
from typing import Any, NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError, UsageError
from samestep.core.order.order import Order
from samestep.core.order.steps import slots_at, whole_number
from samestep.data.feed import Feed
from samestep.state.tensors import imported_torch
from samestep.system.deadlock import Seclusion, endless_waits
from samestep.system.linux import die_with
from samestep.system.offsets import hang_up, read_offsets, unshare_offsets
from samestep.worker.prepare import value_file
from samestep.worker.prepare.revival import revive
from samestep.worker.seeding import prepare_seed, seed_generators

PREPARERS = 2
_PARTS_AHEAD = 2  # For each process, as in torch's DataLoader.
_MOST_BEGUN = 16  # For each process. Answers that nobody wants must not fill its socket.
_LOOK_EVERY_MS = 2000  # For a deadlock, while an answer is awaited.
_POLLING_S = 600.0  # Three workers in a row then take as long as any idle rank gets by default.
_HUNG_UP = errno.EPIPE, errno.EBADF
_REQUEST = struct.Struct("4q")


class Place(NamedTuple):
    step: int
    slot: int
    slots: int


class ComingPart:
    """What `prepare` is given. It reads like the `Part`, and also knows its step's number."""

    def __init__(self, feed: Feed, place: Place, held: int, job_seed: int) -> None:
        self.step, self.slot = place.step, place.slot
        self.seed = prepare_seed(job_seed, place.step, place.slot)
        self.ids = feed.ids(*place)
        self._feed, self._place, self._held = feed, place, held

    @cached_property
    def records(self) -> Sequence[Any]:
        return self._feed.records(*self._place, among=self._held)

    @cached_property
    def sources(self) -> NDArray[np.str_]:
        return self._feed.sources(*self._place)


Prepare = Callable[[ComingPart], Any]
_Serve = Callable[[Place, int], Any]  # It is also told how many slots its rank holds.


class Preparers:
    """Deals parts to the processes, and keeps the values of those that are to come.

    Several threads may ask for values.
    """

    def __init__(self, function: Prepare, count: int, order: Order, feed: Feed, limit: int) -> None:
        """`feed` must be unused, since each process goes on with a copy of it."""
        if not callable(function):
            raise UsageError(f"prepare must be a function of one part, not {function!r:.80}")
        self._function, self._count = function, whole_number("preparers", count, 1)
        self._order, self._feed, self._limit = order, feed, limit
        self._processes: deque[_Process] = deque()
        self._tasks: dict[Place, _Task] = {}
        self._lock = threading.Lock()  # Answers are matched to requests by their order alone.

    def start(self) -> None:
        self._processes.extend(_Process(self._prepare, self._count > 1) for _ in range(self._count))

    def close(self) -> None:
        self._tasks.clear()
        while self._processes:
            self._processes.pop().end()

    def value(self, place: Place, held: range) -> Any:
        """The part's value. `held` has the slots that this rank is likely to get in each step."""
        if place.slot >= self._order.size(place.step):
            return None  # It has no records.
        wanted = [place, *islice(self._after(place, held), _PARTS_AHEAD * self._count)]
        with self._lock:
            if not held:  # An audit's slot must not displace those that are on their way.
                wanted += (each for each in self._tasks if each.step > place.step)
            self._tasks = {
                each: self._tasks.get(each) or self._begin(each, held) for each in wanted
            }
            try:
                return self._tasks.pop(place).value()
            except DataError:  # It may have been met steps ago, and have gone away since.
                return self._begin(place, held).value()

    def _begin(self, place: Place, held: range) -> "_Task":
        self._processes.rotate()
        return self._processes[0].begin(place, len(held))

    def _after(self, place: Place, held: range) -> Iterator[Place]:
        """The parts that are likely to follow, as far as they have records."""
        slots = range(place.slot + 1, held.stop) if place.slot in held else range(0)
        step = place.step
        for _ in range(_PARTS_AHEAD * self._count + 1):
            if step >= self._limit or slots_at(self._order.slots, step) not in (0, place.slots):
                return
            for slot in range(slots.start, min(slots.stop, self._order.size(step))):
                yield Place(step, slot, place.slots)
            step, slots = self._feed.unskipped(step + 1).start, held

    def _prepare(self, place: Place, held: int) -> Any:
        part = ComingPart(self._feed, place, held, self._order.seed)
        seed_generators(part.seed)
        try:
            return self._function(part)
        except (OSError, EOFError) as error:
            if self._count > 1 and getattr(error, "errno", errno.EPIPE) in _HUNG_UP:
                error.add_note(
                    "If this connection or pipe was open before the loop, several processes cannot "
                    "share it. Open it in `prepare`, or pass preparers=1"
                )
            raise


class _Task:
    def __init__(self, process: "_Process") -> None:
        self.process = process
        self.answer: FileIO | None = None

    def value(self) -> Any:
        while self.answer is None:
            self.process.receive()
        with self.answer:
            return value_file.read(self.answer.fileno())


class _Process:
    """One forked process. It answers its requests in order."""

    def __init__(self, prepare: _Serve, has_rivals: bool) -> None:
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        for end in self._socket, theirs:
            end.setblocking(True)  # The program may have set a default time-out.
        self._begun: deque[_Task] = deque()
        self._left_behind = [
            x.name for x in threading.enumerate() if x.ident != threading.get_ident()
        ]
        offsets = read_offsets()

        def set_apart() -> None:
            unshare_offsets(offsets)
            if has_rivals:
                hang_up(theirs.fileno())
            revive()

        self._worker, self._pid = os.getpid(), os.fork()
        if not self._pid:
            _serve(theirs, self._worker, set_apart, prepare)
        theirs.close()

    def begin(self, place: Place, held: int) -> _Task:
        if len(self._begun) >= _MOST_BEGUN:
            self.receive()
        with suppress(ConnectionError):  # `receive` reports a death, when this part is wanted.
            self._socket.send(_REQUEST.pack(*place, held))
        self._begun.append(_Task(self))
        return self._begun[-1]

    def receive(self) -> None:
        self._await_answer()
        descriptors: list[int] = []
        with suppress(ConnectionError):
            _, descriptors, _, _ = socket.recv_fds(self._socket, 1, 1, socket.MSG_CMSG_CLOEXEC)
        if not descriptors:
            cause = f" ({signal.strsignal(number)})" if (number := self.end()) else ""
            raise ChildProcessError(f"a process that runs `prepare` has died{cause}")
        self._begun.popleft().answer = FileIO(descriptors[0])

    def _await_answer(self) -> None:
        answers, before, seclusion = select.poll(), None, Seclusion(self._pid)
        answers.register(self._socket, select.POLLIN)
        while not answers.poll(_LOOK_EVERY_MS):
            waits, secluded_s = endless_waits(self._pid), seclusion.measure_s()
            is_endless = waits and waits == before
            if (is_endless or secluded_s > _POLLING_S) and not answers.poll(0):
                names = ", ".join(self._left_behind[-8:]) or "none"  # Libraries start theirs first.
                polls = f"has only slept for {secluded_s:.0f} s, and seems to poll"
                raise ChildProcessError(  # The next worker's fork may find the lock free.
                    f"`prepare` {'would wait for ever' if is_endless else polls} "
                    "for a lock, a queue or a thread. The processes "
                    f"that run it lack the program's other threads ({names}), and keep any lock "
                    "that one of them held when the loop began. Make what it waits for in `prepare`"
                )
            before = waits

    def end(self) -> int:
        """Returns the signal that ended it, or 0. If it had died already, that cause stays."""
        pid, self._pid = self._pid, 0
        if not pid or os.getpid() != self._worker:  # A child of the program's may be exiting.
            return 0
        with self._socket, suppress(ProcessLookupError, ChildProcessError):
            os.kill(pid, signal.SIGKILL)
            return max(-os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), 0)
        return 0  # The program reaps its children itself.


def _serve(
    link: socket.socket, worker: int, set_apart: Callable[[], None], prepare: _Serve
) -> NoReturn:
    try:
        die_with(worker)
        set_apart()
        # A batch scheduler signals every process, and the worker may need one more step.
        for number in signal.SIGTERM, signal.SIGINT:
            signal.signal(number, lambda *_: None)  # A child would inherit SIG_IGN.
            signal.siginterrupt(number, False)
        if torch := imported_torch():
            torch.set_num_threads(1)  # OpenMP's threads do not survive a fork.
        while request := link.recv(_REQUEST.size):
            *place, held = _REQUEST.unpack(request)
            with value_file.written(partial(prepare, Place(*place), held)) as file:
                socket.send_fds(link, [b"."], [file.fileno()])
    except ConnectionError:
        pass  # The worker has gone.
    except BaseException:
        traceback.print_exc()  # The worker sees only that this process has died.
    finally:
        os._exit(0)
