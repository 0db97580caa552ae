"""Keeps a job's coordinators and agents running on this machine until the job ends.

A halt in the ledger ends a job, not an agent's exit, which may be a crash or a dismissal. A halt
that an earlier run left is told apart by asking for it before any agent starts.
"""

import asyncio
import logging
import os
import signal
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Collection
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, NoReturn

from samestep.client import Client, NoLeader
from samestep.core.errors import Exit, without_traceback
from samestep.core.messages.agents import StopRequest
from samestep.core.messages.status import Status
from samestep.launcher.commands import Commands
from samestep.launcher.processes import Processes
from samestep.launcher.progress import Progress
from samestep.launcher.run_folder import RunFolder
from samestep.transport.access import read_secret

log = logging.getLogger(__name__)

_PATIENCE_S = 2.0  # An election takes less, so a longer wait for a leader is worth showing.
_SETTLED_S = 30.0  # A process that lived this long was able to start.
_MOST_CRASHES = 5
_MOST_KILLS = 25  # SIGKILL mostly comes from outside, but it may be the kernel, short of memory.
_EXIT_S = 35.0  # Workers finish their programs, and a coordinator waits for others' agents.


class RunResult(NamedTuple):
    code: Exit
    reason: str
    status: Status | None = None  # If the ledger ended the job.

    def report(self) -> None:
        if self.reason != "finished":
            print(f"samestep: {without_traceback(self.reason)}", file=sys.stderr)
        if self.status is not None and self.code in (Exit.FINISHED, Exit.STOPPED):
            steps = self.status.committed_steps
            print(f"{self.code.name.lower()} after {steps:,} steps, digest {self.status.digest}")

    def exit(self) -> NoReturn:
        self.report()
        raise SystemExit(self.code)


@dataclass(eq=False)
class Service:
    """A coordinator or an agent, through all its restarts."""

    role: str
    number: int
    pid: int | None = None
    started: float = 0.0
    agent_id: str | None = None
    crashes: int = 0  # In a row, each soon after starting. They slow the restarts down.
    vain_starts: int = 0  # Since the job last moved. Too many end it.
    unexplained: int | None = None  # An exit code that the ledger has yet to explain.

    def __str__(self) -> str:
        return f"{self.role}-{self.number}"

    def signal(self, number: int) -> None:
        if self.pid is not None:
            os.kill(self.pid, number)


