"""The sets of coordinators of a pool that has its own. Only the latest may add to the history.

    history/setN.claimed   made exclusively, by the one machine that may form set N
    history/setN.entries-  that set's copy of the history, which begins with all that was there
    history/setN.formed    from now on that copy is the history
    samestep.set-N         where the set is, rewritten for as long as it has a leader
    samestep.knock-X       a machine that is to join, which it does once the set's file repeats X
    samestep.stranded-X    rewritten by a machine while it calls a set with too few machines in vain
    samestep.probe         written by machines that see no such change, to rule out the folder
    samestep.resume-H      the halt with the digest H is not to keep the pool down

A set counts an entry as saved only if it finds no later claim after writing it, and a machine
copies the history only after making its claim. So the copy has all that was ever counted, however
long anybody pauses. No clock has a part in that. See journal/pool-coordinators.md.

Every function may block, and raises `DataError` if the folder fails.
"""

import os
import secrets
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from samestep.core import entries
from samestep.core.entries import Halt
from samestep.core.errors import DataError, UsageError, trying_to
from samestep.core.seats import Seats
from samestep.storage.archive import Archive, Superseded
from samestep.storage.claims import create_new, require_exclusive_writes
from samestep.storage.tenancy import evict, free_if_unused
from samestep.system.anchors import anchor
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

_OWN, _KNOCK, _RESUME = "samestep.set", "samestep.knock-", "samestep.resume-"
_STRANDED = "samestep.stranded-"


class Sign(msgspec.Struct, frozen=True):
    """What a set says of itself."""

    number: int
    name: str  # Random, since a folder may be emptied and used again.
    seats: Seats
    protocol: int
    is_closed: bool = False  # Its coordinators have left at the end of a run.
    beat: str = ""
    stop: Halt | None = None  # That of a job which had not begun, and so has no history.
    knocks: tuple[str, ...] = ()  # Those that it has found in its own folder,
    folder: str = ""  # which the writer has at this path.
    is_short: bool = False  # Whether it has too few machines to train.


class OwnSet(NamedTuple):
    """The set to which the ledgers in a --dir belong, if any, and where this machine found it."""

    number: int | None = None
    name: str = ""
    folder: str = ""  # Release 0.5.0 did not note it.


class Latest(NamedTuple):
    claimed: int  # Zero if no set ever was.
    formed: int
    sign: Sign | None


def latest(folder: Location) -> Latest:
    archive = Archive(folder)
    claimed, formed = archive.sets()
    for path in (folder / f"{_OWN}-{claimed}", archive.mark(claimed, "formed")) if claimed else ():
        with trying_to(f"read {path}"), suppress(FileNotFoundError, msgspec.DecodeError):
            sign = msgspec.json.decode(path.read_bytes(), type=Sign)
            # A machine that formed a set beneath the mount point may have written it.
            if archive.mark(claimed, "claimed").read_bytes() == sign.name.encode():
                return Latest(claimed, formed, sign)
    return Latest(claimed, formed, None)


def latest_since(folder: Location, claimed: int) -> Latest:
    """Like `latest`, for a machine that has seen the claim of that set, or 0, and may write."""
    found = latest(folder)
    if found.claimed < claimed:
        raise DataError(f"{folder} lacks set {claimed} of the pool, so it may not be mounted")
    if found.claimed:
        with trying_to(f"read {folder}"):
            anchor(folder, Archive(folder).mark(found.claimed, "claimed"))
    return found


def has_had(folder: Location, number: int, name: str) -> bool:
    mark = Archive(folder).mark(number, "claimed")
    with trying_to(f"read {folder}"), suppress(FileNotFoundError, NotADirectoryError):
        if mark.read_bytes() == name.encode():
            anchor(folder, mark)
            return True
    return False


def knock(folder: Location, name: str) -> None:
    """A copy has all that the set has written. Only the set's own folder gets an answer."""
    with trying_to(f"write to {folder}"):
        try:
            (folder / f"{_KNOCK}{name}").read_bytes()
        except FileNotFoundError:
            write_durably(folder / f"{_KNOCK}{name}", b"knock\n")


def knocks(folder: Location) -> tuple[str, ...]:
    return _names(folder, _KNOCK)


def _names(folder: Location, prefix: str) -> tuple[str, ...]:
    with trying_to(f"read {folder}"):
        names = (file.name for file in folder.iterdir())
        return tuple(name.removeprefix(prefix) for name in names if name.startswith(prefix))


def remove_knock(folder: Location, name: str) -> None:
    with trying_to(f"write to {folder}"):
        (folder / f"{_KNOCK}{name}").unlink(missing_ok=True)


def show_stranded(folder: Location, name: str) -> None:
    with trying_to(f"write to {folder}"):
        write_durably(folder / f"{_STRANDED}{name}", secrets.token_hex(8).encode())


