"""Runs large reductions on the data threads, which send, receive, add and check in C.

The event loop only starts a reduction, hears that it is done, and cancels it. Cancelling waits for
nobody. The threads hold on to a reduction's memory until the last of them has let go of it, and
only then can the pool give it to another attempt.
"""

import os
import threading
import time
from asyncio import AbstractEventLoop
from collections.abc import Callable
from enum import IntEnum
from functools import partial
from typing import Protocol
from weakref import WeakKeyDictionary

import numpy as np

from samestep.agent import _data_path
from samestep.agent.heap import Heap
from samestep.agent.stripes import THREADS, Stripes
from samestep.agent.tables import Tables, make_tables
from samestep.core.entries import Machine
from samestep.core.reduce.tree import Spans
from samestep.protocol.member.plans import Parts, Plan
from samestep.system.cores import CORES, confine
from samestep.transport.arena import Arena
from samestep.transport.memory import Bytes, Pool

# How many threads add chunks. Sixteen are enough to use up the memory's bandwidth. On a large
# machine, each is confined to cores of its own.
_ADDERS = min(len(CORES), max(len(CORES) // 2, 8), 16)
_TEND_EVERY_S = 1.0
# The room for chunks that come before their reduction has begun here. They add up to about one
# worker's contributions, so a job that fits in memory does not fill it.
_EARLY_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 4


class News(IntEnum):
    """What the data threads can report to the event loop."""

    DONE = 0
    RELEASED = 1
    DAMAGED = 2
    LOST = 3
    SPENT = 4


class DataListener(Protocol):
    def unreachable(self, machine: Machine, reason: str) -> None: ...

    def damaged(self, attempt: tuple[int, int], sender: int) -> None: ...


class _Running:
    """One reduction in progress. It keeps alive all the memory that the threads use for it."""

    def __init__(
        self, engine: "_data_path.Engine", plan: Plan, done: Callable[[Bytes, int], None]
    ) -> None:
        self.done: Callable[[Bytes, int], None] | None = done
        self.heard_at = np.zeros(len(plan.machines))
        self.heard_at[plan.me] = time.monotonic()
        self.result: Bytes | None = None
        self.spent: Callable[[], None] | None = None
        self.inputs: list[Bytes] = []
        self.held: object = None
        self._engine = engine

    def cancel(self) -> None:
        self.done = self.spent = None
        _data_path.cancel(self._engine, self)


class ThreadedDataPath:
    def __init__(self, loop: AbstractEventLoop, secret: bytes, timeout_s: float) -> None:
        self.now = time.monotonic
        self._loop, self._pool, self.arena = loop, Pool(), Arena(loop)
        bell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        self._engine = _data_path.new_engine(bell, THREADS, _EARLY_BYTES)
        self.stripes = Stripes(loop, self._engine, secret, timeout_s, self._unreachable)
        self.delays, self.link_rate = self.stripes.delays, self.stripes.link_rate
        self._tables: WeakKeyDictionary[Plan, tuple[Spans, Tables]] = WeakKeyDictionary()
        self._adders = self._moves = self._dealing = 0
        self._has_sent, self._heap, self._tended_at = False, Heap(), 0.0
        self._publishes_in: tuple[int, int] | None = None  # The last attempt with new weights.
        loop.add_reader(bell, self._read_news)

    def connect(self, listener: DataListener) -> None:
        self._listener = listener

    def allocate(self, size: int) -> Bytes:
        return self._pool.allocate(size)

    def has_moved(self) -> bool:
        before, self._moves = self._moves, _data_path.moves(self._engine)
        return before != self._moves

    def move_to(self, dealing: int, step: int) -> None:
        self._pool.age()
        if dealing != self._dealing:  # A new worker's copy of the state may need the room.
            self._dealing = dealing
            self._loop.run_in_executor(None, self._pool.trim)
        _data_path.move_to(self._engine, dealing, step)
        if self._has_sent:  # The workers hear of the commit first.
            self._has_sent = False
            self._loop.call_soon(self.stripes.measure)
        if news := _data_path.news(self._engine):  # This frees what has just been cancelled.
            self._loop.call_soon(self._tell, news)

    def start(
        self,
        attempt: tuple[int, int],
        plan: Plan,
        own: Parts,
        done: Callable[[Bytes, int], None],
        spent: Callable[[], None] | None = None,
    ) -> _Running:
        running, size = _Running(self._engine, plan, done), plan.spec.result_bytes * plan.receives
        running.spent = spent
        if plan.spec.is_difference and attempt != self._publishes_in:
            self._publishes_in = attempt
            self.stripes.end_phase()  # Gradients go to one owner after another, and these to all.
        begin = partial(self._begin, running, attempt, plan, own)
        if plan.spec.piece is not None:
            if self.now() > self._tended_at + _TEND_EVERY_S:
                self._tended_at = self.now()
                self._loop.run_in_executor(None, self._heap.tend)
            self.arena.order([size], lambda taken: begin(taken[0]))
        elif self._pool.has(size):
            begin(self._pool.allocate(size))
        else:  # Taking gigabytes of new memory can last longer than a heartbeat.
            made = self._loop.run_in_executor(None, self._pool.allocate, size)
            made.add_done_callback(lambda _: begin(made.result()))
        return running

    def _begin(
        self, running: _Running, attempt: tuple[int, int], plan: Plan, own: Parts, result: Bytes
    ) -> None:
        if running.done is None:
            return
        spans, stripes = tuple(sorted(own)), self.stripes.count
        known = self._tables.get(plan)
        if known is None or known[0] != spans:
            known = self._tables[plan] = spans, make_tables(plan, spans, stripes)
        tables, inputs = known[1], [own[span] for span in spans]
        senders: list[_data_path.Sender | None] = [None] * (len(plan.machines) * stripes)
        me = plan.machines[plan.me].id
        for place, at in tables.links:
            senders[place * stripes + at] = self.stripes.sender(me, plan.machines[place], at)
        sizes = tables.sent_bytes.items()
        self.stripes.expect((plan.machines[place].id, size) for place, size in sizes)
        self._has_sent |= bool(sizes)
        running.result, running.inputs, running.held = result, inputs, (tables, senders)
        _data_path.start(
            self._engine,
            running,
            (*attempt, tables.key, plan.me),
            tables.settings,
            tables.rows,
            inputs,
            result,
            running.heard_at,
            senders,
            self.stripes.compresses,
            sum(bool(route.subtrees) for route in plan.routes) if running.spent else 0,
        )
        while self._adders < _ADDERS:
            threading.Thread(target=self._add, args=[self._adders], daemon=True).start()
            self._adders += 1

    def _add(self, index: int) -> None:
        confine(0, index, _ADDERS)
        _data_path.serve(self._engine)

    def _read_news(self) -> None:
        self._tell(_data_path.news(self._engine))

    def _tell(self, news: list[tuple[int, _Running, int, int, int]]) -> None:
        for kind, running, first, second, peer in news:
            if kind == News.LOST:
                self.stripes.lost(first, second)
            elif kind == News.DAMAGED:
                self._listener.damaged((first, second), peer)
            elif kind == News.SPENT:
                running.inputs = []
                if running.spent is not None:
                    running.spent()
            elif running.done is not None and running.result is not None:
                running.done(running.result, first)

    def _unreachable(self, machine: Machine, reason: str) -> None:
        self._listener.unreachable(machine, reason)
