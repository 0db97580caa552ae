"""Changes how the workers are scheduled, and the buckets' size, every six steps of one job.

Call `switch(step.number + 1)` at the end of each step of `benchmarks/gpt_job.py`. It needs root,
x86-64 and four cores. No mode gained more than 3%: see journal/real-step.md.
"""

import ctypes
import os
import struct

from samestep.torch import buckets

MODES = ["base", "base", "nice", "long", "nice long", "pin", "24", "4", "idle"]
SCHED_SETATTR = 314


def switch(step):
    if step % 6:
        return
    mode = MODES[step // 6 % len(MODES)].split()
    policy = os.SCHED_IDLE if "idle" in mode else os.SCHED_BATCH if "long" in mode else 0
    nice, slice_ns = 15 * ("nice" in mode), 30_000_000 * ("long" in mode)
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_ns, 0, 0)
    if ctypes.CDLL(None).syscall(SCHED_SETATTR, 0, attributes, 0):
        raise OSError("sched_setattr failed")
    os.sched_setaffinity(0, [int(os.environ["LOCAL_RANK"]) % 4] if "pin" in mode else range(4))
    buckets._BUCKET_BYTES = next((int(word) for word in mode if word.isdigit()), 8) << 20
