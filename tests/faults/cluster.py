"""A job on real processes, which a test starts, strikes and restarts one by one.

Nothing here restarts a process unasked, and every wait is for a condition, never for a time.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from samestep.client import Target
from samestep.core import entries
from samestep.core.errors import Exit, Unavailable
from samestep.core.messages.agents import ResizeRequest, StopRequest
from samestep.core.next_views import with_whole_views
from samestep.launcher.local import reserve_port
from samestep.launcher.run_folder import RunFolder
from samestep.storage.ledger import most_advanced_log

from .traps import Trap

HERE = Path(__file__).parent
PATIENCE_S = int(os.environ.get("PATIENCE_S", 120))  # Only a hang takes this long.
SECRET = "a secret that is long enough"
SAMESTEP = sys.executable, "-m", "samestep"


class Result(NamedTuple):
    digest: str
    model: dict


def flags(options):
    """{"min_machines": 2, "verbose": True} as it would be typed."""
    typed = {f"--{name.replace('_', '-')}": value for name, value in options.items()}
    return [k if v is True else f"{k}={v}" for k, v in typed.items() if v is not None]


def stat(pid):
    """The fields of /proc/PID/stat that follow the name. A process that is gone has state X."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return ["X", "0"]


class Cluster:
    """`options` go to each agent, and `program` to program.py. Both may change between runs."""

    hook = ""  # Python that each process runs first.

    def __init__(self, folder, *, machines=3, coordinators=3, program=None, **options):
        self.folder, self.machines = folder, machines
        self.options = {"workers": 1, "no_self_test": True} | options
        self.program = dict(program or {})
        self.script = HERE / "program.py"
        self.processes = {}
        self._crashed, self._last_halt, self._has_ended = [], None, False
        self.cleanup = ExitStack()
        self.coordinators = [f"coordinator-{place}" for place in range(coordinators)]
        self.addresses = [self.address_for(name) for name in self.coordinators]
        self._target = Target(None, tuple(self.addresses), SECRET.encode())
        (folder / "traps").mkdir(parents=True)
        (folder / "passed").touch()
        (folder / "hook").mkdir()
        (folder / "hook/sitecustomize.py").write_text(self.hook)

    def address_for(self, name):
        return reserve_port(self.cleanup)

    def prefix_for(self, name):
        return ["env", f"PYTHONPATH={self.folder / 'hook'}"] if self.hook else []

    # Starting.

    def start(self, *names):
        """These processes, or else every coordinator and machine that is not running.

        The first agent after `ends` is preceded by `samestep resume`.
        """
        wanted = self.coordinators + [f"agent-{number}" for number in range(self.machines)]
        for name in names or [each for each in wanted if not self.alive(each)]:
            common = ["--dir", str(self.folder / name), "--coordinators", ",".join(self.addresses)]
            if name in self.coordinators:
                listen = self.addresses[self.coordinators.index(name)]
                self.spawn(
                    name, [*SAMESTEP, "coordinator", *common, "--verbose", "--listen", listen]
                )
            else:
                if self._has_ended:
                    self.open_run()
                agent = sys.executable, HERE / "trapped_agent.py", "agent"
                self.spawn(name, [*agent, *common, *self.job_arguments()])
        return self

    def open_run(self):
        self._has_ended = False
        with self.reach():
            return self._target.resume(timeout_s=PATIENCE_S)

    def job_arguments(self):
        options = flags(self.options | {"machines": self.machines})
        return [*options, self.script, *flags(self.program)]

    def spawn(self, name, command):
        assert not self.alive(name)
        self._note_crash(name)
        environment = os.environ | {"FAULT_FOLDER": str(self.folder), "SAMESTEP_SECRET": SECRET}
        environment["PYTHONFAULTHANDLER"] = "1"
        with (self.folder / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*self.prefix_for(name), *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.folder,
                env=environment,
                start_new_session=True,  # Or a paused process gets its group a SIGHUP.
            )

    # Striking.

    def trap(self, point, step, who):
        return Trap(self.folder, point, step, who).arm()

    def caught(self, trap):
        """Waits until a process is held there, and returns its pid."""
        return self.until(lambda: trap.pid, trap.name)

    def hold(self, point, step, who):
        """Starts the job, and returns the trap once it has caught a process."""
        trap = self.trap(point, step, who)
        if "min_machines" in self.options:  # Or it may begin without a slow starter.
            names = [f"agent-{number}" for number in range(self.machines)]
            self.start(*names).until(lambda: all((self.folder / n).exists() for n in names))
        self.start().caught(trap)
        return trap

    def signal(self, number, *victims):
        """A victim is a name or a worker's pid. All are alive, and signalled together."""
        pids = [each if isinstance(each, int) else self.processes[each].pid for each in victims]
        assert all(stat(pid)[0] not in "XZ" for pid in pids), f"{victims} had ended already"
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *victims):
        pids = self.signal(signal.SIGKILL, *victims)
        self.until(lambda: all(stat(pid)[0] in "XZ" for pid in pids), f"{victims} to die")
        for name in self.processes.keys() & victims:
            self.processes[name].wait()

    def restart(self, *names):
        self.kill(*names)
        self.start(*names)

    def pause(self, *victims):
        pids = self.signal(signal.SIGSTOP, *victims)
        self.until(lambda: all(stat(pid)[0] == "T" for pid in pids), f"{victims} to pause")

    def resume(self, *victims):
        self.signal(signal.SIGCONT, *victims)

    def resize(self, machines):
        with self.reach():
            self._target.request(ResizeRequest(machines), PATIENCE_S)

    def stop(self):
        with self.reach():
            self._target.request(StopRequest(), PATIENCE_S)

    # Looking.

    @contextmanager
    def reach(self):
        """Within this, the test's own sockets reach the coordinators."""
        yield

    def alive(self, name):
        return name in self.processes and self.processes[name].poll() is None

    @property
    def agents(self):
        """The names of those that are running."""
        return [name for name in self.processes if name.startswith("agent") and self.alive(name)]

    def poll(self, timeout_s=1.0):
        """The leader's status, or None if no leader answers."""
        with self.reach(), suppress(Unavailable):
            return self._target.status(timeout_s)

    def status(self, condition=lambda status: True):
        """The first that meets the condition."""
        return self.until(
            lambda: (status := self.poll()) and condition(status) and status, "a status"
        )

    def waits_for(self, words):
        return self.status(lambda status: words in status.waiting_for)

    def recovers_from(self, words):
        """Waits until a view gives these words as its reason."""
        return self.status(lambda status: any(words in each.reason for each in status.faults))

    def leader(self):
        return next(Path(each.dir).name for each in self.status().coordinators if each.leader)

    def followers(self):
        return sorted(set(self.coordinators) - {self.leader()})

    def pid_of(self, rank):
        def known(status):
            pid = status.workers[rank].pid if rank < len(status.workers) else None
            return pid and stat(pid)[0] not in "XZ"

        return self.status(known).workers[rank].pid

    def agent_of(self, rank):
        return self.parent_of(self.pid_of(rank))

    def parent_of(self, pid):
        return next(name for name in self.agents if self.processes[name].pid == int(stat(pid)[1]))

    def address_of(self, name):
        pid = self.processes[name].pid
        return next(each.address for each in self.status().agents if each.pid == pid)

    def reviewed(self):
        """While a rank is held, waits until the leader has had seconds to hear every agent.

        Spares that it wants have then started the program, unless a trap is set to prevent that.
        """

        def waited_s(status):
            return int(match[1]) if (match := re.search(r"for (\d+) s", status.waiting_for)) else 0

        first = waited_s(self.status(waited_s))
        last = self.status(lambda status: abs(waited_s(status) - first) >= 3)
        if any(x.starting for x in last.agents) and not any(self.folder.glob("traps/starting.*")):
            self.status(lambda status: not any(each.starting for each in status.agents))
            self.reviewed()

    @staticmethod
    def all_vote(status):
        return all(each.pid and not each.waiting_for for each in status.coordinators)

    def passed(self, point, step=None, who=None):
        """The pid of each process that came by there, once for each time."""
        rows = (line.split() for line in (self.folder / "passed").read_text().splitlines())
        return [
            int(row[3])
            for row in rows
            if len(row) == 4 and row[0] == point
            if step in (None, int(row[1])) and (who is None or str(who) == row[2])
        ]

    def log(self, name="*"):
        return "".join(path.read_text() for path in sorted(self.folder.glob(f"{name}.log")))

    def logs(self, words, name="*"):
        self.until(lambda: words in self.log(name), f"{words!r} in a log")

    def checkpoints(self, step="*"):
        step = step if step == "*" else f"{step:09d}"
        return sorted(self.folder.glob(f"**/step-{step}-*.safetensors"))

    def ledger(self, kind):
        """The entries of one kind, once the job is closed."""
        payloads = most_advanced_log(RunFolder(self.folder).ledgers()).payloads
        return [x for x in with_whole_views(map(entries.decode, payloads)) if isinstance(x, kind)]

    def until(self, condition, what="a condition"):
        give_up = time.monotonic() + PATIENCE_S
        while not (value := condition()):
            self._check_no_crash()
            assert time.monotonic() < give_up, f"gave up waiting for {what}\n{self.poll()}"
            time.sleep(0.02)
        return value

    # Ending.

    def ends(self, code, words=""):
        """Waits for a halt with this code and reason, and for every agent in it to exit alike."""
        running = self.agents
        status = self.status(lambda status: status.last_halt not in (None, self._last_halt))
        self._last_halt = halt = status.last_halt
        self._has_ended = True
        assert halt.code == code and words in halt.reason, halt
        self.until(lambda: not self.agents, "the agents to exit")
        assert {self.processes[name].returncode for name in running} <= {code, Exit.FINISHED}
        return status

    def result(self):
        """Waits for the finish. Every rank must have run its program to the end, with one model."""
        status = self.ends(Exit.FINISHED, "finished")
        return Result(status.digest, self.model(status.world_size))

    def model(self, world_size):
        texts = {(self.folder / f"model-{rank}.json").read_text() for rank in range(world_size)}
        assert len(texts) == 1, "the ranks ended with different models"
        return json.loads(texts.pop())

    def descendants(self):
        """Every process that this cluster started, even orphans."""
        mark, found = f"FAULT_FOLDER={self.folder}".encode(), []
        for pid in filter(str.isdecimal, os.listdir("/proc")):
            with suppress(OSError):
                if mark in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                    found.append(int(pid))
        return found

    def close(self):
        """Kills the roles, and checks that their workers go with them."""
        with self.cleanup:
            for process in self.processes.values():
                process.kill()
                process.wait()
            try:
                self.until(lambda: not self.descendants(), "the workers to die with their agents")
                self._check_no_crash()
            finally:
                for pid in self.descendants():
                    os.kill(pid, signal.SIGKILL)

    def _note_crash(self, name):
        if name in self.processes and self.processes[name].poll() == Exit.BUG:
            self._crashed.append(name)

    def _check_no_crash(self):
        for name in self.processes:
            self._note_crash(name)
        crashed, self._crashed = self._crashed, []
        assert not crashed, f"{crashed[0]} crashed:\n{self.log(crashed[0])[-3000:]}"
