"""What the self-test and a resume add to a job. Run it with the Python of the version to measure.

python journal/experiments/proof_costs.py REPEATS benchmarks/adamw_worker.py [ARGUMENTS]
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

SAMESTEP = str(Path(sys.executable).with_name("samestep"))
repeats, *script = sys.argv[1:]
has_self_test = "self-test" in subprocess.getoutput(f"{SAMESTEP} run --help")


def run(folder, steps, *options):
    """Seconds from the command's start to each step, for a job that stops after `steps`."""
    times, began = Path(folder, "times"), time.time()
    times.write_text("")
    command = [SAMESTEP, "run", f"--dir={folder}/run", "--workers=4", f"--until={steps}", *options]
    done = subprocess.run([*command, *script, f"--times={times}"], capture_output=True, text=True)
    assert done.returncode == 75, done.stderr
    lines = map(str.split, times.read_text().splitlines())
    return {int(step): float(at) - began for step, at in lines}


found = {}
for _ in range(int(repeats)):
    for options in [[], ["--no-self-test"]] if has_self_test else [[]]:
        with tempfile.TemporaryDirectory() as folder:
            at = run(folder, 9, *options)
            figures = {"to step 0": at[0], "steps 1 to 5": at[5] - at[0]}
            if not options:
                figures["a resume, to its third new step"] = run(folder, 12)[11]
        for name, seconds in figures.items():
            found.setdefault(" ".join([name, *options]), []).append(seconds)
for name, seconds in found.items():
    print(f"{name:40}{median(seconds):7.3f} s")
