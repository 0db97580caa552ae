"""Keeps the files that a restarted program writes over before its loop, and puts them back.

Until its loop such a program has the job's first state, and nothing can tell for sure whether it
will come to that loop. A worker keeps each file before it goes. If the job fails or stops before
any of the machine's workers has come to the loop, the agent puts the files back once they are dead.
This module imports only the standard library.
"""

import os
import shutil
import stat
from collections.abc import Iterator
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path

VARIABLE = "SAMESTEP_FORMER_FILES"
PREFIX = "former-"
_CLOSED = "closed"


class FormerFiles:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @classmethod
    def of_agent(cls, home: Path) -> "FormerFiles":
        """What an earlier agent has left may be out of date, or may have come from a stranger."""
        for each in home.glob(f"{PREFIX}*"):
            cls(each).clear()
        return cls(home.resolve() / f"{PREFIX}{os.urandom(8).hex()}")

    def keep(self, path: str, *, older_than: float, in_place: bool) -> None:
        """The first version wins. One that has changed since that time may be another rank's work.

        `in_place` means that its bytes may be about to change, and not only its name.
        """
        kept = self._place_of(path)
        draft = kept.with_suffix(f".{os.getpid()}")
        with suppress(OSError):
            before = os.lstat(path)
            is_old = stat.S_ISREG(before.st_mode) and before.st_mtime < older_than
            if not (is_old and before.st_size) or kept.exists() or self._is_closed:
                return
            self.folder.mkdir(0o700, exist_ok=True)
            try:
                _duplicate(Path(path), draft, may_link=not in_place)
                if draft.stat().st_mtime_ns == before.st_mtime_ns:
                    draft.rename(kept)
                    kept.with_suffix(".path").symlink_to(path)
            finally:
                draft.unlink(missing_ok=True)

    def forget(self, path: str) -> None:
        with suppress(OSError):
            self._place_of(path).with_suffix(".path").unlink()

    def close(self) -> None:
        """A worker has come to its loop, so what the program has written stands."""
        with suppress(OSError):
            self.folder.mkdir(0o700, exist_ok=True)
            (self.folder / _CLOSED).mkdir()
            for each in (x for x in self.folder.iterdir() if x.name != _CLOSED):
                each.unlink(missing_ok=True)

    def put_back(self) -> Iterator[str]:
        """Yields what to tell the user. A file that cannot go back stays in the folder."""
        is_done = True
        for link in () if self._is_closed else sorted(self.folder.glob("*.path")):
            kept, path = link.with_suffix(""), link.readlink()
            what = f"the program wrote over {path} with no step restored"
            draft = path.with_name(f".samestep-{os.getpid()}")
            try:
                path.parent.mkdir(parents=True, exist_ok=True)
                _duplicate(kept, draft, may_link=True)
                draft.replace(path)
                yield f"{what}, so that file was put back"
            except OSError as error:
                is_done = False
                yield f"{what}. Copy {kept} there before the next start ({error.strerror})"
            with suppress(OSError):
                draft.unlink()
        if is_done:
            self.clear()

    def clear(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)

    def _place_of(self, path: str) -> Path:
        return self.folder / blake2b(os.fsencode(path), digest_size=16).hexdigest()

    @property
    def _is_closed(self) -> bool:
        return os.path.exists(self.folder / _CLOSED)


def _duplicate(source: Path, target: Path, *, may_link: bool) -> None:
    """A copy has the time that its source has at the end. It leaves room for a ledger."""
    with suppress(OSError):
        if may_link:
            return target.hardlink_to(source)
    if shutil.disk_usage(target.parent).free < source.stat().st_size + (64 << 20):
        raise OSError(0, "too little room")
    shutil.copy2(source, target)
    return None
