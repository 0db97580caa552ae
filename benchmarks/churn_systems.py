"""A pool on this host, under samestep or a peer, for `churn.py`. What stays up is apart from it."""

import argparse
import os
import secrets
import shutil
import sys
from contextlib import ExitStack
from functools import partial
from math import ceil, inf
from pathlib import Path
from threading import Thread

import launch
import psutil
from churn_machine import Hour, Machine, drain, kill
from churn_schedule import Schedule

from samestep.client import Target
from samestep.core.messages.status import Status
from samestep.launcher.local import reserve_port

JOB = launch.HERE / "churn_job.py"
SLOTS_A_MACHINE, SLOT_S = 9, 3.5  # As for 1.6 billion parameters: 288 slots on 32 machines.


def append(path: Path, line: str) -> None:
    with open(path, "a") as file:
        file.write(f"{line}\n")


class Pool(ExitStack):
    """Plays a schedule from when it is entered. Its hour begins once `hour.start` is set."""

    def __init__(
        self, system: str, given: argparse.Namespace, schedule: Schedule, folder: Path
    ) -> None:
        super().__init__()
        self.system, self.given, self.schedule, self.folder = system, given, schedule, folder
        self.slots, self.slot_s = SLOTS_A_MACHINE * schedule.most, SLOT_S / schedule.clock
        self.checkpoint_s = given.checkpoint_every / schedule.clock
        self.hour, self.machines = Hour(), []
        self.environment = launch.environment() | {"GLOO_SOCKET_IFNAME": "lo"}

    def __enter__(self) -> "Pool":
        self.folder.mkdir(parents=True)
        self.job = shutil.copy(JOB, self.folder)  # An edit would have newcomers turned away.
        self.say = partial(append, self.folder / "log")
        for command in self.servers():
            self.callback(kill, self.spawn(command))
        for number in range(self.schedule.most):
            own = self.folder / f"machine-{number}"
            start = partial(self.start_machine, number, own)
            machine = Machine(number, own, start, self.notify, self.say)
            self.machines.append(machine)
            player = Thread(target=machine.play, args=(self.schedule, self.hour))
            player.start()
            self.callback(player.join)
        self.callback(self.hour.over.set)
        return self

    def spawn(self, command: list) -> psutil.Popen:
        with open(self.folder / "log", "a") as log:
            return psutil.Popen(
                list(map(str, command)), env=self.environment, stdout=log, stderr=log
            )

    def start_machine(self, number: int, own: Path) -> psutil.Popen:
        return self.spawn([*self.launcher(number, own), *self.program(self.folder, self.slot_s)])

    def program(self, folder: Path, slot_s: float) -> list:
        """A peer's time-out allows for a rank that has one slot more than another."""
        return [
            *(self.job, f"--system={self.system}", f"--folder={folder}", f"--slots={self.slots}"),
            *(f"--slot-s={slot_s}", f"--timeout={self.given.timeout + slot_s}"),
            *(f"--checkpoint-s={self.checkpoint_s}", *["--fixed"] * self.given.fixed),
        ]

    def notify(self, process: psutil.Popen, own: Path, within_s: float) -> None:
        process.terminate()

    def servers(self) -> list[list]:
        raise NotImplementedError

    def launcher(self, number: int, own: Path) -> list:
        raise NotImplementedError


class Samestep(Pool):
    notify = staticmethod(drain)

    def servers(self) -> list[list]:
        (secret := self.folder / "secret").touch(0o600)
        secret.write_text(secrets.token_hex(32))
        self._shared = [f"--checkpoint-dir={self.folder / 'shared'}", "--verbose"]
        self._shared.append(f"--secret-file={secret}")
        addresses = []
        if not self.given.own_coordinators:
            addresses = [reserve_port(self) for _ in range(3)]
            self._shared.append(f"--coordinators={','.join(addresses)}")
        coordinator = [launch.SAMESTEP, "coordinator", *self._shared]
        return [[*coordinator, f"--listen={x}", f"--dir={self.folder / x}"] for x in addresses]

    def launcher(self, number: int, own: Path) -> list:
        host = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}.{number + 1}"
        return [
            *(launch.SAMESTEP, "launch", f"--pool={self.schedule.least}-{self.schedule.most}"),
            *(f"--dir={own}", f"--host={host}", *self._shared),
            f"--machine-timeout={self.given.timeout}",
            f"--checkpoint-every={self.checkpoint_s}",
        ]

    def status(self) -> Status:
        last = (x for x in self.machines if self.schedule.stays(x.number)[-1].gone_s == inf)
        return Target.of_run(next(last).folder).status(self.given.patience)

    def fixed_digest(self, machines: int, steps: int) -> str:
        """Of a fixed pool with no faults, whose slots do not sleep."""
        (folder := self.folder / "reference").mkdir()
        run = [launch.SAMESTEP, "run", f"--dir={folder / 'run'}", f"--machines={machines}"]
        self.spawn([*run, f"--until={steps}", *self.program(folder, 0)]).wait()
        status = Target.of_run(folder / "run").status()
        assert status.committed_steps == steps, status.last_halt
        return status.digest


class Torchft(Pool):
    """Each machine is one replica."""

    def servers(self) -> list[list]:
        address, timeout_ms = reserve_port(self), round(self.given.timeout * 1000)
        self.environment["TORCHFT_LIGHTHOUSE"] = f"http://{address}"
        self.environment["RUST_LOG"] = "warn"
        lighthouse = [self.given.torchft_venv / "bin/torchft_lighthouse", f"--bind={address}"]
        lighthouse += [f"--min_replicas={self.schedule.least}", "--quorum_tick_ms=10"]
        return [[*lighthouse, f"--heartbeat_timeout_ms={timeout_ms}"]]

    def launcher(self, number: int, own: Path) -> list:
        return [self.given.torchft_venv / "bin/python"]


class Torchrun(Pool):
    def servers(self) -> list[list]:
        self._address = reserve_port(self)
        store = f"TCPStore('127.0.0.1', {self._address.split(':')[1]}, None, True)"
        lines = "import signal", "from torch.distributed import TCPStore", f"store = {store}"
        self.environment["TORCH_DISABLE_SHARE_RDZV_TCP_STORE"] = "1"
        return [[sys.executable, "-c", "\n".join((*lines, "signal.pause()"))]]

    def launcher(self, number: int, own: Path) -> list:
        settings = "is_host=false,last_call_timeout=1,keep_alive_interval=1"
        return [
            *(sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=1"),
            *(f"--nnodes={self.schedule.least}:{self.schedule.most}", "--max-restarts=1000"),
            *("--rdzv-backend=c10d", f"--rdzv-endpoint={self._address}", "--rdzv-id=churn"),
            f"--rdzv-conf={settings},keep_alive_max_attempt={max(ceil(self.given.timeout), 2)}",
            *("--local-addr=127.0.0.1", f"--log-dir={own}"),
        ]


SYSTEMS = {"sharded": Samestep, "unsharded": Samestep, "torchft": Torchft, "fsdp2": Torchrun}
