"""A wide pool of one-worker agents on this host, which loses machines without warning.

Prints the share of the calm pool's steps at each rate of loss. A lost machine is frozen, as a
preempted one seems to its peers, and another is started. Slots sleep, so few cores are enough.

    python benchmarks/losses.py 48 --every 10 5 --seed 1
    python benchmarks/losses.py 48 --every 30 --burst 6 --slowest 1.5 --pauses 15
"""

import argparse
import os
import re
import secrets
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from random import Random
from sched import scheduler

import psutil

from samestep.launcher.local import reserve_port

JOB = Path(__file__).with_name("losses_job.py")
GONE_S = 15  # A frozen machine is killed after this long, to free its memory.


def send(machine: psutil.Popen, number: int) -> None:
    with suppress(psutil.Error):
        for process in machine, *machine.children(recursive=True):
            with suppress(psutil.Error):
                process.send_signal(number)


class Pool(ExitStack):
    def __init__(self, given: argparse.Namespace, folder: Path) -> None:
        super().__init__()
        self.given, self.folder, self.random = given, folder, Random(given.seed)
        self.alive: dict[str, psutil.Popen] = {}  # By host.
        self.lost: set[str] = set()
        self._job = shutil.copy(JOB, folder)
        self._environment = os.environ | {"SAMESTEP_SECRET": secrets.token_hex(16)}
        self._environment |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}

    def __enter__(self) -> "Pool":
        addresses = [reserve_port(self) for _ in range(3)]
        self._common = [f"--coordinators={','.join(addresses)}", "--verbose"]
        self._common.append(f"--checkpoint-dir={self.folder / 'shared'}")
        for address in addresses:
            self._start("coordinator", address, [f"--listen={address}"])
        for _ in range(self.given.machines):
            self.add()
        return self

    def _start(self, role: str, name: str, words: list, **variables: str) -> psutil.Popen:
        line = [self.given.python, "-m", "samestep", role, f"--dir={self.folder / name}"]
        line += map(str, [*self._common, *words])
        with open(self.folder / "log", "a") as log:
            process = psutil.Popen(line, env=self._environment | variables, stdout=log, stderr=log)
        self.callback(send, process, signal.SIGKILL)
        return process

    def add(self) -> None:
        given, (high, low) = self.given, divmod(len(self.alive) + len(self.lost), 250)
        host, size = f"127.1.{high}.{low + 1}", given.machines
        words = [f"--listen={host}:0", f"--pool={size // 2}-{size}"]
        words += [f"--checkpoint-every={given.checkpoint_every}", self._job, self.folder]
        words += [size * given.slots, given.step_s / given.slots, given.kib, given.start_s]
        slowness = str(self.random.uniform(1, given.slowest))
        self.alive[host] = self._start("agent", host, words, MACHINE=host, SLOWNESS=slowness)

    def play(self, every_s: float) -> None:
        """Losses come at random times, but the same number of them for each seed."""
        given, events = self.given, scheduler()

        def lose() -> None:
            for host in self.random.sample(sorted(self.alive), given.burst):
                machine = self.alive.pop(host)
                self.lost.add(host)
                send(machine, signal.SIGKILL if given.kill else signal.SIGSTOP)
                events.enter(GONE_S, 0, send, (machine, signal.SIGKILL))
                self.add()

        def pause() -> None:
            machine = self.alive[host := self.random.choice(sorted(self.alive))]
            send(machine, signal.SIGSTOP)
            events.enter(self.random.uniform(0.2, 3), 0, wake, (host,))

        def wake(host: str) -> None:
            if host in self.alive:
                send(self.alive[host], signal.SIGCONT)

        for period_s, action in (every_s, lose), (given.pauses, pause):
            for _ in range(round(given.seconds / period_s) if period_s else 0):
                events.enter(self.random.uniform(0, given.seconds), 0, action)
        events.enter(given.seconds, 0, int)
        events.run()

    def lines(self, name: str) -> list[list[str]]:
        path = self.folder / name
        return [line.split() for line in path.read_text().split("\n")[:-1]] if path.exists() else []

    def ends(self) -> list[float]:
        """When each step was first applied."""
        lines = self.lines("steps")
        assert all(is_right == "1" for *_, is_right in lines), "a sum was wrong"
        return sorted({step: float(at) for step, at, _ in reversed(lines)}.values())

    def wait(self, steps: int) -> None:
        goal, limit = len(self.ends()) + steps, time.time() + 600
        while len(self.ends()) < goal:
            assert time.time() < limit, f"no progress. See {self.folder / 'log'}"
            time.sleep(0.5)


def measure(pool: Pool, every_s: float, calm_s: float) -> str:
    log, given = pool.folder / "log", pool.given
    began, first, read = time.time(), len(pool.ends()), len(log.read_text())
    pool.play(every_s)
    pool.wait(1)
    ends, text = [began, *pool.ends()[first:]], log.read_text()[read:]
    ends = ends[: sum(at < began + given.seconds for at in ends) + 1]
    slots = Counter((step, slot) for host, step, slot in pool.lines("slots") if host in pool.alive)
    repeated = sum(n - 1 for (step, _), n in slots.items() if int(step) >= first)
    covers = " ".join(re.findall(r"the others cover for (.*)", text))
    covered = re.findall(r"127\.1\.\d+\.\d+", covers)
    return (
        f"a loss every {every_s:g} s: {(len(ends) - 1) * calm_s / (ends[-1] - began):.0%} of the "
        f"calm rate. Longest step {max(b - a for a, b in pairwise(ends)):.1f} s, "
        f"{text.count(' from step ')} views, {repeated} slots computed again by survivors, "
        f"{sum(host in pool.alive for host in covered)} survivors covered"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("machines", type=int)
    add("--every", type=float, nargs="+", default=[10, 5], help="seconds between losses, or 0")
    add("--seconds", type=float, default=80, help="for each rate")
    add("--burst", type=int, default=1, help="machines that go together")
    add("--kill", action="store_true", help="kill them, so that their peers hear of it at once")
    add("--pauses", type=float, default=0, help="seconds between pauses, each of up to 3 s")
    add("--slowest", type=float, default=1, help="machines take up to so many times as long")
    add("--slots", type=int, default=8, help="for each machine")
    add("--step-s", type=float, default=2)
    add("--start-s", type=float, default=10, help="added to the start of a later worker")
    add("--kib", type=float, default=4, help="the vector")
    add("--checkpoint-every", type=float, default=300)
    add("--seed", type=int, default=0)
    add("--python", default=sys.executable, help="an interpreter that has another release")
    add("--log", help="a file in which to keep the processes' output")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Pool(given, Path(folder)) as pool:
        if given.log:
            pool.callback(shutil.copy, pool.folder / "log", given.log)
        pool.wait(16)
        calm_s = (pool.ends()[-1] - pool.ends()[-9]) / 8
        print(f"{given.machines} machines, a calm step: {calm_s:.2f} s", flush=True)
        for every_s in given.every:
            print(measure(pool, every_s, calm_s), flush=True)


if __name__ == "__main__":
    main()
