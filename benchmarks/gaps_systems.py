"""A job of several machines on this one, under samestep or torchft, for `gaps.py` to strike.

A machine is a family of processes with a group id of its own, by which its packets can be dropped.
"""

import argparse
import json
import os
import secrets
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import launch
import psutil
from report import family

FIRST_GROUP = 50_000
ROUNDS = 4  # Slots for each worker.
COORDINATORS = ",".join(f"127.0.0.1:{port}" for port in (9610, 9611, 9612))


def send(processes: list[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class System:
    """`programs` is the `bin` folder of a virtual environment."""

    def __init__(self, programs: Path, given: argparse.Namespace, folder: Path) -> None:
        self.programs, self.given, self.folder = programs, given, folder
        self.machines: dict[int, psutil.Popen] = {}
        self._started: list[psutil.Popen] = []
        self._environment = launch.environment() | {"SAMESTEP_SECRET": secrets.token_hex(32)}
        self._script = [launch.HERE / "gaps_job.py", f"--folder={folder}"]
        self._script.append(f"--start-s={given.start}")

    def spawn(self, *command: object, machine: int = -1, **variables: str) -> psutil.Popen:
        with open(self.folder / "output", "a") as output:
            process = psutil.Popen(
                list(map(str, command)),
                env=self._environment | variables | {"MACHINE": str(machine)},
                group=FIRST_GROUP + machine,
                stdout=output,
                stderr=output,
            )
        self._started.append(process)
        return process

    def start_machine(self, machine: int) -> None:
        raise NotImplementedError

    def worker(self, machine: int) -> psutil.Process:
        raise NotImplementedError

    def last_member(self) -> int:
        raise NotImplementedError

    def restart_dead_machines(self) -> None:
        for machine, process in list(self.machines.items()):
            if process.poll() is not None:
                self.start_machine(machine)

    def end(self) -> None:
        for process in self._started:
            if process.poll() is None:
                send(family(process), signal.SIGKILL)
            process.wait()


class Samestep(System):
    def begin(self, machines: int, workers: int, spares: int, script: list[str]) -> None:
        slots = [f"--slots={ROUNDS * machines * workers}", *["--fixed"] * self.given.fixed]
        self._line = [f"--machines={machines}", f"--workers={workers}", "--checkpoint-every=3600"]
        self._line += script or [*self._script, *slots]
        for number, address in enumerate(COORDINATORS.split(",")):
            folder = self.folder / f"coordinator-{number}"
            self.spawn(*self._command("coordinator"), f"--listen={address}", f"--dir={folder}")
        for machine in range(machines + spares):
            self.start_machine(machine)

    def start_machine(self, machine: int) -> None:
        own = f"--listen=127.0.0.1:{9700 + machine}", f"--dir={self.folder / f'agent-{machine}'}"
        self.machines[machine] = self.spawn(
            *self._command("agent"), *own, *self._line, machine=machine
        )

    def worker(self, machine: int) -> psutil.Process:
        pids = {each["pid"] for each in json.loads(self.ask("status", "--json"))["workers"]}
        return [each for each in family(self.machines[machine]) if each.pid in pids][-1]

    def members(self) -> list[int]:
        agents = json.loads(self.ask("status", "--json"))["agents"]
        pids = {each["pid"] for each in agents if not each["spare"]}
        return [machine for machine, process in self.machines.items() if process.pid in pids]

    def last_member(self) -> int:
        return self.members()[-1]

    def ask(self, command: str, *options: str) -> bytes:
        return subprocess.check_output([*self._command(command), *options], env=self._environment)

    def _command(self, name: str) -> list[str]:
        return [str(self.programs / "samestep"), name, f"--coordinators={COORDINATORS}"]


class Torchft(System):
    """Each machine is one replica of one process. It has no spares, and restarts a dead one."""

    def begin(self, machines: int, workers: int, spares: int, script: list[str]) -> None:
        timeout_ms = round(self.given.torchft_timeout * 1000)
        self.spawn(
            *(self.programs / "torchft_lighthouse", "--bind=127.0.0.1:9610", "--min_replicas=1"),
            *(f"--join_timeout_ms={timeout_ms}", f"--heartbeat_timeout_ms={min(timeout_ms, 5000)}"),
        )
        for machine in range(machines):
            self.start_machine(machine)

    def start_machine(self, machine: int) -> None:
        self.machines[machine] = self.spawn(
            *(self.programs / "python", *self._script, f"--rounds={ROUNDS}"),
            f"--timeout={self.given.torchft_timeout}",
            machine=machine,
            TORCHFT_LIGHTHOUSE="http://127.0.0.1:9610",
            GLOO_SOCKET_IFNAME="lo",
        )

    def worker(self, machine: int) -> psutil.Process:
        return self.machines[machine]

    def last_member(self) -> int:
        return max(self.machines)


def enter_own_network() -> None:
    """Runs this program again in a network namespace, where nothing else can be cut off."""
    if "GAPS_OWN_NETWORK" not in os.environ:
        os.environ["GAPS_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--uts", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    socket.sethostname("localhost")  # torchft's replicas give each other their host's name.
