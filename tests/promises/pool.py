"""Runs a recorded job on a pool under churn, then checks the record against every promise."""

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

import msgspec

import samestep

from . import network, pool_check, pool_model
from .cluster import Broken
from .observer import SAMESTEP
from .pool_churn import LASTING, Churn
from .pool_machines import Pool
from .records import Loaded, Recorder, Twin
from .workload import Spec

WORKER = Path(__file__).with_name("pool_worker.py")
KEEP_EVERY, NAME_EVERY = 31, 23
IN_THE_PROGRAM = "same-record", "other-sums", "lost-piece", "second-update", "fewer-copies"
IN_THE_PROGRAM += "own-first", "flipped-bit"
PLANTS = *IN_THE_PROGRAM, "no-notice", "all-lost", "roll-back", "no-keepers", "no-audit"
LARGE = 83  # The scale at which the weights take 65 MiB.


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.pool", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60, help="how long changes keep coming")
    parser.add_argument("--dir", type=Path, help="a new folder, to keep the logs and records in")
    parser.add_argument("--large", action="store_true", help="65 MiB of weights, in 8 GB of memory")
    parser.add_argument("--keepers", action="store_true", help="three ranks carry their own data")
    parser.add_argument("--unseeded", action="store_true", help="later workers build other weights")
    parser.add_argument("--audit", type=float, help="the job's own option")
    parser.add_argument("--faulty", action="store_true", help="with `--audit 1`: a machine errs")
    parser.add_argument("--own", action="store_true", help="it has its own coordinators")
    parser.add_argument("--lasting", choices=LASTING, help="at the end, a fault that stays")
    parser.add_argument("--plant", choices=PLANTS, help="a fault that the check must notice")
    parser.add_argument(
        "--only",
        choices=["storms", "notices"],
        help="what holds on a host of any speed: storms, or arrivals and notices with no time-out",
    )
    return parser.parse_args()


def draw(args, rng):
    """The seed's low bits choose the kind of job, and `rng` the rest."""
    apart, balance, sharded = args.seed % 2, args.seed % 4 < 2, args.seed % 3 != 0
    copies = rng.choice([2, 2, 3]) * sharded
    spec = Spec(args.seed, rng.choice([13, 16, 24]), 0, ballast=1, name_every=NAME_EVERY)
    rounds = sharded and rng.random() < 0.5
    spec = msgspec.structs.replace(spec, balance=balance, copies=copies, round_sums=rounds)
    spec = msgspec.structs.replace(spec, keepers=3 * args.keepers, audited=bool(args.audit))
    spec = msgspec.structs.replace(spec, scale=LARGE, slots=13) if args.large else spec
    timeout = 600 if args.only == "notices" else 4
    # One coordinator, apart, is never deposed for being slow.
    apart = 1 if args.only == "notices" else 3 * apart
    apart *= not args.own
    options = ["--deadline", max(timeout, 15), "--machine-timeout", timeout]
    options += ["--checkpoint-every", rng.choice([0.3, 2, 10]), "--keep-every", KEEP_EVERY]
    options += ["--recover", "lossy"] * (args.plant == "no-keepers")
    options += ["--audit", args.audit] * (spec.audited and args.plant != "no-audit")
    mib = (7 if balance else 9) * spec.scale * (sharded and rng.random() < 0.7)
    shape = {"least": 3, "most": rng.choice([4, 5, 6]), "zones": rng.random() < 0.5}
    return spec, timeout, shape | {"apart": apart, "options": options, "mib": mib}


def torment(pool, churn, args, rng):
    for node in pool.coordinators:
        pool.start_coordinator(node)
    churn.settle()
    os.environ["HAS_BEGUN"] = "1"  # On machines that come later, even rank 0 is unseeded.
    deadline = time.monotonic() + args.seconds
    turns = {"storms": ["storm"], "notices": ["notice"]}.get(args.only)
    turns = ["notice"] if args.plant else turns
    turns = ["loss"] if args.plant in ("all-lost", "no-keepers") else turns
    if args.plant == "roll-back":
        return roll_back(pool, churn)
    while True:
        turn = rng.choice(turns or ["storm"] * 4 + ["notice", "notice", "loss", "loss", "arrival"])
        churn.storm() if turn == "storm" else churn.spell(turn)
        if time.monotonic() > deadline:
            break
    if args.faulty:
        churn.make_faulty()
    if args.lasting:
        churn.outlast(args.lasting)


