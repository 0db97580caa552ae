"""Seats under churn, on real processes: `pytest -m '' -s journal/experiments/seat_churn.py`.

Each round takes one or two hosts that have seats, by SIGKILL or SIGTERM, and launches them again,
half of them on empty disks. Set SEED and ROUNDS.
"""

import os
import random
import shutil
import signal
import time

from samestep.storage.run_files import RunFiles
from tests.faults.conftest import fault_free, make  # noqa: F401
from tests.faults.test_replaced_coordinators import Launched, goes_on, has_fixed_bits  # noqa: F401


def test_churn(make, has_fixed_bits, tmp_path):  # noqa: F811
    draw = random.Random(os.environ.get("SEED", "1"))
    job = make(Launched, hosts=6, spares=3, min_machines=1, checkpoint_dir=tmp_path / "shared")
    job.launch()
    for _ in range(int(os.environ.get("ROUNDS", "12"))):
        job.status(lambda now: len(now.agents) == 6)
        seats = job.seats(lambda seats: len(set(seats)) == 3)
        goes_on(job)
        killed, warned = draw.choice([(1, 0), (0, 1), (0, 2), (1, 1), (0, 3)])
        victims, began = draw.sample(seats, killed + warned), time.monotonic()
        date = time.time()
        for at, host in enumerate(victims):
            job.signal(signal.SIGKILL if at < killed else signal.SIGTERM, f"agent-{host}")
        now = job.seats(set(victims).isdisjoint)
        took_s, codes = time.monotonic() - began, [job.code(host) for host in victims]
        print(f"{killed} killed, {warned} warned: {seats} to {now} in {took_s:.1f} s, {codes}")
        print("  faults:", [each.reason for each in job.status().faults if each.time > date])
        for host in victims:
            if draw.random() < 0.5:
                shutil.rmtree(job.folder / f"agent-{host}")
            job.launch(host)
    print(RunFiles(job.folder / f"agent-{now[0]}").note().seats.number, "changes")
    has_fixed_bits(job)
