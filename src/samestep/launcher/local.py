"""Runs a whole job on this machine, as `samestep run` does.

Each coordinator and each agent is a process of its own, and they talk over the loopback interface.
"""

import asyncio
import os
import socket
import sys
from contextlib import ExitStack, suppress
from dataclasses import replace
from itertools import chain, count
from pathlib import Path

from samestep.core.errors import UNWELCOME, Cause, Exit, UsageError
from samestep.core.messages.status import Status
from samestep.launcher.commands import Commands
from samestep.launcher.handover import forget_company, heritages_for_run, refuse_ledgers_left_behind
from samestep.launcher.logs import log_as
from samestep.launcher.options import MAX_LOCAL_MACHINES, AgentOptions, check_coordinator_count
from samestep.launcher.outdated import retire_outdated_ledgers
from samestep.launcher.progress import Progress
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult, Service, Supervisor
from samestep.launcher.unreadable import coordinators_to_start
from samestep.storage.checkpoints import FOLDER, Checkpoints
from samestep.storage.former_files import PREFIX, FormerFiles
from samestep.storage.rollback_guard import remove_note
from samestep.storage.run_files import Note
from samestep.storage.tenancy import require_own_shared
from samestep.system import seals
from samestep.system.linux import die_with
from samestep.transport.access import read_secret

_FORMER_FILES = f"agent-*/{PREFIX}*"
_MOST_BLANKS = 128  # Each takes one of the launcher's descriptors until it is used.
_POLL_S = 0.1  # How often the leader is asked for the job's status.


def run_job(
    options: AgentOptions, folder: Path, machines: int, spares: int, coordinators: int | None
) -> RunResult:
    """Starts or resumes the job in `folder`, and returns when it has ended."""
    options.policy(machines)  # This refuses bad options once, before any agent starts.
    if coordinators is not None:
        check_coordinator_count(coordinators)
    log_as("samestep", verbose=options.verbose)
    home = RunFolder(folder)
    lock = home.lock()
    before = len(home.note().coordinators)
    if before and coordinators not in (None, before):
        raise UsageError(f"{folder} has {before} coordinators, and their number cannot change")
    shared, remembered = home.choose_shared(options.checkpoint_dir)
    require_own_shared(shared)
    options = replace(options, checkpoint_dir=shared)
    refuse_ledgers_left_behind(home, shared)
    retire_outdated_ledgers(home, shared, has_new_company=home.has_fellows)
    heritages = heritages_for_run(home, shared)
    fresh = not home.ledgers() and options.checkpoint_dir is None
    with ExitStack() as stack:
        stack.callback(os.close, lock)  # The last line of output may wait long for its reader.
        usual = 3 if options.caller is None else 1
        addresses = [reserve_port(stack) for _ in range(coordinators or before or usual)]
        for address in addresses:
            # A coordinator's rollback guard is named for its address. The next run has other ports,
            # so it would never be used again.
            stack.callback(remove_note, address)
        home.make_secret()
        seals.hand_down(_users_secret())  # The one in the folder would come with a stranger's too.
        home.publish(Note(addresses, str(home.secret_file)))
        commands = Commands(
            options=options,
            folder=home.path,
            secret_file=home.secret_file,
            addresses=addresses,
            coordinators=coordinators_to_start(home.path, addresses),
            machines=machines,
            crew=machines + spares,
            agent_listen="127.0.0.1:0",
            remembered=remembered,
            heritages=heritages,
            locks=[lock] if options.caller is None else [lock, options.caller],
        )
        if options.caller is not None:
            die_with(os.getppid())
            return _CallersJob(commands, fresh=fresh, spares=0).supervise()
        earlier = set(home.path.glob(_FORMER_FILES))
        end = _WholeJob(commands, fresh=fresh, spares=spares).supervise()
        if end.code is Exit.INTERRUPTED:  # The agents were killed, and so could not do this.
            kept = map(FormerFiles, set(home.path.glob(_FORMER_FILES)) - earlier)
            for line in chain.from_iterable(each.put_back() for each in kept):
                print(f"samestep: {line}", file=sys.stderr)
        return end


