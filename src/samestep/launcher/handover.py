"""A job passes to other coordinators only if they have its commits, and the ledgers left say so.

A shared folder that holds the job's history stands in for the former coordinators, and so does
`samestep adopt`. That a ledger ends in a stop shows nothing: the others may have gone on.
"""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from samestep.core.errors import DataError, UsageError
from samestep.core.messages.status import Status
from samestep.core.os_text import storable
from samestep.launcher.renumber import history_of, host_of
from samestep.launcher.run_folder import RunFolder
from samestep.protocol.consensus.heritage import LEFT_OUT, Service, lacking_most
from samestep.protocol.consensus.messages import Heritage, Position
from samestep.storage import adoption
from samestep.storage.archive import Archive
from samestep.storage.company import mark_company, once_settled, read_company, remove_company
from samestep.storage.ledger import read_log
from samestep.storage.rollback_guard import remove_note
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location
from samestep.transport.tcp import split_address


class _Found(NamedTuple):
    service: Service
    position: Position
    database_id: str


def leave_former_coordinators(
    home: RunFolder, host: str, now: list[str], shared: Location | None
) -> None:
    """Raises `UsageError` if this host knows that the job has gone on without all of `now`."""
    note = home.note()
    former = note.elected or note.coordinators
    new_hosts, old_hosts = _hosts(now), _hosts(former)
    if host in new_hosts and set(new_hosts).isdisjoint(_hosts(note.successors)):
        refuse_ledgers_left_behind(home, shared)
    # The job may go on without a ledger that is left here, which must then not vote at its return.
    # After a stop it may have done so without this host, and then only a shared history would tell.
    own = [home.path / f"coordinator-{at}" for at, each in enumerate(new_hosts) if each == host]
    if former == now and (not own or _is_shared(shared) or not any(map(_has_halted, own))):
        return
    for address, old_host in zip(former, old_hosts, strict=True):
        if old_host == host:
            remove_note(address)


def heritages(
    home: RunFolder, places: Sequence[int], now: list[str], shared: Location | None
) -> dict[int, Heritage]:
    """What the coordinators here are to tell the others. Call once the folders have their names.

    A ledger stands for those beside it that have no more, as when their host has given them up. So
    what it has promised on other hosts binds them too.
    """
    logs = _ledgers_in(home)
    is_exempt = bool(logs) and (home.is_adopted() or _is_shared(shared))
    remedy = storable(adoption.command(home.path))
    found = dict.fromkeys(places, Heritage("", (), is_exempt, remedy))
    for place in places:
        if own := logs.get(folder := home.path / f"coordinator-{place}"):
            kin = [each for each in logs.values() if each.service.was_with(own.service)]
            behind = [each for each in kin if each.position <= own.position]
            later = {x for each in kin for x in each.service.later_lists(own.service)}
            absent = lacking_most(later, [each.service for each in behind], len(now))
            elsewhere = tuple(sorted(filter(_spans_hosts, absent)))
            ids, mark = tuple(each.database_id for each in behind), own.service.mark
            is_most = 2 * len(ids) > len(now) and mark != LEFT_OUT and not elsewhere
            found[place] = Heritage(
                mark, ids, is_exempt or is_most, remedy, once_settled(folder), elsewhere
            )
    return found


def _ledgers_in(home: RunFolder) -> dict[Path, _Found]:
    logs = {}
    for folder in home.folders_of("coordinator"):
        with suppress(DataError, OSError):  # It counts as damaged.
            if (log := read_log(folder)).position.term:
                service = Service(log.lists, read_company(folder))
                logs[folder] = _Found(service, log.position, log.database_id.hex())
    # Ledgers of 0.3.0 have no marks. One that its host gave up there is of an earlier term.
    newest = max((x.position.term for x in logs.values() if not x.service.mark), default=0)
    for folder, each in logs.items():
        if each.service.is_by_mark and not each.service.mark and each.position.term < newest:
            logs[folder] = each._replace(service=each.service._replace(mark=LEFT_OUT))
    return logs


