"""One line of jobs through resumes and forks, which change `balance`, the limit and the batches.

Every slot of every step must have gone to a rank, with its own records, and every rank must have
ended every pass. No process is killed alone here, so nothing excuses a missing one.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import samestep

from .cluster import Broken
from .observer import SAMESTEP
from .short_jobs import expect

WORKER = Path(__file__).with_name("relaunches_worker.py")
PATIENCE_S = 300
SLOTS, RECORDS = 6, 503


class Line:
    """The job at the end of the line, and what its forebears' workers have noted."""

    def __init__(self, folder, seed):
        self.folder, self.run, self.marks = folder, folder / "run-0", folder / "marks"
        self.marks.mkdir(parents=True)
        self.plan = {"seed": seed, "slots": SLOTS, "records": RECORDS, "sums": seed % 2 == 1}
        self.plan |= {"batches": [[0, 12]], "steps": 0, "stumbles at": None, "least": 0}
        self.story, self._forks = [], []

    def call(self, *arguments):
        done = subprocess.run(
            [*SAMESTEP, *map(str, arguments)], capture_output=True, text=True, timeout=PATIENCE_S
        )
        expect(done.returncode == 0, f"{arguments[0]} exited {done.returncode}: {done.stderr}")
        return done.stdout

    def status(self):
        return json.loads(self.call("status", "--dir", self.run, "--json", "--timeout", 60))

    def launch(self, machines, workers, ending, step):
        """Runs the plan. `ending` says what happens once some rank has begun that step's pass."""
        self.story.append(f"{machines}x{workers}, {ending} at {step}, {self.plan}")
        file = self.folder / f"plan-{len(self.story)}.json"
        file.write_text(json.dumps(self.plan | {"least": workers}))
        options = ["--machines", machines, "--workers", workers, "--coordinators", 1]
        options += ["--until", step] * (ending == "until")
        command = [*SAMESTEP, "run", "--dir", self.run, *options, "--no-self-test", WORKER, file]
        began = time.time()
        with file.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                stdout=log,
                stderr=log,
                env=os.environ | {"MARKS": str(self.marks)},
            )
        try:
            if ending in ("stop", "kill", "shrink"):
                self._strike(process, ending, step, began)
            code = process.wait(PATIENCE_S)
        finally:
            process.kill()
        (self.marks / "shrinking").unlink(missing_ok=True)
        allowed = {"until": (75,), "stop": (0, 75), "kill": (0, -signal.SIGKILL)}.get(ending, (0,))
        expect(code in allowed, f"it exited {code}: {file.with_suffix('.log').read_text()[-600:]}")

    def _strike(self, process, ending, step, began):
        while not any(
            at > began and kind == "began" and number >= step
            for at, kind, number, *_ in self.rows()
        ):
            if process.poll() is not None:
                return
            expect(time.time() < began + PATIENCE_S, f"step {step} never came")
            time.sleep(0.02)
        if ending == "shrink":
            (self.marks / "shrinking").touch()
            resize = [*SAMESTEP, "resize", "--dir", str(self.run), "--machines", "1"]
            subprocess.run(resize, capture_output=True)  # The job may have finished.
        else:
            process.send_signal(signal.SIGTERM if ending == "stop" else signal.SIGKILL)

    def fork(self, step):
        """Returns the step at which it begins, which is earlier if the ledger lacks that state."""
        self.story.append(f"a fork at {step}")
        parent, self.run = self.run, self.folder / f"run-{len(self.story)}"
        try:
            self.call("fork", parent, "--at", step, "--dir", self.run)
        except Broken as refusal:
            if not (advice := re.search(r"exited 2: .* no state of .* --at (\d+)", str(refusal))):
                raise
            self.call("fork", parent, "--at", step := int(advice[1]), "--dir", self.run)
        self._forks.append((time.time(), step))
        return step

    def rows(self):
        """Without what parents did past the steps at which they were forked."""
        texts = (path.read_text() for path in self.marks.glob("*.jsonl"))
        rows = (json.loads(line) for text in texts for line in text.split("\n")[:-1])
        return [
            row for row in rows if not any(row[0] < at and row[2] >= n for at, n in self._forks)
        ]


def check_parts(line):
    plan = line.plan
    data = samestep.Manifest.from_counts([RECORDS])
    order = samestep.Order(data, seed=plan["seed"], global_batch=plan["batches"])
    last = {(row[2], row[3]): row[4] for row in sorted(line.rows()) if row[1] == "part"}
    for step in range(plan["steps"]):
        for slot in range(SLOTS):
            expect((step, slot) in last, f"no rank was given slot {slot} of step {step}")
            right = order.ids(step, slot, SLOTS).tolist()
            expect(last[step, slot] == right, f"slot {slot} of step {step} had other records")


def check_passes(line):
    ended = defaultdict(set)
    for _, kind, step, *place in line.rows():
        if kind == "ended":
            ended[step, place[1]].add(place[0])
    for step in range(line.plan["steps"]):
        ranks = {size: sorted(each) for (at, size), each in ended.items() if at == step}
        whole = any(len(each) == size for size, each in ranks.items())
        expect(whole, f"of step {step}'s passes only these ended, by world size: {ranks}")


def judge(folder, seed, launches):
    """Raises Broken."""
    rng, line, cursor = random.Random(seed), Line(folder, seed), 0
    plan = line.plan
    try:
        for left in reversed(range(launches)):
            plan["balance"] = rng.random() < 0.65
            plan["steps"] = max(plan["steps"], cursor + rng.randrange(25, 40))
            if cursor and rng.random() < 0.5:
                past = [each for each in plan["batches"] if each[0] < cursor]
                plan["batches"] = [*past, [cursor + rng.choice([0, 3]), rng.choice([5, 12, 30])]]
            step = rng.randrange(cursor + 8, cursor + 16)
            ending = rng.choice(
                ["limit", "limit", "shrink", "stop", "kill", "until"][: 3 + 3 * left]
            )
            plan["stumbles at"] = step if ending == "limit" and rng.random() < 0.6 else None
            line.launch(rng.choice([2, 2, 3]), rng.choice([1, 2]), ending, step)
            cursor = line.status()["committed_steps"]
            if left and ending != "kill" and rng.random() < 0.6:
                plan["steps"] = cursor = line.fork(cursor - rng.choice([0, 0, 2]))
        check_parts(line)
        check_passes(line)
        digest, line.run = line.status()["digest"], folder / "twin"
        plan |= {"balance": False, "stumbles at": None}
        line.launch(1, 1, "limit", None)
        expect(line.status()["digest"] == digest, "the digest is not that of an unbroken job")
    except Broken as broken:
        raise Broken("\n    ".join([str(broken), *line.story])) from None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--launches", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()

    def holds(seed):
        folder = Path(tempfile.mkdtemp(prefix=f"relaunches-{seed}-"))
        try:
            judge(folder, seed, options.launches)
        except Broken as broken:
            print(f"seed {seed}, in {folder}: {broken}", flush=True)
            return False
        shutil.rmtree(folder)
        return True

    with ThreadPoolExecutor(options.jobs) as pool:
        held = list(pool.map(holds, range(options.first, options.first + options.seeds)))
    print(f"{sum(held)} of {len(held)} seeds kept every promise")
    return not all(held)


if __name__ == "__main__":
    sys.exit(main())
