"""Writes runs.tar.xz and expected.json. Run it with the Python that has samestep 0.2.0."""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).parent.resolve()
SAMESTEP = sys.executable, "-m", "samestep"


def run(folder, *words, code=0):
    line = [*SAMESTEP, "run", "--workers", "2", "--dir", folder, *words]
    done = subprocess.run(line, capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    return done.stdout


def ending(out):
    return {"model": re.search(r"model .*", out)[0], "digest": out.split()[-1]}


def kill_midway(folder):
    line = [*SAMESTEP, "run", "--dir", folder, "--checkpoint-every", "0", "numpy_job.py"]
    process = subprocess.Popen(line, env=os.environ | {"HANG": "1"})
    ask = [*SAMESTEP, "status", "--dir", folder, "--json"]
    while b'"committed_steps":7' not in subprocess.run(ask, capture_output=True).stdout:
        time.sleep(0.1)
    process.kill()
    time.sleep(2)


with tempfile.TemporaryDirectory(prefix="runs-") as scratch:
    os.chdir(scratch)
    for script in HERE.glob("*_job.py"):
        shutil.copy(script, ".")
    expected = {
        "numpy": ending(run("finished", "numpy_job.py")),
        "break": ending(run("broke", "numpy_job.py", "--break")),
        "torch": ending(run("unbroken", "torch_job.py")),
    }
    run("stopped", "--until", "5", "numpy_job.py", code=75)
    run("gone", "--checkpoint-dir", "shared", "--until", "5", "numpy_job.py", code=75)
    run("torch", "--until", "5", "torch_job.py", code=75)
    subprocess.run([*SAMESTEP, "fork", "stopped", "--at", "3", "--dir", "fork"], check=True)
    kill_midway("killed")
    with tarfile.open(HERE / "runs.tar.xz", "w:xz") as archive:
        for name in "finished", "broke", "stopped", "shared", "torch", "fork", "killed":
            for secret in Path(name).glob("secret"):
                secret.write_text("a secret that only tests use\n")
            archive.add(name)
    (HERE / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
