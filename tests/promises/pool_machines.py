"""A pool's machines, each on a host of its own, and coordinators apart if it has those."""

import json
import os
import random
import secrets
import signal
import subprocess
import time

from .cluster import Broken, Node
from .observer import SAMESTEP
from .records import Answered, Recorder

PATIENCE_S = 120
HOSTS = 7


class Machine(Node):
    def __init__(self, number, folder):
        super().__init__(f"machine-{number}", 11 + number, folder)
        self.may_exit = set()
        self.zone = "abc"[number % 3]


class Pool:
    def __init__(self, folder, *, least, most, apart, options, mib, zones):
        """`apart` coordinators have hosts of their own. Set `program` before any start."""
        self.folder, self.least, self.most, self.zones = folder, least, most, zones
        self.machines = [Machine(number, folder) for number in range(HOSTS)]
        self.coordinators = [Node(f"coordinator-{i}", 1 + i, folder) for i in range(apart)]
        self.shared, self.records, self.traps = (folder / x for x in ("shared", "records", "traps"))
        self.traps.mkdir()
        (folder / "secret").write_text(secrets.token_hex(32))
        self.secret = ["--secret-file", folder / "secret"]
        self.options, self.program, self.mib = options, [], mib
        self.latest, self.highest = {}, 0
        self.list_coordinators()
        self._record = Recorder(self.records, "status")

    @property
    def live(self):
        return [machine for machine in self.machines if machine.alive]

    def list_coordinators(self):
        addresses = ",".join(f"{c.host.address}:{c.port}" for c in self.coordinators)
        self.target = ["--coordinators", addresses] * bool(addresses) + self.secret

    def start_coordinator(self, node):
        listen = f"{node.host.address}:{node.port}"
        spare = ["--spare"] * (listen not in self.target[1].split(","))
        common = [*self.target, "--dir", node.folder, "--checkpoint-dir", self.shared, "--verbose"]
        node.start(["coordinator", "--listen", listen, *spare, *common])

    def start(self, machine, workers):
        machine.may_exit = set()
        line = ["launch", "--pool", f"{self.least}-{self.most}", "--workers", workers, "--verbose"]
        line += ["--host", machine.host.address, "--dir", machine.folder, *self.target]
        line += ["--checkpoint-dir", self.shared] + ["--zone", machine.zone] * self.zones
        stated = f"SAMESTEP_MEMORY_MIB={self.mib}" if self.mib else ""
        shell = ["sh", "-c", f'LAUNCH_PID=$$ {stated} exec "$@"', "machine"]
        machine.start([*line, *self.options, *self.program], through=shell)

    def command(self, *arguments, on=None):
        """Starts a command, on a machine or outside."""
        command = [*(on.host.prefix if on else ()), *SAMESTEP, *map(str, arguments)]
        with (self.folder / "commands.log").open("a") as log:
            print(time.strftime("%X"), *arguments, file=log, flush=True)
            return subprocess.Popen(command, stdout=log, stderr=log)

    def must(self, *arguments, on=None):
        if code := self.command(*arguments, on=on).wait(2 * PATIENCE_S):
            raise Broken(f"{arguments[0]} exited {code}: see commands.log")

    def check_exits(self):
        for node in self.machines + self.coordinators:
            allowed = {None, -signal.SIGKILL, *getattr(node, "may_exit", ())}
            if node.process and node.process.poll() not in allowed:
                ending = "\n".join(node.log.read_text().splitlines()[-12:])
                raise Broken(f"{node} exited {node.process.returncode}:\n{ending}")

    def status(self):
        """Asked on any live machine, so from every side of a cut. None if no leader answers."""
        self.check_exits()
        time.sleep(0.2)
        if not (live := self.live):
            return None
        machine, asked = random.choice(live), time.time()
        where = self.target if self.coordinators else ["--dir", machine.folder]
        command = [*machine.host.prefix, *SAMESTEP, "status", "--json", "--timeout", "2", *where]
        done = subprocess.run(list(map(os.fspath, command)), capture_output=True, text=True)
        status = None if done.returncode else json.loads(done.stdout)
        if (
            not status or status["state"] == "interrupted"
        ):  # A folder whose launch has yet to begin.
            return None
        answer = asked, status["state"], status["committed_steps"], status["digest"]
        self._record(Answered(*answer, suspects=tuple(x["home"] for x in status["suspects"])))
        self.latest, self.highest = status, max(self.highest, status["committed_steps"])
        return status

    def last_saved(self):
        """The newest checkpoint that the shared folder alone knows of and holds."""
        command = [*SAMESTEP, "status", "--json", "--dir", self.shared]
        done = subprocess.run(command, capture_output=True, text=True)
        return 0 if done.returncode else max(json.loads(done.stdout)["checkpoints"], default=0)

    def watch(self, seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.status() if deadline - time.monotonic() > 0.7 else time.sleep(0.02)

    def wait(self, what, condition, meanwhile=lambda: None):
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            meanwhile()
            if (status := self.status()) and condition(status):
                return status
        raise Broken(f"hung for {PATIENCE_S} s awaiting {what}: {json.dumps(self.latest)}")

    def wait_for_exits(self, machines):
        deadline = time.monotonic() + PATIENCE_S
        while left := [machine for machine in machines if machine.alive]:
            if time.monotonic() > deadline:
                raise Broken(f"{left} did not exit in {PATIENCE_S} s: {json.dumps(self.latest)}")
            self.check_exits()
            time.sleep(0.1)
        self.check_exits()
