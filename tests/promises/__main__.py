"""Runs a recorded job through random faults, then checks the record against every promise."""

import argparse
import itertools
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import check, kept, network, workload
from .cluster import Broken, Cluster
from .nemesis import NOT_IN_VARIED, ON_REQUEST, WEIGHTS, Nemesis
from .observer import SAMESTEP
from .twin import run_twin

WORKER = Path(__file__).with_name("worker.py")
# Steps in the time of a varied one.
PACE = {"varied": 1, "layers": 0.2, "brief": 10, "buckets": 0.3}


def write_corpus(folder, spec):
    ids, paths = itertools.count(), []
    for number, count in enumerate(workload.file_counts(spec)):
        paths.append(folder / f"corpus-{number:02}.txt")
        paths[-1].write_text("".join(f"{next(ids)}\n" for _ in range(count)))
    manifest = folder / "corpus.json"
    subprocess.run([*SAMESTEP, "index", *paths, "-o", manifest], check=True, capture_output=True)
    return manifest


def torment(cluster, nemesis, rng, seconds, pace):
    """The job is extended whenever it finishes, so that faults meet its end too."""
    cluster.steps = round(300 * pace)
    cluster.revive(cluster.nodes)
    cluster.observe()
    # Otherwise the first start meets faults too.
    if rng.random() < 0.7 or "replace_coordinator" in nemesis.kinds:
        nemesis.settle()
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        nemesis.storm()
        draw, machines = rng.random(), rng.randrange(1, len(cluster.agents))
        if draw < 0.35:
            time.sleep(rng.random() * 1.5)  # The next storm meets the recovery from this one.
            continue
        if cluster.finished(nemesis.settle()):
            cluster.wait_for_finish()
            cluster.steps += rng.choice([1, round(100 * pace), round(600 * pace)])
            nemesis.note("extend", f"to {cluster.steps} steps")
            nemesis.settle()
        elif draw > 0.95 and "stop" in nemesis.kinds:
            nemesis.calm_stop()
            nemesis.settle()
        elif draw > 0.88 and "resize" in nemesis.kinds:
            nemesis.calm_resize(machines)
    nemesis.settle()
    cluster.wait_for_finish()


def end_by_break(cluster, nemesis, rng, pace):
    """One more leg, which `break` ends amid faults. The job must then stay ended."""
    cluster.steps += rng.choice([1, 2, round(20 * pace)])
    cluster.program += ["--end", rng.choice(["break", "guarded-break"])]
    victim = rng.choice(["worker", "agent"])
    nemesis.set_trap("Breaking", victim, signal.SIGKILL)
    nemesis.note(cluster.program[-1], f"after {cluster.steps} steps, killing one {victim} there")
    for _ in range(2):
        cluster.resume()
        cluster.revive(cluster.nodes)
        nemesis.storm()
        nemesis.settle()
        cluster.wait_for_finish()


def run_calmly(cluster, pace):
    cluster.steps = round(300 * pace)
    cluster.revive(cluster.nodes)
    cluster.observe()
    cluster.wait_for_finish()


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="odd seeds fix the slots")
    parser.add_argument("--seconds", type=float, default=60, help="how long faults keep coming")
    parser.add_argument("--mix", choices=workload.MIXES, default="varied", help="what a step does")
    parser.add_argument("--faults", nargs="+", choices=WEIGHTS, help="default: those of the mix")
    parser.add_argument("--dir", type=Path, help="a new folder, to keep the logs and records in")
    parser.add_argument("--audit", type=float, help="the job's own option")
    for name, meaning in {
        "followers": "`balance`, workers that stall, and faults aimed at followers",
        "wide": "8 or 9 machines and two spares, in zones if the seed is even or leaves 1 by 4",
        "replace": "coordinators are also lost for good, and replaced",
        "prepare": "records come through `prepare=`",
        "origin": "`--recover origin`",
        "same-size": "no `slots`, resize or stop, so no spare of another size may take a place",
        "calm": "no faults and long time-outs, so no worker may be restarted",
    }.items():
        parser.add_argument(f"--{name}", action="store_true", help=meaning)
    return parser.parse_args()


