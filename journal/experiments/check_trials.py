"""What `samestep check` says of mistaken programs, and of the correct ones in tests/programs.

python journal/experiments/check_trials.py mistaken|correct
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

PROGRAMS = Path(__file__).resolve().parents[2] / "tests" / "programs"
PROGRAM = """
import ctypes, io, os, queue, sqlite3, time
import numpy as np
import samestep

class Box:
    def __init__(self, x): self.x = x
    def state_dict(self): return {{"x": self.x}}
    def load_state_dict(self, saved): self.x = saved["x"]

state = {{"w": np.zeros(2)}}
{before}
data = samestep.Manifest.from_counts([400])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    {joined}
    steps = job.map_reduce(lambda part: {{"g": np.ones(2) * ({part})}})
    {loop}
        n = step.number
        state["w"] += total["g"] * ({scale})
        {after}
"""
USUAL = {"before": "", "joined": "", "part": 1, "scale": 1, "after": ""}
USUAL["loop"] = "for step, total in steps:"
NEXT = "for i in range(12):\n        step, total = next(steps)"
RATE = """
db = sqlite3.connect("rate.db", timeout=60)
rate = db.execute("pragma user_version").fetchone()[0] + 1
"""
OFFSET = {"before": "file = os.open(__file__, os.O_RDONLY)"}
MISTAKEN = {
    "file's offset": OFFSET | {"scale": "os.lseek(file, 1, 1)"},
    "StringIO": {"before": "text = io.StringIO('0123456789' * 10)", "scale": "int(text.read(1))"},
    "queue": {"before": "q = queue.SimpleQueue()", "scale": "q.qsize()", "after": "q.put(n)"},
    "read after join": {"joined": "base = state['w'][0] + 1", "scale": "base"},
    "range's index": {"loop": NEXT, "scale": "i"},
    "first object": {
        "before": "first = state['box'] = Box(1.0)",
        "scale": "first.x",
        "after": "state['box'] = Box(n + 2.0)",
    },
    "file from C, rewritten by the loop": {
        "before": RATE,
        "scale": "rate",
        "after": "if job.rank == 0: db.execute(f'pragma user_version = {n}')",
    },
    "enumerate": {"loop": "for i, (step, total) in enumerate(steps):", "scale": "i"},
    "C's generator": {"before": "rand = ctypes.CDLL(None).rand", "scale": "rand() % 7"},
    "unseeded generator": {"part": "np.random.default_rng().random()"},
    "step.replayed": {"scale": "1 + step.replayed"},
    "world size": {"scale": "job.world_size"},
    "range's length alone": {"loop": NEXT},
    "file from C, edited later by a person": {"before": RATE, "scale": "rate"},
    "offset that acts at step 50": OFFSET | {"scale": "1 + (os.lseek(file, 1, 1) == 50)"},
}


def check(name):
    with TemporaryDirectory() as top:
        (folder := Path(top, "files")).mkdir()
        script = PROGRAMS / f"{name}.py"
        if name in MISTAKEN:
            (script := folder / "train.py").write_text(PROGRAM.format(**USUAL | MISTAKEN[name]))
        began, line = time.monotonic(), [sys.executable, "-m", "samestep", "check", script]
        done = subprocess.run(line, cwd=folder, capture_output=True, text=True, check=False)
    why = done.stderr.splitlines()[-1][:220] if done.returncode else ""
    return f"{name}: exit {done.returncode} in {time.monotonic() - began:.0f} s. {why}"


if __name__ == "__main__":
    correct = {each.stem for each in PROGRAMS.glob("*.py")} - {"plain", "test_programs", "trial"}
    with ThreadPoolExecutor(3) as pool:
        for report in pool.map(check, MISTAKEN if sys.argv[1] == "mistaken" else sorted(correct)):
            print(report, flush=True)
