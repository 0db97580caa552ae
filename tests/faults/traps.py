"""Holds a process at a named point, so that a test can strike at exactly that phase.

A trap is a file. The first process to pass its point renames it, and waits until the test deletes
it. The points are in the tests' own programs: the product has no switch for faults.
"""

import os
import time
from pathlib import Path


class Trap:
    """`who` is a rank, or the name of an agent's folder."""

    def __init__(self, folder, point, step, who):
        self.name = f"{point}.{step}.{who}"
        self._armed = Path(folder, "traps", self.name)
        self._sprung = Path(folder, "traps", f"{self.name}.sprung")

    def arm(self):
        self._armed.touch()
        return self

    @property
    def pid(self):
        """Of the process that was caught, or None."""
        return int(self._sprung.read_text() or 0) or None if self._sprung.exists() else None

    def release(self):
        self._armed.unlink(missing_ok=True)
        self._sprung.unlink(missing_ok=True)

    def hold_if_armed(self):
        try:
            self._armed.rename(self._sprung)
        except FileNotFoundError:
            return
        self._sprung.write_text(str(os.getpid()))
        while self._sprung.exists():
            time.sleep(0.01)


def passing(point, step, who):
    """Notes that this process came by, and holds it if a trap is set."""
    folder = os.environ["FAULT_FOLDER"]
    if os.path.isdir(f"{folder}/traps"):
        with open(f"{folder}/passed", "a") as log:
            log.write(f"{point} {step} {who} {os.getpid()}\n")
        Trap(folder, point, step, who).hold_if_armed()