class Supervisor(ABC):
    def __init__(self, plan: Commands, *, fresh: bool) -> None:
        """`fresh` promises that the ledger is empty, which saves waiting for the first leader."""
        self.plan, self._fresh = plan, fresh
        self.agents: dict[int, Service] = {}
        self.stopping = False
        self._secret = read_secret(plan.secret_file)
        self._coordinators = [Service("coordinator", place) for place in plan.coordinators]
        self._led = False
        self._committed = 0

    def supervise(self) -> RunResult:
        """Returns when the job is over for this machine, and every process of it is gone."""
        try:
            return asyncio.run(self._supervise())
        except KeyboardInterrupt:
            return RunResult(Exit.INTERRUPTED, "interrupted; the same command resumes the job")

    @abstractmethod
    def staff(self, machines: int) -> None:
        """Calls `start_agent` as needed, given how many machines the job wants."""

    @abstractmethod
    async def pause(self) -> None:
        """Returns when it is time to ask the leader again."""

    @abstractmethod
    def leaderless(self) -> None:
        """Called every few seconds while no leader answers."""

    @abstractmethod
    def open_progress(self) -> Progress: ...

    def start_agent(self, number: int) -> None:
        self.agents[number] = Service("agent", number)
        self._start(self.agents[number])

    def finish(self, end: RunResult) -> None:
        if not self._end.done():
            self._end.set_result(end)

    async def wind_down(self, end: RunResult) -> None:
        halt = end.status.last_halt if end.status else None
        for agent in self.agents.values():
            # One that the halt does not name would be taken for a request to resume.
            if halt is None or agent.agent_id not in halt.agents:
                agent.signal(signal.SIGKILL)
        await _gone(self.agents.values())
        for service in self._coordinators:
            service.signal(signal.SIGTERM)
        await _gone(self._coordinators)

    async def _supervise(self) -> RunResult:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._stop)
        self._end: asyncio.Future[RunResult] = loop.create_future()
        with (
            closing(self.open_progress()) as self._progress,
            closing(Processes(*self._progress.streams, self.plan.locks)) as self._processes,
        ):
            for service in self._coordinators:
                self._start(service)
            with closing(Client(self.plan.addresses, self._secret)) as self.client:
                follower = asyncio.create_task(self._follow())
                self._end.add_done_callback(lambda _: follower.cancel())
                await asyncio.wait([follower])
                if not follower.cancelled():
                    follower.result()
            await self.wind_down(self._end.result())
        return self._end.result()

    async def _follow(self) -> None:
        earlier = None if self._fresh else (await self._status()).last_halt
        if self.plan.coordinators and (shared := self.plan.options.checkpoint_dir):
            RunFolder(self.plan.folder).remember_shared(shared)
        self.staff(self.plan.machines)
        while True:
            exited = [agent for agent in self.agents.values() if agent.unexplained is not None]
            status = await self._status()
            self._note(status)
            if (halt := status.last_halt) is not None and halt != earlier:
                return self.finish(RunResult(halt.code, halt.reason, status))
            for agent in exited:
                code, agent.unexplained = agent.unexplained, None
                if code:
                    self._restart(agent, code)
                else:
                    del self.agents[agent.number]  # A resize dismissed it.
            if self.stopping:
                self.client.send(StopRequest())
            else:
                self.staff(status.wanted_machines)
            self._progress.show(status)
            await self.pause()

    async def _status(self) -> Status:
        while True:
            try:
                return await self.client.status(_PATIENCE_S, full=False)
            except NoLeader as error:
                self._progress.wait(str(error))
                self.leaderless()

    def _note(self, status: Status) -> None:
        # Pids repeat across machines, but the name of an agent's folder does not.
        ids = {(agent.pid, agent.home.rpartition("/")[2]): agent.id for agent in status.agents}
        for agent in self.agents.values():
            agent.agent_id = ids.get((agent.pid or 0, str(agent)), agent.agent_id)
        moved = self.agents.values() if status.committed_steps != self._committed else ()
        for service in (*self._coordinators, *moved):
            service.vain_starts = 0
        self._led, self._committed = True, status.committed_steps

    def _start(self, service: Service) -> None:
        if not self._end.done():
            command = self.plan.agent if service.role == "agent" else self.plan.coordinator
            on_exit = partial(self._exited, service)
            service.pid = self._processes.start(command(service.number), on_exit)
            service.started, service.agent_id = time.monotonic(), None

    def _exited(self, service: Service, code: int) -> None:
        service.pid = None
        if service.role == "agent" and code >= 0 and code != Exit.BUG:
            service.unexplained = code
        elif not self._end.done():
            self._restart(service, code)

    def _restart(self, service: Service, code: int) -> None:
        if time.monotonic() - service.started > _SETTLED_S:
            service.crashes = service.vain_starts = 0
        service.crashes = 0 if code == -signal.SIGKILL else service.crashes + 1
        service.vain_starts += 1
        how = f"exited with code {code}" if code >= 0 else f"died of signal {-code}"
        if code == Exit.USAGE and (service.role == "agent" or not self._led):
            self.finish(RunResult(Exit.USAGE, f"{service} cannot start, as it says above"))
        elif service.vain_starts >= (_MOST_CRASHES if service.crashes > 1 else _MOST_KILLS):
            self.finish(RunResult(Exit.FAILED, f"{service} keeps dying: it last {how}"))
        else:
            if code or not self.stopping:  # Slurm's SIGTERM ends the coordinators too.
                log.warning("%s %s; restarting it", service, how)
            pause_s = min(0.1 * (2 ** min(service.crashes, 8) - 1), 10)
            asyncio.get_running_loop().call_later(pause_s, self._start, service)

    def _stop(self) -> None:
        self.stopping = True
        if self.agents or self._led:
            log.warning("saving a checkpoint and stopping")
        else:
            self.finish(RunResult(Exit.STOPPED, "stopped before any worker started"))


async def _gone(services: Collection[Service]) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(_EXIT_S):
            while any(service.pid for service in services):
                await asyncio.sleep(0.01)
