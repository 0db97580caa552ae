"""What it costs the event loop to start a step's differences once all their chunks have come.

Run it from the repository's root, with PYTHONPATH=. so that it finds the tests' machines.
"""

import asyncio
import time

import numpy as np

from samestep.core.entries import Sharding
from samestep.core.reduce import schedule
from samestep.core.shards.specs import Specs
from tests.faults import test_data_path as machines

PIECES, CHUNKS = 759, 14  # As on 32 of the large target's machines.
schedule.MIN_SLICE_BYTES, schedule.CHUNK_BYTES = 1 << 12, 1 << 12
machines.PLACEMENT = machines.Placement(2, (0, 1), (0,) * PIECES, ((0, 1),))
specs = Specs(Sharding(1, (1 << 21,) * PIECES, bytes([3]) * PIECES, 2, True))
data, job = np.ones(CHUNKS << 12, np.uint8), machines.Job(asyncio.new_event_loop())
for _ in range(3):
    job.enter(2, 2)
    for piece in range(PIECES):
        job.start(0, specs.difference(piece, len(data)), {(0, 1): data})
    job.loop.run_until_complete(asyncio.sleep(2))
    began = time.thread_time()
    for piece in range(PIECES):
        job.start(1, specs.difference(piece, len(data)), {})
    print(f"{time.thread_time() - began:.2f} s")
    job.cancel()
