"""locking.py HOW WHEN LOOP: locks memory as HOW says, and checks every step against plain sums."""

import ctypes
import sys
import threading

import numpy as np

import samestep

HOW, WHEN, LOOP = sys.argv[1:]
LENGTH, STEPS = 1 << 19, 12  # `train` shares no smaller model.
CURRENT, FUTURE = 1, 2
libc = ctypes.CDLL(None)


def lock(array=None):
    if HOW == "all":
        assert libc.mlockall(CURRENT | FUTURE) == 0
    elif HOW == "briefly":  # Its pages are copied all the same.
        assert libc.mlockall(CURRENT) == libc.munlockall() == 0
    elif array is not None:
        assert libc.mlock(ctypes.c_void_p(array.ctypes.data + array.nbytes // 2), 4096) == 0


def keep_locking():
    while True:
        lock()


def join(state):
    if WHEN == "before":
        lock()
    if WHEN == "thread":
        threading.Thread(target=keep_locking, daemon=True).start()
    data = samestep.Manifest.from_counts([4 * STEPS])
    return samestep.join(data, seed=1, global_batch=4, slots=2, state=state)


def sums():
    def body(step):
        for part in step.parts:
            own = part.buffer("g", LENGTH, np.float64)
            own[:] = step.number + part.slot
            if WHEN == "body":
                lock(own)
            part.contribute("g", own)
        step.result("g")
        if WHEN == "body":  # The last step's result has been given back, and is not yet refilled.
            lock()
        return step.result("g")

    with join(None) as job:
        for step, total in job.steps(body):
            assert set(total) == {2 * step.number + 1}, (step.number, set(total))
            if WHEN == "loop":
                lock(total)
            del total


def training():
    import torch

    import samestep.torch

    model = torch.nn.Linear(LENGTH, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    with join({"model": model, "optimizer": optimizer}) as job:
        for step, _ in samestep.torch.train(job, model, optimizer, lambda _: -model.weight.sum()):
            weights = model.weight.detach()
            assert set(weights.unique().tolist()) == {step.number + 1}, step.number
            if WHEN == "loop" and step.number == 3:
                lock(
                    np.ctypeslib.as_array(
                        (ctypes.c_float * LENGTH).from_address(weights.data_ptr())
                    )
                )
            del weights


{"sums": sums, "train": training}[LOOP]()
