"""Renames a machine's folders when its place in the host list has changed.

`samestep launch` names its folders `agent-N` and `coordinator-N` after the machine's place in
--hosts. If a job is resumed with another list, each machine gives its folders their new numbers.
Several machines may share one --dir, so a folder is only ever moved by the host that last used it.
"""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import DataError
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles
from samestep.system.atomic import write_durably
from samestep.system.lock import is_locked
from samestep.transport.tcp import split_address

_HOST_FILE = "samestep.host"


def renumber(home: RunFiles, hosts: list[str], *, place: int, coordinators: Sequence[int]) -> None:
    """Call this while the note in `home` still lists the coordinators of the run before."""
    host, elsewhere = hosts[place], {*hosts[:place], *hosts[place + 1 :]}
    former = [split_address(address)[0] for address in home.note().coordinators]
    unused: list[Path] = []
    for role, numbers in ("coordinator", coordinators), ("agent", [place]):
        wanted = [home.path / f"{role}-{number}" for number in numbers]
        others = sorted(set(home.path.glob(f"{role}-*/")) - set(wanted))
        own = [each for each in others if _host_of(each, former) == host and not is_locked(each)]
        for folder in wanted:
            if own and not folder.exists():
                own.pop(0).rename(folder)
            if _host_of(folder, []) != host:
                write_durably(folder / _HOST_FILE, host.encode())
        unused += (e for e in others if e.exists() and _host_of(e, former) not in elsewhere)
    # A folder that no machine takes over still shows that a job was here. That job's id is written
    # into the agent's claim, so that coordinators which know nothing of the job refuse to begin it
    # afresh.
    claim = FolderClaim(home.path / f"agent-{place}")
    if not claim.owner() and (job := next(filter(None, map(_job_of, unused)), 0)):
        claim.make(job)


def _host_of(folder: Path, coordinators_hosts: list[str]) -> str | None:
    """The host that last used a folder, if that is known.

    Version 0.2 wrote no host file. But it ran coordinator N and agent N on the same host, so the
    addresses of its coordinators tell.
    """
    with suppress(OSError):
        return (folder / _HOST_FILE).read_text(errors="replace")
    by_number = {str(number): host for number, host in enumerate(coordinators_hosts)}
    return by_number.get(folder.name.partition("-")[2])


def _job_of(folder: Path) -> int:
    files = RunFiles(folder)
    with suppress(DataError):
        return files.history().job if files.ledgers() else FolderClaim(folder).owner()
    return 0
