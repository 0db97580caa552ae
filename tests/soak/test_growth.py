import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.soak.growth import POOL_THREADS, SLACK, measure, stays_flat
from tests.soak.storm import ELDERS

STARTS_THREADS = """
import sys, threading
for line in sys.stdin:
    for name in line.split():
        (thread := threading.Thread(target=threading.Event().wait, daemon=True)).start()
        with open(f"/proc/self/task/{thread.native_id}/comm", "w") as file:
            file.write(name)
    print(flush=True)
"""
POOL, LEAK = ["samestep-data"] * POOL_THREADS, SLACK["threads"] + 1


@pytest.mark.parametrize(
    ("early", "late", "flat"),
    [
        ([], POOL, True),
        ([], POOL + ["other"] * LEAK, False),
        (POOL, ["other"] * LEAK, False),
        (POOL, ["samestep-data"] * LEAK, False),
    ],
)
def test_only_the_fixed_pool_of_threads_may_come_late(early, late, flat):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", STARTS_THREADS], **pipes) as process:
        job = SimpleNamespace(processes=dict.fromkeys(ELDERS, process), descendants=list)
        samples = []
        for names in early, [], [], late:
            print(*names, file=process.stdin, flush=True)
            process.stdout.readline()
            samples.append(measure(job))
    assert stays_flat(samples) == flat
