"""Renames a machine's folders when its place in the host list has changed.

`samestep launch` names its folders `agent-N` and `coordinator-N` after the machine's place in
--hosts. If a job is resumed with another list, each machine gives its folders their new numbers.
Several machines may share one --dir, so a folder is only ever moved by the host that last used it,
whatever name it had then. A host that gives up some of its ledgers keeps the most advanced.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path

from samestep.launcher.run_folder import RunFolder
from samestep.protocol.history import History
from samestep.storage.claims import FolderClaim
from samestep.storage.ledger import CorruptLedger, most_advanced_log
from samestep.storage.run_files import RunFiles
from samestep.system.atomic import write_durably
from samestep.system.lock import is_locked
from samestep.transport.tcp import split_address

_HOST_FILE = "samestep.host"


def former_name(home: RunFiles, hosts: list[str], place: int) -> str:
    """This host's last name, if the folders are all one machine's, and that had another.

    That machine may now have any name. But if every ledger is here and its name is still in the
    list, it may instead have been joined by others that share its --dir.
    """
    folders = _own_folders(home)
    names, ledgers = {host_of(each, []) for each in folders}, set(folders) & set(home.ledgers())
    if not home.note().launched:  # `run` may have used the folder since, and marks nothing.
        names.discard(None)
    if len(names) != 1 or (name := names.pop()) is None or name == hosts[place]:
        return ""
    may_be_shared = name in hosts and 0 < len(home.note().coordinators) <= len(ledgers)
    is_free = not (may_be_shared or any(map(is_locked, folders)))
    return name if is_free and any(map(_job_of, folders)) else ""


def note_new_name(home: RunFolder, hosts: list[str], place: int) -> None:
    """Marks the folders as this host's, if it has a `former_name`."""
    folders = _own_folders(home)
    if name := former_name(home, hosts, place):
        home.note_former_name(name)
        for folder in folders:
            mark_host(folder, hosts[place])
    elif len(marks := {host_of(x, []) for x in folders} - {None}) == 1 and not home.note().launched:
        for folder in folders:
            mark_host(folder, str(*marks))


def _own_folders(home: RunFiles) -> list[Path]:
    folders = [*home.folders_of("coordinator"), *home.folders_of("agent")]
    if len({split_address(address)[0] for address in home.note().elected}) > 1:
        # Had those hosts shared this --dir, each would have marked a ledger. The rest were copied.
        return [each for each in folders if host_of(each, []) is not None]
    return folders


def renumber(home: RunFiles, hosts: list[str], *, place: int, coordinators: Sequence[int]) -> None:
    """Call this while the note in `home` still lists the coordinators of the run before."""
    host, elsewhere = hosts[place], {*hosts[:place], *hosts[place + 1 :]}
    former = [split_address(address)[0] for address in home.note().coordinators]
    unused: list[Path] = []
    for role, numbers in ("coordinator", coordinators), ("agent", [place]):
        wanted = [home.path / f"{role}-{number}" for number in numbers]
        others = sorted(set(home.folders_of(role)) - set(wanted))
        own = [each for each in others if host_of(each, former) == host and not is_locked(each)]
        for folder in wanted:
            if own and role == "agent" and _is_copied(folder, own[0]):
                _move_aside(folder)
            if own and not folder.exists():
                own.pop(0).rename(folder)
            mark_host(folder, host)
        if role == "coordinator" and wanted and own:
            with suppress(CorruptLedger):  # All are, so none is better.
                if (best := most_advanced_log([*wanted, *own]).folder) in own:
                    _move_aside(wanted[0])
                    best.rename(wanted[0])
        unused += (e for e in others if e.exists() and host_of(e, former) not in elsewhere)
    # A folder that no machine takes over still shows that a job was here. That job's id is written
    # into the agent's claim, so that coordinators which know nothing of the job refuse to begin it
    # afresh.
    claim = FolderClaim(home.path / f"agent-{place}")
    if not claim.owner() and (job := next(filter(None, map(_job_of, unused)), 0)):
        claim.make(job)


def mark_host(folder: Path, host: str) -> None:
    if host_of(folder, []) != host:
        write_durably(folder / _HOST_FILE, host.encode())


def _is_copied(folder: Path, own: Path) -> bool:
    """Whether no host has used this folder, unlike `own`. It then came with a copy of a run."""
    return folder.exists() and host_of(folder, []) is None and host_of(own, []) is not None


def _move_aside(folder: Path) -> None:
    """It keeps a name that a later start finds, so a crash at any point loses nothing."""
    names = (folder.with_name(f"{folder.name}-former{number}") for number in count())
    folder.rename(next(name for name in names if not name.exists()))


def host_of(folder: Path, coordinators_hosts: list[str]) -> str | None:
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
    if not files.ledgers():
        return FolderClaim(folder).owner()
    history = history_of(files)
    return history.job if history else 0


def history_of(files: RunFiles) -> History | None:
    with suppress(CorruptLedger):
        return files.history(may_be_behind=True) if files.ledgers() else None
    return None
