"""Times the phases of a restart after every process was killed, on one host.

python journal/experiments/restart_phases.py [SECONDS that the coordinators start late]
"""

import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PROGRAM = """
import numpy as np, samestep, time
print("imported", flush=True)
state = {"weights": np.zeros(16 << 20, np.float32)}
data = samestep.Manifest.from_counts([10**6])
with samestep.join(data, seed=1, global_batch=8, state=state) as job:
    print("joined", flush=True)
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        print("replayed" if step.replayed else "committed", flush=True)
        time.sleep(0.05)
"""
ADDRESSES = [f"127.0.0.1:{port}" for port in (28711, 28712, 28713)]
PHASES = "leading term", "from step", "imported", "joined", "replayed", "committed"


def start(folder: Path, late_s: float) -> tuple[list[subprocess.Popen], dict[str, float]]:
    began, seen, processes = time.monotonic(), {}, []

    def read(stream):
        for line in stream:
            for phase in PHASES:
                if phase in line:
                    seen.setdefault(phase, time.monotonic() - began)

    def spawn(role, name, *options):
        common = ["--coordinators", ",".join(ADDRESSES), "--dir", folder / name, "--verbose"]
        process = subprocess.Popen(
            [sys.executable, "-m", "samestep", role, *common, *options],
            env=os.environ | {"SAMESTEP_SECRET": "a secret that is long enough"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        threading.Thread(target=read, args=[process.stdout], daemon=True).start()
        processes.append(process)

    for index in range(4):
        spawn("agent", f"a{index}", "--machines", "4", "--workers", "2", folder / "job.py")
    time.sleep(late_s)
    for index, address in enumerate(ADDRESSES):
        spawn("coordinator", f"c{index}", "--listen", address)
    while "committed" not in seen and time.monotonic() - began < 15:
        time.sleep(0.01)
    return processes, seen


with tempfile.TemporaryDirectory() as name:
    (Path(name) / "job.py").write_text(PROGRAM)
    for _ in range(4):
        processes, seen = start(Path(name), float(sys.argv[1]) if sys.argv[1:] else 0.0)
        print(", ".join(f"{phase} {seconds:.2f}" for phase, seconds in seen.items()))
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()
        for address in ADDRESSES:  # As a reboot would.
            for mark in Path("/dev/shm").glob(f"samestep-marks-*/{address}*"):
                mark.unlink()
