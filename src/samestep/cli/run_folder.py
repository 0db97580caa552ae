"""The folder of `run` or `launch`. A run's is locked for as long as any of its processes lives.

secret           the job's secret, readable by its owner alone
run.json         how to reach the coordinators
coordinator-N/   a ledger
agent-N/         checkpoints
"""

import fcntl
import os
import secrets
import time
from pathlib import Path
from tempfile import NamedTemporaryFile

import msgspec

from samestep.core import entries
from samestep.core.errors import DataError, UsageError
from samestep.protocol.history import History
from samestep.storage.ledger import DATABASE, most_advanced_log

_LOCK_PATIENCE_S = 3.0


class Note(msgspec.Struct):
    coordinators: list[str] = []
    secret_file: str | None = None  # None: the secret is in the environment.
    launched: bool = False  # No lock spans machines, so this is set until the job ends.
    version: int = 1


class RunFolder:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.secret_file = self.path / "secret"
        self._note = self.path / "run.json"

    def lock(self) -> int:
        """Returns a descriptor that holds the lock. The run's processes inherit it."""
        self.path.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(self.path, os.O_RDONLY)
        give_up = time.monotonic() + _LOCK_PATIENCE_S  # A killed run takes a moment to go.
        while not _try_lock(descriptor, fcntl.LOCK_EX):
            if time.monotonic() > give_up:
                raise UsageError(f"a job is already running in {self.path}: stop it first")
            time.sleep(0.01)
        return descriptor

    @property
    def live(self) -> bool:
        if not self.path.is_dir():
            return False
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            return not _try_lock(descriptor, fcntl.LOCK_SH) or self.note().launched
        finally:
            os.close(descriptor)

    def make_secret(self) -> None:
        if not self.secret_file.exists():
            _replace(self.secret_file, f"{secrets.token_hex(32)}\n".encode())

    def publish(self, note: Note) -> None:
        if note != self.note():
            _replace(self._note, msgspec.json.encode(note))

    def note(self) -> Note:
        try:
            return msgspec.json.decode(self._note.read_bytes(), type=Note)
        except FileNotFoundError:
            return Note()
        except msgspec.DecodeError as error:
            raise DataError(f"{self._note} is damaged ({error}): delete it") from None

    def ledgers(self) -> list[Path]:
        """The coordinators' folders. The folder of one coordinator is accepted too."""
        if (self.path / DATABASE).exists():
            return [self.path]
        return sorted(path for path in self.path.glob("coordinator-*") if path.is_dir())

    def history(self) -> History:
        if not (folders := self.ledgers()):
            raise UsageError(f"{self.path} holds no run: give the --dir of `samestep run`")
        history = History()
        for index, payload in enumerate(most_advanced_log(folders).payloads):
            history.apply(index, entries.decode(payload))
        return history


def _try_lock(descriptor: int, kind: int) -> bool:
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _replace(path: Path, content: bytes) -> None:
    """Whole or not at all, even through a power cut, and private from the first byte."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with NamedTemporaryFile(dir=path.parent, prefix=f"{path.name}.", delete=False) as draft:
        draft.write(content)
        draft.flush()
        os.fsync(draft.fileno())
    os.replace(draft.name, path)