def heritages_for_run(home: RunFolder, shared: Location | None) -> dict[int, Heritage]:
    """To `run` a launched host's folder drops all other hosts. It may raise `UsageError`."""
    note, marks = home.note(), set(map(read_company, home.folders_of("coordinator")))
    marked = min((each.split(",") for each in marks - {"", LEFT_OUT}), default=[])
    stored = (stay.name for each in _ledgers_in(home).values() for stay in each.service.lists)
    spread = min((name.split(",") for name in filter(_spans_hosts, stored)), default=[])
    former = spread or note.elected or note.coordinators or marked
    if len(set(_hosts(former))) <= 1:
        return {}
    found = heritages(home, range(len(former)), former[:1] * len(former), shared)
    if any(x.ledgers for x in found.values()) and not any(x.suffices for x in found.values()):
        raise UsageError(
            f"the ledger in {home.path} may lack commits, since most of the job's ledgers are on "
            "other hosts. Launch the job with most of its first hosts. To go on from this ledger, "
            f"give {adoption.command(home.path)}"
        )
    return found


def note_company(home: RunFolder, places: Sequence[int], now: list[str]) -> None:
    """Marks the ledgers here, once the coordinators `now` have a leader."""
    own = {_hosts(now)[place] for place in places}
    marks = {x: LEFT_OUT for x in home.folders_of("coordinator") if host_of(x, []) in own}
    marks |= {home.path / f"coordinator-{place}": ",".join(now) for place in places}
    for folder, mark in marks.items():
        mark_company(folder, mark)


def forget_company(home: RunFolder, places: Sequence[int]) -> None:
    """Call once `run` has a leader. Its ledgers are all here, so terms tell which are behind."""
    for place in places:
        remove_company(home.path / f"coordinator-{place}")


def refuse_ledgers_left_behind(home: RunFolder, shared: Location | None) -> None:
    """Call if the ledgers here are to be used without any of the job's last coordinators."""
    if home.note().successors and not (home.is_adopted() or _has_history(shared)):
        home.refuse_if_left_behind(
            "Put their hosts among the first of --hosts. If they are there under other names, give "
            "this one an empty --dir. To go back to this ledger, "
            f"give {adoption.command(home.path)}"
        )


def require_adopted_steps(home: RunFolder, leaders: Status, own: Sequence[str]) -> None:
    """Raises `UsageError` if the others have elected without the ledger that was adopted here."""
    if not home.is_adopted() or (history := history_of(home)) is None:
        return
    has_diverged = any(each.refuses for each in leaders.coordinators if each.address in own)
    if has_diverged or history.cursor > leaders.committed_steps:
        raise UsageError(
            f"the other hosts have gone on without the {history.cursor} steps of the ledger that "
            f"was adopted in {home.path}. To keep those, stop the job and give the others an empty "
            "--dir. To give them up, empty this one"
        )


def hand_over(home: RunFolder, now: list[str], leaders: Status) -> None:
    """Call on a host without a coordinator, once the leader has accepted its evidence."""
    note, hosts = home.note(), _hosts(now)
    former = note.elected or note.coordinators
    if former == now or any(host_of(each, []) in hosts for each in home.ledgers()):
        return  # The coordinators' hosts share this folder.
    history = None
    with suppress(DataError, UsageError):  # Then it is of no use to the job or to a reader.
        history = history_of(home)
    if history and history.job in (0, int(leaders.job or "0", 16)):
        home.leave_behind(now)


def _has_halted(ledger: Path) -> bool:
    with suppress(DataError, UsageError):
        return RunFiles(ledger).history().halt is not None
    return False


def _hosts(addresses: Sequence[str]) -> list[str]:
    return [split_address(address)[0] for address in addresses]


def _spans_hosts(name: str) -> bool:
    return bool(name) and len(set(_hosts(name.split(",")))) > 1


def _is_shared(shared: Location | None) -> bool:
    """Like `_has_history`, for a start that need not fail with the folder."""
    with suppress(DataError):
        return _has_history(shared)
    return False


def _has_history(shared: Location | None) -> bool:
    return shared is not None and Archive(shared).length() > 0
