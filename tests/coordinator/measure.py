"""Times the ledger on three coordinator processes: commits, catching up, and failover.

Run: python tests/coordinator/measure.py [--entries 1200000] [--dir FOLDER]
"""

import argparse
import asyncio
import multiprocessing
import os
import shutil
import signal
import statistics
import tempfile
import time
from pathlib import Path

from replicas import Served, free_addresses, until

from samestep.storage.rollback_guard import remove_note

PAYLOAD = os.urandom(100)


class Timed(Served):
    """Whichever process leads appends one entry after another, for as long as it is asked to."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.count, self.led_at, self.latencies = 0, 0.0, []
        self._appended_at = None

    def learned(self, index, payload):
        self.count = index + 1
        if self._appended_at:
            self.latencies.append(time.perf_counter() - self._appended_at)
            self._append()

    def lead(self, term):
        super().lead(term)
        self.led_at = time.monotonic()

    def _append(self):
        self._appended_at = time.perf_counter()
        self.replica.append([PAYLOAD])

    async def state(self):
        return self.leading, self.count, self.led_at

    async def begin(self):
        self.latencies = []
        self._append()

    async def end(self):
        self._appended_at = None
        await asyncio.sleep(0.2)
        return self.latencies

    async def fill(self, entries):
        while (goal := min(entries, self.count + 5000)) > self.count:
            self.replica.append([PAYLOAD] * (goal - self.count))
            await until(lambda: self.count == goal)


def serve(pipe, *arguments):
    async def answer(timed, name, *values):
        pipe.send(await getattr(timed, name)(*values))

    async def main():
        timed, loop = Timed(*arguments), asyncio.get_running_loop()
        loop.add_reader(pipe.fileno(), lambda: loop.create_task(answer(timed, *pipe.recv())))
        await asyncio.Event().wait()

    asyncio.run(main())


class Coordinator:
    def __init__(self, address, addresses, folder):
        self.arguments = address, addresses, folder
        self.start()

    def start(self):
        self._pipe, theirs = multiprocessing.Pipe()
        self.process = multiprocessing.Process(target=serve, args=(theirs, *self.arguments))
        self.process.start()

    def kill(self):
        self.process.kill()
        self.process.join()

    def ask(self, *question):
        self._pipe.send(question)
        return self._pipe.recv()


def leader_of(coordinators):
    while not (leaders := [each for each in coordinators if each.ask("state")[0]]):
        time.sleep(0.01)
    return leaders[0]


def show(what, seconds):
    ms = sorted(1000 * value for value in seconds)
    p50, p99 = statistics.median(ms), ms[len(ms) * 99 // 100]
    print(f"{what}: p50 {p50:.2f} ms, p99 {p99:.2f} ms, worst {ms[-1]:.1f} ms, of {len(ms)}")


def time_commits(coordinators):
    leader = leader_of(coordinators)
    leader.ask("begin")
    time.sleep(3)
    show("append to learned", leader.ask("end"))


def time_failover(coordinators, fault):
    gaps = []
    for _ in range(5):
        time.sleep(0.5)
        old = leader_of(coordinators)
        began = time.monotonic()
        os.kill(old.process.pid, fault)
        new = leader_of([each for each in coordinators if each is not old])
        gaps.append(new.ask("state")[2] - began)
        old.kill()
        old.start()
    show(f"new leader after {fault.name}", gaps)


def time_catching_up(coordinators, entries):
    time.sleep(0.5)
    leader = leader_of(coordinators)
    leader.ask("fill", entries)
    follower = next(each for each in coordinators if each is not leader)
    folder = follower.arguments[2]
    size = sum(path.stat().st_size for path in folder.iterdir())
    print(f"{entries} entries of {len(PAYLOAD)} bytes take {size / 1e6:.0f} MB")
    for kind in "restarted", "empty":
        follower.kill()
        if kind == "empty":
            shutil.rmtree(folder)
        leader.ask("begin")
        began = time.monotonic()
        follower.start()
        while leader.ask("state")[1] > follower.ask("state")[1] + 1000:
            time.sleep(0.02)
        print(f"{kind} coordinator has learned everything in {time.monotonic() - began:.1f} s")
        show("  commits meanwhile", leader.ask("end"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=1_200_000)
    parser.add_argument("--dir", help="a folder on the disk to measure")
    options = parser.parse_args()
    addresses = free_addresses(3)
    with tempfile.TemporaryDirectory(dir=options.dir) as root:
        coordinators = [Coordinator(each, addresses, Path(root, each)) for each in addresses]
        try:
            time_commits(coordinators)
            if options.entries:
                time_failover(coordinators, signal.SIGKILL)
                time_failover(coordinators, signal.SIGSTOP)
                time_catching_up(coordinators, options.entries)
        finally:
            for coordinator in coordinators:
                coordinator.kill()
                remove_note(coordinator.arguments[0])


if __name__ == "__main__":
    main()