def roll_back(pool, churn):
    """Every disk and the shared folder go back in time, which no system survives."""
    nodes = pool.machines + pool.coordinators
    folders = [pool.shared, *(node.folder for node in pool.coordinators)]
    for saving in True, False:
        for node in nodes:
            node.kill()
        for folder in folders:
            copy = folder.with_name(f"old-{folder.name}")
            shutil.rmtree(copy if saving else folder, ignore_errors=True)
            shutil.copytree(*((folder, copy) if saving else (copy, folder)))
        for node in pool.coordinators:
            pool.start_coordinator(node)
        churn.settle()


def finish(pool, churn):
    """Stops the job, and has other machines take it two steps further. Returns its length."""
    live = pool.live
    for machine in live:
        machine.may_exit = {75}
    churn.note("stop", live)
    pool.must(
        "stop", *(pool.target if pool.coordinators else ["--dir", live[0].folder]), on=live[0]
    )
    pool.wait_for_exits(live)
    where = pool.target if pool.coordinators else ["--dir", pool.shared]
    status = subprocess.check_output([*SAMESTEP, "status", "--json", *where])
    steps = json.loads(status)["committed_steps"] + 2
    pool.program += ["--steps", steps]
    if not pool.coordinators:  # A new set forms only after three time-outs.
        pool.options[pool.options.index("--machine-timeout") + 1] = 4
    pool.must("resume", *(pool.target if pool.coordinators else ["--checkpoint-dir", pool.shared]))
    for machine in (last := pool.machines[: pool.least]):
        shutil.rmtree(machine.folder, ignore_errors=True)
        pool.start(machine, 1)
        machine.may_exit = {0}
    pool.wait_for_exits(last)
    pool.must("verify", "--dir", pool.shared)
    return steps


def record_kept(pool, spec, steps):
    record = Recorder(pool.records, "kept")
    wanted = {None: steps} | {step: step for step in range(KEEP_EVERY, steps, KEEP_EVERY)}
    wanted |= {name: step + 1 for step in range(steps) if (name := spec.name_after(step))}
    for which, step in wanted.items():
        try:
            state = samestep.load_state(pool.shared, which)
            held = samestep.load_sharded(pool.shared, which) if spec.copies else state["held"]
        except samestep.DataError as error:
            record(Loaded(f"{which!r}, of which it said {error}", step, None))
            continue
        tensors = {k: {"weights": x, **held.get(k, {})} for k, x in state["weights"].items()}
        record(Loaded(f"checkpoint {which!r}", step, pool_model.everything(tensors)))


def record_twin(pool):
    """One machine without faults must give the same digest."""
    twin = pool.folder / "twin"
    del os.environ["HAS_BEGUN"]
    program = [*pool.program, "--records", pool.folder / "twin-records", "--slot-s", 0]
    pool.must("run", "--dir", twin, "--coordinators", 1, *program)
    for folder, role in (twin, "twin"), (pool.shared, "pool"):
        end = json.loads(subprocess.check_output([*SAMESTEP, "status", "--json", "--dir", folder]))
        Recorder(pool.records, role)(Twin(end["committed_steps"], end["digest"]))


def main():
    args = parse_arguments()
    network.isolate(__spec__.name)
    if args.dir:
        args.dir.mkdir(parents=True)
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="pool-"))).resolve()
    rng = random.Random(args.seed)
    spec, timeout, shape = draw(args, rng)
    print(f"seed {args.seed} in {folder}: {spec}, {shape}")
    pool = Pool(folder, **shape)
    pool.program = [WORKER, "--records", pool.records, "--traps", pool.traps, "--slot-s", 0.08]
    pool.program += ["--spec", msgspec.json.encode(spec).decode()] + ["--unseeded"] * args.unseeded
    pool.program += ["--plant", args.plant] * (args.plant in IN_THE_PROGRAM)
    copies = spec.copies - (args.plant == "fewer-copies")
    churn, finished = Churn(pool, rng, copies, timeout, args.plant), False
    try:
        torment(pool, churn, args, rng)
        record_kept(pool, spec, finish(pool, churn))
        if not args.plant:
            record_twin(pool)
        finished = True
    except (Broken, subprocess.TimeoutExpired) as error:
        print(f"BROKEN: progress, at {time.strftime('%X')}: {error}")
    for node in pool.machines + pool.coordinators:
        node.kill()
    if not (pool_check.report(pool.records, finished=finished) and finished):
        sys.exit(f"Logs are in {folder}. Again: python -m {__spec__.name} {' '.join(sys.argv[1:])}")
    if not args.dir:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
