"""Sixty small keys, called in the way that the command line names.

Each rank prints how many results its agent sent it in each step, which shows what was packed.
"""

import os
import random
import signal
import sys
from pathlib import Path

from reference import assert_same, reduce, values

import samestep
from samestep.core.messages.workers import Result
from samestep.worker.session import Session

SLOTS, WAY, FLAGS = 6, sys.argv[1], sys.argv[2:]
GROUP = samestep.Group("some", [0, 3, 5]) if "group" in FLAGS else None
MEMBERS = GROUP.slots if GROUP else range(SLOTS)
SHAPES = {f"key {i}": (1 + 800 * i,) for i in range(60)}  # They need two packs.
results, receive = [], Session.receive


def counting(session):
    message, data = receive(session)
    results.extend([message.spec] if isinstance(message, Result) else [])
    return message, data


def value(step, slot, key):
    return values(step.number + len(key), slot, SHAPES[key], "float32")


def body(step):
    results.clear()
    calls, has_member = [], False
    for part in step.parts:
        keys = list(SHAPES) if part.slot in MEMBERS else []
        has_member |= bool(keys)
        if WAY == "shuffled":
            random.shuffle(keys)
        calls += [(part, key) for key in keys]
    if WAY == "interleaved":
        calls.sort(key=lambda call: call[1])
    for part, key in calls:
        part.contribute(key, value(step, part.slot, key), group=GROUP)
    if "crash" in FLAGS and (step.number, step.rank) == (2, 1) and not Path("crashed").exists():
        Path("crashed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    if GROUP and not has_member:
        return None
    for key in SHAPES:
        wanted = reduce([value(step, slot, key) for slot in MEMBERS])
        assert_same(step.result(key, group=GROUP), wanted, key)
    return len(results)


Session.receive = counting
data, balance = samestep.Manifest.from_counts([5 * SLOTS]), "balance" in FLAGS
with samestep.join(
    data, seed=1, global_batch=SLOTS, slots=SLOTS, state=None, balance=balance
) as job:
    for step, count in job.steps(body):
        if count is not None:
            print(f"step {step.number} had {count} results", flush=True)
