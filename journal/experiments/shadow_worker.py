"""A shadow beside a live job: which of a program's files it harms, and what it costs.

    python journal/experiments/shadow_worker.py [PROGRAM...]

The live job of two workers keeps the checkpoints of steps 7 and 14. From each, a new process runs
the next five steps in the job's own folder, and is compared with the job's ledger. The programs'
steps are too short for any shadow to keep up, so the job waits for it in the pass that follows.

An `extra` shadow is rank 2. Ranks 0 and 1 of its rerun only supply the other slots, and work in
another folder. An `unguarded` one is rank 0, which is how any shadow acts on a script that was
written for one worker and tests no rank. Both see `step.replayed` as true, which favours them.
"""

import os
import resource
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

PROGRAMS = Path(__file__).resolve().parents[2] / "tests" / "programs"
ADDED = """
import tempfile, time
if os.environ.get("SHADOW", os.environ["RANK"]) != os.environ["RANK"]:
    os.chdir(tempfile.mkdtemp(dir=".."))

def maybe_die(step):
    if "LIVE" in os.environ and step.number in (13, 19):
        Path(f"../waits-{step.number}").touch()
        while not Path(f"../go-{step.number}").exists():
            time.sleep(0.05)
"""
SHADOW = """
import sys
from pathlib import Path
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.rerun import rerun_to
from samestep.storage.run_files import RunFiles

first, workers, run = int(sys.argv[1]), int(sys.argv[2]), Path("../run").resolve()
with rerun_to(first + 5, RunFiles(run), LedgerReader.read(run), None, workers, first=first):
    pass
"""


def cpu_s():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def job(top, name, rank):
    """Returns the exit codes, the job's files, and the CPU time of the job or of one shadow."""
    (folder := top / str(rank) / "files").mkdir(parents=True)
    quiet = {"cwd": folder, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    options = "--dir=../run", "--coordinators=1", "--workers=2", "--keep-every=7", "--deadline=600"
    command = [sys.executable, "-m", "samestep", "run", *options, top / "programs" / f"{name}.py"]
    began, codes, cost_s = cpu_s(), [], None
    marks = {} if rank is None else {"LIVE": "1"}
    live = subprocess.Popen(command, env=os.environ | marks, **quiet)
    for first, waits in [] if rank is None else [(7, 13), (14, 19)]:
        while live.poll() is None and not (folder / f"../waits-{waits}").exists():
            time.sleep(0.05)
        if live.poll() is None:
            began, line = cpu_s(), [sys.executable, "-c", SHADOW, str(first), str(rank + 1)]
            codes.append(subprocess.call(line, env=os.environ | {"SHADOW": str(rank)}, **quiet))
            cost_s = cpu_s() - began
        (folder / f"../go-{waits}").touch()
    codes.append(live.wait())
    files = {str(x.relative_to(folder)): x.read_bytes() for x in folder.rglob("*") if x.is_file()}
    return codes, files, cost_s or cpu_s() - began


def measure(name):
    with TemporaryDirectory() as top:
        programs = shutil.copytree(PROGRAMS, Path(top, "programs"))
        with (programs / "trial.py").open("a") as file:
            file.write(ADDED)
        codes, right, job_s = job(Path(top), name, None)
        shutil.rmtree(Path(top, "None"))
        again = job(Path(top), name, None)[1]  # Some files have the time in them.
        steady = [each for each in right if again.get(each) == right[each]]
        lines = [f"{name}: alone, exits {codes}, {len(right)} files, {job_s:.1f} CPU s"]
        for kind, rank in ("extra", 2), ("unguarded", 0):
            codes, files, cost_s = job(Path(top), name, rank)
            spoiled = sorted(each for each in steady if files.get(each) != right[each])
            added = sorted(files.keys() - right.keys())
            lines.append(
                f"  {kind}: exits {codes}, {cost_s:.1f} CPU s, spoils {spoiled}, adds {added}"
            )
    return "\n".join(lines)


if __name__ == "__main__":
    names = {each.stem for each in PROGRAMS.glob("*.py")} - {"plain", "test_programs", "trial"}
    with ProcessPoolExecutor(3) as pool:
        for report in pool.map(measure, sys.argv[1:] or sorted(names)):
            print(report, flush=True)
