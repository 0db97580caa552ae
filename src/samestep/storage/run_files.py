"""What a job has left in a folder, read without changing it, even while the job runs.

run.json         how to reach the coordinators, and where the shared checkpoint folder is
secret           the job's secret, if `samestep run` made the folder
coordinator-N/   a ledger
agent-N/         checkpoints
.lock/           what the run's processes hold locked, and the marks of `noted_addresses.py`
logs/            what each rank and each agent has printed

The folder may instead be a single coordinator's, or a shared checkpoint folder. A fork's folder is
both a run's folder and its shared checkpoint folder.
"""

import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from pathlib import Path

import msgspec

from samestep.core import entries
from samestep.core.errors import DataError, UsageError
from samestep.core.os_text import as_given
from samestep.core.seats import Seats
from samestep.protocol.consensus.lineage import digests_of
from samestep.protocol.history import History
from samestep.storage import own_jobs
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import FOLDER, Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.storage.ledger import DATABASE, most_advanced_log, read_log
from samestep.system import seals
from samestep.system.lock import is_locked
from samestep.system.paths import Location, is_url, locate
from samestep.system.stores import Url
from samestep.system.trusted_files import require_own


class Note(msgspec.Struct):
    """The content of `run.json`."""

    coordinators: list[str] = []
    secret_file: str | None = None  # None: the secret is in the environment.
    launched: bool = False  # `launch` sets this until the job ends, as no lock spans machines.
    checkpoint_dir: str | None = None  # Relative if it is inside, so that the two can move.
    version: int = 1
    home: str | None = None  # Where this folder was when `checkpoint_dir` was noted.
    home_inode: int | None = None  # Which folder it then was.
    elected: list[str] = []  # The coordinators of the last run that had a leader.
    inode: int | None = None  # Of the folder in which `coordinators` were noted.
    successors: list[str] = []  # The coordinators with which the job has left the ledgers here.
    ended_with: int = 0  # How many entries the leader had when it last told this host of a halt.
    seats: Seats | None = None  # The coordinators that `launch` last knew, if some were replaced,
    hosts: int = 0  # and a digest of the --hosts that it had.
    former_name: str = ""  # This machine's when it last met a leader, if it now has another.

    def with_paths(self, convert: Callable[[str], str]) -> "Note":
        paths = {key: getattr(self, key) for key in ("secret_file", "checkpoint_dir", "home")}
        return msgspec.structs.replace(self, **{k: x and convert(x) for k, x in paths.items()})