def main():
    args = parse_arguments()
    network.isolate(__package__)
    if args.dir:
        args.dir.mkdir(parents=True)
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()

    rng = random.Random(args.seed)
    counts = [7, 12, 13, 16] if args.mix == "layers" else [3, 7, 8, 12]  # Idle ranks stop packs.
    slots = rng.choice(counts) if args.seed % 2 else 0
    timeout = 2
    if args.followers:  # With longer time-outs, a machine follows for longer.
        slots, timeout = rng.choice([7, 12, 16, 24]), rng.choice([2, 6])
    if args.calm:
        timeout = 15
    options = ["--deadline", timeout, "--machine-timeout", timeout]
    options += ["--checkpoint-every", rng.choice([0.5, 3])] + ["--recover", "origin"] * args.origin
    keep_every, name_every = round(97 * PACE[args.mix]), round(43 * PACE[args.mix])
    options += ["--keep-every", keep_every] + ["--audit", args.audit] * bool(args.audit)
    ballast = 3_000_000 if args.seed % 4 >= 2 and args.mix != "brief" else 0
    shape = {
        "coordinators": rng.choice([3, 3, 5]),
        "workers": [rng.randint(1, 3) for _ in range(rng.choice([4, 5]))],
        "machines": rng.choice([3, 4]),
        "options": options + rng.choice([[], ["--min-machines", 1]]),
        "shared_checkpoints": rng.random() < 0.25,
    }
    if args.wide:
        shape["machines"], slots = rng.choice([8, 9]), slots and rng.choice([11, 16, 19])
        shape["workers"] = rng.choices([1, 1, 1, 2], k=shape["machines"] + 2)
    if args.same_size:
        slots, shape["options"] = 0, options
        shape["workers"] += [shape["workers"][0], 4]  # One spare may fit, and one does not.
    print(f"seed {args.seed} in {folder}: slots {slots or 'by rank'}, {shape}")
    cluster = Cluster(folder, **shape)
    if args.wide and args.seed % 4 != 3:
        zones = rng.choice(["ab", "ab", "aab", "abcd"])
        cluster.zones = dict(zip(cluster.agents, itertools.cycle(zones)))
    manifest = write_corpus(folder, workload.Spec(args.seed, slots, 0))
    cluster.program = [WORKER, "--records", cluster.records, "--manifest", manifest]
    cluster.program += ["--seed", args.seed, "--slots", slots, "--traps", cluster.traps]
    cluster.program += ["--mix", args.mix, "--ballast", ballast, "--name-every", name_every]
    cluster.program += ["--metrics"] + ["--prepare"] * args.prepare + ["--origin"] * args.origin
    cluster.program += ["--balance"] * bool(args.seed % 6 == 1 and slots and not args.calm)
    cluster.program += ["--balance", "--stall-every", rng.choice([4, 15])] * args.followers
    cluster.program += ["--audited"] * bool(args.audit)
    kinds = [kind for kind in WEIGHTS if args.mix != "varied" or kind not in NOT_IN_VARIED]
    kinds = [kind for kind in kinds if args.followers or args.wide or kind not in ON_REQUEST]
    kinds = [kind for kind in kinds if not (args.same_size and kind in ("resize", "stop"))]
    kinds = [kind for kind in kinds if args.replace or kind != "replace_coordinator"]
    nemesis = Nemesis(cluster, random.Random(args.seed), args.faults or kinds)
    nemesis.census.watch()
    finished = False
    try:
        if args.calm:
            run_calmly(cluster, PACE[args.mix])
        else:
            torment(cluster, nemesis, rng, args.seconds, PACE[args.mix])
            end_by_break(cluster, nemesis, rng, PACE[args.mix])
        cluster.verify()
        finished = True
    except Broken as error:
        print(f"BROKEN: progress, at {time.strftime('%X')}: {error}")
    for node in cluster.nodes:
        node.kill()
    nemesis.census.end()
    if finished:
        shutil.rmtree(cluster.old, ignore_errors=True)  # `load_state` must not read from these.
        kept.record(cluster.records, cluster.saved, cluster.steps, keep_every, name_every)
        kept.record_metrics(cluster.records, folder, cluster.steps)
    if finished and slots:
        run_twin(cluster, folder)
    rules = {"finished": finished, "calm": args.calm, "same_size": args.same_size}
    if not (check.report(cluster.records, **rules) and finished):
        sys.exit(f"Logs are in {folder}. Again: python -m {__package__} {' '.join(sys.argv[1:])}")
    if not args.dir:
        shutil.rmtree(folder)


main()
