"""Random faults, drawn from a seed. One counts only if it found a live victim.

The storm keeps to the fault assumption: a ledger is damaged only while all others can vote. It
never kills the elders, since a leak can show only in a process that lives long.
"""

import os
import shutil
import signal
import time
from collections import Counter
from contextlib import suppress
from random import Random

import psutil

from ..faults.cluster import stat

POOL = [f"agent-{number}" for number in range(5)]
ELDERS = "agent-0", "coordinator-0"
MACHINE_TIMEOUT_S, DEADLINE_S = 1.0, 0.4
WEIGHTS = {
    "kill a worker": 30,
    "pause a worker": 10,
    "kill a standby": 3,
    "kill every worker": 3,
    "kill an agent": 10,
    "wipe an agent": 3,
    "pause an agent": 8,
    "kill a coordinator": 9,
    "pause a coordinator": 9,
    "wipe a ledger": 5,
    "roll back a ledger": 5,
    "resize": 6,
}


class Storm:
    def __init__(self, job, seed):
        self.fired = Counter()
        self._job, self._random = job, Random(seed)
        self._paused = []  # When to resume each, with a handle that knows if its pid is reused.
        self._status = job.status()

    def burst(self):
        """A few faults, close enough to hit each other's recoveries. Returns after a new commit."""
        for _ in range(self._random.randint(1, 10)):
            (fault,) = self._random.choices(list(WEIGHTS), list(WEIGHTS.values()))
            self.fired[fault] += bool(getattr(self, fault.replace(" ", "_"))())
            time.sleep(self._random.expovariate(1 / 0.04))
            self.tend()
        before = self._job.until(self.tend).committed_steps
        self._job.until(lambda: (now := self.tend()) and now.committed_steps > before, "a commit")

    def warm_up(self):
        """An agent starts its fixed pool of data threads at its first large sum, which may need a
        job of two machines. Later in the storm, that would look like a leak."""
        for size in 2, self._status.machines:
            self._job.resize(size)
            at = self._job.until(lambda n=size: (x := self.tend()) and x.machines == n and x)
            goal = at.committed_steps + 2
            self._job.until(lambda n=goal: (x := self.tend()) and x.committed_steps >= n)

    def calm(self):
        self._job.until(lambda: self.tend() and not self._paused)

    def whole_pool(self):
        """A status that lists every agent. One that a resize dismissed may have yet to exit."""
        return self._job.until(
            lambda: (now := self.tend()) and len(now.agents) == len(POOL) and now, "the whole pool"
        )

    def tend(self):
        """Ends pauses, restarts agents that a resize dismissed, and returns a fresh status."""
        for pause in [each for each in self._paused if each[0] <= time.monotonic()]:
            self._paused.remove(pause)
            with suppress(psutil.NoSuchProcess):
                pause[1].resume()
        for name, process in list(self._job.processes.items()):
            if process.poll() is not None:
                story = f"{name} exited with {process.returncode}\n{self._job.log(name)[-3000:]}"
                assert name in POOL and process.returncode == 0, story
                self._job.start(name)
        if status := self._job.poll(0.05):
            assert not status.over, status.last_halt
            self._status = status
        return status

    def kill_a_worker(self):
        return self._signal(self._one(self._workers()), signal.SIGKILL)

    def pause_a_worker(self):
        return self._pause(self._one(self._workers()))

    def kill_a_standby(self):
        agents = {process.pid for process in self._job.processes.values()}
        children = {pid for pid in self._job.descendants() if int(stat(pid)[1]) in agents}
        return self._signal(self._one(children - set(self._workers())), signal.SIGKILL)

    def kill_every_worker(self):
        return sum(self._signal(pid, signal.SIGKILL) for pid in self._workers())

    def kill_an_agent(self):
        return self._restart(POOL[1:], lambda folder: None)

    def wipe_an_agent(self):
        return self._restart(POOL[1:], lambda folder: shutil.rmtree(folder, ignore_errors=True))

    def pause_an_agent(self):
        return self._pause(self._job.processes[self._one(POOL[1:])].pid)

    def kill_a_coordinator(self):
        return self._restart(self._job.coordinators[1:], self._back_up)

    def pause_a_coordinator(self):
        return self._pause(self._job.processes[self._one(self._job.coordinators)].pid)

    def wipe_a_ledger(self):
        return self._all_vote() and self._restart(self._job.coordinators[1:], shutil.rmtree)

    def roll_back_a_ledger(self):
        def roll_back(folder):
            shutil.rmtree(folder)
            shutil.copytree(self._backup(folder), folder)

        names = [n for n in self._job.coordinators if self._backup(self._job.folder / n).exists()]
        return names and self._all_vote() and self._restart(names, roll_back)

    def resize(self):
        self._job.until(self.tend)
        self.calm()
        self._job.resize(self._one({2, 3, 4, 5} - {self._status.wanted_machines}))
        return True

    def _all_vote(self):
        return (status := self.tend()) and self._job.all_vote(status)

    def _backup(self, folder):
        return folder.with_name(f"backup-of-{folder.name}")

    def _back_up(self, folder):
        if folder.exists() and self._random.random() < 0.3:
            shutil.rmtree(self._backup(folder), ignore_errors=True)
            shutil.copytree(folder, self._backup(folder))

    def _restart(self, names, meanwhile):
        name = self._one(names)
        if not self._job.alive(name):
            return False
        self._job.processes[name].kill()
        self._job.processes[name].wait()
        meanwhile(self._job.folder / name)
        self._job.start(name)
        return True

    def _workers(self):
        agents = {process.pid for process in self._job.processes.values()}
        pids = (worker.pid for worker in self._status.workers)
        return [pid for pid in pids if pid and int(stat(pid)[1]) in agents]

    def _one(self, choices):
        return self._random.choice(sorted(choices)) if choices else None

    def _signal(self, pid, number):
        with suppress(ProcessLookupError):
            if pid and stat(pid)[0] not in "XZ":
                os.kill(pid, number)
                return True
        return False

    def _pause(self, pid):
        """Most pauses are short, and one in five outlasts the time-outs."""
        if not pid or stat(pid)[0] == "T":
            return False
        low_s, high_s = (1.0, 1.6) if self._random.random() < 0.2 else (0.02, 0.6)
        with suppress(psutil.NoSuchProcess):
            resume_at = time.monotonic() + self._random.uniform(low_s, high_s)
            self._paused.append((resume_at, psutil.Process(pid)))
        return self._signal(pid, signal.SIGSTOP)
