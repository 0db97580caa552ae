"""The large job in small, on this host. It needs root and iproute2.

The target has 1.6 billion bfloat16 parameters, nine slots of 3.5 s on each machine, links of 2,400
Mbit/s and 15.68 GiB. Here the model is smaller and the clock faster, and links and memory shrink to
match, so a gradient still takes 3.05 slots' time on a link. Printed times are the target's.
Options that are not listed here go to large_job.py.

An event is STEP:KIND, and happens 20 of the target's seconds into that step. With `lose` the last
machine falls silent. With `join` a lost one comes back, with an empty disk. With `wipe` all do.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
from argparse import Namespace
from contextlib import ExitStack, suppress
from pathlib import Path

import launch
import numpy as np
import psutil
from churn_machine import freeze, kill
from large import JOB, memory_of
from options import parser, positive
from slow_links import HUB, Network, inside

MILLIONS, SLOTS, SLOT_S, MBIT = 1600, 9, 3.5, 2400  # The target's.
# Each of 8 machines owns and holds more than each of 32, so this leaves the same room for gradients
# as the target's 15.68: that of four slots at once. With 15.68 it is two, as on 15 machines.
GIB = 18
EVENT_S, TIMEOUT_S = 20, 10
SAMPLE_S = 0.25
COORDINATORS = [f"{HUB}:{port}" for port in (7000, 7001, 7002)]
COLUMNS = "step  seconds  vectors sent  received  user s  kernel s  fresh GiB  peak GiB  norm"


class Machine:
    """It has one agent after another. Each sample is a time, five running totals and its memory."""

    def __init__(self, namespace: int, cores: np.ndarray) -> None:
        self.namespace, self.cores = namespace, ",".join(map(str, cores))
        self.samples: list[list[float]] = []
        self.agent: psutil.Popen
        self._spent: dict[int, list[float]] = {}

    def sample(self) -> None:
        with suppress(psutil.Error, OSError):
            for each in self.agent, *self.agent.children(recursive=True):
                faults = Path(f"/proc/{each.pid}/stat").read_text().rpartition(")")[2].split()[7]
                self._spent[each.pid] = [*each.cpu_times()[:2], int(faults)]
            devices = Path(f"/proc/{self.namespace}/net/dev").read_text()
            link = [int(x) for x in devices.partition("eth0:")[2].split()[:9]]
            spent = np.sum(list(self._spent.values()), axis=0)
            self.samples.append([time.time(), link[8], link[0], *spent, memory_of(self.agent)])

    def usage(self, began: float, ended: float) -> list[float]:
        times, *totals, memory = np.array(self.samples).T
        used = [np.ptp(np.interp([began, ended], times, each)) for each in totals]
        return [*used, memory[(began <= times) & (times <= ended)].max(initial=0)]


class StandIn:
    def __init__(self, args: Namespace, folder: Path, stack: ExitStack) -> None:
        self._args, self._folder, self._stack = args, folder, stack
        self.log = args.log or folder / "log"
        self._output = stack.enter_context(self.log.open("w"))
        self._samestep = str(args.checkout.resolve() / ".venv/bin/samestep")
        self._shared = [f"--coordinators={','.join(COORDINATORS)}"]
        self._shared += [f"--checkpoint-dir={folder}/checkpoints"]
        memory = {"SAMESTEP_MEMORY_MIB": str(round(args.gib * 1024 * args.scale))}
        self._environment = launch.environment() | memory
        self._environment["SAMESTEP_SECRET"] = os.urandom(16).hex()
        mbit = args.mbit * args.scale * args.clock
        network, cores = Network(stack, args.machines, mbit), sorted(os.sched_getaffinity(0))
        network.cap(args.machines - 1, mbit * args.slow)
        shares = np.array_split(np.resize(cores, max(len(cores), args.machines)), args.machines)
        self.machines = list(map(Machine, network.machines, shares))
        self._hub, self._lost = network.hub, list[Machine]()
        for each in COORDINATORS:
            own = f"--listen={each}", f"--dir={folder / each}"
            self._spawn(network.hub, self._samestep, "coordinator", *self._shared, *own)

    def play(self) -> dict[int, tuple[float, str]]:
        """Returns when each step first ended, and its norm."""
        args, ends, events = self._args, {}, sorted(self._args.events)
        for each in self.machines:
            self._start(each)
        while True:
            has_ended = self.machines[0].agent.poll() is not None
            for each in self.machines:
                each.sample()
            found = re.findall(r"step (\d+) at (\S+) loss \S+ norm (\S+)", self.log.read_text())
            ends = {int(step): (float(at), norm) for step, at, norm in reversed(found)}
            if has_ended:
                return ends
            last = ends.get(events[0][0] - 1) if events else None
            if last and time.time() > last[0] + EVENT_S / args.clock:
                getattr(self, events.pop(0)[1])()
            time.sleep(SAMPLE_S)

    def digest(self) -> str:
        command = self._samestep, "status", f"--dir={self._folder}/checkpoints", "--json"
        asked = inside(self._hub, *command)  # On the host, those addresses are not the job's.
        return json.loads(subprocess.check_output(asked, env=self._environment))["digest"]

    def lose(self) -> None:
        self._lost.append([x for x in self.machines if x not in self._lost][-1])
        freeze(self._lost[-1].agent)

    def join(self) -> None:
        kill((machine := self._lost.pop()).agent)
        self._start(machine)

    def wipe(self) -> None:
        for act in freeze, kill:
            for each in self.machines:
                act(each.agent)
        self._lost.clear()
        for each in self.machines:
            self._start(each)

    def _start(self, machine: Machine) -> None:
        args, home = self._args, self._folder / f"agent-{time.time_ns()}"
        least = args.machines - sum(kind == "lose" for _, kind in args.events)
        command = [self._samestep, "agent", *self._shared, f"--dir={home}", "--no-self-test"]
        command += [f"--pool={least}-{args.machines}", f"--machine-timeout={args.timeout}"]
        if args.checkpoint_every:
            command += [f"--checkpoint-every={args.checkpoint_every / args.clock}"]
        command += [JOB, *args.work]
        if args.phases:
            to = f"--to={args.phases}/{self.machines.index(machine)}.gz"
            command = [sys.executable, str(launch.HERE / "phases/record.py"), to, "--", *command]
        machine.agent = self._spawn(machine.namespace, "taskset", "-c", machine.cores, *command)

    def _spawn(self, namespace: int, *command: str) -> psutil.Popen:
        output = {"stdout": self._output, "stderr": self._output}
        process = psutil.Popen(inside(namespace, *command), env=self._environment, **output)
        self._stack.callback(kill, process)
        return process


def report(args: Namespace, machines: list[Machine], began: float, ends: dict, text: str) -> None:
    """Usage is the median machine's, scaled to the target. The peak is the highest, and is not."""
    weights, plain, launched = int(re.search(r"weights of (\d+)", text)[1]), [], began
    print(COLUMNS)
    for step, (ended, norm) in sorted(ends.items()):
        usage = np.array([each.usage(began, ended) for each in machines])
        sent, received, user, kernel, faults, _ = np.median(usage, axis=0)
        seconds, kinds = (ended - began) * args.clock, [y for x, y in args.events if x == step]
        print(
            f"{step:4} {seconds:8.1f} {sent / weights:13.2f} {received / weights:9.2f} "
            f"{user / args.scale:7.0f} {kernel / args.scale:9.0f} "
            f"{faults * 4096 / 2**30 / args.scale:10.1f} {usage[:, -1].max() / 2**30:9.2f}  {norm}",
            *kinds,
        )
        plain += [seconds] * (0 < step < min(args.events, default=[np.inf])[0])
        began = ended
    print(f"in all: {(began - launched) * args.clock:.0f} s")
    print(f"a machine was told that it has {args.gib * args.scale:.2f} GiB")
    print(f"a plain step: {np.median(plain):.1f} s" if plain else "no step was plain")


