"""Runs one machine of a pool, as `samestep launch --pool` does.

It opens no run unasked. Whatever adds machines to a pool knows nothing of the job, so a machine
that comes after a stop, a failure or the finish must not begin it again.
"""

import asyncio
import logging
import socket
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from samestep.core.errors import NO_OPEN_RUN, UsageError, trying_to
from samestep.core.launches import Launch
from samestep.core.messages.status import Status
from samestep.launcher.cluster import SHARED_S, OneMachine, answers
from samestep.launcher.commands import Commands
from samestep.launcher.hosts import await_own_name
from samestep.launcher.logs import log_as
from samestep.launcher.options import AgentOptions, check_coordinator_count
from samestep.launcher.own_set import LAST_PORT, serve_pool
from samestep.launcher.progress import Progress, UntilJoined
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult
from samestep.storage.run_files import Note
from samestep.system.lock import make_lock
from samestep.system.paths import locate
from samestep.transport.access import read_secret

log = logging.getLogger(__name__)


def join_pool(
    options: AgentOptions,
    folder: Path,
    coordinators: list[str] | int,
    host: str | None,
    port: int,
    secret_file: Path | None,
    *,
    job_name: str | None,
) -> RunResult:
    """Returns when the job is over for this machine.

    `coordinators` are their addresses, or their number if the pool is to run them itself.
    """
    addresses = [] if isinstance(coordinators, int) else coordinators
    check_coordinator_count(coordinators if isinstance(coordinators, int) else len(addresses))
    log_as(host or "samestep", verbose=options.verbose)
    home = RunFolder(folder)
    secret_file = secret_file and secret_file.absolute()
    shared = options.checkpoint_dir and locate(options.checkpoint_dir)
    # A machine that finds the coordinators through its shared folder has the job's, by any path.
    launch = Launch.of(job_name, options.command, str(shared) if addresses else None, is_pool=True)
    commands = Commands(
        options=replace(options, checkpoint_dir=shared),
        folder=home.path,
        secret_file=secret_file,
        addresses=addresses,
        coordinators=(),
        machines=options.machines(),
        crew=0,
        launch=launch,
        agent_listen=host and f"{host}:0",
    )
    read_secret(secret_file)
    if not asyncio.run(answers(shared, SHARED_S)):
        log.warning("%s does not answer, so this host starts without looking at it", shared)
    home.refuse_if_used(home.path, home.path / "agent-0")
    with trying_to(f"use {home.path}"):
        make_lock(home.path)
    if isinstance(coordinators, int):
        assert shared is not None
        if port > LAST_PORT:
            raise UsageError(f"a pool's coordinators need a --port of at most {LAST_PORT}")
        commands = replace(commands, host=own_address(host))
        commands = replace(commands, agent_listen=f"{commands.host}:0")
        return serve_pool(commands, shared, seats=coordinators, port=port)
    supervisor = PoolMachine(commands, 0)
    is_bare = not home.ledgers()  # Otherwise its note is that of the ledgers' own coordinators.
    if is_bare:
        home.attend()
        supervisor.seating.attends = True
        home.publish(Note(addresses, str(secret_file) if secret_file else None, launched=True))
    end = supervisor.supervise()
    if is_bare and end.status is not None:
        home.note_end(0)
    return end


def own_address(host: str | None) -> str:
    """Where the pool's other machines reach this one: at `host`, or at its own name's address."""
    if host is not None:
        await_own_name(host)
        return host
    with suppress(OSError):
        if not (found := socket.gethostbyname(socket.gethostname())).startswith("127."):
            return found
    raise UsageError("this machine's name has no address that others can reach: give --host")


class PoolMachine(OneMachine):
    async def first_status(self) -> Status:
        first = await self._status()
        self._entries_at_first = self.client.report.entries
        await self.require_own_job()
        if not first.run_is_open and (halt := first.last_halt):
            reason = halt.reason if first.state == "finished" else NO_OPEN_RUN + halt.reason
            if first.state == "finished":
                log.warning("the job had finished already. For more steps, give `samestep resume`")
            self.finish(RunResult(halt.code, reason, first, cause=halt.cause))
            await asyncio.Future()  # The end cancels this.
        return first

    def open_progress(self) -> Progress:
        return UntilJoined()  # Only a coordinator's host keeps asking the leader.
