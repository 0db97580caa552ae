"""Strikes a sharded pool's machines in each phase, and compares the end with a fixed pool's.

PASSES=/tmp/fixed.passes samestep run --machines 2 --dir /tmp/fixed program.py bfloat16 3 3 130
python strike.py /tmp/struck --fixed /tmp/fixed --program "program.py bfloat16 3 3 130"

The program takes a dtype, copies, a scale and steps. `CODED=1` keeps the differences coded.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
import zlib
from contextlib import suppress
from itertools import count, product
from pathlib import Path

import numpy as np
import psutil

import samestep

HERE = Path(__file__).resolve().parent
SAMESTEP = str(Path(sys.executable).with_name("samestep"))
STEP = ["slots", "sums", "norm", "decode", "vote", "commit", "update", "apply"]
PHASES = [*STEP, *["pause", "save", "saved", "join", "read", "replay", "give", "take", "last-save"]]
PATIENCE_S = 90


class Over(Exception):
    pass


def send(process, number):
    """To a whole machine. It is stopped first, so that no part sees another die."""
    with suppress(psutil.Error):
        family = [process, *process.children(recursive=True)]
        for each_signal, each in product([signal.SIGSTOP, number], family):
            with suppress(psutil.Error):
                each.send_signal(each_signal)


class Pool:
    def __init__(self, args):
        self.args, self.folder, self.random = args, args.folder, random.Random(args.seed)
        self.traps, self.passes = self.folder / "traps", self.folder / "passes"
        self.traps.mkdir(parents=True)
        self.passes.touch()
        self.seats = [f"127.0.0.1:{args.port + i}" for i in range(3)]
        self.target = ["--coordinators", ",".join(self.seats)]
        self.common = [*self.target, "--checkpoint-dir", self.folder / "shared", "--verbose"]
        self.live, self.all, self.numbers = {}, [], count()
        self.coordinators = {seat: self.coordinator(seat) for seat in self.seats}

    def spawn(self, name, *words, **env):
        with (self.folder / f"{name}.log").open("a") as log:
            line = [self.args.samestep, *map(str, words), *map(str, self.common)]
            line += self.args.program * (words[0] == "launch")
            self.all.append(psutil.Popen(line, stdout=log, stderr=log, env=os.environ | env))
        return self.all[-1]

    def coordinator(self, seat):
        name = f"c{self.seats.index(seat)}"
        return self.spawn(name, "coordinator", "--listen", seat, "--dir", self.folder / name)

    def fill(self):
        while len(self.live) < self.args.machines:
            name, args = f"m{next(self.numbers)}", self.args
            env = {"MACHINE": name, "PASSES": str(self.passes)}
            if args.samestep == SAMESTEP:
                env |= {"TRAPS": str(self.traps), "PYTHONPATH": str(HERE / "hooks")}
            words = ["launch", "--pool", f"2-{args.machines + 2}", "--host", "127.0.0.1"]
            words += ["--dir", self.folder / name, "--workers", self.random.choice(args.workers)]
            words += ["--notice", 3] * (args.samestep == SAMESTEP)
            words += ["--machine-timeout", 4, *args.options.split()]
            self.live[name] = self.spawn(name, *words, **env)

    def status(self):
        line = [SAMESTEP, "status", "--json", "--timeout", "10", *self.target]
        return json.loads(subprocess.run(line, capture_output=True, text=True).stdout or "{}")

    def passed(self):
        lines = self.passes.read_text().rpartition("\n")[0].splitlines()
        return [(int(step), total, machine) for step, total, machine in map(str.split, lines)]

    def step(self, machine=None):
        return max((x[0] for x in self.passed() if machine in (None, x[2])), default=-1)

    def wait(self, what, condition):
        moved, step = time.monotonic(), self.step()
        while not (found := condition()):
            time.sleep(0.05)
            if (now := self.step()) == int(self.args.program[-1]) - 1:
                raise Over
            ended = {name: x.returncode for name, x in self.live.items() if x.poll() is not None}
            assert not ended, f"exits {ended} while it awaited {what}: {self.status()}"
            moved, step = (time.monotonic(), now) if now > step else (moved, step)
            assert time.monotonic() < moved + PATIENCE_S, f"hung at {what}: {self.status()}"
        return found

    def advance(self, steps):
        goal = self.step() + steps
        self.wait("a new step", lambda: self.step() >= goal)

    def arm(self, name, calls):
        (self.folder / "trap").write_text("." * (100 - calls))
        (self.folder / "trap").rename(self.traps / name)

    def caught(self, name, steps=6):
        """The machine, process and step, or None if so many steps pass without that phase."""
        goal = self.step() + steps
        self.wait(name, lambda: not (self.traps / name).exists() or self.step() >= goal)
        with suppress(FileNotFoundError):
            (self.traps / name).unlink()
            return None
        (hit,) = self.traps.glob("hit *")
        hit.unlink()
        _, _, machine, pid, step = hit.name.split()
        with suppress(psutil.Error):
            while psutil.Process(int(pid)).status() not in ("stopped", "zombie"):
                time.sleep(0.002)
        return machine, int(pid), step

    def strike(self, phase, how):
        leavers, began, second = {}, time.monotonic(), self.random.choice(self.args.seconds)
        if "leader" in second:
            (leader,) = (x["address"] for x in self.status()["coordinators"] if x["leader"])
        if phase in ("read", "replay"):
            for each in self.live.values():
                send(each, signal.SIGKILL)
            self.live.clear()
        stay = 0 if phase.startswith("last-") else 2  # All have notice, and are struck meanwhile.
        title, phase = phase, phase.removeprefix("last-")
        many = {"slots": 13, "sums": 60, "norm": 20, "update": 20, "apply": 40, "read": 9}
        self.arm(phase, self.random.randint(1, many.get(phase, 3)))
        has_notice = phase in ("give", "take") or not stay
        for name in self.random.sample(sorted(self.live), (len(self.live) - stay) * has_notice):
            leavers[name] = self.live.pop(name)
            leavers[name].terminate()
        if not (has_notice and stay):
            self.fill()
        frozen, said = [], f"{title} {how} MISSED"
        if hit := self.caught(phase, 12 if phase in ("pause", "save", "saved", "join") else 5):
            said = f"{title} {how} {hit[0]} step {hit[2]}"
            self.arm("take", self.random.randint(1, 3)) if second != "none" else None
            frozen += self.hurt(hit, how, leavers)
            if len(self.live) < 2:
                self.fill()
            if second != "none" and (hit := self.caught("take", 2)):
                said += f" + {second} {hit[0]} step {hit[2]}"
                if "leader" in second:
                    send(self.coordinators[leader], signal.SIGKILL)
                    self.coordinators[leader].wait()
                    self.coordinators[leader] = self.coordinator(leader)
                frozen += self.hurt(hit, second.removeprefix("leader-"), leavers)
        print(time.strftime("%X"), said, end=" ", flush=True)
        self.fill()
        self.advance(2)
        for each in frozen:  # It wakes in a job that has gone on.
            send(each, signal.SIGCONT)
        self.wait("the newcomers", lambda: all(self.step(x) >= 0 for x in self.live))
        self.advance(1)
        for each in [*frozen, *leavers.values()]:
            send(each, signal.SIGKILL)
        print(f"({time.monotonic() - began:.0f} s)", flush=True)

    def hurt(self, hit, how, leavers):
        name, pid, _ = hit
        machine = self.live.get(name) or leavers.get(name)
        if how == "hang":  # Only that worker stays stopped.
            return []
        if machine is None or how in ("leader", "process"):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT if how == "leader" else signal.SIGKILL)
            return []
        send(machine, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        if how == "stall":
            time.sleep(self.random.uniform(1, 4.5))
            send(machine, signal.SIGCONT)
            return []
        self.live.pop(name, None)
        return [machine] * (how == "freeze")

    def upgrade(self):
        """All of the earlier release dies without warning, and this one goes on."""
        self.advance(8)
        for each in self.all:
            send(each, signal.SIGKILL)
            each.wait()
        self.args.samestep = SAMESTEP
        self.coordinators = {seat: self.coordinator(seat) for seat in self.seats}
        self.strike("read", "kill")

    def run(self):
        self.fill()
        plan = [*product(self.args.phases, self.args.hows)]
        self.random.shuffle(plan)
        with suppress(Over):
            self.wait("the start", lambda: all(self.step(x) >= 3 for x in self.live))
            if self.args.samestep != SAMESTEP:
                self.upgrade()
            for phase, how in (plan * 9)[self.args.skip :][: self.args.strikes]:
                if self.step() > int(self.args.program[-1]) - 10:
                    break
                self.strike(phase, how)
            self.wait("the end", lambda: False)
        for each in self.traps.iterdir():
            each.unlink()
        for each in self.live.values():
            send(each, signal.SIGCONT)
        return [each.wait(PATIENCE_S) for each in self.live.values()]


def end_of(folder):
    line = [SAMESTEP, "status", "--json", "--dir", folder]
    status = json.loads(subprocess.run(line, capture_output=True, check=True).stdout)
    tensors = [samestep.load_state(folder)["weights"], *samestep.load_sharded(folder).values()]
    sums = [zlib.crc32(np.asarray(x).tobytes()) for each in tensors for x in each.values()]
    return (
        status["state"],
        status["committed_steps"],
        status["digest"],
        zlib.crc32(str(sums).encode()),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--fixed", type=Path, required=True, help="a run of the same program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--strikes", type=int, help="at most. The job then ends in peace")
    parser.add_argument("--skip", type=int, default=0, help="so many of this seed's strikes")
    parser.add_argument("--port", type=int, default=12000)
    parser.add_argument("--machines", type=int, default=5)
    parser.add_argument("--workers", type=int, nargs="+", default=[1])
    parser.add_argument("--phases", nargs="+", default=PHASES)
    parser.add_argument(
        "--hows", nargs="+", default=["kill", "freeze"], help="or stall, process, hang"
    )
    parser.add_argument("--seconds", nargs="+", default=["none"], help="or kill, leader-freeze ...")
    parser.add_argument("--options", default="--checkpoint-every 3")
    parser.add_argument("--samestep", default=SAMESTEP, help="a release that begins the job")
    parser.add_argument("--program", type=lambda x: f"{HERE}/{x}".split(), required=True)
    args = parser.parse_args()
    os.environ["SAMESTEP_SECRET"] = os.urandom(32).hex()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))
    pool = Pool(args)
    try:
        codes = pool.run()
    finally:
        for each in pool.all:
            send(each, signal.SIGKILL)
    lines = Path(f"{args.fixed}.passes").read_text().splitlines()
    expected = {int(step): total for step, total, _ in map(str.split, lines)}
    wrong = [each for each in pool.passed() if expected[each[0]] != each[1]]
    found, wanted = end_of(args.folder / "shared"), end_of(args.fixed)
    print(f"\nexits {codes}, {len(pool.passed())} passes, wrong {wrong[:5]}, {found}, {wanted}")
    assert not wrong and found == wanted and not any(codes)
    print("HELD")


if __name__ == "__main__":
    main()
