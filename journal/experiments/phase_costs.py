"""What phases cost: planning the order once in each worker, and one rank's ids for a step."""

import time

from samestep.core.order.order import Order
from samestep.core.order.shuffle import Blocks
from samestep.data.manifest import Manifest, Source
from samestep.data.phases import Phases


def mixture(blocks, turn):
    counts = [66_667] * 6000
    return Manifest(
        Source(name=str(n), counts=counts, weight=1 + (n + turn) % 5, blocks=blocks)
        for n in range(8)
    )


for blocks in (None, Blocks(rows=1000, window=2, lanes=4096)):
    for phases in (1, 3, 30, 100):
        plan = [(1000 * n, mixture(blocks, n)) for n in range(phases)]
        began = time.process_time()
        order = Order(Phases(plan), seed=1, global_batch=26_700)
        planned = time.process_time()
        for step in range(100):
            order.ids(1000 * phases + step, 3, 512)
        each_ms = (time.process_time() - planned) * 10
        kind = "blocks" if blocks else "full shuffle"
        print(f"{kind}, {phases} phases: plan {planned - began:.3f} s, a step {each_ms:.2f} ms")
