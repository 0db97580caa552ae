"""Tells whether the job that a `launch` finds at its coordinators' addresses is its own.

Each function returns why it is not, or an empty string.
"""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from samestep.core import entries
from samestep.core.launches import Launch
from samestep.core.messages.status import Presence, Report
from samestep.core.os_text import as_given
from samestep.launcher.commands import Commands
from samestep.storage.archive import Archive
from samestep.storage.claims import FolderClaim
from samestep.system.paths import Location


def by_report(report: Report, own: Launch | None, agents_folder: Path) -> str:
    if report.launch and report.launch.differs_from(own):
        return _by_launch(report.launch, own)
    status = report.status
    with suppress(OSError):  # While a run is open, the leader turns that agent away.
        owner = status.over and status.job and FolderClaim(agents_folder).owner()
        if owner and owner != int(status.job, 16):
            return _refusal(f"{agents_folder} belongs to job {owner:x}, and not to {status.job}")
    return ""


def by_history(shared: Location, own: Launch | None) -> str:
    """For a pool's machine that finds a halt. It may block, and raises `DataError`."""
    found = map(entries.decode, reversed(Archive(shared).read()))
    theirs = next((each.launch for each in found if isinstance(each, entries.View)), None)
    if not (theirs and theirs.differs_from(own)):
        return ""
    how = as_given(f"it was launched with {theirs}, and this host with {own}")
    return (
        f"the job in {shared} is another job, since {how}. Give this one a --checkpoint-dir of its "
        f"own. To go on with that one instead, give `samestep resume --dir {shared}`"
    )


def by_coordinators(words: Collection[Presence], commands: Commands, *, has_joined: bool) -> str:
    """For a host that finds no leader. A stray launch on another host must not send it away."""
    ours = {*commands.own_addresses, *(x.coordinator.address for x in words if not x.other_job)}
    is_outnumbered = 2 * len(ours) <= len(commands.addresses)
    for word in words:
        if word.other_job and (word.leads or (is_outnumbered and not has_joined)):
            return _by_launch(word.other_job, commands.launch)
    return ""


def _by_launch(theirs: Launch, own: Launch | None) -> str:
    sign = f"it was launched with {theirs}, and this host with {own}"
    if names := theirs.settings_unlike(own):
        sign = f"it was launched with {theirs}, --dir {theirs.home} and another {', '.join(names)}"
    why = _refusal(as_given(sign))
    why += ". If they are one job, give all its hosts the same command, or one --job-name"
    return why + ". To change a pool's, stop the job and resume it" * theirs.is_pool


def _refusal(sign: str) -> str:
    return (
        f"the coordinators' job is another job, since {sign}. "
        "Launch this one when they have left, or give it coordinators of its own"
    )
