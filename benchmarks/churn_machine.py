"""Plays one machine's share of a bad hour. Run it on each machine, with the same --start.

    python benchmarks/churn_machine.py --seed 1 --machine INDEX --start UNIX_TIME --dir DIR \\
        -- samestep launch --pool 8-32 --dir DIR ... benchmarks/large_job.py ...

It starts the command whenever this machine comes, gives notice as `samestep drain` does, and
deletes --dir whenever the machine has gone. A machine goes as a preempted one does: it falls
silent, and closes no connection. So its processes are frozen, and killed a little later.
The first machines start at once. It exits 1 if a command has ended without notice.
"""

import shutil
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from pathlib import Path
from threading import Event, Thread, Timer

import psutil
from churn_schedule import AWAY_S, Schedule, add_options, generate
from options import parser

from samestep.agent.drain import drain as drain_folder
from samestep.client import TIMEOUT_S

POLL_S = 0.05


class Hour:
    """The schedule's time. It stands before 0 until `start` is set, and `over` ends the play."""

    def __init__(self, start: float = inf) -> None:
        self.start, self.over = start, Event()

    def now(self) -> float:
        return time.time() - self.start

    def reaches(self, at_s: float, meanwhile: Callable[[], None] = lambda: None) -> bool:
        while self.now() < at_s and not self.over.wait(min(POLL_S, at_s - self.now())):
            meanwhile()
        return not self.over.is_set()


def drain(process: psutil.Popen, folder: Path, within_s: float) -> None:
    """In this process, since a command's start would take much of a notice on a faster clock."""
    Thread(target=drain_folder, args=(folder, within_s, TIMEOUT_S), daemon=True).start()


def freeze(root: psutil.Popen) -> list[psutil.Process]:
    """Returns it and its descendants. A parent stops first, so that none is started meanwhile."""
    found: list[psutil.Process] = []
    with suppress(psutil.NoSuchProcess):
        root.suspend()
        found.append(root)
        while fresh := [each for each in root.children(recursive=True) if each not in found]:
            found += fresh
            for each in fresh:
                with suppress(psutil.NoSuchProcess):
                    each.suspend()
    return found


def kill(root: psutil.Popen) -> None:
    for each in freeze(root):
        with suppress(psutil.NoSuchProcess):
            each.kill()
    root.wait()


@dataclass
class Machine:
    number: int
    folder: Path
    start: Callable[[], psutil.Popen]
    notify: Callable[[psutil.Popen, Path, float], None] = drain
    say: Callable[[str], None] = print
    exits: int = 0  # How often its command has ended without notice, and was started again.

    def play(self, schedule: Schedule, hour: Hour) -> None:
        for stay in schedule.stays(self.number):
            if not hour.reaches(stay.comes_s):
                return
            self._say(hour, "comes")
            self._process = self.start()
            try:
                if hour.reaches(stay.told_s, lambda: self._keep_running(hour)):
                    if stay.gone_s > stay.told_s:
                        self._say(hour, f"has {stay.gone_s - stay.told_s:g} s of notice")
                        self.notify(self._process, self.folder, stay.gone_s - hour.now())
                    hour.reaches(stay.gone_s)
                    code = self._process.poll()
                    freeze(self._process)
                    self._say(hour, "is gone" + f", having exited {code}" * (code is not None))
                    hour.reaches(stay.gone_s + 0.9 * AWAY_S / schedule.clock)
            finally:
                kill(self._process)
            if hour.now() >= stay.gone_s:
                shutil.rmtree(self.folder, ignore_errors=True)

    def _keep_running(self, hour: Hour) -> None:
        if (code := self._process.poll()) is not None and not hour.over.wait(1):
            self._say(hour, f"exited {code} without notice, and starts again")
            self.exits += 1
            self._process = self.start()

    def _say(self, hour: Hour, text: str) -> None:
        self.say(f"churn at {time.time():.2f} ({hour.now():.1f}): machine {self.number} {text}")


def main() -> int:
    own = parser(__doc__)
    own.add_argument("--seed", type=int, required=True)
    add_options(own)
    own.add_argument("--machine", type=int, required=True, help="this one's number, from 0")
    own.add_argument("--start", type=float, required=True, help="the Unix time of the hour's start")
    own.add_argument("--dir", type=Path, required=True, help="the command's. It must not exist yet")
    own.add_argument("--linger", type=float, default=0, help="seconds to go on after the hour")
    own.add_argument("command", nargs="+")
    given = own.parse_args()
    if given.dir.exists():
        own.error(f"{given.dir} exists, and would be deleted")
    schedule, hour = generate(given.seed, given.machines, given.clock), Hour(given.start)
    machine = Machine(given.machine, given.dir, lambda: psutil.Popen(given.command))
    machine.say = lambda text: print(text, flush=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the command is ended too.
    end = Timer(schedule.hour_s + given.linger - hour.now(), hour.over.set)
    end.daemon = True
    end.start()
    machine.play(schedule, hour)
    return int(machine.exits > 0)


if __name__ == "__main__":
    sys.exit(main())
