"""Coordinators and agents on hosts of their own, supervised as docs/cluster.md says.

An exit that the docs do not allow, or a healthy cluster that makes no progress, raises Broken.
"""

import contextlib
import json
import random
import secrets
import signal
import subprocess
import threading
import time

import psutil

from . import observer
from .network import Host
from .observer import SAMESTEP
from .records import Recorder

PATIENCE_S = 60


class Broken(Exception):
    """The product broke a promise in a way that the record cannot show."""


class Node:
    def __init__(self, name, number, folder):
        self.name, self.host = name, Host(number)
        self.folder, self.log = folder / name, folder / f"{name}.log"
        self.process = None
        self.port = 29610  # A coordinator that is replaced comes back on the next, as a spare.

    def __repr__(self):
        return self.name

    @property
    def alive(self):
        return self.process is not None and self.process.poll() is None

    def start(self, arguments, through=()):
        with self.log.open("a") as log:
            print(f"--- started at {time.strftime('%X')}", file=log, flush=True)
            command = [*self.host.prefix, *through, *SAMESTEP, *map(str, arguments)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def family(self):
        """Its own process, then its workers."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.alive:
                process = psutil.Process(self.process.pid)
                return [process, *process.children(recursive=True)]
        return []

    def kill(self):
        if self.alive:
            self.process.kill()
            self.process.wait()


def send(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Cluster:
    def __init__(self, folder, *, coordinators, workers, machines, options, shared_checkpoints):
        """`workers` has a count for each agent. Set `program` before starting any."""
        self.coordinators = [Node(f"coordinator-{i}", 1 + i, folder) for i in range(coordinators)]
        self.agents = [Node(f"agent-{i}", 11 + i, folder) for i in range(len(workers))]
        self.nodes = self.coordinators + self.agents
        self.workers, self.machines, self.options = workers, machines, options
        self.program, self.steps = [], 0
        self.zones = {}  # By agent.
        self.records = folder / "records"
        self.old = folder / "old"  # Copies of the agents' disks.
        self.traps = folder / "traps"
        self.traps.mkdir()
        self.latest = {}
        self._shared = ["--checkpoint-dir", folder / "shared"] if shared_checkpoints else []
        self.saved = folder / "shared" if shared_checkpoints else folder  # For `load_state`.
        (folder / "secret").write_text(secrets.token_hex(32))
        self._secret = str(folder / "secret")
        self.list_coordinators()
        self._record = Recorder(self.records, "status")
        self._errors = []

    @staticmethod
    def address(coordinator):
        return f"{coordinator.host.address}:{coordinator.port}"

    def list_coordinators(self):
        """Only processes that start from now on get this list."""
        addresses = ",".join(map(self.address, self.coordinators))
        self.target = ["--coordinators", addresses, "--secret-file", self._secret]

    def start(self, node):
        common = [*self.target, "--dir", node.folder, "--verbose", *self._shared]
        if node in self.coordinators:
            spare = ["--spare"] * (self.address(node) not in self.target[1].split(","))
            node.start(["coordinator", "--listen", self.address(node), *spare, *common])
        else:
            size = ["--machines", self.machines, "--workers", self.workers[self.agents.index(node)]]
            size += ["--zone", self.zones[node]] if self.zones else []
            node.start(
                ["agent", *common, *size, *self.options, *self.program, "--steps", self.steps]
            )

    def revive(self, nodes):
        self.check_exits()
        for node in nodes:
            if not node.alive:
                self.start(node)

    def check_exits(self):
        if self._errors:
            raise Broken(self._errors[0])
        for node in self.nodes:
            allowed = [None, -signal.SIGKILL]
            if node in self.agents:
                allowed += [0, 69, 75]
            if node.process and node.process.poll() not in allowed:
                ending = "\n".join(node.log.read_text().splitlines()[-12:])
                raise Broken(f"{node} exited {node.process.returncode}:\n{ending}")

    def command(self, *arguments):
        with (self.records.parent / "commands.log").open("a") as log:
            command = [*SAMESTEP, *map(str, arguments), *self.target]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def resume(self):
        """A fault may defeat it, and then the next status shows that."""
        self.command("resume").wait(PATIENCE_S + 30)

    def verify(self):
        command = [*SAMESTEP, "verify", *self.target, *self._shared]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        if done.returncode:
            raise Broken(f"verify exited {done.returncode}: {done.stdout}{done.stderr}")

    def status(self):
        status = observer.ask(self._record, self.target)
        self.latest = status or self.latest
        return status

    def observe(self):
        """Keeps asking for the status from one host after another, so from every side of a cut."""

        def loop(record):
            try:
                while True:
                    status = observer.ask(
                        record, self.target, random.choice(self.nodes).host.prefix
                    )
                    self.latest = status or self.latest
            except (RuntimeError, subprocess.TimeoutExpired) as error:
                self._errors.append(str(error))

        threading.Thread(target=loop, args=[Recorder(self.records, "status")], daemon=True).start()

    def leader(self):
        """The last one heard of."""
        leading = [c["address"] for c in self.latest.get("coordinators", []) if c["leader"]]
        return next((c for c in self.coordinators if self.address(c) in leading), self.nodes[0])

    def finished(self, status):
        return status["state"] == "finished" and status["committed_steps"] == self.steps

    def wait(self, what, condition, *, revive=True, moving=False):
        """Polls until `condition(status)`. A replay, or with `moving` any step, buys more time."""
        deadline, steps_seen = time.monotonic() + PATIENCE_S, set()
        while time.monotonic() < deadline:
            self.check_exits()
            down = [node for node in self.agents if not node.alive]
            status = self.status()
            if status is None:
                continue
            if condition(status):
                return status
            if revive and not self.finished(status):
                if not status["run_is_open"]:
                    self.resume()
                self.revive(down)
            if (moving or status["state"] == "replaying") and status["step"] not in steps_seen:
                steps_seen.add(status["step"])
                deadline = time.monotonic() + PATIENCE_S
        raise Broken(f"hung for {PATIENCE_S} s awaiting {what}: {json.dumps(status)}")

    def wait_for_progress(self):
        self.revive(self.coordinators)
        start = self.wait("a leader", lambda status: True)["committed_steps"]
        return self.wait("a commit", lambda s: s["committed_steps"] > start or self.finished(s))

    def wait_for_finish(self):
        self.revive(self.coordinators)
        return self.wait(
            "the finish, and every agent's exit",
            lambda status: self.finished(status) and not any(a.alive for a in self.agents),
            moving=True,
        )