def event(text: str) -> tuple[int, str]:
    step, kind = text.split(":")
    if kind not in ("lose", "join", "wipe"):
        raise ValueError(kind)
    return positive(step), kind


def arguments() -> Namespace:
    own = parser(__doc__)
    add = own.add_argument
    add("--checkout", type=Path, default=launch.HERE.parent, help="whose .venv runs the job")
    add("--machines", type=positive, default=8, help="each gets an equal share of the cores")
    add("--millions", type=float, default=100, help="of parameters")
    add("--clock", type=float, default=1, help="how many times faster than the target's")
    add("--copies", type=positive, default=1, help="1 of 8 is about the target's 3 of 32")
    add("--steps", type=positive, default=5, help="with step 0, which includes the start")
    add("--gib", type=float, default=GIB, help="a machine's memory, at the target's size")
    add("--mbit", type=float, default=MBIT, help="a machine's link, at the target's size")
    add("--slow", type=float, default=1, help="the last machine's link, as a share of that")
    add("--checkpoint-every", type=float, default=300, help="the target's seconds. 0: as it likes")
    add("--events", type=event, nargs="+", default=[], help="they need --copies of 2 or more")
    add("--log", type=Path, help="keep the job's output in this file")
    add("--phases", type=Path, help="a folder for phases/report.py. Its cores are the whole host's")
    add("--no-ratios", action="store_true", help="do not run large_packing.py first")
    args, more = own.parse_known_args()
    args.scale, args.timeout = args.millions / MILLIONS, TIMEOUT_S / args.clock
    args.work = [f"--millions={args.millions}", "--dtype=bfloat16", "--balance", "--round-sums"]
    args.work += [f"--slots={SLOTS * args.machines}", f"--simulate={SLOT_S / args.clock}"]
    args.work += [f"--copies={args.copies}", f"--steps={args.steps}", *more]
    return args


def main() -> None:
    args = arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the machines end too.
    if not args.no_ratios:
        subprocess.run([sys.executable, launch.HERE / "large_packing.py"], check=True)
    if args.phases:
        args.phases.mkdir(parents=True, exist_ok=True)
    with launch.scratch() as folder, ExitStack() as stack:
        stand_in, began = StandIn(args, folder, stack), time.time()
        ends = stand_in.play()
        for each in stand_in.machines if args.phases else ():
            with suppress(psutil.TimeoutExpired):  # Each writes its file as it ends.
                each.agent.wait(args.timeout)
        text, code = stand_in.log.read_text(), stand_in.machines[0].agent.returncode
        digest = None if code else stand_in.digest()
    if ends:
        report(args, stand_in.machines, began, ends, text)
    if code:
        sys.exit(f"{text[-4000:]}\nthe first machine exited {code}")
    print(f"digest {digest}")


if __name__ == "__main__":
    main()
