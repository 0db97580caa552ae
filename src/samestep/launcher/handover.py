"""A job passes to other coordinators only if they have its commits, and the ledgers left say so.

A shared folder that holds the job's history stands in for the former coordinators.
"""

from collections.abc import Sequence
from contextlib import suppress

from samestep.core.errors import DataError, UsageError
from samestep.core.messages.status import Status
from samestep.launcher.renumber import history_of, host_of
from samestep.launcher.run_folder import RunFolder
from samestep.storage.archive import Archive
from samestep.storage.rollback_guard import remove_note
from samestep.system.paths import Location
from samestep.transport.tcp import split_address


def leave_former_coordinators(
    home: RunFolder, host: str, now: list[str], shared: Location | None
) -> None:
    """Raises `UsageError` if the coordinators `now` may lack a commit that the former ones had."""
    note = home.note()
    former = note.elected or note.coordinators
    new_hosts, old_hosts = _hosts(now), _hosts(former)
    if host in new_hosts and set(new_hosts).isdisjoint(_hosts(note.successors)):
        refuse_ledgers_left_behind(home, shared)
    if former == now:
        return
    # Any majority has every commit, and so has a host that saw the job end.
    if host in old_hosts and host in new_hosts and note.launched:
        gone = _lost_majority(former, now)
        history = history_of(home) if gone and not _has_history(shared) else None
        if history and history.cursor and not history.halt:
            raise UsageError(
                f"most of this job's ledgers were on {gone}, and it did "
                f"not stop, so this host's ledger of {history.cursor} steps may lack commits. Put "
                "those hosts among the first of --hosts again. If other hosts have a later ledger, "
                "give this one an empty --dir. To go on from this ledger, delete run.json in "
                f"{home.path}"
            )
    # The job may go on without a ledger that is left here, which must then not vote at its return.
    for address, old_host in zip(former, old_hosts, strict=True):
        if old_host == host:
            remove_note(address)


def refuse_ledgers_left_behind(home: RunFolder, shared: Location | None) -> None:
    """Call if the ledgers here are to be used without any of the job's last coordinators."""
    if home.note().successors and not _has_history(shared):
        home.refuse_if_left_behind(
            "Put their hosts among the first of --hosts. If they are there under other names, give "
            "this one an empty --dir. To go back to this ledger, delete the run.json beside it"
        )


def hand_over(home: RunFolder, now: list[str], leaders: Status, shared: Location | None) -> None:
    """Call on a host without a coordinator, before its agent starts. Raises `UsageError`."""
    note, hosts = home.note(), _hosts(now)
    former = note.elected or note.coordinators
    if former == now or any(host_of(each, []) in hosts for each in home.ledgers()):
        return  # The coordinators' hosts share this folder.
    history = None
    with suppress(DataError, UsageError):  # Then it is of no use to the job or to a reader.
        history = history_of(home)
    if history is None or leaders.job != f"{history.job:016x}":
        return
    is_ahead = history.cursor > leaders.committed_steps and not note.successors
    if is_ahead and _lost_majority(former, now) and not _has_history(shared):
        raise UsageError(
            f"this host's ledger has {history.cursor} steps and the coordinators have "
            f"{leaders.committed_steps}, so they lack commits. Put this host among the first of "
            "--hosts again, and give the present first hosts an empty --dir. To go on without "
            f"those commits, delete the ledgers in {home.path}"
        )
    home.leave_behind(now)


def _hosts(addresses: Sequence[str]) -> list[str]:
    return [split_address(address)[0] for address in addresses]


def _lost_majority(former: Sequence[str], now: Sequence[str]) -> str:
    """The hosts that no longer run a coordinator, if they ran most."""
    gone = [each for each in _hosts(former) if each not in _hosts(now)]
    return ", ".join(dict.fromkeys(gone)) if 2 * len(gone) > len(former) else ""


def _has_history(shared: Location | None) -> bool:
    return shared is not None and Archive(shared).length() > 0
