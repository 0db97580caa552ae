"""A pool on loopback addresses. Each machine that comes has a new address and an empty disk."""

import os
import signal
from contextlib import suppress
from itertools import count
from pathlib import Path
from types import SimpleNamespace

from samestep.core.errors import Exit
from tests.launcher.hosts import network_of_this_process

from .cluster import SAMESTEP, Cluster, flags

ENDLESS = {"steps": 10**6, "slots": 6, "slot_ms": 10, "floats": 101}


def stops_in_fixed_bits(pool, fault_free):
    """Stops it, and compares all its steps with those of one worker that had no fault."""
    pool.stop()
    status = pool.ends(Exit.STOPPED)
    program = pool.program | {"steps": status.committed_steps, "slot_ms": 0}
    fixed = SimpleNamespace(machines=1, options={"workers": 1}, program=program)
    assert status.digest == fault_free(fixed).digest


class Pool(Cluster):
    """Its coordinators are apart, and its machines run `samestep launch --pool`."""

    def __init__(self, folder, *, pool, shared=None, **options):
        self.shared = shared or folder / "shared"
        options = {"machine_timeout": 3, "checkpoint_dir": self.shared, "pool": pool} | options
        super().__init__(folder, machines=0, **options)
        self._numbers = count(1)

    def start(self, *names):
        for name, listen in zip(self.coordinators, self.addresses, strict=True):
            if not self.alive(name) and name in (names or [name]):
                own = {"dir": self.folder / name, "listen": listen, "checkpoint_dir": self.shared}
                self.spawn(name, [*SAMESTEP, "coordinator", *flags(own | self.where), "--verbose"])
        return self

    @property
    def where(self):
        return {"coordinators": ",".join(self.addresses)}

    def add(self, *, script=None, program=None, prefix=(), **options):
        """Starts a machine, and returns its name."""
        number = next(self._numbers)
        name, host = f"agent-{number}", f"{network_of_this_process()}.{number}"
        options = self.options | self.where | {"dir": self.folder / name, "host": host} | options
        arguments = *flags(options), script or self.script, *flags(self.program | (program or {}))
        self.spawn(
            name,
            ["env", f"POOL_HOST={self.folder / name}", *prefix, *SAMESTEP, "launch", *arguments],
        )
        return name

    def has(self, machines, *, spares=0):
        """Waits until it has committed a step with so many."""

        def fits(status):
            sizes = status.machines, sum(each.spare for each in status.agents)
            return status.state == "running" and sizes == (machines, spares)

        first = self.status(fits)
        return self.status(lambda now: fits(now) and now.committed_steps > first.committed_steps)

    def kill_hosts(self, *names):
        """As a power cut would, with no moment in which a part of a machine sees the rest gone."""
        self.signal_hosts(signal.SIGSTOP, *names)
        self.signal_hosts(signal.SIGKILL, *names)
        for name in names:
            self.processes[name].wait()

    def signal_hosts(self, number, *names):
        marks = {f"POOL_HOST={self.folder / name}".encode() for name in names}
        for pid in self.descendants():
            with suppress(OSError):
                if marks & {*Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")}:
                    os.kill(pid, number)

    def exit_code(self, name):
        self.until(lambda: not self.alive(name), f"{name} to exit")
        return self.processes[name].returncode