def _users_secret() -> bytes | None:
    with suppress(UsageError):
        return read_secret(None)
    return None


class _WholeJob(Supervisor):
    """Runs all of a job's coordinators and agents, and adds agents when the job is resized."""

    def __init__(self, commands: Commands, *, fresh: bool, spares: int) -> None:
        super().__init__(commands, fresh=fresh)
        self._spares, self._savers = spares, _agents_with_checkpoints(commands.folder)
        self._kept_out: set[int] = set()
        self._dropped: Service | None = None  # The last agent that no other replaces.
        self._size, self._lost = 0, 0  # The machines that the job wants, and those dropped since.

    def first_agents(self) -> int:
        return min(self.commands.crew, _MOST_BLANKS)

    def meet_leader(self, first: Status | None) -> None:
        forget_company(RunFolder(self.commands.folder), self.commands.coordinators)
        super().meet_leader(first)

    def turned_away(self, agent: Service) -> None:
        """The next status says whether it computes wrongly. If so, another takes its place.

        Otherwise the run goes on only if it can do without one.
        """
        agent.unexplained = UNWELCOME

    def restart(self, service: Service, code: int) -> None:
        if code != UNWELCOME or service.role != "agent":
            return super().restart(service, code)
        status = self.client.report.status
        homes = (each.home for each in status.suspects if each.kept_out)
        if not any(home.endswith(f"/{service}") for home in homes):
            least = self.commands.options.policy(self.commands.machines).min_machines
            if len(status.agents) < (least or status.wanted_machines) and status.state != "running":
                return super().turned_away(service)
            self._lost += 1  # Another on this host might fare the same, for ever.
            self._dropped = service
        self._kept_out.add(self.agents.pop(service.number).number)

    def ensure_agents(self, machines: int) -> None:
        if machines != self._size:  # A resize asks for new ones.
            self._size, self._lost, self._dropped = machines, 0, None
        if self._dropped:
            status = self.client.report.status
            is_too_small = status.shortage in (Cause.LACKS_MEMORY, Cause.LACKS_KEEPER)
            if is_too_small and len(status.agents) >= len(self.agents):
                return super().turned_away(self._dropped)
        numbers = (x for x in chain(self._savers, count()) if x not in self._kept_out)
        free = (number for number in numbers if number not in self.agents)
        while len(self.agents) < min(machines, MAX_LOCAL_MACHINES) + self._spares - self._lost:
            self.start_agent(next(free))

    async def pause(self) -> None:
        await asyncio.sleep(_POLL_S)

    def leaderless(self) -> None:
        """There is nothing to do: all coordinators are restarted from here, so one will lead."""


class _CallersJob(_WholeJob):
    """Runs the job of a program that had no launcher. Its one agent cannot be started again."""

    def ensure_agents(self, machines: int) -> None:
        if not self._has_started:
            self.start_agent(next(iter(self._savers), 0))

    def restart(self, service: Service, code: int) -> None:
        if service.role != "agent" or code == Exit.NO_FILES:
            return super().restart(service, code)
        line = f"samestep run --dir {os.path.relpath(self.commands.folder)} SCRIPT"
        self.finish(RunResult(Exit.FAILED, f"the job has not finished, and `{line}` resumes it"))

    def open_progress(self) -> Progress:
        return Progress(silent=True)  # The terminal is the program's.


def _agents_with_checkpoints(folder: Path) -> list[int]:
    """Those with the newest come first, since a smaller run does not start them all."""
    newest = {
        int(name): max(step for step, _ in files)
        for each in folder.glob("agent-*")
        if (name := each.name.removeprefix("agent-")).isdecimal()
        if (files := Checkpoints([each / FOLDER]).paths())
    }
    return sorted(newest, key=lambda number: (-newest[number], number))


def reserve_port(stack: ExitStack) -> str:
    """Returns a loopback address whose port stays reserved until `stack` is closed.

    The kernel never picks a bound socket's port for anyone else. Since that socket does not listen,
    a coordinator can still listen on the port, as often as it is restarted.
    """
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"