class RunFiles:
    def __init__(self, path: Path) -> None:
        self.location = locate(path)  # A URL can only be a shared checkpoint folder.
        self.given = self.location if isinstance(self.location, Url) else path  # For messages.
        self.path = path.absolute()
        self.secret_file = self.path / "secret"
        self._note = self.path / "run.json"
        self._is_used = False

    @property
    def live(self) -> bool:
        """Whether the job is running, as far as this folder shows."""
        return is_locked(self.path) or ((note := self.note()).launched and not self.is_copied(note))

    @property
    def has_fellows(self) -> bool:
        """Whether the last run had coordinators on several hosts."""
        note = self.note()
        return len({each.rpartition(":")[0] for each in note.elected or note.coordinators}) > 1

    @property
    def is_cut_short(self) -> bool:
        """Whether it has only a few of a job's ledgers, whose launcher was ended with no halt."""
        note = self.note()
        if not (note.launched and self.has_fellows):
            return False
        is_few = 2 * len(self.ledgers()) <= len(note.coordinators)
        return is_few and not is_locked(self.path, shared=True)

    def is_copied(self, note: Note) -> bool:
        """Whether the note's coordinators are another folder's. A path differs between mounts."""
        return note.inode is not None and note.inode != self.path.stat().st_ino

    def note(self) -> Note:
        try:
            return msgspec.json.decode(self._note.read_bytes(), type=Note).with_paths(as_given)
        except (FileNotFoundError, NotADirectoryError):
            return Note()
        except msgspec.DecodeError as error:
            raise DataError(f"{self._note} is damaged ({error}): delete it") from None

    def ledgers(self) -> list[Path]:
        """The coordinators' folders, unless the job has gone on without them."""
        if (self.path / DATABASE).exists():
            return [self.path]
        return [] if self.note().successors else self.folders_of("coordinator")

    def folders_of(self, role: str) -> list[Path]:
        """Those that a launcher has named. One that a user has renamed is no longer the job's."""
        name = re.compile(rf"{role}-\d+(-former\d+)?")
        return sorted(each for each in self.path.glob(f"{role}-*/") if name.fullmatch(each.name))

    def refuse_if_left_behind(self, remedy: str) -> None:
        if successors := self.note().successors:
            raise UsageError(
                f"the ledger in {self.path} is outdated, since the job has gone on with the "
                f"coordinators {','.join(successors)}. {remedy}"
            )

    def shared(self) -> Location | None:
        """The shared checkpoint folder, if the job has one.

        Raises `UsageError` for a store that only a stranger's note may have named.
        """
        shared = self.noted_shared()
        if isinstance(shared, Url) and shared != self.location and not self._may_call(shared):
            raise UsageError(
                f"{self._note} names {str(shared)!r} as the shared folder, and you have not used "
                f"that with this home. If it is yours, set {seals.TRUST_VARIABLE}=1"
            )
        return shared

    def _may_call(self, store: Url) -> bool:
        if seals.has_trust() or own_jobs.was_chosen(store):
            return True
        if self._was_in_use():  # Its launcher has checked the store.
            require_own(self.path, self._note)
            return True
        return False

    def look_for_launcher(self) -> None:
        """Lets a command that outlasts the run, as `stop` does, still use its store."""
        with suppress(DataError, OSError):
            if is_url(self.note().checkpoint_dir or ""):
                self._was_in_use()

    def _was_in_use(self) -> bool:
        self._is_used = self._is_used or is_locked(self.path, shared=True)
        return self._is_used

    def noted_shared(self) -> Location | None:
        if Archive(self.location).segments():
            return self.location
        named = self.note().checkpoint_dir
        if named is None:
            return None
        return locate(named) if is_url(named) else self._moved_along(named) or self.path / named

    def original(self) -> Path | None:
        """The folder of which this is a copy, if both name one shared folder. That is its own."""
        former = self.former_path()
        if former is None or (shared := self.noted_shared()) is None:
            return None
        for other in former, self._place_beside(shared, former):
            with suppress(OSError, DataError):
                if not other.samefile(self.path) and _is_same(
                    RunFiles(other).noted_shared(), shared
                ):
                    return other
        return None

    def may_be_copy(self) -> bool:
        """Whether it was copied, or moved to another disk, without its shared folder."""
        former, note = self.former_path(), self.note()
        inode = note.home_inode or note.inode
        if former in (None, self.path) or inode in (None, self.path.stat().st_ino):
            return False
        if (shared := self.noted_shared()) is None:
            return False
        is_inside = isinstance(shared, Path) and shared.is_relative_to(self.path)
        return not is_inside and not _is_same(self._place_beside(shared, former), self.path)

    def former_shared(self, now: Location | None) -> Location | None:
        """The shared folder of the last run, if `now` is another.

        One that was given to a start which never had a leader may be any job's, and does not count.
        """
        if (before := self.noted_shared()) in (None, now):
            return None
        with suppress(DataError, OSError):
            has_claim = any(FolderClaim(agent).owner() for agent in self.path.glob("agent-*/"))
            if has_claim or any(read_log(each).position.length for each in self.ledgers()):
                return before
        return None

    def _place_beside(self, shared: Location, former: Path) -> Path:
        """Where the folder that ran at `former` is, if it and `shared` have kept their places."""
        named = self.note().checkpoint_dir
        if not (named and os.path.isabs(named) and isinstance(shared, Path)):
            return former
        return Path(os.path.normpath(shared / os.path.relpath(former, named)))

    def former_path(self) -> Path | None:
        """Where this folder was when its job last ran. Earlier releases noted only the secret's."""
        note = self.note()
        if note.home:
            return Path(note.home)
        if note.secret_file and not note.launched:
            return Path(note.secret_file).parent
        return self._path_in_views if note.checkpoint_dir else None

    @cached_property
    def _path_in_views(self) -> Path | None:
        """An earlier release's `launch` noted no place, but its views name each agent's folder."""
        own, found = {each.name for each in self.folders_of("agent")}, None
        with suppress(DataError, UsageError):
            ledgers = self.folders_of("coordinator")
            log = most_advanced_log(ledgers, spare=len(ledgers) - 1) if ledgers else None
            for payload in log.payloads if log else ():
                if isinstance(view := entries.decode(payload), entries.View):
                    homes = [Path(as_given(x.home).partition(":")[2]) for x in view.machines]
                    places = [home.parent for home in homes if home.name in own]
                    found = self.path if self.path in places else next(iter(places), found)
        return found

    def _moved_along(self, named: str) -> Path | None:
        """The job's shared folder, if it was copied or moved together with this one."""
        former = self.former_path()
        if former in (None, self.path) or not os.path.isabs(named):
            return None
        beside = Path(os.path.normpath(self.path / os.path.relpath(named, former)))
        return beside if self.has_claimed(beside) else None

    def has_claimed(self, shared: Path) -> bool:
        jobs = {FolderClaim(agent).owner() for agent in self.path.glob("agent-*/")} - {0}
        return FolderClaim(shared).owner() in jobs

    def checkpoints(self) -> Checkpoints:
        own = [self.path / FOLDER, *sorted(self.path.glob(f"agent-*/{FOLDER}"))]
        return Checkpoints([shared, *own] if (shared := self.shared()) else own)

    def payloads(self) -> Iterator[bytes]:
        """The job's entries. Raises `UsageError` at their end if the job is known to have more."""
        count = 0
        for payload in self.payloads_at_hand():
            count += 1
            yield payload
        self.require_whole(count)

    def require_whole(self, entries: int) -> None:
        if entries < self.note().ended_with - 1:  # A sound coordinator may miss the halt itself.
            raise UsageError(
                f"the ledger in {self.given} is behind, since its coordinator missed the job's "
                "last steps. Give the --dir on another coordinator's host, or the shared folder"
            )

    def payloads_at_hand(self) -> Iterable[bytes]:
        """The entries of the ledger that an election among the coordinators here would adopt.

        The shared folder's copy wins if it continues that ledger, as it does when the job has
        since gone on elsewhere. But a copy of a run does not follow its original.
        """
        folders, shared = self.ledgers(), self.shared()
        copied = Archive(shared).length() if shared and not (folders and self.original()) else 0
        if not folders and not copied:
            self.refuse_if_left_behind("Give those, or the --dir on one of their hosts")
            raise UsageError(
                f"{self.location} holds no run: give the --dir or the --checkpoint-dir of a job"
            )
        # A majority has every commit, so if all the ledgers are here, a minority may be unreadable.
        addresses = self.note().coordinators if folders else []
        are_here = len({address.rpartition(":")[0] for address in addresses}) == 1
        spare = len(addresses) // 2 if are_here and len(folders) == len(addresses) else 0
        log = most_advanced_log(folders, spare=spare) if folders else None
        if log is not None and not copied:
            return log.payloads
        assert shared is not None
        if log is not None and continues(read_log(log.folder).payloads, Archive(shared)):
            return read_log(log.folder).payloads
        own, copy = list(log.payloads if log else ()), Archive(shared).read()
        # A leader that was lost may have one last entry that no majority ever had.
        at = first_difference(own[:-1], copy)
        if at == len(copy) and at:
            return own  # It has all of the copy.
        if at == 0:
            return own  # The folder has since been given to another job.
        if at and any(isinstance(entries.decode(each), entries.Commit) for each in own[at:-1]):
            raise UsageError(
                f"{self.path} and the shared folder have diverged, since the job went on elsewhere "
                f"without this ledger's last steps. Give {shared} to read the job, or {folders[0]} "
                "to read this ledger"
            )
        return copy

    def history(self, *, may_be_behind: bool = False) -> History:
        history = History()
        for index, payload in enumerate(
            self.payloads_at_hand() if may_be_behind else self.payloads()
        ):
            history.apply(index, entries.decode(payload))
        return history


def _is_same(one: Location | None, other: Location) -> bool:
    if one == other or not (isinstance(one, Path) and isinstance(other, Path)):
        return one == other
    return one.exists() and other.exists() and one.samefile(other)


def continues(ledger: Iterable[bytes], archive: Archive) -> bool:
    """Whether the ledger has all of the shared history. That takes only a listing."""
    digests = digests_of(ledger)
    return all(
        stop < len(digests) and digests[stop] == digest for _, stop, digest in archive.segments()
    )


def first_difference(shorter: list[bytes], longer: list[bytes]) -> int | None:
    """The first entry of one copy of a ledger that a longer copy does not repeat, if any.

    A longer copy may stand in for a shorter one only if there is none.
    """
    return next((at for at, entry in enumerate(shorter) if longer[at : at + 1] != [entry]), None)
