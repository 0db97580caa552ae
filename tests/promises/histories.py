"""One job through many starts, from several run folders that have one shared folder.

Between starts a ledger may be emptied or put back to an older copy, and some starts have another
seed. A start may be killed, or meet a second one. Only the commands and the folders' bytes are
looked at. Whatever is done, the job has one history, which only grows, and the shared folder has
all of it after each stop.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from .cluster import Broken
from .observer import SAMESTEP
from .short_jobs import expect

PROGRAM = """
import os, sys, time, samestep

data, state = samestep.Manifest.from_counts([503]), {"total": 0.0}
with samestep.join(data, seed=int(sys.argv[1]), global_batch=12, steps=99, state=state) as job:
    for step, sums in job.map_reduce(lambda part: {"root": part.ids.sum() ** 0.5}):
        state["total"] += float(sums["root"])
        with job.unhurried():
            while os.path.exists(f"hold-{step.number}"):
                open("held", "w").close()
                time.sleep(0.02)
"""
PATIENCE_S = 300
EVENTS = (
    *("resume", "new folder", "earlier folder", "other seed", "old ledger", "empty ledger"),
    *("kill", "kill and move", "double start"),
)


def run_line(home, until, workers, seed=1):
    options = "--checkpoint-dir", "shared", "--workers", workers, "--no-self-test"
    return "run", "--dir", home, *options, "--until", until, "job.py", seed


def wait_for(condition, what):
    due = time.monotonic() + PATIENCE_S
    while not condition():
        expect(time.monotonic() < due, f"{what} never came")
        time.sleep(0.05)


def kill(launcher):
    """As a power cut would. No process may see another die, or start one anew."""
    if launcher.poll() is not None:
        return
    launcher.suspend()
    victims = [launcher, *launcher.children(recursive=True)]
    for act in psutil.Process.suspend, psutil.Process.kill:
        for each in victims:
            with suppress(psutil.NoSuchProcess):
                act(each)
    launcher.wait()
    wait_for(lambda: all(map(_is_dead, victims)), "the end of the killed processes")


def _is_dead(process):
    """A zombie's other threads may still hold its locks."""
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    return True


class Job:
    def __init__(self, folder):
        self.folder, self.story = folder, []
        self.digests = {}  # Of the last step of each run that stopped.
        (folder / "job.py").write_text(PROGRAM)

    def call(self, *arguments, code=0):
        line = [*SAMESTEP, *map(str, arguments)]
        done = subprocess.run(
            line, cwd=self.folder, capture_output=True, text=True, timeout=PATIENCE_S
        )
        expect(done.returncode == code, f"{arguments} exited {done.returncode}: {done.stderr}")
        return done.stdout

    def run(self, home, until, *, workers, seed=1, code=75):
        self.call(*run_line(home, until, workers, seed), code=code)

    @contextmanager
    def held(self, home, until, *, workers):
        """Yields a run that waits in a pass, with `until - 1` steps that the shared folder has."""
        gate, held = self.folder / f"hold-{until - 2}", self.folder / "held"
        gate.touch()
        line = [*SAMESTEP, *map(str, run_line(home, until, workers))]
        with (self.folder / "held.log").open("w") as log:
            process = psutil.Popen(line, cwd=self.folder, stdout=log, stderr=log)
        try:
            wait_for(lambda: held.exists() or process.poll() is not None, "the gate")
            expect(held.exists(), f"a run exited {process.poll()} before its gate")
            wait_for(lambda: self.steps("shared") == until - 1, "the shared folder's commits")
            self.digests[until - 2] = self.digest(home, until - 2)
            yield process
            gate.unlink()
            expect(process.wait(PATIENCE_S) in (75, -9), "the run that was held did not stop")
        finally:
            kill(process)
            held.unlink(missing_ok=True)

    def steps(self, where):
        return json.loads(self.call("status", "--dir", where, "--json"))["committed_steps"]

    def shared_bytes(self):
        files = (path for path in (self.folder / "shared").rglob("*") if path.is_file())
        return {path: path.read_bytes() for path in files if path.name != "samestep.lock"}

    def digest(self, where, step):
        return json.loads(self.call("show", "--dir", where, "--step", step, "--json"))["digest"]

    def check_stop(self, home, steps):
        for where in home, "shared":
            found = self.steps(where)
            expect(found == steps, f"{where} has {found} steps after a stop at {steps}")
        self.digests[steps - 1] = self.digest(home, steps - 1)

    def check_history(self, home):
        """The job has no `slots`, so a step that ran again on other workers has other bits."""
        for where in home, "shared":
            self.call("verify", "--dir", where)
            for step, digest in self.digests.items():
                expect(self.digest(where, step) == digest, f"step {step} has changed in {where}")


def judge(folder, seed, events):
    """Raises Broken."""
    rng, job, homes, steps = random.Random(seed), Job(folder), ["run-0"], 0
    try:
        for number, event in enumerate(["resume", *events]):
            home = f"run-{number}" if event == "new folder" else homes[-1]
            home = rng.choice(homes[:-1] or homes) if event == "earlier folder" else home
            homes = [*(each for each in homes if each != home), home]
            job.story.append(f"{event}, in {home}, from step {steps}")
            ledger = f"coordinator-{rng.randrange(3)}"
            if event in ("old ledger", "empty ledger"):
                shutil.rmtree(folder / home / ledger)
            if event == "old ledger":
                shutil.copytree(folder / f"first-{home}" / ledger, folder / home / ledger)
            if event == "other seed":
                before = job.shared_bytes()
                job.run(home, steps + 3, workers=2, seed=2, code=2)
                expect(job.shared_bytes() == before, "a refused run wrote to the shared folder")
                continue
            steps += 3
            workers = 1 + number % 3
            if event == "double start":
                with job.held(home, steps, workers=workers):
                    for second in home, f"second-{number}":
                        job.run(second, steps + 3, workers=workers, code=2)
            elif event.startswith("kill"):
                with job.held(home, steps, workers=workers) as launcher:
                    kill(launcher)
                if event == "kill and move":
                    homes.append(home := f"run-{number}")
                job.run(home, steps, workers=workers)
            else:
                job.run(home, steps, workers=workers)
            job.check_stop(home, steps)
            if not (folder / f"first-{home}").exists():
                shutil.copytree(folder / home, folder / f"first-{home}")
        job.check_history(home)
    except Broken as broken:
        raise Broken("\n    ".join([str(broken), *job.story])) from None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--starts", type=int, default=8)
    options, failures = parser.parse_args(), 0
    for seed in range(options.first, options.first + options.seeds):
        folder = Path(tempfile.mkdtemp(prefix=f"histories-{seed}-"))
        try:
            judge(folder, seed, random.Random(seed).choices(EVENTS, k=options.starts))
        except Broken as broken:
            print(f"seed {seed}, in {folder}: {broken}", flush=True)
            failures += 1
        else:
            shutil.rmtree(folder)
    print(f"{options.seeds - failures} of {options.seeds} seeds kept every promise")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
