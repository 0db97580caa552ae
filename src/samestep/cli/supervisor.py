"""Keeps a job's coordinators and agents running on this machine until the job ends.

Only a halt in the ledger ends a job, since an agent's exit may be a crash or a dismissal. A
halt that an earlier run left is told apart by asking for it before any agent starts.
"""

import asyncio
import logging
import os
import signal
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import NamedTuple

from samestep.cli.client import Client, NoLeader
from samestep.cli.processes import Processes
from samestep.cli.progress import Progress
from samestep.core.errors import Exit
from samestep.core.messages import StopRequest
from samestep.core.status import Ending, Status

log = logging.getLogger(__name__)

_POLL_S = 0.1
_SETTLED_S = 30.0  # A process that lived this long was able to start.
_MOST_CRASHES = 5
_MOST_KILLS = 25  # SIGKILL mostly comes from outside, but it may be the kernel, short of memory.
_AGENT_EXIT_S = 30.0
_COORDINATOR_EXIT_S = 35.0  # It lingers for other machines' agents.


class End(NamedTuple):
    code: Exit
    reason: str
    status: Status | None = None


@dataclass(eq=False)
class Service:
    """A coordinator or an agent, through all its restarts."""

    name: str
    arguments: list[str]
    pid: int | None = None
    started: float = 0.0
    agent_id: str | None = None
    crashes: int = 0  # In a row, each soon after starting. They slow the restarts down.
    vain_starts: int = 0  # Since the job last moved. Too many end it.
    unexplained: int | None = None  # An exit code that the ledger has yet to explain.

    def signal(self, number: int) -> None:
        if self.pid is not None:
            os.kill(self.pid, number)


class Supervisor:
    def __init__(
        self,
        client: Client,
        processes: Processes,
        progress: Progress,
        *,
        coordinators: dict[str, list[str]],
        agent: Callable[[str], list[str]],
        machines: int,
        spares: int,
    ) -> None:
        """`coordinators` maps names to command lines, and `agent` makes one from a name."""
        self._client, self._processes, self._progress = client, processes, progress
        self._coordinators = [Service(*each) for each in coordinators.items()]
        self._agents: dict[str, Service] = {}
        self._agent_arguments = agent
        self._machines, self._spares = machines, spares
        self._loop = asyncio.get_running_loop()
        self._end: asyncio.Future[End] = self._loop.create_future()
        self._stopping = False
        self._committed = 0

    async def run(self, *, fresh: bool) -> End:
        """`fresh` promises that the ledger is empty, which saves waiting for the first leader."""
        self._loop.add_signal_handler(signal.SIGTERM, self._stop)
        for service in self._coordinators:
            self._start(service)
        with closing(self._client):
            follower = asyncio.create_task(self._follow(fresh))
            self._end.add_done_callback(lambda _: follower.cancel())
            await asyncio.wait([follower])
            if not follower.cancelled():
                follower.result()
        end = self._end.result()
        await self._wind_down(end.status.last_halt if end.status else None)
        return end

    async def _follow(self, fresh: bool) -> None:
        earlier = None if fresh else (await self._status()).last_halt
        self._keep_agents(self._machines)
        while True:
            exited = [agent for agent in self._agents.values() if agent.unexplained is not None]
            status = await self._status()
            ids = {agent.pid: agent.id for agent in status.agents}
            for agent in self._agents.values():
                agent.agent_id = ids.get(agent.pid or 0, agent.agent_id)
                agent.vain_starts *= status.committed_steps == self._committed
            self._committed = status.committed_steps
            if (halt := status.last_halt) is not None and halt != earlier:
                return self._finish(End(halt.code, halt.reason, status))
            for agent in exited:
                code, agent.unexplained = agent.unexplained, None
                if code == Exit.FINISHED:  # A resize dismissed it.
                    del self._agents[agent.name]
                elif code is not None:
                    self._restart(agent, code)
            if self._stopping:
                self._client.send(StopRequest())
            else:
                self._keep_agents(status.wanted_machines)
            self._progress.show(status)
            await asyncio.sleep(_POLL_S)

    async def _status(self) -> Status:
        while True:
            try:
                status = await self._client.status(2.0, full=False)
            except NoLeader as error:
                self._progress.wait(str(error))
            else:
                for service in self._coordinators:
                    service.vain_starts = 0
                return status

    def _keep_agents(self, machines: int) -> None:
        names = (f"agent-{number}" for number in count())
        while len(self._agents) < machines + self._spares:
            name = next(name for name in names if name not in self._agents)
            self._agents[name] = Service(name, self._agent_arguments(name))
            self._start(self._agents[name])

    def _start(self, service: Service) -> None:
        if not self._end.done():
            service.pid = self._processes.start(service.arguments, partial(self._exited, service))
            service.started, service.agent_id = time.monotonic(), None

    def _exited(self, service: Service, code: int) -> None:
        service.pid = None
        if code >= 0 and service.name in self._agents:
            service.unexplained = code
        elif not self._end.done():
            self._restart(service, code)

    def _restart(self, service: Service, code: int) -> None:
        if time.monotonic() - service.started > _SETTLED_S:
            service.crashes = service.vain_starts = 0
        killed = code == -signal.SIGKILL
        service.crashes = 0 if killed else service.crashes + 1
        service.vain_starts += 1
        how = f"exited with code {code}" if code >= 0 else f"died of {signal.Signals(-code).name}"
        if code == Exit.USAGE and not (service in self._coordinators and self._committed):
            self._finish(End(Exit.USAGE, f"{service.name} cannot start, as it says above"))
        elif service.crashes >= _MOST_CRASHES <= service.vain_starts or (
            service.vain_starts >= _MOST_KILLS
        ):
            self._finish(End(Exit.FAILED, f"{service.name} keeps dying: it last {how}"))
        else:
            log.warning("%s %s; restarting it", service.name, how)
            pause_s = min(0.1 * (2 ** min(service.crashes, 8) - 1), 10)
            self._loop.call_later(pause_s, self._start, service)

    def _stop(self) -> None:
        self._stopping = True
        if self._agents:
            log.warning("saving a checkpoint and stopping")
        else:
            self._finish(End(Exit.STOPPED, "stopped before any worker started"))

    def _finish(self, end: End) -> None:
        if not self._end.done():
            self._end.set_result(end)

    async def _wind_down(self, halt: Ending | None) -> None:
        for agent in self._agents.values():
            # One that the halt does not name would be taken for a request to resume.
            if halt is None or agent.agent_id not in halt.agents:
                agent.signal(signal.SIGKILL)
        await _gone(list(self._agents.values()), _AGENT_EXIT_S)
        for service in self._coordinators:
            service.signal(signal.SIGTERM)
        await _gone(self._coordinators, _COORDINATOR_EXIT_S)


async def _gone(services: list[Service], timeout_s: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while any(service.pid for service in services):
                await asyncio.sleep(0.01)
