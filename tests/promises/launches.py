"""One job through many `launch --hosts`, while its seats move and its hosts change.

Between launches a disk may be emptied, and the hosts come in any order. Only launches that the
manual promises to resume are made, and only the commands are looked at. Each must go on with the
same job, and with every step that was ever shown as committed.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from tests.launcher.hosts import network_of_this_process

from .cluster import Broken
from .histories import kill, wait_for
from .observer import SAMESTEP
from .short_jobs import expect

PROGRAM = """
import time, samestep

data, state = samestep.Manifest.from_counts([503]), {"total": 0}
with samestep.join(data, seed=1, global_batch=12, steps=10**6, state=state) as job:
    for step, sums in job.map_reduce(lambda part: {"square": int(part.ids.sum()) ** 2}):
        state["total"] += int(sums["square"])
        time.sleep(0 if step._replayed else 0.05)
"""
HOSTS = 1, 2, 3, 4, 5


class Fleet:
    """The job has no `slots`, so a step that ran again on other workers has other bits."""

    def __init__(self, folder, network, *, is_shared=False):
        self.folder, self.network, self.samestep = folder, network, SAMESTEP
        self.options = ("--checkpoint-dir", "shared") * is_shared
        self.running, self.job, self.steps, self.digests = {}, None, 0, {}
        self._where = {"cwd": folder, "env": os.environ | {"SAMESTEP_SECRET": os.urandom(16).hex()}}
        (folder / "job.py").write_text(PROGRAM)

    def launch(self, host, hosts, workers):
        names = ",".join(f"{self.network}.{each}" for each in hosts)
        own = "--hosts", names, "--host", f"{self.network}.{host}", "--dir", f"host-{host}"
        size = "--spares", len(hosts) - 2, "--workers", workers, "--machine-timeout", 20
        line = "launch", *own, *size, *self.options, "--no-self-test", "job.py"
        with (self.folder / f"host-{host}.log").open("a") as log:
            command = [*self.samestep, *map(str, line)]
            self.running[host] = psutil.Popen(command, stdout=log, stderr=log, **self._where)

    def call(self, host, *arguments):
        line = [*self.samestep, *map(str, arguments), "--dir", f"host-{host}"]
        return subprocess.run(line, capture_output=True, text=True, **self._where)

    def goes_on(self):
        """Returns the seats' addresses by host, once all hosts are there and all seats vote."""
        goal, seats = self.steps + 3, {}

        def is_whole(host):
            expect(self.running[host].poll() is None, f"host {host} has exited")
            now = json.loads(self.call(host, "status", "--json", "--timeout", 1).stdout or "{}")
            if not (now.get("job") and now["agents"]):
                return False
            self.job = self.job or now["job"]
            expect(now["job"] == self.job, f"host {host} runs another job")
            expect(now["committed_steps"] >= self.steps, f"host {host} has lost commits")
            self.steps = now["committed_steps"]
            voters = (x["address"] for x in now["coordinators"] if not x["waiting_for"])
            seats.clear()
            seats.update({int(each.split(":")[0].split(".")[3]): each for each in voters})
            return self.steps >= goal and (len(seats), len(now["agents"])) == (3, len(self.running))

        wait_for(lambda: any(map(is_whole, self.running)), "the job's next steps")
        return seats

    def move(self, seats, old, new):
        address = f"{self.network}.{new}:{seats[old].split(':')[1]}"
        through = min(seats.keys() - {old})
        done = self.call(through, "replace-coordinator", seats[old], address, "--timeout", 300)
        expect(not done.returncode, f"a seat does not move: {done.stderr}")
        return self.goes_on()

    def check_history(self, host):
        for step in {*self.digests, self.steps - 2}:  # One ledger may lack the very last.
            shown = self.call(host, "show", "--step", step, "--json")
            expect(not shown.returncode, f"step {step} is gone: {shown.stderr}")
            digest = json.loads(shown.stdout)["digest"]
            expect(self.digests.setdefault(step, digest) == digest, f"step {step} has changed")

    def stop(self, host):
        done = self.call(host, "stop", "--json", "--timeout", 300)
        expect(not done.returncode, f"the job does not stop: {done.stderr}")
        self.steps = json.loads(done.stdout)["committed_steps"]
        wait_for(lambda: all(x.poll() is not None for x in self.running.values()), "every exit")
        codes = {host: process.poll() for host, process in self.running.items()}
        expect(set(codes.values()) == {75}, f"after a stop the hosts exited with {codes}")

    def kill(self):
        while self.running:
            kill(self.running.popitem()[1])


def judge(folder, seed, launches, release=None):
    """Raises Broken. Odd seeds have a shared folder. `release` is a Python for the first launch."""
    rng, story = random.Random(seed), []
    fleet, hosts = Fleet(folder, network_of_this_process(), is_shared=seed % 2), list(HOSTS)
    try:
        for number in range(launches):
            fleet.samestep = (release, "-m", "samestep") if release and not number else SAMESTEP
            story.append(
                f"--hosts {hosts}, in the order {(order := rng.sample(hosts, len(hosts)))}"
            )
            for host in order:
                fleet.launch(host, hosts, workers=1 + number % 2)
                time.sleep(rng.choice([0, 0, 0.3, 3]))
            seats = fleet.goes_on()
            for _ in range(moves := rng.choice([1, 1, 2]) * (len(hosts) > 3)):
                free = sorted(set(hosts) - seats.keys())
                seats = fleet.move(seats, rng.choice(sorted(seats)), rng.choice(free))
            fleet.check_history(min(seats))
            if is_stopped := rng.random() < 0.5 or fleet.samestep != SAMESTEP:
                fleet.stop(min(seats))
            fleet.kill()
            emptied = rng.choice([None, None, rng.choice(hosts)])
            story.append(f"seats on {sorted(seats)}, stopped: {is_stopped}, emptied: {emptied}")
            if emptied:
                shutil.rmtree(folder / f"host-{emptied}")
            while True:
                hosts = rng.sample(HOSTS, rng.randint(3, len(HOSTS)))
                has_most = len((seats.keys() - {emptied}) & set(hosts[:3])) >= 2
                if has_most or (moves and seats.keys() <= set(hosts)):
                    break
    except Broken as broken:
        raise Broken("\n    ".join([str(broken), *story])) from None
    finally:
        fleet.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--launches", type=int, default=5)
    parser.add_argument("--release", help="a Python with an earlier release, for the first launch")
    options, failures = parser.parse_args(), 0
    for seed in range(options.first, options.first + options.seeds):
        folder = Path(tempfile.mkdtemp(prefix=f"launches-{seed}-"))
        try:
            judge(folder, seed, options.launches, options.release)
        except Broken as broken:
            print(f"seed {seed}, in {folder}: {broken}", flush=True)
            failures += 1
        else:
            shutil.rmtree(folder)
    print(f"{options.seeds - failures} of {options.seeds} seeds kept every promise")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
