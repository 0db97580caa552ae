"""The main job's program, for `samestep run` or `samestep agent`. Rank 0 prints the report.

Its contributions depend on (step, slot) alone, so it may be killed and restarted at any point.
"""

import importlib
from typing import Any

import psutil
from options import Options, parse, parser
from report import Recorder
from workload import Vector, Workload, WrongAnswer, uneven

import samestep

TARGET_BATCH = 26_667  # 3.2 billion records in 120,000 steps.


class Program:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.workload = Workload(options, exact=True)
        self.keys = [f"layer{key}" for key in range(options.keys)]
        self.arrays = self.workload.allocate() if options.interface == "arrays" else []
        self.weights = self.workload.allocate() if options.state else []
        self.state: dict[str, Any] = {"step": 0, **dict(zip(self.keys, self.weights, strict=False))}

    def write(self, vector: Vector, key: int, slot: int, stamps: Vector) -> Vector:
        self.workload.compute(key)
        if self.options.refill or not self.workload.is_filled(vector, slot):
            self.workload.fill(vector, slot)
        self.workload.stamp(vector, key, stamps)
        return vector

    def read(self, part: samestep.Part) -> Vector:
        """The stamps for this part. Its record ids are computed, as in any job, but not used."""
        if not len(part.ids):
            raise WrongAnswer(f"slot {part.slot} has no records: raise --records or --batch")
        return self.workload.stamps(self.state["step"], part.slot)

    def with_buffers(self, step: samestep.Step) -> dict[str, Vector]:
        for part in step.parts:
            stamps = self.read(part)
            for key, name in enumerate(self.keys):
                buffer = part.buffer(name, (self.workload.lengths[key],), "float32")
                part.contribute(name, self.write(buffer, key, part.slot, stamps))
        return {name: step.result(name) for name in self.keys}

    def with_arrays(self, part: samestep.Part) -> dict[str, Vector]:
        stamps = self.read(part)
        return {
            name: self.write(self.arrays[key], key, part.slot, stamps)
            for key, name in enumerate(self.keys)
        }

    def update(self, step: samestep.Step, results: dict[str, Vector]) -> None:
        totals = [results[name] for name in self.keys]
        self.workload.check(totals, step.number, step.slots)
        for weights, total in zip(self.weights, totals, strict=False):
            weights += total
        self.state["step"] += 1


def agent() -> psutil.Process:
    return next(parent for parent in psutil.Process().parents() if "agent" in parent.cmdline())


def main(options: Options) -> None:
    if options.torch:
        importlib.import_module("torch")
    manifest = samestep.Manifest.from_counts(uneven(options.records, options.files, spread=2))
    program, recorder = Program(options), Recorder(options, agent())
    with samestep.join(
        manifest,
        seed=7,
        global_batch=options.batch or TARGET_BATCH,
        steps=options.last_step + 1,
        state=program.state,
        slots=options.slots or None,
        balance=options.balance,
    ) as job:
        plain = options.interface == "arrays"
        steps = job.map_reduce(program.with_arrays) if plain else job.steps(program.with_buffers)
        for step, results in steps:
            if step.rank == 0 and not step._run.assignment.pass_done:
                recorder.tick(step.number)
            program.update(step, results)
    if job.rank == 0:
        own_bytes = options.size * (plain + options.state)
        recorder.report(f"samestep ({options.interface})", job.world_size, own_bytes)


if __name__ == "__main__":
    main(parse(parser(__doc__))[0])
