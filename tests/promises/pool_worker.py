"""The program of a pool's machines, sharded or not, with all that it sends and gets recorded."""

import argparse
import os
import random
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

import samestep

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from promises import pool_model as model
from promises import records, workload
from promises.records import fingerprint
from promises.worker import with_traps

PLANTED_AT = 3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--records", required=True)
parser.add_argument("--spec", type=lambda text: msgspec.json.decode(text, type=workload.Spec))
parser.add_argument("--steps", type=int, default=0, help="default: until it is stopped")
parser.add_argument("--traps", type=Path, required=True)
parser.add_argument("--slot-s", type=float, default=0, help="how long a slot sleeps")
parser.add_argument("--unseeded", action="store_true", help="later workers build other weights")
parser.add_argument("--plant", help="a fault that the check must notice")
args = parser.parse_args()
spec, record = args.spec, with_traps(records.Recorder(args.records, "worker"), args.traps)
weights = model.initial_weights(spec.scale)
if args.unseeded and (os.environ["RANK"] != "0" or "HAS_BEGUN" in os.environ):
    weights["plain"] += np.float32(os.getpid())
built = fingerprint(weights)
if spec.copies:
    rounds = spec.round_sums != (args.plant == "other-sums")
    copies = spec.copies - (args.plant == "fewer-copies")
    kinds = {"whole": ["whole"], "frozen": ["frozen"], "copies": copies, "round_sums": rounds}
    held = samestep.Sharded(weights, lambda piece: model.first(piece.weights), **kinds)
else:
    held = {name: model.first(array) for name, array in weights.items()}


def flat(piece):
    arrays = {"weights": piece.weights, **piece.state}
    return fingerprint({key: array.reshape(-1) for key, array in arrays.items()})


def update_at(step):
    def update(piece):
        planted = args.plant if step == PLANTED_AT else None
        if planted == "lost-piece":
            piece.state.update(model.first(piece.weights))
        before, total = flat(piece), fingerprint(piece.sum.reshape(-1))
        for _ in range(1 + (planted == "second-update")):
            model.update(piece.name, piece.weights, piece.sum, piece.state)
        place = piece.name, piece.start, piece.start + piece.weights.size
        machine = os.environ.get("LAUNCH_PID", "")
        record(records.Updated(step, machine, *place, before, total, flat(piece)))

    return update


def as_computed_here(windows, step):
    """A machine that has been made faulty gets one sign wrong in each slot."""
    faulty = args.traps.with_name(f"faulty-{os.environ.get('LAUNCH_PID')}").exists()
    for name, start, values in windows:
        if faulty and name == "plain":
            record(records.Fault("wrong slot", str(step)))
            values[0] = -values[0]
        yield name, start, values


def body(step):
    record(records.Entered(step.number, step._replayed))
    seen, slots = fingerprint(weights), []
    for part in step.parts:
        slots.append(part.slot)
        ids = part.ids.tolist()
        if args.plant == "same-record" and (step.number, part.slot) == (PLANTED_AT, 0):
            ids[0] = ids[1]
        record(records.Read(step.number, part.slot, ids, ids, part.seed))
        time.sleep(args.slot_s)
        windows = model.gradients(seen, step.number, part.slot, ids, spec.scale)
        windows = as_computed_here(windows, step.number)
        part.contribute("ids", np.array(sum(ids)))
        if spec.copies:
            for name, start, values in windows:
                held.contribute(part, name, values, start=start)
            held.finish(part)
        else:
            for name, values in model.dense(windows, spec.scale).items():
                part.contribute(name, values)
    place = step.slots, step.rank, step.world_size, slots
    is_audit = records.is_audit(step)
    record(records.Began(step.number, step.epoch, *place, step._replayed, seen, is_audit))
    total, sums = int(step.result("ids")), {}
    if spec.copies:
        if step.number % 3:
            record(records.Normed(step.number, float(held.norm(step))))
        held.update(step, update_at(step.number))
    else:
        sums = {name: step.result(name) for name in weights}
        for name, value in sums.items():
            record(records.Got(step.number, name, fingerprint(value)))
    record(records.Returning(step.number, slots, step._replayed, step.rank))
    return seen, total, sums


record(records.Joining(spec, args.steps))
with samestep.join(
    samestep.Manifest.from_counts([workload.RECORDS]),
    seed=spec.seed,
    global_batch=model.BATCH,
    state={"weights": weights, "held": held},
    steps=1_000_000,
    slots=spec.slots,
    balance=spec.balance,
) as job:
    record(records.Joined(built if args.plant == "own-first" else fingerprint(weights)))
    totals = []
    for step, (seen, total, sums) in job.steps(body):
        facts = step._replayed, seen, str(total), [random.random()], step.rank
        record(records.Yielded(step.number, step.slots, *facts))
        for name, value in sums.items():
            model.update(name, weights[name], value, held[name])
        if (args.plant, step.number, job.rank) == ("flipped-bit", PLANTED_AT, 1):
            with suppress(FileExistsError), open(Path(args.records).with_name("flipped"), "x"):
                weights["plain"].reshape(-1).view(np.uint8)[0] ^= 1
        if job.rank < spec.keepers:
            totals.append(total + job.rank)
            record(records.Carried(step.number, job.rank, fingerprint(totals)))
        if name := spec.name_after(step.number):
            job.checkpoint(name)
        record(records.Passed(step.number))
        if step.number == args.steps - 1:
            break
    record(records.Ended(args.steps, fingerprint(weights)))
