"""Jobs whose phases are planned anew at every resume, amid faults, on disks or in an object store.

The twin has one worker, local files and no fault, and had the last plan from the start.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

import samestep
from tests.stores.server import s3_server

from . import training
from .cluster import Broken
from .observer import SAMESTEP
from .short_jobs import expect

SIZES = [211, 97, 401]  # The last source has the block order.
MANIFESTS = ["0.json", "1.json", "2.json", "01.json", "10.json", "02.json"]
RESUMES = ["stop", "kill the run"]
STORE_FAULTS = ["lose every disk", "cut an upload", "lose the store"]


class Job(training.Job):
    worker = Path(__file__).with_name("phases_worker.py")


def write_corpus(folder):
    def index(name, *arguments):
        command = [*SAMESTEP, "index", *arguments, "-o", f"{name}.json"]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    folder.mkdir()
    for source, size in enumerate(SIZES):
        (folder / f"{source}.txt").write_text("".join(f"{source} {n}\n" for n in range(size)))
        index(source, f"{source}.txt", *["--in-blocks"] * (source == 2))
    for most, least in "01", "10", "02":
        index(most + least, "--mix", f"{most}.json=0.7", "--mix", f"{least}.json=0.3")


def replan(phases, step, rng):
    """Keeps the phases that began before `step`. Each is a first step, a manifest and a batch."""
    firsts = {step + rng.choice([0, 0, 1, rng.randrange(30)]) for _ in range(rng.randrange(4))}
    firsts = sorted(firsts | {0} if step == 0 else firsts)
    coming = [(first, rng.choice(MANIFESTS), rng.choice([5, 24, 61])) for first in firsts]
    return [phase for phase in phases if phase[0] < step] + coming


def run_with_faults(job, rng, store):
    """Leaves the last plan in `job.plan`."""
    plan, options = job.plan, ["--deadline", 3, "--machine-timeout", 3]
    faults = training.FAULTS + RESUMES * 3
    if store:
        options += ["--checkpoint-dir", f"s3://bucket/{plan['seed']}"]
        faults += STORE_FAULTS * 2

    def start():
        plan["phases"] = replan(plan["phases"], committed, rng)
        (job.folder / "plan.json").write_text(json.dumps(plan))
        job.note(f"with {committed} steps committed, the phases are {plan['phases']}")
        job.start("", *rng.choice(training.SHAPES), *options)

    committed = 0  # The most ever, though the loss of every disk takes some back.
    start()
    for step in sorted(rng.sample(range(plan["steps"] - 10), plan["steps"] // 12)):
        if not job.reaches(step):
            break
        job.note(f"{(fault := rng.choice(faults))} after step {step}")
        if fault in (*RESUMES, "lose every disk"):
            job.process.send_signal(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            code = job.exit_code()
            expect(code in (0, 75, -signal.SIGKILL), f"it exited {code} after step {step}")
            time.sleep(0.3)  # For the run's processes to die with it.
            committed = max(committed, job.status()["committed_steps"])
            if fault == "lose every disk":
                (job.folder / "run").rename(job.folder / f"lost-{step}")
            start()
        elif fault == "cut an upload":
            store.cut_uploads += 1
        elif fault == "lose the store":
            store.down_until = max(store.down_until, time.monotonic() + rng.choice([0.5, 3]))
        else:
            training.strike(job, fault, rng)


def judge(folder, corpus, seed, steps, store=None):
    """Raises Broken. `store` is the relay before a server that holds the corpus."""
    rng = random.Random(seed)
    plan = {"seed": seed, "steps": steps, "sizes": SIZES, "phases": []}
    plan |= {"ballast": rng.choice([8, 2_000_000]), "checkpoint every": rng.choice([0.3, 300])}
    plan |= {"balance": seed % 3 != 0, "prepare": seed % 2 == 1}
    local = {"corpus": f"{corpus}/"}
    remote = {"corpus": "s3://bucket/corpus/"} if store else {}
    with contextlib.closing(Job(folder / "struck", plan | local | remote)) as job:
        run_with_faults(job, rng, store)
        job.exit_code()
    with contextlib.closing(Job(folder / "twin", job.plan | local)) as twin:
        twin.start("", 1, 1)
        training.compare(job, twin)
    run = f"s3://bucket/{seed}" if store else job.folder / "run"
    best = [dict(training.bits(samestep.load_state(r, "best"))) for r in (run, twin.folder / "run")]
    expect(best[0] == best[1], "the named checkpoint differs")
    verified = subprocess.run([*SAMESTEP, "verify", "--dir", run], capture_output=True, text=True)
    expect(verified.returncode == 0, f"verify said {verified.stdout}{verified.stderr}")
    uneven = [n for _, n, (spreads, *_) in twin.passes() if max(spreads) > 1]
    expect(not uneven, f"a source's pass repeated or skipped a record by steps {uneven}")


@contextlib.contextmanager
def object_store(folder, corpus):
    """Yields the relay. Meanwhile the environment leads to that server and to no other."""
    folder.mkdir()
    with s3_server(folder) as (client, relay, environment):
        client.put(str(corpus), "bucket/corpus", recursive=True)
        with patch.dict(os.environ, environment, SAMESTEP_CACHE_DIR=str(folder)):
            yield relay


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.phases", description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=6)
    parser.add_argument("--steps", type=int, default=120, help="with a fault for every twelve")
    parser.add_argument("--jobs", type=int, default=2, help="how many run at once")
    parser.add_argument("--store", action="store_true", help="needs `weed` and the `s3` extra")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="phases-"))
    print(f"in {folder}", flush=True)
    write_corpus(corpus := folder / "corpus")

    def holds(seed):
        try:
            judge(folder / str(seed), corpus, seed, args.steps, store)
        except Broken as error:
            print(f"BROKEN: seed {seed}: {error}", flush=True)
            return False
        print(f"seed {seed} held", flush=True)
        return True

    serving = object_store(folder / "store", corpus) if args.store else contextlib.nullcontext()
    with serving as store, ThreadPoolExecutor(args.jobs) as pool:
        held = list(pool.map(holds, range(args.first, args.first + args.seeds)))
    if not all(held):
        sys.exit(f"Logs are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
