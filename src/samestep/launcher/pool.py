"""Runs one machine of a pool, as `samestep launch --pool` does.

It never opens a run. Whatever adds machines to a pool knows nothing of the job, so a machine that
comes after a stop, a failure or the finish must not begin it again.
"""

import asyncio
import logging
from pathlib import Path

from samestep.core.errors import NO_OPEN_RUN, trying_to
from samestep.core.messages.status import Status
from samestep.launcher.cluster import SHARED_S, OneMachine, answers
from samestep.launcher.commands import Commands
from samestep.launcher.logs import log_as
from samestep.launcher.options import AgentOptions, check_coordinator_count
from samestep.launcher.progress import Progress
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult
from samestep.storage.run_files import Note
from samestep.system.lock import make_lock
from samestep.system.paths import locate

log = logging.getLogger(__name__)


def join_pool(
    options: AgentOptions,
    folder: Path,
    addresses: list[str],
    host: str | None,
    secret_file: Path | None,
) -> RunResult:
    """Returns when the job is over for this machine. `addresses` are the coordinators'."""
    check_coordinator_count(len(addresses))
    log_as(host or "samestep", verbose=options.verbose)
    home = RunFolder(folder)
    secret_file = secret_file and secret_file.absolute()
    commands = Commands(
        options=options,
        folder=home.path,
        secret_file=secret_file,
        addresses=addresses,
        coordinators=(),
        machines=options.machines(),
        crew=0,
        agent_listen=host and f"{host}:0",
    )
    supervisor = PoolMachine(commands, 0)
    shared = options.checkpoint_dir and locate(options.checkpoint_dir)
    if not asyncio.run(answers(shared, SHARED_S)):
        log.warning("%s does not answer, so this host starts without looking at it", shared)
    home.refuse_if_used(home.path, home.path / "agent-0")
    with trying_to(f"use {home.path}"):
        make_lock(home.path)
    is_bare = not home.ledgers()  # Otherwise its note is that of the ledgers' own coordinators.
    if is_bare:
        home.attend()
        supervisor.seating.attends = True
        home.publish(Note(addresses, str(secret_file) if secret_file else None, launched=True))
    end = supervisor.supervise()
    if is_bare and end.status is not None:
        home.note_end(0)
    return end


class PoolMachine(OneMachine):
    async def first_status(self) -> Status:
        first = await self._status()
        self._entries_at_first = self.client.report.entries
        if not first.run_is_open and (halt := first.last_halt):
            reason = halt.reason if first.state == "finished" else NO_OPEN_RUN + halt.reason
            self.finish(RunResult(halt.code, reason, first))
            await asyncio.Future()  # The end cancels this.
        return first

    def open_progress(self) -> Progress:
        return Progress(silent=True)  # Only a coordinator's host keeps asking the leader.
