"""The coordinator's process: a copy of the ledger, and the job's leader whenever it is elected."""

import asyncio
import logging
import os
import signal
import time
from collections.abc import Coroutine, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from samestep.coordinator.archivist import Archivist
from samestep.coordinator.replica import Replica
from samestep.coordinator.watchers import Watchers
from samestep.core import entries
from samestep.core.entries import Checkpoint, Entry, Evaluation, Halt, Resize, View
from samestep.core.messages.agents import (
    Accepted,
    FromLeader,
    Heartbeat,
    HeartbeatReply,
    ResizeRequest,
    StopRequest,
    ToLeader,
    Vote,
)
from samestep.core.messages.evaluation import Ask
from samestep.core.messages.status import (
    CoordinatorStatus,
    Page,
    PageRequest,
    Presence,
    StatusRequest,
)
from samestep.protocol.consensus import Message
from samestep.protocol.consensus.log import fill_block
from samestep.protocol.history import History
from samestep.protocol.leader.evaluations import EvaluationScheduler
from samestep.protocol.leader.leader import Leader
from samestep.protocol.leader.takeover import Takeover
from samestep.system.event_loop import SteadyClock, run
from samestep.system.paths import Location
from samestep.transport.frames import encode_compactly
from samestep.transport.link import Link
from samestep.transport.memory import raise_descriptor_limit
from samestep.transport.tcp import Endpoint

log = logging.getLogger(__name__)
_TICK_S = 0.05
_LINGER_S = 30.0
# How long to wait for agents to leave after a halt. A live agent has left by then, while a dead
# machine's link stays open for longer.
_EXIT_ORDER_S = 5.0
_PAGE_ENTRIES = 512  # Few enough that commits and heartbeats pass between two pages.
_READ_ENTRIES = 32
_Inbound = Message | ToLeader | StatusRequest | PageRequest | StopRequest | ResizeRequest


def serve(
    *,
    listen: str,
    coordinators: list[str],
    folder: Path,
    secret: bytes,
    checkpoint_dir: Location | None,
) -> None:
    """Runs until SIGINT, or after SIGTERM until the last agent has left."""

    async def main() -> None:
        loop = asyncio.get_running_loop()
        coordinator = Coordinator(loop, listen, coordinators, folder, secret, checkpoint_dir)
        leave_at = float("inf")

        def leave(within_s: float) -> None:
            nonlocal leave_at
            leave_at = min(leave_at, loop.time() + within_s)

        loop.add_signal_handler(signal.SIGINT, leave, 0.0)
        loop.add_signal_handler(signal.SIGTERM, leave, _LINGER_S)
        try:
            while loop.time() < leave_at and (leave_at == float("inf") or coordinator.needed):
                await asyncio.sleep(coordinator.rest_s)
                coordinator.tick()
        finally:
            coordinator.close()

    raise_descriptor_limit()
    run(main())


