"""A mixture in blocks, and then a phase with other lanes. Its state follows every record's id."""

import sys

import samestep
from samestep.core.order.shuffle import Blocks
from samestep.data.manifest import Source


def source(name, records, weight=1.0, lanes=8):
    blocks = Blocks(rows=5, window=2, lanes=lanes)
    return Source(name=name, counts=[records], weight=weight, blocks=blocks)


def weigh(part):
    return {"sum": sum((n + 1) * int(id) ** 2 for n, id in enumerate(part.ids))}


mix = samestep.Manifest([source("web", 200, 0.7), source("code", 40, 0.3)])
later = samestep.Manifest([source("web", 200, lanes=16)])
data, steps = ([(0, mix), (7, later)], 12) if "--long" in sys.argv else (mix, 5)
if "--save" in sys.argv:
    sys.exit(mix.save("mix.json"))
state = {"model": 0}
with samestep.join(data, seed=3, global_batch=8, slots=2, steps=steps, state=state) as job:
    for _, sums in job.map_reduce(weigh):
        state["model"] = (31 * state["model"] + int(sums["sum"])) % 2**40
print("model", state["model"])