def stranded(folder: Location, least: int = 1) -> dict[str, bytes]:
    """What each machine has last shown, or nothing if they are fewer than `least`.

    Only a change of that proves that it is still there.
    """
    beats, names = {}, [*filter(str.isalnum, _names(folder, _STRANDED))]  # The others are drafts.
    for name in names if len(names) >= least else ():
        with trying_to(f"read {folder}"), suppress(FileNotFoundError):
            beats[name] = (folder / f"{_STRANDED}{name}").read_bytes()
    return beats


def remove_stranded(folder: Location, name: str) -> None:
    with trying_to(f"write to {folder}"):
        (folder / f"{_STRANDED}{name}").unlink(missing_ok=True)


def form(folder: Location, sign: Sign) -> bool:
    """Returns False if another machine was first, or has claimed a later set meanwhile."""
    old, own = Archive(folder), Archive(folder, sign.number)
    with trying_to(f"write to {folder}"), suppress(Superseded):
        require_exclusive_writes(folder)
        claim, ours = own.mark(sign.number, "claimed"), sign.name.encode()
        # A write whose answer was lost is repeated, and then finds its own object.
        if not create_new(claim, ours) and claim.read_bytes() != ours:
            return False
        anchor(folder, claim)
        own.keep_earlier_releases_out()
        show(folder, sign)
        source, payloads = -1, []
        while source != (source := old.sets().formed):  # A set that was slow to form has done so.
            payloads = old.read()
        own.segments()
        show(folder, sign)
        if payloads:
            own.create(payloads)
        elif sign.number > 1:
            free_if_unused(folder)
        write_durably(own.mark(sign.number, "formed"), msgspec.json.encode(sign))
        own.segments()
        if sign.number > 1:
            evict(folder)
        own.remove_sets_before(source)
        (folder / f"{_OWN}-{sign.number - 2}").unlink(missing_ok=True)
        for name in knocks(folder):  # Machines that are still there knock again.
            remove_knock(folder, name)
        for name in _names(folder, _STRANDED):
            remove_stranded(folder, name)
        return True
    return False


def show(folder: Location, sign: Sign) -> None:
    content = msgspec.json.encode(msgspec.structs.replace(sign, beat=secrets.token_hex(8)))
    with trying_to(f"write to {folder}"):
        write_durably(folder / f"{_OWN}-{sign.number}", content)


def require_writable(folder: Location) -> None:
    """A set cannot show itself in a folder that is full."""
    with trying_to(f"write to {folder}"):
        write_durably(folder / "samestep.probe", b"probe\n")


def last_halt(folder: Location) -> tuple[Halt | None, bool]:
    """The halt in which the history ends, and whether the user has asked to go on from it."""
    archive = Archive(folder)
    while True:
        segments = archive.segments()
        try:
            last = entries.decode(payload) if (payload := archive.last(0)) else None
        except DataError:
            if segments == archive.segments():
                raise
        else:
            if last is None and (sign := latest(folder).sign):
                last = sign.stop
            if not isinstance(last, Halt):
                return None, False
            with trying_to(f"read {folder}"), suppress(FileNotFoundError):
                return last, bool(_resume_mark(folder, last).read_bytes())
            return last, False


def ask_to_resume(folder: Location, halt: Halt) -> None:
    with trying_to(f"write to {folder}"):
        write_durably(_resume_mark(folder, halt), b"%d\n" % Archive(folder).sets().claimed)


def take_back_resume(folder: Location) -> None:
    """Raises `UsageError` if a machine may have acted on it already.

    That machine claims its set and then looks for the mark again, so one of the two sees the other.
    """
    halt, is_resumed = None, False
    with trying_to(f"read {folder}"), suppress(FileNotFoundError, NotADirectoryError):
        if any(file.name.startswith(_RESUME) for file in folder.iterdir()):
            halt, is_resumed = last_halt(folder)
    if not (halt and is_resumed):
        return
    with trying_to(f"write to {folder}"):
        content = (mark := _resume_mark(folder, halt)).read_bytes()
        mark.unlink()
        claimed, _, sign = latest(folder)
        is_later = content.strip().isdigit() and claimed > int(content)
        if is_later and not (sign and sign.is_closed):
            write_durably(mark, content)
            raise UsageError(
                f"the pool of {folder} has been resumed, and a machine has begun its next run. "
                "To stop that, give the --dir of a machine that is running"
            )


def _resume_mark(folder: Location, halt: Halt) -> Location:
    """Its name has the halt as release 0.6 encoded it, so that a mark outlives an upgrade."""
    named = 6, halt.code, halt.reason, halt.agents, halt.time, halt.by_command, halt.acquits
    return folder / f"{_RESUME}{entries.digest_of(named):016x}"


def own_set(home: Path) -> OwnSet:
    with trying_to(f"read {home}"), suppress(FileNotFoundError, NotADirectoryError):
        first, _, folder = os.fsdecode((home / _OWN).read_bytes()).partition("\n")
        number, name = first.split()
        return OwnSet(int(number), name, folder)
    return OwnSet()


def note_own_set(home: Path, folder: Location, sign: Sign) -> None:
    with trying_to(f"write to {home}"):
        write_durably(home / _OWN, os.fsencode(f"{sign.number} {sign.name}\n{folder}"))
