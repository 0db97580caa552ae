"""Records which disks hold which checkpoints, whenever that changes."""

import contextlib
import threading
import time

from .records import Held, Recorder


class Census:
    def __init__(self, records, folders):
        self.torn = set()  # The path and time of each file that a fault has damaged.
        self._record, self._folders = Recorder(records, "disks"), folders
        self._lock, self._held = threading.Lock(), set()

    def watch(self):
        def repeat():
            while True:
                with self._lock:
                    if not self._folders:
                        return
                    self._count(by_fault=False)
                time.sleep(0.25)

        threading.Thread(target=repeat, daemon=True).start()

    def end(self):
        with self._lock:
            self._count(by_fault=False)
            self._folders = []

    @contextlib.contextmanager
    def fault(self, folder):
        """What this folder loses meanwhile is a fault's doing. Its agent must be dead."""
        with self._lock:
            self._count(by_fault=False)
            yield
            self._count(by_fault=True, only=folder)

    def _count(self, *, by_fault, only=None):
        """It looks twice, so that a file which replaces another is seen before that one goes."""
        held = {each for each in self._held if only and each[0] != only.name}
        for folder in [only] if only else self._folders * 2:
            held.update(self._files(folder))
        if held != self._held:
            self._record(Held(sorted(held - self._held), sorted(self._held - held), by_fault))
            self._held = held

    def _files(self, folder):
        for pattern in "step-*.safetensors", "checkpoints/step-*.safetensors":
            for path in folder.glob(pattern):
                with contextlib.suppress(FileNotFoundError):  # A live agent has just pruned it.
                    if (path, path.stat().st_mtime_ns) not in self.torn:
                        _, step, digest = path.name.partition(".")[0].split("-")
                        yield folder.name, int(step), int(digest, 16)
