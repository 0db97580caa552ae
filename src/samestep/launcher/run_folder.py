"""The --dir of `samestep run` or `samestep launch`, as the launcher writes to it.

`storage.run_files` lists what the folder holds. Only its owner can read `secret`.
Under `run`, the folder is locked for as long as any process of the job lives.
"""

import secrets
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from samestep.core.errors import DataError, UsageError
from samestep.core.os_text import storable
from samestep.core.seats import Seats
from samestep.protocol.history import History
from samestep.storage import adoption, own_jobs
from samestep.storage.ledger import most_advanced_log, read_log
from samestep.storage.noted_addresses import vouch_for
from samestep.storage.run_files import Note, RunFiles
from samestep.system.atomic import replacing
from samestep.system.lock import is_locked, lock_folder, show_lock
from samestep.system.paths import Location, locate
from samestep.system.trusted_files import open_no_link, refuse_links, require_own
from samestep.transport.access import read_secret

_LOCK_PATIENCE_S = 3.0  # The processes of a run that was killed take a moment to exit.


class RunFolder(RunFiles):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        require_own(self.path, self.secret_file, self._note)
        # No link is followed. One to a device such as /dev/null only discards that log.
        refuse_links(*(log for log in self.path.glob("logs/*.log") if not log.is_char_device()))

    def ledgers(self) -> list[Path]:
        """Also those that the job has left behind, since they catch up if they are used again."""
        return super().ledgers() or self.folders_of("coordinator")

    def shared(self) -> Location | None:
        """`choose_shared` decides whether a run may use it."""
        return self.noted_shared()

    def lock(self) -> int:
        """Returns a descriptor that holds the lock. The run's processes inherit it."""
        lock = lock_folder(self.path, self._refusal, patience_s=_LOCK_PATIENCE_S)
        self.refuse_if_used(*self.ledgers(), *self.path.glob("agent-*"))  # As by `launch`.
        show_lock(self.path)
        return lock

    def attend(self) -> None:
        """Shows clients, until this process ends, that one of the hosts' launchers is here."""
        lock_folder(self.path, self._refusal, patience_s=_LOCK_PATIENCE_S, shared=True)

    def refuse_if_used(self, *folders: Path) -> None:
        """Call before `publish`, which would otherwise hide a running job from its clients."""
        give_up = time.monotonic() + _LOCK_PATIENCE_S
        while any(map(is_locked, folders)):
            if time.monotonic() > give_up:
                raise UsageError(self._refusal)
            time.sleep(0.05)

    @property
    def _refusal(self) -> str:
        return f"a job is already running in {self.path}: stop it first"

    def make_secret(self) -> None:
        """Others may know one that is here: a copy drops modes, and a folder has its author's."""
        _write_file(self.secret_file, f"{secrets.token_hex(32)}\n".encode(), 0o600)

    def choose_shared(self, given: Location | None) -> tuple[Location | None, bool]:
        """The --checkpoint-dir in force, and whether it is only remembered from an earlier run."""
        before, given = self.shared(), given and locate(given)
        if given is None:
            if original := self.original():
                raise UsageError(
                    f"{self.path} is a copy of {original}, and would change that run's shared "
                    f"folder. Copy {before} too, and name the copy with --checkpoint-dir"
                )
            if theirs := before if self.may_be_copy() else self._unnoted_shared():
                raise UsageError(
                    f"{self.path} may be a copy of the run that was in "
                    f"{self.former_path() or self._path_in_views}, and would change that run's "
                    f"shared folder. If it takes that run's place, give --checkpoint-dir {theirs}. "
                    "If not, copy that folder too, and name the copy"
                )
            if before and not self._is_users_choice(before):
                raise own_jobs.not_chosen(before, str(self._note))
            return before, before is not None and str(before) == self.note().checkpoint_dir
        if before == self.path and not (isinstance(given, Path) and self._is_at(given)):
            raise UsageError(
                f"{self.path} holds the job's history and checkpoints, so it is the job's "
                "--checkpoint-dir. Leave that option out, or move the folder and name it there"
            )
        own_jobs.note_as_chosen(given)
        return given, False

    def _unnoted_shared(self) -> str | None:
        """The ledger's shared folder, if `run.json` is gone and the job last ran elsewhere."""
        if self._note.exists() or self.shared():
            return None
        if (former := self._path_in_views) is None or self._is_at(former):
            return None
        return "".join(self._own_history().shared_folders[-1:])

    def _is_users_choice(self, shared: Location) -> bool:
        """This folder may be a stranger's, who can write any note, and any claim on their store."""
        if shared == self.location:
            return True
        if isinstance(shared, Path):
            require_own(shared, option="--checkpoint-dir")
            if shared.resolve().is_relative_to(self.path.resolve()) or self.has_claimed(shared):
                return True
        return own_jobs.was_chosen(shared)

    def adopt(self) -> int:
        """Lets the next start go on from the ledgers here. Returns how many steps they have."""
        ledgers = self.ledgers()
        self.refuse_if_used(self.path, *ledgers)
        if not ledgers or not (history := self._own_history()).job:
            raise UsageError(
                f"{self.given} holds no job's ledger: give the --dir of a coordinator's host"
            )
        for ledger in ledgers:
            adoption.adopt(ledger, history)
        return history.cursor

    def is_adopted(self) -> bool:
        marked = list(filter(adoption.may_be_adopted, self.ledgers()))
        return bool(marked) and adoption.is_adopted(marked[0], self._own_history())

    def forget_adoption(self) -> None:
        """Call once a leader has answered, since it serves one start."""
        for ledger in self.ledgers():
            adoption.forget_adoption(ledger)

    def _own_history(self) -> History:
        """A ledger that cannot be read is among what the user gives up."""
        ledgers = self.ledgers()
        return RunFiles(most_advanced_log(ledgers, spare=len(ledgers) - 1).folder).history()

    def is_blank(self) -> bool:
        """Whether it holds nothing of a job yet."""
        with suppress(DataError):
            lengths = (read_log(folder).position.length for folder in self.ledgers())
            return self.note().checkpoint_dir is None and not any(lengths)
        return False

    def remember(self, shared: Location | None, *, elected: list[str] | None = None) -> None:
        """Records the --checkpoint-dir for later runs, and coordinators that have a leader."""
        if shared:
            own_jobs.note_as_chosen(shared)  # It may be the leader's, whose user has named it.
        if isinstance(shared, Path) and shared.is_relative_to(self.path):
            shared = shared.relative_to(self.path)
        note = self.note()
        note.checkpoint_dir, note.home = (str(shared), str(self.path)) if shared else (None, None)
        note.home_inode = self.path.stat().st_ino if shared and self.path.exists() else None
        if elected:
            note.elected, note.successors, note.ended_with = elected, [], 0
        self._write(note)

    def go_back(self, before: Note) -> None:
        """Undoes `remember`, so that a copy is known for one again."""
        kept = {key: getattr(before, key) for key in ("checkpoint_dir", "home", "home_inode")}
        self._write(msgspec.structs.replace(self.note(), **kept))

    def leave_behind(self, successors: list[str]) -> None:
        """Records that the job goes on with these coordinators, none of which is here."""
        self._write(msgspec.structs.replace(self.note(), successors=successors, launched=False))

    def note_seats(self, seats: Seats | None, hosts: int) -> None:
        """Call once a leader has answered."""
        self._write(msgspec.structs.replace(self.note(), seats=seats, hosts=hosts, former_name=""))

    def note_former_name(self, name: str) -> None:
        if not (note := self.note()).former_name:
            self._write(msgspec.structs.replace(note, former_name=name))

    def follow_seats(self, now: list[str], secret_file: str | None, *, is_current: bool) -> None:
        """Records that a running job has these coordinators, and if it has left those here."""
        self.publish(Note(now, secret_file, launched=True))
        successors = [] if is_current else now
        self._write(msgspec.structs.replace(self.note(), elected=now, successors=successors))

    def publish(self, note: Note) -> None:
        """Says how to reach the coordinators. What is remembered of earlier runs is kept."""
        old, former = self.note(), self.former_path()
        note.checkpoint_dir, note.elected = old.checkpoint_dir, old.elected or old.coordinators
        note.home = str(former) if former and old.checkpoint_dir else None
        note.home_inode = old.home_inode or old.inode
        note.inode, note.successors = self.path.stat().st_ino, old.successors
        note.ended_with = old.ended_with
        if note.launched:
            note.seats, note.hosts, note.former_name = old.seats, old.hosts, old.former_name
            with suppress(OSError, UsageError):  # Commands then need to see the launcher's lock.
                secret = read_secret(Path(note.secret_file) if note.secret_file else None)
                vouch_for(self.path, note.coordinators, secret)
        self._write(note)

    def note_end(self, entries: int) -> None:
        """Records that a launched job has halted. A full disk must not change its result."""
        note = msgspec.structs.replace(self.note(), launched=False, ended_with=entries)
        note.secret_file = None  # Otherwise it would be taken for the place of a run's folder.
        try:
            self._write(note)
        except OSError:
            with suppress(OSError), open(self._note, "r+b", opener=open_no_link) as file:
                file.write(_encoded(note))  # That takes no new block.
                file.truncate()

    def _is_at(self, path: Path) -> bool:
        return path.resolve() == self.path.resolve()

    def _write(self, note: Note) -> None:
        if note != self.note():
            _write_file(self._note, _encoded(note), 0o644)


def _encoded(note: Note) -> bytes:
    return msgspec.json.encode(note.with_paths(storable))


def _write_file(path: Path, content: bytes, mode: int) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with replacing(path) as draft:
        draft.touch(mode)
        draft.write_bytes(content)
