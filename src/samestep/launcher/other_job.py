"""Tells whether the job that a new `launch` finds at its coordinators' addresses is its own.

A host with an empty folder has no job id, and may be a spare or a replacement. So that is refused
only if its command shows that it was meant for another job.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from samestep.core.messages.status import Report
from samestep.core.os_text import as_given
from samestep.launcher.options import AgentOptions
from samestep.storage.claims import FolderClaim
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import locate


async def sign_of_other_job(
    report: Report, options: AgentOptions, agents_folder: Path, patience_s: float
) -> str:
    """What shows that the leader's job is not this host's, or an empty string."""
    status, command = report.status, list(map(as_given, report.command))
    if not (status.job and command):
        return ""
    job, shared = int(status.job, 16), options.checkpoint_dir and locate(options.checkpoint_dir)
    with suppress(OSError):  # A folder that fails or hangs shows nothing.
        if own := FolderClaim(agents_folder).owner():
            # While a run is open, the leader turns that agent away.
            return f"{agents_folder} belongs to job {own:x}" if own != job and status.over else ""
        # Until a resume runs, the ledger has the command of the run before.
        if status.state == "running" and Path(command[0]).name != Path(options.command[0]).name:
            return f"it runs {command[0]}"
        # A host that differs only in its shared folder is taken in, and given the job's.
        is_suspect = status.over or command != options.command
        if shared and is_suspect and str(shared) != as_given(status.checkpoint_dir):
            owner = await asyncio.wait_for(on_a_thread(FolderClaim(shared).owner), patience_s)
            return "" if owner == job else f"{shared} is not its shared folder"
    return ""
