"""A worker is like a new interpreter, only workers leave marks, and a holder is waited for."""

import collections
import json
import shutil
import signal
import time

import pytest

pytestmark = pytest.mark.slow

# These tests count every start of a worker, and the self-test would add its own.
COUNTED_RUN = "run", "--dir", "run", "--no-self-test"

JOB = """
import samestep
import os, pathlib, signal, time

def function(part):
    time.sleep(0.1)  # Long enough for a spare to get ready.
    return {"count": 1}

data = samestep.Manifest.from_counts([40])
with samestep.join(data, seed=1, global_batch=1, state={"x": 0}) as job:
    print("joined as", os.getpid())
    list(job.map_reduce(function))
"""

# Each leaves its process's id in the name or the content of something in `marks`.
ACTS = {
    "open": "open(mark, 'a').close()",
    "os.open": "os.close(os.open(mark, os.O_CREAT | os.O_EXCL))",
    "mkdir": "os.makedirs(mark)",
    "symlink": "os.symlink('nowhere', mark)",
    "mkfifo": "os.mkfifo(mark)",
    "numpy": "import numpy; numpy.save(mark, 1)",
    "sqlite": "import sqlite3; sqlite3.connect(mark).execute('create table t (x)')",
    "logging": "import logging; logging.basicConfig(filename=mark)",
    "system": "os.system(f'touch {mark}')",
    "subprocess": "import subprocess; subprocess.run(['touch', mark])",
    "socket": "import socket; socket.socket(socket.AF_UNIX).bind(mark)",
    "thread": "import threading; threading.Thread(target=os.mkdir, args=[mark]).start()",
    "handler": "try: os.environ['RANK']\nfinally: os.mkdir(mark)",
    "atexit": "import atexit; atexit.register(os.mkdir, mark)",
    "installed": "import runpy, sys; sys.path += ['site-packages']; runpy.run_module('trainer')",
    "torch.save": "import torch; torch.save(1, mark)",
}


@pytest.mark.parametrize("act", ACTS)
def test_only_workers_leave_marks(shell, act):
    if "torch" in act:
        pytest.importorskip("torch")
    (shell.folder / "marks").mkdir()
    (shell.folder / "site-packages").mkdir()
    (shell.folder / "site-packages/trainer.py").write_text(
        "import os; os.mkdir(f'marks/{os.getpid()}')"
    )
    start = "import os\nmark = f'marks/{os.getpid()}'\nprint('started as', os.getpid())\n"
    (shell.folder / "job.py").write_text(start + ACTS[act] + JOB)
    out = shell.run(*COUNTED_RUN, "--coordinators", 1, "--spares", 1, "job.py").out
    pid = out.split("joined as")[1].split()[0]
    assert [mark.stem for mark in (shell.folder / "marks").iterdir()] == [pid]
    assert out.count("started as") == 1


LOOKING_JOB = """
import os, sys
os.environ["SET_FIRST"] = "yes"
import ctypes, json, random, subprocess, tempfile
import numpy as np
import torch
import samestep

getenv = ctypes.CDLL(None).getenv
getenv.restype = ctypes.c_char_p
names = "RANK", "LOCAL_RANK", "WORLD_SIZE", "SET_FIRST"
seen = {
    "draws": [random.random(), np.random.rand(), np.random.default_rng().random()],
    "torch": torch.rand(1, dtype=torch.float64).item(),
    "scratch": os.path.basename(tempfile.mktemp()),
    "variables": [
        [dict(os.environ.items())[name] for name in names],
        [getenv(name.encode()).decode() for name in names],
        subprocess.check_output(["printenv", *names], text=True).split(),
    ],
    "process": [__name__, sys.argv, torch.get_num_threads()],
}
data = samestep.Manifest.from_counts([40])
with samestep.join(data, seed=1, global_batch=4, state={"x": 0}) as job:
    with open("seen", "a") as file:
        print(json.dumps([job.rank, seen]), file=file)
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        if step.number in (2, 4, 6) and job.rank == 3:
            os.kill(os.getpid(), 9)
"""


