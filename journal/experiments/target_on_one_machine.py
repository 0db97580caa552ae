"""The target job and its fault-free twin, with a network namespace standing in for each machine.

From the repository's root, as root: python -m journal.experiments.target_on_one_machine
"""

import argparse
import signal
import subprocess
import tempfile
import time
from itertools import cycle
from pathlib import Path

import numpy as np
import psutil

from samestep.core.errors import Exit
from tests.faults.network import Network

SPARES, ABSENT_S = 2, 15


class Job(Network):
    def __init__(self, folder, given):
        self.times = folder / "times"
        program = {"size": given.size, "steps": given.steps, "state": True, "times": self.times}
        options = {"workers": given.workers, "machine_timeout": 3, "checkpoint_every": 60}
        super().__init__(folder, machines=given.machines, program=program, **options)
        self.script = Path("benchmarks/worker.py").resolve()
        self.everyone = self.coordinators + [f"agent-{n}" for n in range(self.machines + SPARES)]
        # Linux keeps only 1,024 learned neighbours for all namespaces together.
        hosts = {name: self.host(name) for name in self.everyone}
        macs = {host: f"02:00:00:00:00:{n:02x}" for n, host in enumerate(hosts.values())}
        table = "".join(f"neigh add {host} lladdr {mac} dev eth0\n" for host, mac in macs.items())
        for name, host in hosts.items():
            batch = f"link set eth0 address {macs[host]}\n{table}"
            subprocess.run([*self._enter(name), "ip", "-b", "-"], input=batch, text=True)

    def cap(self, name, mbit):
        limit = f"root tbf rate {mbit}mbit burst 128k latency 100ms".split()
        self._run(name, "tc", "qdisc", "add", "dev", "eth0", *limit)
        self._run("bridge", "tc", "qdisc", "add", "dev", self.cable(name), *limit)

    def cable(self, name):
        return f"v{self.host(name).split('.')[3]}"

    def ticks(self):
        lines = self.times.read_text().split("\n")[:-1] if self.times.exists() else []
        return [float(line.split()[1]) for line in lines]

    def family(self, name):
        agent = psutil.Process(self.processes[name].pid)
        return [each.pid for each in (agent, *agent.children(recursive=True))]

    def a_worker_is_killed(self, rank):
        self.kill(self.pid_of(rank))

    def a_machine_is_paused(self, rank):
        victims = self.family(self.agent_of(rank))
        self.signal(signal.SIGSTOP, *victims)
        time.sleep(ABSENT_S)
        self.resume(*victims)

    def a_machine_is_cut_off(self, rank):
        victim = self.agent_of(rank)
        self._ip("bridge", f"link set {self.cable(victim)} nomaster")
        time.sleep(ABSENT_S)
        self._ip("bridge", f"link set {self.cable(victim)} master hub")

    def the_leader_is_killed(self, rank):
        leader = self.leader()
        self.kill(leader)
        time.sleep(ABSENT_S)
        self.start(leader)

    def every_process_is_killed(self, rank):
        self.restart(*self.everyone)


def run(given, faults):
    with tempfile.TemporaryDirectory() as folder:
        job = Job(Path(folder), given)
        try:
            job.start().until(job.ticks)
            job.start(*job.everyone[-SPARES:])
            random, struck, due = np.random.default_rng(given.seed), [], time.time() + given.gap
            for fault in faults:
                while time.time() < due and len(job.ticks()) < given.steps:
                    time.sleep(0.1)
                if len(job.ticks()) >= given.steps - 5:
                    break
                struck.append((fault.__name__, time.time()))
                fault(job, int(random.integers(given.workers, given.workers * given.machines)))
                due += given.gap
            while len(job.ticks()) < given.steps and job.agents:
                time.sleep(1)
            status, ticks = job.ends(Exit.FINISHED, "finished"), np.array(job.ticks())[4:-1]
        finally:
            job.close()
    steps, rate = np.diff(ticks), (status.committed_steps - 6) / np.ptp(ticks) * 3600
    print(f"{status.committed_steps} steps, {len(status.faults)} views, digest {status.digest}")
    print(f"{rate:.0f} an hour; p50 {np.median(steps):.3f} s, p99 {np.percentile(steps, 99):.3f}")
    for name, at in struck:
        after = steps[(at < ticks[1:]) & (ticks[:-1] < at + given.gap - 1)]
        print(f"{name}: gap {after.max():.2f} s, then p50 {np.median(after):.3f}", flush=True)
    return status.digest


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"machines": 64, "workers": 8, "steps": 500, "gap": 60, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--size", default="64MiB")
    given = parser.parse_args()
    usual = [
        *(Job.a_worker_is_killed, Job.a_machine_is_paused),
        *(Job.a_machine_is_cut_off, Job.the_leader_is_killed),
    ]
    faults = (
        each for part in ([*usual, Job.every_process_is_killed], cycle(usual)) for each in part
    )
    assert run(given, faults) == run(given, [])
