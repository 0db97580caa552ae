"""Keeps a job's coordinators and agents running on this machine until the job ends.

A job ends when its ledger records a halt. An agent's exit does not end it, since the agent may have
crashed, or have been dismissed by a resize.

A supervisor belongs to one run for life: the one that is open when it first hears a leader, or else
the next. It asks only its own coordinators to open that, and takes no number from those of another
host that are about to leave, since they may be another job's.
"""

import asyncio
import logging
import os
import secrets
import signal
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Collection
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import partial
from math import inf
from typing import NamedTuple, NoReturn

from samestep.client import Client, NoLeader
from samestep.core.entries import Run
from samestep.core.errors import (
    DISMISSED,
    DRAINED,
    UNWELCOME,
    Cause,
    DataError,
    Exit,
    without_traceback,
)
from samestep.core.messages.agents import RunRequest, StopRequest
from samestep.core.messages.status import FarStop, Knock, Status
from samestep.core.os_text import as_given
from samestep.launcher.blanks import Blank, fork_blanks
from samestep.launcher.commands import Commands
from samestep.launcher.early_stop import STOPPED_EARLY
from samestep.launcher.processes import Processes
from samestep.launcher.progress import Progress
from samestep.launcher.run_folder import RunFolder
from samestep.protocol.leader.membership.arrivals import lost_run
from samestep.storage.claims import FolderClaim
from samestep.system import patience, unread
from samestep.system.event_loop import SteadyClock
from samestep.system.linux import too_many_files
from samestep.system.paths import Location, locate
from samestep.transport.access import read_secret
from samestep.transport.handshake import version_refusal

log = logging.getLogger(__name__)

# An election takes less than this, so a longer wait for a leader is worth showing.
_PATIENCE_S = 2.0
_SETTLED_S = 30.0  # A process that dies after living this long has its counts of failures reset.
# The run fails when a process has died this often while the job made no progress.
_MOST_CRASHES = 5
# The limit is higher for SIGKILL, which mostly comes from outside. There still is one, because the
# kernel also sends it when memory runs out.
_MOST_KILLS = 25
# How long processes get to exit after the job's end, or after an agent's last notice that it waits
# for its programs. A coordinator waits for the agents of other machines.
_EXIT_S = 35.0
_NOTICE_S = 2.0  # An agent that a resize has just dismissed may have yet to give notice.


class RunResult(NamedTuple):
    code: Exit
    reason: str
    status: Status | None = None  # None unless a halt in the ledger ended the run.
    is_untold: bool = False  # Whether it is a failure that no agent here has printed.
    entries: int = 0  # The length of the ledger at that halt.
    cause: Cause = Cause.OTHER

    def report(self) -> None:
        unread.deliver()
        if self.cause is not Cause.FINISHED:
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
    # Crashes in a row, each soon after a start. Each makes the pause before a restart longer.
    crashes: int = 0
    futile_starts: int = 0  # Restarts since the job last made progress. Too many end the run.
    # The exit code of an agent that left by its own choice. The leader's next status shows whether
    # the job has halted, the agent was dismissed, or it must be restarted.
    unexplained: int | None = None
    is_dismissed: bool = False  # Whether a resize has sent it away, or it has lost its seat.
    has_stopped: bool = False  # Whether it has ever left on a request to stop, as a spare does.
    has_notice: bool = False  # Whether its present process has been passed a SIGTERM.
    is_drained: bool = False  # Whether its present process has heard from `samestep drain`.
    has_spoken: bool = False  # Whether it last exited by itself, and so has printed why.
    noticed_at: float = -inf  # When it last said that it is ending.

    def __str__(self) -> str:
        return f"{self.role}-{self.number}"

    def signal(self, number: int) -> None:
        if self.pid is not None:
            os.kill(self.pid, number)


def _cancel(task: asyncio.Task[None], _end: object) -> None:
    task.cancel()


