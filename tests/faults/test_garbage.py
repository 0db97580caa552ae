"""What a step or a fault leaves behind is freed at once, since Python seldom collects cycles."""

import json

from .cluster import Cluster

# Each agent runs with the collector off, and at its exit lists what only the collector could free.
HOOK = """
import atexit, gc, json, os, sys

def report():
    gc.set_debug(gc.DEBUG_SAVEALL)
    collect()
    with open(f"garbage-{os.getpid()}.json", "w") as file:
        json.dump([type(each).__name__ for each in gc.garbage], file)

if "agent" in sys.orig_argv:
    collect, gc.collect = gc.collect, lambda *_: 0
    gc.disable()
    atexit.register(report)
"""


class Uncollected(Cluster):
    hook = HOOK


def test_no_shared_memory_waits_for_the_collector(make):
    job = make(Uncollected, machines=2, coordinators=1, workers=2, program={"floats": 300_000})
    later = job.trap("contributed", 8, 0)
    job.kill(job.hold("contributed", 5, 3).pid)
    job.kill(job.caught(later))
    job.result()
    reports = [json.loads(path.read_text()) for path in job.folder.glob("garbage-*.json")]
    assert len(reports) == 2
    for names in reports:
        assert not {"Attempt", "WorkerRun", "Region", "ndarray", "mmap"}.intersection(names)
