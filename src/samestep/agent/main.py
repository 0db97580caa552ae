"""The agent's process: it connects the `Member` to real workers, sockets, disks and threads."""

import asyncio
import ctypes
import errno
import logging
import os
import secrets
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from samestep.agent import drain
from samestep.agent.caller import Caller
from samestep.agent.data_path import ThreadedDataPath
from samestep.agent.disk import BackgroundDisk
from samestep.agent.farewell import GRACE_S
from samestep.agent.home import take_home
from samestep.agent.network import TcpNetwork
from samestep.agent.workers import WorkerProcesses
from samestep.core.entries import Machine, Policy
from samestep.core.errors import (
    DISMISSED,
    DRAINED,
    UNWELCOME,
    Cause,
    Exit,
    without_traceback,
)
from samestep.core.messages.agents import ExitOrder, Heartbeat, Process
from samestep.protocol.leader.checkpoints.copies import uncopied
from samestep.protocol.member.member import Member
from samestep.protocol.ports import Value
from samestep.storage.former_files import FormerFiles
from samestep.system import patience
from samestep.system.cores import CORES
from samestep.system.event_loop import SteadyClock, collect_between_steps, run
from samestep.system.hardware import hardware_id
from samestep.system.linux import too_many_files
from samestep.system.lock import lock_folder
from samestep.system.log_files import LogFiles
from samestep.system.memory_limit import memory_limit
from samestep.system.notice import Notice
from samestep.system.paths import Location
from samestep.system.polling import BusyPoll
from samestep.transport import memory
from samestep.transport.memory import Bytes
from samestep.transport.tcp import await_route

log = logging.getLogger(__name__)
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_HELPER_THREADS = 8  # The default pool creeps up to 32, a thread now and then.


