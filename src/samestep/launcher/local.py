"""Runs a whole job on this machine, as `samestep run` does.

Each coordinator and each agent is a process of its own, and they talk over the loopback interface.
"""

import asyncio
import socket
from contextlib import ExitStack
from dataclasses import replace
from itertools import count
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.launcher.commands import Commands
from samestep.launcher.logs import log_as
from samestep.launcher.options import MAX_LOCAL_MACHINES, AgentOptions, check_coordinator_count
from samestep.launcher.progress import Progress
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult, Supervisor
from samestep.storage.rollback_guard import remove_mark
from samestep.storage.run_files import Note

_POLL_S = 0.1  # Less than an agent takes to start, so none resumes a job that has just halted.


def run_job(
    options: AgentOptions, folder: Path, machines: int, spares: int, coordinators: int | None
) -> RunResult:
    options.policy(machines)  # Refuses here what every agent would refuse.
    if coordinators is not None:
        check_coordinator_count(coordinators)
    log_as("samestep", verbose=options.verbose)
    home = RunFolder(folder)
    lock = home.lock()
    before = len(home.note().coordinators)
    if before and coordinators not in (None, before):
        raise UsageError(f"{folder} has {before} coordinators, and their number cannot change")
    options = replace(options, checkpoint_dir=home.choose_shared(options.checkpoint_dir))
    fresh = not home.ledgers() and options.checkpoint_dir is None
    with ExitStack() as stack:
        addresses = [reserve_port(stack) for _ in range(coordinators or before or 3)]
        for address in addresses:
            stack.callback(remove_mark, address)  # The next run has other ports.
        home.make_secret()
        home.publish(Note(addresses, str(home.secret_file)))
        plan = Commands(
            options=options,
            folder=home.path,
            secret_file=home.secret_file,
            addresses=addresses,
            coordinators=range(len(addresses)),
            machines=machines,
            agent_listen="127.0.0.1:0",
            locks=[lock],
        )
        return _WholeJob(plan, fresh=fresh, spares=spares).supervise()


class _WholeJob(Supervisor):
    def __init__(self, plan: Commands, *, fresh: bool, spares: int) -> None:
        super().__init__(plan, fresh=fresh)
        self._spares = spares

    def staff(self, machines: int) -> None:
        free = (number for number in count() if number not in self.agents)
        while len(self.agents) < min(machines, MAX_LOCAL_MACHINES) + self._spares:
            self.start_agent(next(free))

    async def pause(self) -> None:
        await asyncio.sleep(_POLL_S)

    def leaderless(self) -> None:
        """Every coordinator is restarted here, so a leader will come."""

    def open_progress(self) -> Progress:
        return Progress.open()


def reserve_port(stack: ExitStack) -> str:
    """A socket that is bound but not listening keeps its port from every automatic choice.

    The coordinator can still listen there, as often as it is restarted.
    """
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"
