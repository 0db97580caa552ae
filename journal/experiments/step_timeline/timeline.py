"""The median start, end and length of each call in calls.txt, in microseconds from one of them.

    mkdir /dev/shm/stamps
    STAMPS=/dev/shm/stamps PYTHONPATH=journal/experiments/step_timeline \
        python benchmarks/main_job.py --size 4KiB --steps 1000
    python journal/experiments/step_timeline/timeline.py /dev/shm/stamps Steps.commit
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

paths = Path(__file__).with_name("calls.txt").read_text().split()[1::2]
names = [".".join(path.split(".")[-2:]) for path in paths]
stamps = {}
for path in sorted(Path(sys.argv[1]).iterdir()):
    rows = np.fromfile(path, np.int64).reshape(-1, 3)
    if rows.any():
        stamps[path.name] = rows[rows[:, 1] > 0]
agent = next(rows for who, rows in stamps.items() if who.startswith("agent"))
zeros = agent[agent[:, 0] == names.index(sys.argv[2]), 1][20:-5]
print(f"A step takes {np.median(np.diff(zeros)) / 1000:.0f}")

for who, rows in stamps.items():
    print(who)
    seen, turns = defaultdict(list), Counter()
    for call, began, ended in rows[rows[:, 1].argsort()].tolist():
        step = zeros.searchsorted(began, "right") - 1
        if 0 <= step < len(zeros) - 1:
            turns[step, call] += 1
            times = began - zeros[step], ended - zeros[step], ended - began
            seen[f"{names[call]} {turns[step, call]}"].append(times)
    usual = [(*np.median(t, 0) / 1000, name) for name, t in seen.items() if len(t) > len(zeros) / 2]
    for began, ended, took, name in sorted(usual):
        print(f"{began:8.0f}{ended:8.0f}{took:8.0f}  {name}")
