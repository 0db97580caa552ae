"""Any thread may contribute and wait, in any order. What no thread contributes is named."""

import pytest

from .small_jobs import run

pytestmark = pytest.mark.slow

PROGRAM = """
import sys, threading, time
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import samestep

how, length, balance = sys.argv[1], int(sys.argv[2]), len(sys.argv) > 3
state = {"total": 0.0}

def give(parts, key):
    for part in parts:
        part.contribute(f"key {key}", np.full(length, part.slot + key + 1.0))

def opposite(step, parts):
    '''Each rank's second key comes only after its first thread has begun to wait.'''
    def reduce(key):
        time.sleep(0 if key == step.rank % 2 else 1.5 if step.number == 1 else 0.05)
        give(parts, key)
        return step.result(f"key {key}")[-1]
    with ThreadPoolExecutor(2) as pool:
        return sum(pool.map(reduce, range(2)))

def helper(step, parts):
    '''The thread that contributes the rest never waits.'''
    give(parts[:1], 0)
    threading.Timer(0.05, lambda: (give(parts[1:], 0), give(parts, 1))).start()
    return step.result("key 0")[-1] + step.result("key 1")[-1]

def busy(step, parts):
    def work():
        end = time.monotonic() + 6 * (step.number == 1)
        while time.monotonic() < end:
            np.ones(100_000).sum()
        give(parts, 0)
    threading.Thread(target=work).start()
    return step.result("key 0")[-1]

def forgetful(step, parts):
    def reduce(key):
        give([part for part in parts if part.slot != 5], key)
        return step.result(f"key {key}")[-1]
    return reduce(0) if length == 1 else ThreadPoolExecutor(1).submit(reduce, 0).result()

data = samestep.Manifest.from_counts([32])
with samestep.join(data, seed=1, global_batch=8, slots=8, state=state, balance=balance) as job:
    for _, total in job.steps(lambda step: globals()[how](step, list(step.parts))):
        state["total"] += float(total)
print("TOTAL", state["total"])
"""


@pytest.mark.parametrize(
    "arguments",
    [
        ("opposite", 4),
        ("opposite", 300_000),
        ("opposite", 4, "balance"),
        ("helper", 4),
        ("helper", 300_000),
    ],
    ids=str,
)
def test_threads_contribute_while_another_waits(shell, arguments):
    (shell.folder / "train.py").write_text(PROGRAM)
    assert run(shell, arguments=arguments).out.count(f"TOTAL {4.0 * (36 + 44)}") == 2


@pytest.mark.parametrize("length", [1, 2], ids=["one thread", "two threads"])
def test_the_slot_that_left_a_key_out_is_named(shell, length):
    (shell.folder / "train.py").write_text(PROGRAM)
    job = run(shell, "--deadline", 1, workers=1, arguments=("forgetful", length), code=3)
    assert "not from every slot of rank 0 (it lacks slot 5)" in job.err


def test_a_thread_that_keeps_at_work_may_take_over_three_deadlines(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    assert f"TOTAL {4.0 * 36}" in run(shell, "--deadline", 1, workers=1, arguments=("busy", 1)).out


SERVER = """
import os, threading, time
import numpy as np
import samestep

def serve():
    while True:
        threading.Thread(target=time.sleep, args=[0.03], daemon=True).start()
        time.sleep(0.1)

def body(step):
    if step.rank == 1 and step.number == 2 and not os.path.exists("hung"):
        open("hung", "w").close()
        threading.Event().wait()
    for part in step.parts:
        part.contribute("count", np.ones(1))
    return step.result("count")[0]

threading.Thread(target=serve, daemon=True).start()
state = {"total": 0.0}
data = samestep.Manifest.from_counts([32])
with samestep.join(data, seed=1, global_batch=8, slots=8, state=state) as job:
    for _, total in job.steps(body):
        state["total"] += float(total)
print("TOTAL", state["total"])
"""


def test_threads_that_come_and_go_on_a_waiting_rank_do_not_hide_a_hung_one(shell):
    (shell.folder / "train.py").write_text(SERVER)
    assert run(shell, "--deadline", 1).out.count("TOTAL 32.0") == 2
    assert (shell.folder / "hung").exists()
