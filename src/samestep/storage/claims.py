"""Records who owns a folder, in a small file inside it. Only the first claim counts."""

import os
import time

from samestep.system.atomic import sync_name, write_durably
from samestep.system.paths import Location
from samestep.system.stores import Url

_PATIENCE_S = 2.0  # How long a process that has made the file gets to write its id in it.


class FolderClaim:
    """Every method may block, and may raise OSError."""

    def __init__(self, folder: Location, kind: str = "job") -> None:
        self.path = folder / f"samestep.{kind}"

    def owner(self) -> int:
        """Zero if the folder is free."""
        try:
            return int(self.path.read_bytes(), 16)
        except (FileNotFoundError, NotADirectoryError, ValueError):
            return 0

    def make(self, owner: int) -> int:
        """Returns the folder's owner, which is not `owner` if another claim came first."""
        content, give_up = b"%016x\n" % owner, time.monotonic() + _PATIENCE_S
        while not (found := self.owner()):
            if time.monotonic() > give_up:  # Whoever made the file died before writing it.
                write_durably(self.path, content)
            elif not self._create(content):
                time.sleep(0.02)
        return found

    def _create(self, content: bytes) -> bool:
        """Exclusive creation works on every shared file system, while hard links do not."""
        try:
            if isinstance(self.path, Url):
                self.path.write(content, exclusive=True)
                return True
            self.path.parent.mkdir(parents=True, exist_ok=True)
            file = self.path.open("xb", buffering=0)
        except FileExistsError:
            return False
        try:
            with file:
                file.write(content)
                os.fsync(file.fileno())
        except OSError:
            self.path.unlink()
            raise
        sync_name(self.path)
        return True