def test_workers_and_their_replacements_share_no_draws_and_see_their_own_variables(shell):
    pytest.importorskip("torch")
    (shell.folder / "job.py").write_text(LOOKING_JOB)
    shell.run(*COUNTED_RUN, "--machines", 2, "--workers", 2, "job.py", "--flag")
    lives = [json.loads(line) for line in (shell.folder / "seen").read_text().splitlines()]
    assert collections.Counter(rank for rank, _ in lives) == {0: 1, 1: 1, 2: 1, 3: 4}
    draws = [x for _, seen in lives for x in (*seen["draws"], seen["torch"], seen["scratch"])]
    assert len(set(draws)) == len(draws)
    for rank, seen in lives:
        assert seen["variables"] == [[str(rank), str(rank % 2), "4", "yes"]] * 3
        assert seen["process"] == ["__main__", ["job.py", "--flag"], 1]


LATE_VARIABLE_JOB = """
import os, sys, time
sys.path.append("lib")
import torch
os.environ["OMP_NUM_THREADS"] = os.environ["MKL_NUM_THREADS"] = "2"  # Too late to have an effect.
import samestep

data = samestep.Manifest.from_counts([4])
with samestep.join(data, seed=1, global_batch=1, state={"x": 0}) as job:
    print("threads", torch.get_num_threads())
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        if step.number == 1 and job.rank == 1 and not job.restarted:
            time.sleep(5)  # Anything that an agent loads ahead has time to load.
            os.kill(os.getpid(), 9)
"""


def test_a_replacement_loads_a_library_under_the_same_variables(shell):
    pytest.importorskip("torch")
    (shell.folder / "job.py").write_text(LATE_VARIABLE_JOB)
    out = shell.run(*COUNTED_RUN, "--workers", 2, "job.py").out
    assert [line[-1] for line in out.splitlines() if "threads" in line] == ["1"] * 3


UNSEEDED_JOB = """
import pathlib, random, time, samestep

state = {"x": random.random()}
data = samestep.Manifest.from_counts([20])
with samestep.join(data, seed=1, global_batch=1, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"x": state["x"]}):
        state["x"] += total["x"]
        while step.number == 10 and not pathlib.Path("go").exists():
            pathlib.Path("held").touch()
            time.sleep(0.1)
"""


@pytest.mark.parametrize(
    "returns",
    ["as it was", "under another folder", "beside its wiped twin"],
)
def test_the_only_checkpoint_is_waited_for(shell, returns):
    """Its machine is 3 s late, of a time-out of 30. A replay from step 0 would stop this job."""
    (shell.folder / "job.py").write_text(UNSEEDED_JOB)
    address, secret = shell.address(), {"SAMESTEP_SECRET": shell.secret}

    def start(role, folder, *options):
        return shell.start(role, "--coordinators", address, "--dir", folder, *options, env=secret)

    def agent(folder):
        return start("agent", folder, "--machines", 1, "--machine-timeout", 30, "job.py")

    first = start("coordinator", "ledger", "--listen", address), agent("holder")
    shell.until((shell.folder / "held").exists)
    for command in first:
        command.signal(signal.SIGKILL)
        command.process.wait()
    (shell.folder / "go").touch()
    disk = "holder" if returns == "as it was" else "moved"
    if disk == "moved":
        shutil.move(shell.folder / "holder", shell.folder / disk)

    coordinator = start("coordinator", "ledger", "--listen", address)
    early = agent("holder" if returns == "beside its wiped twin" else "spare")
    time.sleep(3)
    late = agent(disk)
    try:
        early.ends_with(0)
        late.ends_with(0)
    finally:
        for command in coordinator, early, late:
            command.signal(signal.SIGKILL)
        shell.until(lambda: not shell.processes())