class Coordinator:
    """Joins the ledger's replica to the job's leader.

    It passes on the entries that the replica learns, and gives the leader its network and clocks.
    """

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        address: str,
        coordinators: list[str],
        folder: Path,
        secret: bytes,
        checkpoint_dir: Location | None = None,
    ) -> None:
        self.agents: dict[int, Link] = {}
        self.now = SteadyClock()
        self.date = time.time
        self._address, self._folder = address, folder
        self._history = History()
        self._leader: Leader | None = None
        self._takeover = Takeover(self._history, sorted(coordinators).index(address))
        self._evaluations = EvaluationScheduler(self, self._history)
        self._callers: dict[Link, int | str] = {}  # An agent's id, or a coordinator's address.
        self._resizers: list[Link] = []
        self._watchers = Watchers(loop, address, lambda: self._leader)
        self._last_sent: tuple[FromLeader | None, bytes] = None, b""
        self.replica = Replica(
            loop, me=address, coordinators=coordinators, folder=folder, secret=secret, listener=self
        )
        self._learned = 0
        self._halted_at = 0.0
        self._archivist = checkpoint_dir and Archivist(
            checkpoint_dir, self.replica.read_range, job=lambda: self._history.job
        )
        self._archive_tasks: set[asyncio.Task[None]] = (
            set()
        )  # They are cancelled when the lead is lost.
        self._server = Endpoint(loop, secret, _Inbound, self._receive, self._closed).listen(address)

    @property
    def needed(self) -> bool:
        """Whether an agent is connected that is still at work, or may have yet to hear the end."""
        if self.agents.keys() - self._history.exit_orders.keys():
            return True
        return bool(self.agents) and self.now() - self._halted_at < _EXIT_ORDER_S

    @property
    def rest_s(self) -> float:
        """The seconds until the next tick, which comes early if a machine is about to time out."""
        if self._leader is None:
            return _TICK_S
        return min(max(self._leader.term.roster.next_expiry - self.now(), 0.0) + 0.001, _TICK_S)

    def tick(self) -> None:
        self.now()
        if self._leader is not None:
            self._leader.tick()

    def close(self) -> None:
        self.follow()
        self.replica.close()

    # The replica's listener.

    def learned(self, index: int, payload: bytes) -> None:
        entry = entries.decode(payload)
        self._history.apply(index, entry)
        self._learned = index + 1
        if isinstance(entry, Halt):
            self._halted_at = self.now()
        self._evaluations.learned(index, entry)
        if self._archivist:
            self._archivist.add(payload)
        if self._leader is None:
            return
        if self._archivist and isinstance(entry, Halt):
            # Machines may be shut down as soon as they hear of the halt. So the leader is set
            # aside, and tells them nothing, until the halt is in the shared folder.
            leader, self._leader = self._leader, None
            self._begin(self._share_halt(self._archivist, leader, entry))
            return
        if self._archivist and isinstance(entry, Checkpoint) and len(self._archive_tasks) < 2:
            self._begin(self._archivist.save())
        self._leader.learned(entry)
        if isinstance(entry, View):
            log.info("view %d from step %d: %s", entry.number, entry.start, entry.reason)
        while isinstance(entry, Resize) and self._resizers:
            self._resizers.pop().send(Accepted())

    def lead(self, term: int) -> None:
        log.info("leading term %d", term)
        if self._archivist:
            self._begin(self._catch_up(self._archivist, term))
        else:
            self._become_leader(term)

    def follow(self) -> None:
        self._leader = None
        self._resizers.clear()
        self._evaluations.start_over()
        for task in self._archive_tasks:
            task.cancel()

    def _become_leader(self, term: int) -> None:
        self._leader = Leader(self, self._history, term)
        for agent in self.agents:
            self.send(agent, HeartbeatReply(self._leader.term.directive))

    # The ledger's copy in the shared folder.

    async def _catch_up(self, archivist: Archivist, term: int) -> None:
        missing = await archivist.missing()
        for at in range(0, len(missing), _PAGE_ENTRIES):
            page = missing[at : at + _PAGE_ENTRIES]
            goal = self._learned + len(page)
            self.replica.append(page)
            while self._learned < goal:
                await asyncio.sleep(0.001)
        # A fork always starts from the shared folder, which is its own, so it needs no warning.
        if missing and archivist.checkpoint_dir not in (self._folder, *self._folder.parents):
            log.warning("taking up the shared folder's history, at step %d", self._history.cursor)
        if self._history.halt and not missing:
            await archivist.save()  # The last leader may have died before it saved the halt.
        self._become_leader(term)

    async def _share_halt(self, archivist: Archivist, leader: Leader, halt: Halt) -> None:
        await archivist.save()
        self._leader = leader
        leader.learned(halt)

    def _begin(self, work: Coroutine[Any, Any, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            self._archive_tasks.discard(task)
            if not task.cancelled():
                task.result()  # An error ends the process.

        task = asyncio.create_task(work)
        self._archive_tasks.add(task)
        task.add_done_callback(ended)

    # The leader's port, and the evaluation scheduler's.

    def send(self, agent: int, message: FromLeader) -> None:
        self.replica.stay_heard()
        if link := self.agents.get(agent):
            # A view lists every machine and goes to every machine, so it is encoded only once.
            if message != self._last_sent[0]:
                self._last_sent = message, encode_compactly(message)
            link.send_frame(self._last_sent[1])
            link.flush()

    def append(self, entry: Entry) -> None:
        self.replica.append([entries.encode(entry)])

    def record(self, entry: Evaluation) -> None:
        if self._leader is not None:
            self._leader.record(entry)

    def warn(self, text: str) -> None:
        log.warning("%s", text)

    def read(self, index: int) -> Entry:
        return entries.decode(self.replica.read(index))

    def entries_everywhere(self) -> int:
        return self._archivist.saved if self._archivist else self._learned

    # The network.

    def _receive(self, link: Link, message: Any, _payload: object) -> None:
        self.replica.stay_heard()
        leader = self._leader
        match message:
            case Vote():
                if leader is not None:
                    leader.vote(message)
            case Heartbeat():
                self.agents[message.machine.id], self._callers[link] = link, message.machine.id
                if leader is not None:
                    leader.heartbeat(message)
                elif self._takeover.hear(message, self.now()):
                    self.replica.challenge()
            case Ask():
                if leader is not None:
                    self._evaluations.ask(message, self.now(), leader.term.roster.policy.deadline_s)
            case StatusRequest():
                waiting_for = self.replica.waiting_for or ""
                own = CoordinatorStatus(
                    self._address, os.getpid(), str(self._folder), waiting_for=waiting_for
                )
                link.send(Presence(message.serial, own))
                self.replica.confirm(partial(self._watchers.add, link, message))
            case PageRequest(start):
                link.send(Page(start, fill_block(self._payloads_from(start)), self._learned))
            case StopRequest():
                if leader is not None:
                    leader.request_stop()
                    link.send(Accepted())
            case ResizeRequest():
                if leader is not None and leader.term.roster.heartbeats:
                    self._resizers.append(link)
                    leader.request_resize(message.machines)
            case _:
                self._callers[link] = message.sender
                self.replica.receive(message)

    def _payloads_from(self, start: int) -> Iterator[bytes]:
        """Reads a few at a time, because evaluations can be large enough to fill a page early."""
        for at in range(start, min(start + _PAGE_ENTRIES, self._learned), _READ_ENTRIES):
            yield from (payload for _, payload in self.replica.read_range(at, at + _READ_ENTRIES))

    def _closed(self, link: Link, _reason: str) -> None:
        caller = self._callers.pop(link, None)
        if isinstance(caller, str):
            self.replica.peer_closed(caller)
        elif caller is not None and self.agents.get(caller) is link:
            del self.agents[caller]
            self._takeover.forget(caller)