class Supervisor(ABC):
    """Starts processes, restarts those that die, and follows the job's status to its end.

    Its subclasses decide which agents run here, and how often to ask the leader.
    """

    LEAVES_ALONE = False  # Whether SIGTERM is for this machine, and not for the whole job.

    def __init__(self, commands: Commands, *, fresh: bool) -> None:
        """`fresh` promises that the ledger is empty, which saves waiting for the first leader."""
        self.commands, self._fresh = commands, fresh
        self.agents: dict[int, Service] = {}
        self.stopping = False
        self.is_going = False  # Whether the leader has heard that this machine has had notice.
        self.secret = read_secret(commands.secret_file)
        self._coordinators = [Service("coordinator", place) for place in commands.coordinators]
        self._saw_leader = self._has_started = False
        self._now = SteadyClock()
        self._steps_at_first = 0
        self._committed, self._job = 0, ""
        self._id = secrets.randbits(63)

    def supervise(self) -> RunResult:
        """Returns when the job is over for this machine, and every process of it is gone."""
        home, shared = RunFolder(self.commands.folder), self.commands.options.checkpoint_dir
        if shared and self._coordinators and (former := home.former_shared(shared)):
            self.commands = replace(self.commands, former=former)
        before, is_copy = home.note(), bool(self.commands.former and home.original())
        # A mistaken folder must not be remembered, so that waits for a leader. But an empty ledger
        # begins to take up the folder's history before that, and is of no use without it.
        if on_trial := bool(shared and self._coordinators) and home.is_blank():
            home.remember(shared)
        try:
            blanks = fork_blanks(len(self._coordinators) + self.first_agents(), self.commands.locks)
            end = asyncio.run(self._supervise(blanks))
        except KeyboardInterrupt:
            return RunResult(Exit.INTERRUPTED, "interrupted; the same command resumes the job")
        if on_trial and end.code is Exit.USAGE and not self._saw_leader:
            home.remember(None)
        is_futile = end.status is not None and end.status.committed_steps == self._steps_at_first
        is_refused = is_futile and end.code in (Exit.USAGE, Exit.NOT_REPRODUCIBLE)
        if is_refused and (former := self.commands.former) and not is_copy:
            with suppress(OSError, DataError):
                if FolderClaim(former).owner():  # Otherwise the user has moved it.
                    home.go_back(before)
        return end

    @abstractmethod
    def ensure_agents(self, machines: int) -> None:
        """Calls `start_agent` as needed, given how many machines the job wants."""

    @abstractmethod
    async def pause(self) -> None:
        """Returns when it is time to ask the leader again."""

    @abstractmethod
    def leaderless(self) -> None:
        """Called every few seconds while no leader answers."""

    def open_progress(self) -> Progress:
        if not sys.stderr.isatty():
            return Progress()
        from samestep.launcher.bar import open_bar  # Its library takes 50 ms to import.

        return open_bar()

    def leave(self, status: Status | None) -> None:  # noqa: B027
        """Called at SIGTERM, and with each status after it."""

    async def keep_seats(self) -> None:  # noqa: B027
        """Runs beside the polling, where coordinators may be replaced."""

    async def know_leader(self) -> None:  # noqa: B027
        """Called after each status, before a leader with other coordinators is refused."""

    async def look_around(self) -> None:  # noqa: B027
        """Called before the start is refused. It does not return if it finds other seats."""

    def keep_coordinators(self, places: Collection[int]) -> None:
        """Starts those of these that do not run here, and ends all others."""
        for service in self._coordinators:
            if service.number not in places and not service.is_dismissed:
                service.is_dismissed = True
                service.signal(signal.SIGINT)
        self._coordinators = [x for x in self._coordinators if x.pid or not x.is_dismissed]
        for place in sorted({*places} - {each.number for each in self._coordinators}):
            self._coordinators.append(Service("coordinator", place))
            self._start(self._coordinators[-1])

    def restart_agents(self) -> None:
        for agent in self.agents.values():
            agent.signal(signal.SIGKILL)

    def first_agents(self) -> int:
        """How many agents this machine expects to start."""
        return 1

    async def first_status(self) -> Status:
        return await self._status()

    def meet_leader(self, first: Status | None) -> None:
        """Called before any agent starts. A fresh job does not wait for a status."""
        RunFolder(self.commands.folder).forget_adoption()
        self._settle_shared(as_given(first.checkpoint_dir) if first else "")

    def start_agent(self, number: int) -> None:
        self.agents[number], self._has_started = Service("agent", number), True
        self._start(self.agents[number])

    def finish(self, end: RunResult) -> None:
        if not self._end.done():
            self._end.set_result(end)

    async def wind_down(self, end: RunResult) -> None:
        """Waits for the agents to exit, and then stops the coordinators."""
        halt = end.status.last_halt if end.status else None

        def time_for(agent: Service) -> float:
            """An agent that the halt does not name has no work to finish."""
            own_id = self._processes.agent_ids.get(agent.pid or 0, 0)  # A status may come too late.
            if halt and not {agent.agent_id, f"{own_id:016x}"}.isdisjoint(halt.agents):
                return _EXIT_S
            return _NOTICE_S if halt and agent.agent_id else 0.0

        await asyncio.gather(*(self._see_off(x, time_for(x)) for x in self.agents.values()))
        # Without its leader, the bare majority that goes last cannot elect. An election would leave
        # ledgers of two terms, and the older would count as left out at the next launch.
        seats, known = self.commands.addresses, end.status.coordinators if end.status else ()
        following = {each.address for each in known if not each.leader}
        are_all_here = len(self._coordinators) == len(seats)
        followers = [x for x in self._coordinators if are_all_here and seats[x.number] in following]
        for services in followers[: len(seats) // 2], self._coordinators:
            for service in services:
                service.signal(signal.SIGTERM)
            await asyncio.gather(*(self._see_off(x, _EXIT_S) for x in services))

    async def _see_off(self, service: Service, limit_s: float) -> None:
        give_up = self._now() + limit_s
        while service.pid and self._now() < max(give_up, service.noticed_at + _EXIT_S):
            await asyncio.sleep(0.01)
        service.signal(signal.SIGKILL)

    def _hear_notice(self, pid: int) -> None:
        for agent in self.agents.values():
            if agent.pid == pid:
                agent.noticed_at = self._now()

    def _hear_drain(self, pid: int) -> None:
        for agent in self.agents.values():
            agent.is_drained |= agent.pid == pid

    async def _supervise(self, blanks: list[Blank]) -> RunResult:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._stop)
        self._end: asyncio.Future[RunResult] = loop.create_future()
        with (
            closing(self.open_progress()) as self._progress,
            closing(
                Processes(*self._progress.streams, self.commands.locks, blanks)
            ) as self._processes,
        ):
            self._processes.on_notice = self._hear_notice
            self._processes.on_drain = self._hear_drain
            for service in self._coordinators:
                self._start(service)
            crowd = 1 if self._coordinators else self.commands.machines
            addresses, seats = self.commands.addresses, self.commands.seats
            # A pool's machine is to hear of a run that has ended, since it must not open the next.
            host = "" if self.commands.options.pool else self.commands.host
            client = Client(addresses, self.secret, crowd, seats, host, launch=self.commands.launch)
            with closing(client) as self.client:
                tasks = [asyncio.create_task(each) for each in (self._follow(), self.keep_seats())]
                for task in tasks:
                    self._end.add_done_callback(partial(_cancel, task))
                for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION))[0]:
                    if not task.cancelled():
                        task.result()
            end, staying = self._end.result(), [x for x in self.agents.values() if x.pid]
            await self.wind_down(end)
        failed = [each for each in staying if each.unexplained == Exit.FAILED]
        if failed and end.code in (Exit.FINISHED, Exit.STOPPED):
            why = f"{failed[0]} could not copy the earlier checkpoints to the shared folder"
            return RunResult(Exit.FAILED, f"{why}. Mend it, and run the same command again")
        return end

    async def _follow(self) -> None:
        """Polls the leader until the job halts. Meanwhile it replaces agents and shows progress."""
        first = None if self._fresh else await self.first_status()
        self._steps_at_first = first.committed_steps if first else 0
        if first and first.over and self.client.report.leader in self.commands.own_addresses:
            return self._finish_by(first)  # Its own coordinator has seen the run to its end.
        number = first.next_run if first else 1
        run = Run(number, self.commands.machines, self.commands.options.workers)
        self.commands = replace(self.commands, run=number)
        self.meet_leader(first)
        self.ensure_agents(self.commands.machines)
        while True:
            exited = [agent for agent in self.agents.values() if agent.unexplained is not None]
            self.client.follow(number)
            self.client.send(RunRequest(run, self._job), only=self.commands.own_addresses)
            status = await self._status()
            self._note(status)
            if status.next_run > number:
                return self._finish_by(status)
            if status.next_run < number:
                return self.finish(RunResult(Exit.UNAVAILABLE, lost_run(number).reason))
            for agent in exited:
                code, agent.unexplained = agent.unexplained, None
                if code == Exit.STOPPED and self.stopping and self.LEAVES_ALONE:
                    continue
                if code:
                    self.restart(agent, code)
                else:
                    del self.agents[agent.number]  # A resize dismissed it.
            if self.stopping:
                stop = StopRequest(self._job, True, number, if_short=self.LEAVES_ALONE)
                self.client.send(stop)
                self.leave(status)
            # Until an agent is heard, the size is that of the run before.
            elif status.agents or (self.is_going and self.LEAVES_ALONE):
                self.ensure_agents(status.wanted_machines)
            self._progress.show(status)
            await self.pause()

    def _finish_by(self, status: Status) -> None:
        halt = status.last_halt
        assert halt is not None
        entries = self.client.report.entries
        self.finish(RunResult(halt.code, halt.reason, status, entries=entries, cause=halt.cause))

    def _settle_shared(self, leaders: str) -> None:
        """Gives agents the leader's shared folder, unless this machine has one of its own."""
        commands = self.commands
        shared: Location | None = commands.options.checkpoint_dir
        if leaders and shared is None:
            shared = locate(leaders)
        elif leaders and shared and commands.remembered and str(shared) != leaders:
            with suppress(OSError):  # Machines may mount one folder at different paths.
                shared = locate(leaders) if FolderClaim(locate(leaders)).owner() else shared
        self.commands = replace(commands, options=replace(commands.options, checkpoint_dir=shared))
        if shared or commands.coordinators:
            elected = commands.addresses if commands.coordinators else None
            RunFolder(commands.folder).remember(shared, elected=elected)

    async def _status(self) -> Status:
        patience_s = max(_PATIENCE_S, 3 * self.client.repeat_s)  # A later answer is dropped.
        stopping_s = unled_s = 0.0
        while True:
            try:
                status = await self.client.status(patience_s, full=False)
                await self.know_leader()
                if not (why := self._other_job(status)):
                    return status
                self.finish(RunResult(Exit.USAGE, f"{why}. Give this job another --port"))
            except NoLeader as error:
                if (refusals := self.client.refusals) and not self._saw_leader:
                    await self.look_around()
                    self.finish(RunResult(Exit.USAGE, refusals[0]))
                else:
                    self._progress.wait(str(error))
                if not self._has_started and not all(each.pid for each in error.coordinators):
                    timeout_s = self.commands.options.machine_timeout
                    self.client.send(Knock(self._id, timeout_s, 3 * patience_s))
                if self.stopping:
                    self.client.send(
                        FarStop(self._job, self.commands.run, False, self.LEAVES_ALONE)
                    )
                    self.leave(None)
                self.leaderless()
                stopping_s += patience_s * self.stopping
                self._stop_alone(stopping_s)
                unled_s = 0.0 if self.client.has_leader else unled_s + patience_s
                why = version_refusal([each.waiting_for for each in error.coordinators])
                if why and unled_s >= patience.OTHER_VERSION_S and not self._saw_leader:
                    self.finish(RunResult(Exit.USAGE, why))
                if unled_s > patience.CUT_OFF_S:
                    why = (
                        f"for {patience.CUT_OFF_S:g} s, {error}. The job may have ended or gone on"
                    )
                    self.finish(RunResult(Exit.UNAVAILABLE, f"{why} without this host"))

    def _stop_alone(self, waited_s: float) -> None:
        """A stop needs a leader, but SIGTERM must end this machine's processes even without one."""
        options = self.commands.options
        if waited_s > (limit_s := max(options.deadline, 3 * options.machine_timeout)):
            why = f"no leader answered within {limit_s:g} s of SIGTERM, so no checkpoint was saved"
            self.finish(RunResult(Exit.UNAVAILABLE, f"{why}. The same command resumes the job"))

    def _other_job(self, status: Status) -> str:
        """Why the leader that answered is not this job's, or an empty string."""
        if address := self.client.stranger:
            return f"the leader at {address} belongs to a job with other coordinators"
        is_other = self._job and status.job not in ("", self._job)
        return f"the coordinators' addresses now belong to job {status.job}" if is_other else ""

    def _note(self, status: Status) -> None:
        """Learns the agents' ids, and resets the counts of restarts that the job has outlived."""
        # Two machines may have the same pid, but each agent's folder has a name of its own.
        ids = {(agent.pid, agent.home.rpartition("/")[2]): agent.id for agent in status.agents}
        for agent in self.agents.values():
            agent.agent_id = ids.get((agent.pid or 0, str(agent)), agent.agent_id)
        own = {agent.agent_id for agent in self.agents.values()}
        self.is_going |= any(each.leaving and each.id in own for each in status.agents)
        self.is_going |= self.stopping and not any(agent.pid for agent in self.agents.values())
        moved = self.agents.values() if status.committed_steps != self._committed else ()
        for service in (*self._coordinators, *moved):
            service.futile_starts = 0
        self._saw_leader, self._committed = True, status.committed_steps
        self._job = self._job or status.job

    def _start(self, service: Service) -> None:
        if not (self._end.done() or (service.role == "coordinator" and service.is_dismissed)):
            command = self.commands.agent if service.role == "agent" else self.commands.coordinator
            on_exit = partial(self._exited, service)
            service.pid = self._processes.start(command(service.number), on_exit)
            service.started, service.agent_id, service.noticed_at = time.monotonic(), None, -inf
            service.has_notice = service.is_drained = False

    def _exited(self, service: Service, code: int) -> None:
        service.pid, service.has_spoken = None, code >= 0
        if service.role == "agent" and code == UNWELCOME:
            self.turned_away(service)
        elif service.role == "agent" and code >= 0 and code != Exit.BUG:
            service.is_dismissed = code in (DISMISSED, DRAINED)
            self.is_going |= code == DRAINED
            service.unexplained = 0 if service.is_dismissed else code
            service.has_stopped |= code == Exit.STOPPED
        elif service.role == "coordinator" and service.number not in self.commands.coordinators:
            service.is_dismissed = True  # A spare that fails ends no run. The leader finds another.
        elif not (self._end.done() or (service.role == "coordinator" and service.is_dismissed)):
            self.restart(service, code)

    def turned_away(self, agent: Service) -> None:
        why = f"{agent} was turned away, as it says above"
        self.finish(RunResult(Exit.USAGE, why, cause=Cause.TURNED_AWAY))

    def restart(self, service: Service, code: int) -> None:
        if time.monotonic() - service.started > _SETTLED_S:
            service.crashes = service.futile_starts = 0
        service.crashes = 0 if code == -signal.SIGKILL else service.crashes + 1
        service.futile_starts += 1
        how = f"exited with code {code}" if code >= 0 else f"died of signal {-code}"
        if code == Exit.USAGE and (service.role == "agent" or not self._saw_leader):
            self.finish(RunResult(Exit.USAGE, f"{service} cannot start, as it says above"))
        elif code == Exit.NO_FILES:
            self.finish(RunResult(Exit.FAILED, f"{service} has {too_many_files()}"))
        elif service.futile_starts >= (_MOST_CRASHES if service.crashes > 1 else _MOST_KILLS):
            self.finish(RunResult(Exit.FAILED, f"{service} keeps dying: it last {how}"))
        else:
            if code or not self.stopping:  # Slurm's SIGTERM ends the coordinators too.
                log.warning("%s %s; restarting it", service, how)
            pause_s = min(0.1 * (2 ** min(service.crashes, 8) - 1), 10)
            asyncio.get_running_loop().call_later(pause_s, self._start, service)

    def _stop(self) -> None:
        self.stopping = True
        if self.agents or self._saw_leader:
            alone = "leaving the job, or stopping it if it needs this machine"
            log.warning(alone if self.LEAVES_ALONE else "saving a checkpoint and stopping")
            self.leave(None)
        else:
            self.finish(RunResult(Exit.STOPPED, STOPPED_EARLY))
