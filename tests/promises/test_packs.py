"""Among keys that travel together, an odd one is refused by name, and none gets another's bits."""

import pytest

pytestmark = pytest.mark.slow

JOB = """
import os, pathlib, sys
import numpy as np
import samestep

flaw, odd_slot, waits = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "waits"
crashed = pathlib.Path("crashed")

def calls(odd):
    usual = np.ones((2, 3), np.float32)
    culprit = {
        "shape": [(usual.T, "sum")],
        "dtype": [(usual.view(np.int32), "sum")],
        "op": [(usual, "max")],
        "size": [(np.ones(1 << 20, np.float32), "sum")],
        "absent": [],
        "twice": [(usual, "sum")] * 2,
        "twice, as another op": [(usual, "sum"), (usual, "max")],
        "twice, once large": [(usual, "sum"), (np.ones(1 << 20, np.float32), "sum")],
    }.get(flaw) if odd else None
    if culprit is None:
        # A change that a replay confirms would be taken for a fault of the first try.
        culprit = [(usual + (odd and crashed.exists()) * os.getpid(), "sum")]
    others = [(f"layer{i}", np.ones(100_000 + i, np.float32), "sum") for i in range(24)]
    found = others[:15] + [("culprit", *call) for call in culprit] + others[15:]
    reverse = {"retry, taken apart": crashed.exists(), "retry, packed": not crashed.exists()}
    return found[::-1] if odd and reverse.get(flaw) else found

def body(step):
    odd = [step.number == 3 and part.slot == odd_slot for part in step.parts]
    for part, is_odd in zip(step.parts, odd):
        for key, value, op in calls(is_odd):
            part.contribute(key, value, op=op)
    if waits:
        step.result("culprit")
    if flaw.startswith("retry") and any(odd) and not crashed.exists():
        crashed.touch()
        os.kill(os.getpid(), 9)

data = samestep.Manifest.from_counts([40])
with samestep.join(data, seed=1, global_batch=8, slots=8, state={"x": 0}) as job:
    list(job.steps(body))
"""
CODES = {
    **dict.fromkeys(["shape", "dtype", "op", "size", "absent"], 3),
    **dict.fromkeys(["twice", "twice, as another op", "twice, once large"], 2),
    **dict.fromkeys(["retry", "retry, taken apart", "retry, packed"], 4),
}


@pytest.mark.parametrize("flaw", CODES)
@pytest.mark.parametrize(
    ("machines", "workers", "slot", "waits"), [(1, 2, 5, False), (3, 2, 7, True), (5, 1, 7, False)]
)
def test_the_step_is_not_committed(shell, flaw, machines, workers, slot, waits):
    (shell.folder / "job.py").write_text(JOB)
    shape = "--machines", machines, "--workers", workers, "--coordinators", 1
    job = "job.py", flaw, slot, "waits" if waits or CODES[flaw] == 4 else "returns"
    last_line = shell.run("run", "--dir", "run", *shape, *job, code=CODES[flaw]).err.splitlines()[
        -1
    ]
    assert "culprit" in last_line
    assert "layer" not in last_line
    assert ("a retry gave other bits" in last_line) == (CODES[flaw] == 4)
    assert shell.committed_steps() == 3


THREADED_JOB = """
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import samestep

def body(step):
    for part in step.parts:
        def give(i):
            part.contribute(f"layer{i}", np.full(20_000 + i, part.slot + i, np.float32))
        list(pool.map(give, range(40)))
    return [i for i in range(40) if (step.result(f"layer{i}") != 6 + 4 * i).any()]

pool, data = ThreadPoolExecutor(4), samestep.Manifest.from_counts([4000])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=None) as job:
    for step, wrong in job.steps(body):
        if wrong:
            print("wrong sums at step", step.number, wrong)
"""


def test_threads_that_contribute_at_once_get_right_sums(shell):
    (shell.folder / "job.py").write_text(THREADED_JOB)
    assert "wrong sums" not in shell.run("run", "--dir", "run", "--coordinators", 1, "job.py").out


STRUCK_THREADS_JOB = """
import os, pathlib, signal
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import samestep

SIZES = [1, 700, 20_000, 300_000, 600_000] * 4
WORKER, AGENT = os.getpid(), os.getppid()
FAULTS = {3: (WORKER, 9), 7: (AGENT, 9), 11: (WORKER, signal.SIGSTOP), 15: (WORKER, 9)}

def body(step):
    def give(call):
        part, i = call
        value = part.buffer(f"layer{i}", SIZES[i], np.float32)
        value[...] = part.slot + i + state["steps"]
        part.contribute(f"layer{i}", value)
        mark = pathlib.Path(f"struck-{step.number}")
        if step.number in FAULTS and (part.slot, i) == (2, 9) and not mark.exists():
            mark.touch()
            os.kill(*FAULTS[step.number])

    def is_right(i):
        return (step.result(f"layer{i}") == 15 + 6 * (i + step.number)).all()

    list(pool.map(give, [(part, i) for part in step.parts for i in range(20)]))
    return all(pool.map(is_right, range(20)))

state, pool = {"steps": 0}, ThreadPoolExecutor(4)
data = samestep.Manifest.from_counts([120])
with samestep.join(data, seed=1, global_batch=6, slots=6, state=state) as job:
    for step, right in job.steps(body):
        state["steps"] += 1
        print("right" if right else "wrong", step.number)
"""


@pytest.mark.parametrize(("machines", "workers"), [(1, 3), (3, 1)])
def test_threads_may_be_waiting_when_their_attempt_is_dropped(shell, machines, workers):
    (shell.folder / "job.py").write_text(STRUCK_THREADS_JOB)
    shape = "--machines", machines, "--workers", workers, "--deadline", 2, "--machine-timeout", 2
    run = shell.run("run", "--dir", "run", *shape, "job.py")
    assert {line.partition("] ")[2] for line in run.out.splitlines()[:-1]} == {
        f"right {step}" for step in range(20)
    }
    assert "crashed" not in run.err
    assert len(list(shell.folder.glob("struck-*"))) == 4
