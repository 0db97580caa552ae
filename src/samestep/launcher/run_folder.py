"""The --dir of `samestep run` or `samestep launch`, as the launcher writes to it.

`storage.run_files` lists what the folder holds. Only its owner can read `secret` and `run.json`.
Under `run`, the folder is locked for as long as any process of the job lives.
"""

import secrets
from pathlib import Path

import msgspec

from samestep.core.errors import UsageError
from samestep.storage.run_files import Note, RunFiles
from samestep.system.atomic import replacing
from samestep.system.lock import lock_folder
from samestep.system.paths import Location, locate

_LOCK_PATIENCE_S = 3.0  # The processes of a run that was killed take a moment to exit.


class RunFolder(RunFiles):
    def lock(self) -> int:
        """Returns a descriptor that holds the lock. The run's processes inherit it."""
        refusal = f"a job is already running in {self.path}: stop it first"
        return lock_folder(self.path, refusal, patience_s=_LOCK_PATIENCE_S)

    def make_secret(self) -> None:
        if not self.secret_file.exists():
            _write_private(self.secret_file, f"{secrets.token_hex(32)}\n".encode())

    def choose_shared(self, given: Location | None) -> Location | None:
        """The --checkpoint-dir in force: the one that was given, or else the one from before."""
        before, given = self.shared(), given and locate(given)
        is_own = isinstance(given, Path) and given.resolve() == self.path.resolve()
        if given is not None and before == self.path and not is_own:
            raise UsageError(
                f"{self.path} holds the job's history and checkpoints, so it is the job's "
                "--checkpoint-dir. Leave that option out, or move the folder and name it there"
            )
        return given or before

    def remember_shared(self, shared: Location) -> None:
        """Records the --checkpoint-dir for later runs.

        Call this only once a leader has accepted the folder, so that a mistaken one is not kept.
        """
        if isinstance(shared, Path) and shared.is_relative_to(self.path):
            shared = shared.relative_to(self.path)
        note = self.note()
        note.checkpoint_dir = str(shared)
        self.publish(note)

    def publish(self, note: Note) -> None:
        """Writes `run.json`. If `note` names no checkpoint folder, the earlier one is kept."""
        note.checkpoint_dir = note.checkpoint_dir or self.note().checkpoint_dir
        if note != self.note():
            _write_private(self._note, msgspec.json.encode(note))


def _write_private(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with replacing(path) as draft:
        draft.touch(0o600)
        draft.write_bytes(content)
