"""`samestep run`: a whole cluster on this machine, each role its own process, on loopback."""

import asyncio
import socket
from contextlib import ExitStack
from dataclasses import replace
from itertools import count
from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.cli.agent_options import AgentOptions, takes_agent_options
from samestep.cli.options import check_coordinator_count, log_as
from samestep.core.errors import UsageError
from samestep.launcher.commands import Commands
from samestep.launcher.progress import Progress
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult, Supervisor
from samestep.storage.rollback_guard import remove_mark
from samestep.storage.run_files import Note

MAX_LOCAL_MACHINES = 1024
_POLL_S = 0.1  # Less than an agent takes to start, so none resumes a job that has just halted.


@takes_agent_options
def run(
    options: AgentOptions,
    folder: Annotated[Path, Option("--dir", help="The run's folder. Using it again resumes.")],
    machines: Annotated[int, Option(min=1, max=MAX_LOCAL_MACHINES, help="Agents to start.")] = 1,
    spares: Annotated[int, Option(min=0, max=MAX_LOCAL_MACHINES, help="Agents in reserve.")] = 0,
    coordinators: Annotated[
        int | None, Option(help="1, 3 or 5.", show_default="3, or as many as before")
    ] = None,
) -> None:
    """Run a job on this machine, and restart whatever dies."""
    run_job(options, folder, machines, spares, coordinators).exit()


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
