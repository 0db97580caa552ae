"""Renames a machine's folders when its place in the host list has changed.

`samestep launch` names its folders `agent-N` and `coordinator-N` after the machine's place in
--hosts. If a job is resumed with another list, each machine gives its folders their new numbers.
Several machines may share one --dir, so a folder is only ever moved by the host that last used it,
under its present name or one that has left the list.
A host that gives up some of its ledgers keeps the most advanced.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.protocol.history import History
from samestep.storage.claims import FolderClaim
from samestep.storage.ledger import CorruptLedger, most_advanced_log
from samestep.storage.rollback_guard import remove_note
from samestep.storage.run_files import RunFiles
from samestep.system.atomic import write_durably
from samestep.system.lock import is_locked
from samestep.transport.tcp import split_address

_HOST_FILE = "samestep.host"


def leave_former_coordinators(home: RunFiles, host: str, now: list[str], *, shared: bool) -> None:
    """Raises `UsageError` if the coordinators `now` may lack a commit that the former ones had."""
    note = home.note()
    former = note.elected or note.coordinators
    if former == now:
        return
    old_hosts = [split_address(address)[0] for address in former]
    new_hosts = {split_address(address)[0] for address in now}
    gone = [each for each in old_hosts if each not in new_hosts]
    # Any majority has every commit, and so has a host that saw the job end.
    if host in old_hosts and host in new_hosts and 2 * len(gone) > len(former) and note.launched:
        history = None if shared else _history_of(home)
        if history and history.cursor and not history.halt:
            raise UsageError(
                f"most of this job's ledgers were on {', '.join(dict.fromkeys(gone))}, and it did "
                f"not stop, so this host's ledger of {history.cursor} steps may lack commits. Put "
                "those hosts among the first of --hosts again. If other hosts have a later ledger, "
                "give this one an empty --dir. To go on from this ledger, delete run.json in "
                f"{home.path}"
            )
    # The job may go on without a ledger that is left here, which must then not vote at its return.
    for address, old_host in zip(former, old_hosts, strict=True):
        if old_host == host:
            remove_note(address)


def renumber(home: RunFiles, hosts: list[str], *, place: int, coordinators: Sequence[int]) -> None:
    """Call this while the note in `home` still lists the coordinators of the run before."""
    host, elsewhere = hosts[place], {*hosts[:place], *hosts[place + 1 :]}
    former = [split_address(address)[0] for address in home.note().coordinators]
    unused: list[Path] = []
    for role, numbers in ("coordinator", coordinators), ("agent", [place]):
        wanted = [home.path / f"{role}-{number}" for number in numbers]
        others = sorted(set(home.path.glob(f"{role}-*/")) - set(wanted))
        own = [each for each in others if _host_of(each, former) == host and not is_locked(each)]
        if (
            not own
            and not any(map(Path.exists, wanted))
            and (role == "coordinator" or not others[1:])
        ):
            # In a --dir that hosts share, the wanted ledgers would be there. So this is one host's.
            own = [x for x in others if _host_of(x, former) not in elsewhere and not is_locked(x)]
        for folder in wanted:
            if own and role == "agent" and _is_copied(folder, own[0]):
                _move_aside(folder)
            if own and not folder.exists():
                own.pop(0).rename(folder)
            if _host_of(folder, []) != host:
                write_durably(folder / _HOST_FILE, host.encode())
        if role == "coordinator" and wanted and own:
            with suppress(CorruptLedger):  # All are, so none is better.
                if (best := most_advanced_log([*wanted, *own]).folder) in own:
                    _move_aside(wanted[0])
                    best.rename(wanted[0])
        unused += (e for e in others if e.exists() and _host_of(e, former) not in elsewhere)
    # A folder that no machine takes over still shows that a job was here. That job's id is written
    # into the agent's claim, so that coordinators which know nothing of the job refuse to begin it
    # afresh.
    claim = FolderClaim(home.path / f"agent-{place}")
    if not claim.owner() and (job := next(filter(None, map(_job_of, unused)), 0)):
        claim.make(job)


def _is_copied(folder: Path, own: Path) -> bool:
    """Whether no host has used this folder, unlike `own`. It then came with a copy of a run."""
    return folder.exists() and _host_of(folder, []) is None and _host_of(own, []) is not None


def _move_aside(folder: Path) -> None:
    """It keeps a name that a later start finds, so a crash at any point loses nothing."""
    names = (folder.with_name(f"{folder.name}-former{number}") for number in count())
    folder.rename(next(name for name in names if not name.exists()))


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
    if not files.ledgers():
        return FolderClaim(folder).owner()
    history = _history_of(files)
    return history.job if history else 0


def _history_of(files: RunFiles) -> History | None:
    with suppress(CorruptLedger):
        return files.history() if files.ledgers() else None
    return None
