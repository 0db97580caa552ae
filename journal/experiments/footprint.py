"""footprint.py: a job's memory and descriptors while rank 0 waits in its loop."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

WAIT = """
        if step.number == 8 and job.rank == 0:
            open("waits", "w").close()
            while not os.path.exists("seen"):
                time.sleep(0.1)
"""
JOIN = "samestep.join(samestep.Manifest.from_counts([80]), seed=1, global_batch=8, state=state)"
NUMPY = f"""
import numpy
import os, sys, time, samestep
state = None
with {JOIN} as job:
    def body(step):
        for part in step.parts:
            vector = part.buffer("v", int(sys.argv[1]) << 18, "float32")
            vector[:] = 1
            part.contribute("v", vector)
        return step.result("v")[0]
    for step, _ in job.steps(body):{WAIT}"""
TORCH = f"""
import numpy
import torch
import os, sys, time, samestep
model = torch.nn.Sequential(*(torch.nn.Linear(2048, 2048) for _ in range(int(sys.argv[1]) // 16)))
optimizer = torch.optim.AdamW(model.parameters())
state = dict(model=model, optimizer=optimizer)
with {JOIN} as job:
    loss = lambda part: model(torch.ones(1, 2048)).sum()
    for step, _ in samestep.torch.train(job, model, optimizer, loss):{WAIT}"""

JOBS = [(NUMPY, 2, 1), (NUMPY, 8, 1), (NUMPY, 2, 64), (NUMPY, 8, 64)]
JOBS += [(TORCH, workers, mib) for workers in (2, 4) for mib in (16, 128)]
for program, workers, mib in JOBS:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "job.py").write_text(program)
        run = "-m", "samestep", "run", "--dir", "run", "--workers", str(workers), "job.py", str(mib)
        job = subprocess.Popen([sys.executable, *run], cwd=folder, stdout=subprocess.DEVNULL)
        while job.poll() is None and not Path(folder, "waits").exists():
            time.sleep(0.1)
        time.sleep(1)
        processes = [psutil.Process(job.pid), *psutil.Process(job.pid).children(recursive=True)]
        total = sum(each.memory_full_info().pss for each in processes) >> 20
        most = max(each.num_fds() for each in processes)
        print(f"{workers} workers, {mib} MiB: {total} MiB in all, at most {most} descriptors")
        Path(folder, "seen").touch()
        job.wait()
