"""`samestep run`: a whole cluster on this machine, each role its own process, on loopback."""

import asyncio
import socket
import sys
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from samestep.cli.client import Client
from samestep.cli.options import (
    AgentOptions,
    check_coordinator_count,
    log_as,
    read_secret,
    takes_agent_options,
)
from samestep.cli.processes import Processes
from samestep.cli.progress import Progress
from samestep.cli.run_folder import RunFolder
from samestep.cli.supervisor import End, Supervisor
from samestep.core.errors import Exit, UsageError

MAX_LOCAL_MACHINES = 1024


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
    options.policy(machines)
    if coordinators is not None:
        check_coordinator_count(coordinators)
    log_as("samestep", verbose=options.verbose)
    home = RunFolder(folder)
    lock = home.lock()
    before = len(home.addresses())
    if before and coordinators not in (None, before):
        raise UsageError(f"{folder} has {before} coordinators, and their number cannot change")
    fresh = not home.ledgers() and options.checkpoint_dir is None
    with ExitStack() as stack:
        addresses = [_reserve_port(stack) for _ in range(coordinators or before or 3)]
        home.make_secret()
        home.publish(addresses)
        common = [f"--coordinators={','.join(addresses)}", f"--secret-file={home.secret_file}"]

        def coordinator(name: str, address: str) -> list[str]:
            own = [f"--dir={home.path / name}", f"--listen={address}"]
            return ["coordinator", *own, *common, *options.flags("checkpoint_dir", "verbose")]

        def agent(name: str) -> list[str]:
            own = [f"--dir={home.path / name}", "--listen=127.0.0.1:0", f"--machines={machines}"]
            return ["agent", *own, *common, *options.flags(), "--", *options.command]

        async def supervise() -> End:
            with closing(Progress.open()) as progress:
                processes = Processes(
                    stdout=progress.child_stdout, stderr=progress.child_stderr, inherit=[lock]
                )
                names = {f"coordinator-{n}": address for n, address in enumerate(addresses)}
                try:
                    return await Supervisor(
                        Client(addresses, read_secret(home.secret_file)),
                        processes,
                        progress,
                        coordinators={name: coordinator(name, names[name]) for name in names},
                        agent=agent,
                        machines=machines,
                        spares=spares,
                    ).run(fresh=fresh)
                finally:
                    processes.kill_all()

        try:
            end = asyncio.run(supervise())
        except KeyboardInterrupt:
            end = End(Exit.INTERRUPTED, "interrupted; the same command resumes the job")
    report(end)


def report(end: End) -> None:
    if end.code is not Exit.FINISHED:
        print(f"samestep: {end.reason}", file=sys.stderr)
    if end.status is not None and end.code in (Exit.FINISHED, Exit.STOPPED):
        steps = end.status.committed_steps
        print(f"{end.code.name.lower()} after {steps:,} steps, digest {end.status.digest}")
    raise typer.Exit(end.code)


def _reserve_port(stack: ExitStack) -> str:
    """A socket that is bound but not listening keeps its port from every automatic choice.

    The coordinator can still listen there, as often as it is restarted.
    """
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"