def serve(
    *,
    coordinators: list[str],
    secret: bytes,
    folder: Path,
    logs: LogFiles,
    workers: int,
    policy: Policy,
    command: list[str],
    threads: int,
    caller: int | None,
    checkpoint_dir: Location | None,
    listen: str | None,
    zone: str,
    notice_s: float,
    host_number: int,
    crew: int,
    run_number: int,
    quiet_end: bool,
) -> int:
    """Runs until the leader sends an exit order, and returns that order's code.

    `crew` and `run_number` are from its launcher, and zero if it has none.
    """
    lock_folder(folder, f"{folder} is in use by another agent; give each one a folder of its own")
    if run_number:  # Its launcher has reached the coordinators before.
        await_route(coordinators)
    memory.raise_descriptor_limit()
    # Chunks come and go all the time. Keep their memory, rather than fault it in at every step.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):  # musl has none.
        mallopt(_M_TRIM_THRESHOLD, 1 << 30)
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)

    notice, former = Notice(), FormerFiles.of_agent(folder)

    async def main() -> int:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(_HELPER_THREADS, "helper"))
        data = ThreadedDataPath(loop, secret, policy.machine_timeout_s)
        agent: Agent = Agent(
            loop,
            data,
            TcpNetwork(loop, coordinators, secret, listen, policy, data.stripes),
            WorkerProcesses(
                loop,
                command,
                count=workers,
                threads=threads,
                logs=logs,
                notice=notice,
                former=former,
            )
            if caller is None
            else Caller(loop, caller, lambda order: agent.leave(order)),
            BackgroundDisk(
                loop, folder, checkpoint_dir, deadline_s=policy.deadline_s, is_pool=policy.pool
            ),
            notice,
            former,
        )
        await agent.disk.open()
        address = agent.network.address
        home = take_home(address.rpartition(":")[0], folder)
        cores = max(len(CORES) // threads, 1) if len(CORES) < workers * threads else 0
        facts = cores, memory_limit(), hardware_id()
        me = Machine(secrets.randbits(63), address, workers, home, zone, host_number, *facts)
        return await agent.serve(
            me, folder, policy, crew, run_number, notice_s=notice_s, quiet_end=quiet_end
        )

    try:
        return run(main())
    except MemoryError as error:
        log.error("too little memory: %s", error)
        return Exit.FAILED
    except OSError as error:
        if error.errno != errno.EMFILE:
            raise
        log.log(logging.INFO if quiet_end else logging.ERROR, "%s", too_many_files())
        return Exit.NO_FILES


class Agent:
    """The real `MemberPort`, through which the member reaches the outside world."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        data: ThreadedDataPath,
        network: TcpNetwork,
        workers: WorkerProcesses | Caller,
        disk: BackgroundDisk,
        notice: Notice,
        former: FormerFiles,
    ) -> None:
        self._former = former
        self.network, self.workers, self.disk = network, workers, disk
        self.now, self._notice, self._hurries = SteadyClock(), notice, False
        self.data, self._loop, self._busy_poll = data, loop, BusyPoll(loop)
        self._exit_order: asyncio.Future[ExitOrder] = loop.create_future()

    async def serve(
        self,
        me: Machine,
        folder: Path,
        policy: Policy,
        crew: int,
        run_number: int,
        *,
        notice_s: float,
        quiet_end: bool,
    ) -> int:
        self._folder = folder
        self._member = member = Member(self, me, policy, run_number)
        self.workers.connect(member)
        self.data.connect(member)
        self.network.connect(member, me, partial(self._completed, crew))
        self._loop.add_signal_handler(signal.SIGTERM, member.take_notice, notice_s)
        self._notice.give(me.id)  # From now on its launcher may pass SIGTERM on.
        drain.listen(folder, self._hear_drain)
        self._loop.add_signal_handler(signal.SIGINT, self.leave, ExitOrder(Exit.INTERRUPTED, ""))
        exit_order, led_at = ExitOrder(Exit.INTERRUPTED, ""), self.now()
        try:
            while not self._exit_order.done():
                await asyncio.wait(
                    [self._exit_order], timeout=min(member.context.policy.heartbeat_s / 2, 0.1)
                )
                now = self.now()
                if self.network.has_leader or run_number:  # A launcher has this limit itself.
                    led_at = now
                elif now - led_at > patience.CUT_OFF_S:
                    why = f"no leader has answered for {patience.CUT_OFF_S:g} s"
                    self.leave(ExitOrder(Exit.UNAVAILABLE, why))
                elif now - led_at > patience.OTHER_VERSION_S and (why := self.network.refusal):
                    self.leave(ExitOrder(Exit.USAGE, why))
                member.tick()
                self.workers.tend()
            exit_order = self._exit_order.result()
            if is_drained := exit_order.cause is Cause.DEPARTURE and member.heartbeats.is_drained:
                exit_order = replace(exit_order, code=Exit.FINISHED)
            failed = exit_order.code not in (Exit.FINISHED, Exit.STOPPED, Exit.INTERRUPTED)
            # With `quiet_end`, the launcher prints the reason that the ledger gives. The ledger
            # knows nothing of an agent that was turned away, so that agent prints its own.
            is_foreign = exit_order.code is Exit.USAGE and self.disk.job and not self.disk.admitted
            turned_away = is_foreign or exit_order == member.heartbeats.run.failure
            is_news = turned_away or exit_order.cause in (Cause.NO_OPEN_RUN, Cause.TURNED_AWAY)
            level = logging.ERROR if is_news or (failed and not quiet_end) else logging.INFO
            log.log(level, "%s", without_traceback(exit_order.reason))
        finally:
            self.network.close()
            self._loop.add_signal_handler(signal.SIGINT, self._hurry)
            await self.workers.close(exit_order)
            self.disk.in_background(partial(self._settle_former_files, exit_order))
            await self._close_disk(exit_order)
        if self.disk.copying and exit_order.code in (Exit.FINISHED, Exit.STOPPED):
            return Exit.FAILED
        if run_number and exit_order.cause is Cause.TURNED_AWAY:
            return UNWELCOME
        if run_number and is_drained:
            return DRAINED
        return DISMISSED if run_number and exit_order.cause is Cause.DISMISSAL else exit_order.code

    def _settle_former_files(self, exit_order: ExitOrder) -> None:
        """A job that has gone on without this machine may have written them anew."""
        goes_on = exit_order.cause in (Cause.TURNED_AWAY, Cause.DEPARTURE)
        goes_on |= exit_order.code in (Exit.FINISHED, Exit.UNAVAILABLE)
        if goes_on or self._member.heartbeats.enlisted:
            self._former.clear()
        else:
            for line in self._former.put_back():
                log.warning("%s", line)

    async def _close_disk(self, exit_order: ExitOrder) -> None:
        """A disk that hangs must not keep the agent. Cutting a write leaves only a draft."""
        disk, closed, moved, moved_at = self.disk, self.disk.close(), -1, 0.0
        limit_s = max(2 * self._member.context.policy.deadline_s, GRACE_S)
        self._hurries |= exit_order.code is Exit.INTERRUPTED
        while not (await asyncio.wait([closed], timeout=0.1))[0]:
            self._notice.give()
            if (total := disk.bytes_moved()) != moved:
                moved, moved_at = total, self.now()
            if self._hurries or self.now() - moved_at > limit_s + disk.upload_s:
                log.warning("the checkpoint folder does not answer, so this agent exits without it")
                return

    def _hear_drain(self, within_s: float) -> None:
        """Called on another thread."""
        self._notice.of_drain()
        self._loop.call_soon_threadsafe(self._member.heartbeats.drain, within_s)

    def _hurry(self) -> None:
        self._hurries = True
        self.workers.interrupt()

    def step_began(self) -> None:
        self._busy_poll.step_passed()
        collect_between_steps()

    def allocate(self, size: int) -> Bytes:
        self.data.arena.make_room(size)
        return memory.allocate(size)

    def soon(self, task: Callable[[], None]) -> None:
        self._loop.call_soon(task)

    def compute(self, work: Callable[[], Value], then: Callable[[Value], None]) -> None:
        self._busy_poll.rest()
        self._loop.run_in_executor(None, work).add_done_callback(lambda done: then(done.result()))

    def note_last_copies(self, steps: tuple[int, ...]) -> None:
        warning = uncopied(steps, self._member.context.me.home) if steps else ""
        self.disk.in_background(partial(drain.note_last_copies, self._folder, warning))

    def leave(self, exit_order: ExitOrder) -> None:
        if not self._exit_order.done():
            self._exit_order.set_result(exit_order)

    def _completed(self, crew: int, heartbeat: Heartbeat) -> Heartbeat:
        if self._member.heartbeats.is_drained:
            self._notice.of_drain()
        process = Process(
            crew=crew,
            pid=os.getpid(),
            worker_pids=self.workers.pids,
            disk_trouble=self.disk.trouble,
            disk_hangs=self.disk.hangs,
            save_still_s=self.disk.save_still_s,
        )
        return replace(heartbeat, process=process)
