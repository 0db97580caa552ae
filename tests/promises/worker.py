"""The program that samestep runs: the workload, with everything sent and received recorded.

It is as awkward as the interface allows. Calls come in a new order on every rank and retry,
inputs are overwritten once sent, and results are overwritten or kept. A model's layers mostly come
in one order, since keys that never agree would never be packed.
"""

import argparse
import collections
import contextlib
import functools
import os
import random
import sys
import time
from operator import attrgetter
from pathlib import Path

import numpy as np

import samestep

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from promises import records, workload
from promises.records import fingerprint

ENDS = "limit", "break", "guarded-break"
STALL_POINTS = [
    *(records.Began, records.Read, records.Sent, records.Got, records.Returning),
    *(records.Yielded, records.Evaluated, records.Passed),
]


def is_replayed(step):
    """To name the public flag would make every rank a keeper. Earlier releases have only that."""
    return attrgetter("_replayed" if hasattr(step, "_replayed") else "replayed")(step)


class Program:
    samestep_scratch = True  # Its whims and kept results need no replay from the first step.

    def __init__(self, spec, record):
        self.spec, self.record = spec, record
        self.state = workload.initial_state(spec)
        self.whim = random.Random()  # Unseeded: nothing that it decides may matter.
        self.kept = collections.deque()

    def body(self, step):
        waves = workload.plan(self.spec, step.number, step.slots)
        # A body that contributes as it claims may be given a late machine's slots on top.
        eager = self.spec.balance and random.Random(step.number).random() < 0.7
        held, keys = [], {}
        for part in self.claim(step):
            held.append(part.slot)
            keys[part.slot] = self.read(step, part)
            sends = [(r, part) for r in waves[0] if eager and part.slot in r.members]
            for reduction, _ in self.arrange(step, sends):
                self.contribute(step, part, reduction, keys[part.slot], [])
        self.record(
            records.Began(
                step.number,
                step.epoch,
                step.slots,
                step.rank,
                step.world_size,
                held,
                is_replayed(step),
                fingerprint(self.state),
                records.is_audit(step),
            )
        )
        mine = {
            r.name: r for wave in waves for r in wave if not r.group or set(r.members) & set(held)
        }
        results, settled = {}, []

        def result(name):
            if name not in results:
                results[name] = self.receive(step, mine[name])
            return results[name]

        for wave in waves:
            sends = [(r, part) for r in wave for part in step.parts if part.slot in r.members]
            for reduction, part in self.arrange(step, [] if eager and wave is waves[0] else sends):
                needs = [n for n in reduction.needs if n in mine and part.slot in mine[n].members]
                needed = [fingerprint(result(name)) for name in needs]
                self.contribute(step, part, reduction, keys[part.slot], needed)
                if self.manner(step) == "impatient" and settled and self.whim.random() < 0.02:
                    result(self.whim.choice(settled))
            settled += [r.name for r in wave if r.name in mine]
        for name in self.whim.sample(list(mine), len(mine)):
            result(name)
        self.record(records.Returning(step.number, held, is_replayed(step), step.rank))
        return {name: value for name, value in results.items() if not mine[name].group}

    def claim(self, step):
        """The worker's parts. With `balance`, one that dawdles loses some to the others."""
        dawdles = self.spec.balance and self.whim.random() < 0.3
        for part in step.parts:
            yield part
            if dawdles:
                time.sleep(0.002)

    def contribute(self, step, part, reduction, key, needed):
        value = workload.contribution(reduction, key, len(part.ids), needed)
        self.record(records.Sent(step.number, reduction.name, part.slot, fingerprint(value)))
        self.send(part, reduction, value)

    def manner(self, step):
        """How the ranks call in this step. They agree on that, but not on who departs from it."""
        if self.spec.mix != "layers":
            return "shuffled"
        manners = ["by part"] * 3 + ["by key", "swapped", "by machine", "impatient", "shuffled"]
        return random.Random(step.number).choice(manners)

    def arrange(self, step, sends):
        manner = self.manner(step)
        if manner == "shuffled":
            return self.whim.sample(sends, len(sends))
        if manner == "by machine" and (int(os.environ["RANK"]) - int(os.environ["LOCAL_RANK"])) % 3:
            sends.reverse()
        if manner != "by key":
            sends.sort(key=lambda send: send[1].slot)
        if manner == "swapped" and sends and self.whim.random() < 0.3:
            sends.append(sends.pop(self.whim.randrange(len(sends))))
        return sends

    def read(self, step, part):
        ids = part.ids.tolist()
        if self.spec.prepare and ids:
            contents, seed = part.prepared["contents"].tolist(), part.seed ^ part.prepared["draw"]
        else:
            contents, seed = [int(record) for record in part.records], part.seed
        self.record(records.Read(step.number, part.slot, ids, contents, seed))
        return workload.slot_key(self.state, step.number, part.slot, ids)

    def send(self, part, reduction, value):
        key, group = reduction.key, group_of(reduction)
        if value.ndim == 2 and self.whim.random() < 0.5:
            value = np.asfortranarray(value)
        elif (key == "large" or self.spec.mix == "layers") and self.whim.random() < 0.5:
            buffer = part.buffer(key, value.shape, value.dtype)
            buffer[...] = value
            value = buffer
        match reduction.op:
            case "barrier":
                part.barrier(key, group=group)
            case "broadcast":
                part.broadcast(key, value, root=reduction.root, group=group)
            case "gather":
                part.gather(key, value, group=group)
            case op:
                part.contribute(key, value, op=op, group=group)
        scribble(value)

    def receive(self, step, reduction):
        value = step.result(reduction.key, group=group_of(reduction))
        if reduction.op == "barrier":
            value = np.zeros(0)
        self.record(records.Got(step.number, reduction.name, fingerprint(value)))
        if self.whim.random() < 0.2:
            own = np.array(value)
            scribble(value)
            return own
        if self.whim.random() < 0.1:
            self.kept.append((step.number, reduction.name, value))
        return value

    def apply(self, step, results):
        value = fingerprint(results)
        draws = [random.random(), np.random.random()]
        before = fingerprint(self.state)
        self.record(
            records.Yielded(
                step.number, step.slots, is_replayed(step), before, value, draws, step.rank
            )
        )
        workload.update(self.state, results, value)
        if self.spec.metrics:
            step.metrics["metric"] = workload.metric(self.state)
        while len(self.kept) > 5:
            number, name, old = self.kept.popleft()
            self.record(records.Got(number, name, fingerprint(old)))

    def evaluate(self, job, step):
        """By all ranks or, every other time, by whichever feel like it."""
        optional = step.number // 6 % 2
        if not self.spec.evaluates_after(step.number) or (optional and self.whim.random() < 0.5):
            return
        function = lambda part: workload.measure(self.state, part.ids.tolist())  # noqa: E731
        if self.spec.mix == "layers":  # Other code and other values, which give the same results.
            labelled = functools.partial(measure, self.state, label=self.whim.random())
            function = self.whim.choice([function, labelled, labelled])
        sums = job.evaluate(
            samestep.Manifest.from_counts([workload.HELD_OUT]),
            function,
            batch=workload.HELD_OUT_BATCH,
            **({"name": "held out"} if self.spec.name_every and step.number // 12 % 2 else {}),
        )
        self.record(records.Evaluated(step.number, fingerprint(dict(sums))))

    def checkpoint(self, job, step):
        """Half of the calls are left out of a replay, as a careful program might leave them."""
        name = self.spec.name_after(step.number)
        if name and not (is_replayed(step) and step.number // self.spec.name_every // 2 % 2):
            job.checkpoint(name)


def prepare(part):
    contents = np.array([int(record) for record in part.records])
    return {"contents": contents, "draw": random.getrandbits(30) ^ part.step}


def measure(state, part, label):
    return workload.measure(state, part.ids.tolist())


def group_of(reduction):
    return samestep.Group(reduction.group, reduction.members) if reduction.group else None


def scribble(array):
    with contextlib.suppress(ValueError):  # "It works or it raises."
        np.asarray(array)[...] = 77


def with_traps(record, folder):
    """Lets a nemesis strike at an exact point, with a file named after the event to strike at."""

    def record_then_strike(event):
        record(event)
        trap = folder / type(event).__name__
        try:
            victim, number = trap.read_text().split()
            trap.unlink()
        except FileNotFoundError:
            return
        record(records.Fault("trap fired", f"{trap.name} {victim} {number}"))
        if victim == "machine":
            os.kill(int(os.environ["LAUNCH_PID"]), int(number))
        os.kill(os.getppid() if victim == "agent" else os.getpid(), int(number))

    return record_then_strike


class Stalling:
    """Stalls for a moment at random points, as a busy machine does, and always while starting."""

    samestep_scratch = True

    def __init__(self, record, every_s):
        self.record, self.every_s, self.whim, self.due = record, every_s, random.Random(), 0

    def __call__(self, event):
        self.record(event)
        # A stall that is due waits for an event of a random kind, so rare kinds get their share.
        late = time.monotonic() > self.due and type(event) is self.whim.choice(STALL_POINTS)
        if late or isinstance(event, records.Joining):
            time.sleep(self.whim.choice([0.12, 0.2, 0.4, 1.2]))
            self.due = time.monotonic() + self.whim.expovariate(1 / self.every_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", required=True, help="the folder to record in")
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--slots", type=int, default=0, help="default: one for each rank")
    parser.add_argument("--large", type=int, default=1_500_000, help="floats in a large vector")
    parser.add_argument("--mix", choices=workload.MIXES, default="varied")
    parser.add_argument("--manifest", help="of files whose lines are their own ids")
    parser.add_argument("--traps", type=Path, help="a folder that a nemesis sets traps in")
    parser.add_argument("--ballast", type=int, default=0, help="further floats in the state")
    parser.add_argument(
        "--name-every", type=int, default=0, help="name checkpoints, and some evaluations"
    )
    parser.add_argument("--end", choices=ENDS, default="limit", help="what ends it after --steps")
    parser.add_argument("--balance", action=argparse.BooleanOptionalAction, default=False)
    parser.add_argument("--metrics", action="store_true", help="record a metric in every pass")
    parser.add_argument("--prepare", action="store_true", help="read the records by `prepare=`")
    parser.add_argument("--origin", action="store_true", help="the job has `--recover origin`")
    parser.add_argument("--audited", action="store_true", help="the job has `--audit`")
    parser.add_argument("--stall-every", type=float, default=0, help="seconds, in each worker")
    args = parser.parse_args()
    spec = workload.Spec(
        args.seed,
        args.slots or None,
        args.large,
        args.mix,
        args.ballast,
        args.name_every,
        args.balance,
        args.metrics,
        args.prepare,
        args.origin,
        audited=args.audited,
    )
    record = records.Recorder(args.records, "worker")
    if args.traps:
        record = with_traps(record, args.traps)
    if args.stall_every:
        record = Stalling(record, args.stall_every)
    program = Program(spec, record)
    if os.environb[b"RANK"] != b"0":  # Unwatched, since this program keeps no rank.
        program.state["weights"] += 1  # Rank 0's initial state must replace this.
    ramp = workload.batch_ramp(spec)
    record(records.Joining(spec, args.steps))
    with samestep.join(
        args.manifest or samestep.Manifest.from_counts(workload.file_counts(spec)),
        seed=spec.seed,
        global_batch=ramp if len(ramp) > 1 else ramp[0][1],
        state=program.state,
        steps=args.steps + (args.end != "limit") * 20,
        slots=spec.slots,
        **({"balance": True} if spec.balance else {}),  # A release may not know the option.
    ) as job:
        preparing = {"prepare": prepare} if spec.prepare else {}
        for step, results in job.steps(program.body, **preparing):
            program.apply(step, results)
            program.evaluate(job, step)
            program.checkpoint(job, step)
            record(records.Passed(step.number))
            breaks = args.end == "break" or (args.end == "guarded-break" and not is_replayed(step))
            if breaks and step.number == args.steps - 1:
                record(records.Breaking(step.number))
                break
        record(records.Ended(args.steps, fingerprint(program.state)))


if __name__ == "__main__":
    main()
