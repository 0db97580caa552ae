"""benchmarks/large.py, which also prints what a steady step costs an agent and a worker.

It takes the same options. PYTHONPATH chooses the source that runs. See ../arena.md.
"""

import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
import large

machines, ends, findall = [], [], large.re.findall


def usage(process):
    faults = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[7]
    return int(faults), *process.cpu_times()[:2]


def watch(root):
    samples, rows = [(0.0, 0)], []
    while root.poll() is None:
        with suppress(psutil.Error, OSError, ValueError):
            samples.append((time.time(), large.memory_of(root)))
            worker = max(root.children(recursive=True), key=lambda x: x.cpu_times().system)
            pages = [x.memory_info().rss - x.memory_info().shared for x in (root, worker)]
            rows.append((time.time(), *usage(root), *usage(worker), *pages))
        time.sleep(0.25)
    machines.append(np.array(rows))
    return np.array(samples)


def note_ends(pattern, text):
    found = findall(pattern, text)
    if pattern.startswith("step"):
        ends[:] = [float(at) for at, *_ in found]
        print("the last norm", found[-1][2])
    return found


large.watch, large.re.findall = watch, note_ends
large.main()
steady = ends[2], ends[-2]  # The last step ends with a checkpoint.
used = [[np.ptp(np.interp(steady, x[:, 0], x[:, at])) for at in range(1, 7)] for x in machines]
peaks = np.max([x[:, 7:].max(axis=0) for x in machines], axis=0) / 2**20
each = np.mean(used, axis=0).reshape(2, 3) / (len(ends) - 4)
for name, (faults, user, kernel), peak in zip(("agent", "worker"), each, peaks, strict=True):
    print(f"{name}: {faults:,.0f} faults, user {user:.2f} s, kernel {kernel:.2f} s, {peak:.0f} MiB")
