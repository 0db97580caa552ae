"""Writes the runs of one release. Run `make.py COMMIT` with the Python that has that release.

Names such as `6cfad21-frozen` give more runs of those releases, and `1d03edf` its only one.
They go to COMMIT.tar.xz, and how each program ends goes to expected.json.
"""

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
RELEASE = sys.argv[1]


def run(folder, *words, code=0):
    line = [*SAMESTEP, "run", "--workers", "2", "--dir", folder, *words]
    done = subprocess.run(line, capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    return done.stdout


def ending(out):
    return {"model": re.search(r"model .*", out)[0], "digest": out.split()[-1]}


def kill_when(ready, folder, *words, **variables):
    process = subprocess.Popen(
        [*SAMESTEP, "run", "--dir", folder, *words], env=os.environ | variables
    )
    while not ready():
        time.sleep(0.1)
    time.sleep(1)
    process.kill()
    time.sleep(2)


def has_seven_steps():
    ask = [*SAMESTEP, "status", "--dir", "killed", "--json"]
    return b'"committed_steps":7' in subprocess.run(ask, capture_output=True).stdout


def kill_in_self_test(folder, workers, starts):
    """The ledger is left with a trial that no commit has closed."""
    Path("starts").write_text("")
    words = "--workers", str(workers), "restarted_job.py"
    kill_when(lambda: os.path.getsize("starts") > starts, folder, *words, STARTS=str(starts))


def runs_of_every_release(expected):
    expected["numpy"] = ending(run("finished", "numpy_job.py"))
    expected["break"] = ending(run("broke", "numpy_job.py", "--break"))
    expected["torch"] = ending(run("unbroken", "torch_job.py"))
    run("stopped", "--until", "5", "numpy_job.py", code=75)
    run("gone", "--checkpoint-dir", "shared", "--until", "5", "numpy_job.py", code=75)
    run("torch", "--until", "5", "torch_job.py", code=75)
    subprocess.run([*SAMESTEP, "fork", "stopped", "--at", "3", "--dir", "fork"], check=True)
    kill_when(has_seven_steps, "killed", "--checkpoint-every", "0", "numpy_job.py", HANG="1")
    return ["finished", "broke", "stopped", "shared", "torch", "fork", "killed"]


def runs_since_1f57569(expected):
    Path("corpus.txt").write_text("".join(f"{number}\n" for number in range(64)))
    subprocess.run([*SAMESTEP, "index", "corpus.txt", "-o", "corpus.json"], check=True)
    expected["train"] = ending(run("trained", "train_job.py"))
    run("train", "--until", "6", "--keep-every", "3", "train_job.py", code=75)
    expected["restarted"] = ending(run("whole", "restarted_job.py"))
    run("unsaved", "--until", "5", "restarted_job.py", code=75)
    trials = {"trial-last-rank": (2, 2), "trial-all": (1, 1), "trial-origin": (1, 2)}
    trials = trials if RELEASE == "1f57569" else {}  # Later releases test no new job.
    for folder, (workers, starts) in trials.items():
        kill_in_self_test(folder, workers, starts)
    expected["lookups"] = ending(run("looked-up", "lookup_job.py"))
    run("lookups", "--until", "6", "lookup_job.py", code=75)
    corpus = "corpus.txt", "corpus.json", "corpus.json.samestep"
    names = [*corpus, "train", "unsaved", *trials, "lookups"]
    if RELEASE == "1f57569":
        run("lookups-halted", "lookup_job.py", "--rank-0", code=4)
        return [*names, "lookups-halted"]
    options = "--checkpoint-dir", "both-shared", "--keep-every", "3", "--until", "7"
    run("both", *options, "numpy_job.py", code=75)
    return [*names, "both", "both-shared"]


def runs_since_32862d7(expected):
    expected["replacing"] = ending(run("replaced", "replacing_job.py"))
    run("replacing", "--machines=2", "--workers=1", "--until", "5", "replacing_job.py", code=75)
    return ["replacing", *versioned_run(expected)]


def versioned_run(expected):
    if RELEASE == "32862d7":  # Earlier releases parted the shared list on all ranks but the first.
        expected["versioned"] = ending(run("straight", "versioned_job.py"))
    run("versioned", "--workers", "1", "--until", "5", "versioned_job.py", code=75)
    return ["versioned"]


def frozen_run(expected):
    expected["frozen"] = ending(run("unbroken", "frozen_job.py"))
    run("frozen", "--checkpoint-every", "0", "--until", "8", "frozen_job.py", code=75)
    return ["frozen"]


def ended_runs(_):
    Path("ends.py").write_text(Path("frozen_job.py").read_text().replace("== 2", "== 11"))
    run("frozen", "frozen_job.py")
    run("ends", "ends.py")
    return ["frozen", "ends", "ends.py"]


def carrying_runs(_):
    os.environ["SLEEP"] = "0:57"  # So a few seconds more make it too long to replay unasked.
    for name in (names := ["collecting", "counting"]):
        run(name, "--workers", "1", "--until", "5", f"{name}_job.py", code=75)
    return names


def delivered_run(_):
    run("delivered", "--keep-every", "4", "--until", "9", "delivered_job.py", code=75)
    return ["delivered"]


def finished_run(_):
    run("finished", "gathering_job.py")
    return ["finished"]


def sharded_runs(_):
    for rate in (names := ["0.5", "0.25"]):
        run(rate, "sharded_job.py", rate)
    return names


def run_of_the_first_release(_):
    script = Path("torch_job.py").read_text().replace("import samestep", "import samestep.torch")
    Path("torch_job.py").write_text(script)  # That release did not import it on demand.
    run("first", "--until", "5", "torch_job.py", code=75)
    return ["first"]


with tempfile.TemporaryDirectory(prefix="runs-") as scratch:
    os.chdir(scratch)
    for script in HERE.glob("*_job.py"):
        shutil.copy(script, ".")
    found = {}
    lone = {"6cfad21-frozen": frozen_run, "1d03edf": run_of_the_first_release}
    lone |= {"d97963f-ended": ended_runs, "d97963f-versioned": versioned_run}
    lone |= {"32862d7-carrying": carrying_runs, "1c1192f-delivered": delivered_run}
    lone |= {"1c1192f-sharded": sharded_runs, "1c1192f-finished": finished_run}
    names = lone.get(RELEASE, runs_of_every_release)(found)
    if RELEASE not in (*lone, "6cfad21"):
        names += runs_since_1f57569(found)
    if RELEASE == "32862d7":
        names += runs_since_32862d7(found)
    known = json.loads((HERE / "expected.json").read_text())
    assert found | known == known | found, "two releases gave different bits"
    with tarfile.open(HERE / f"{RELEASE}.tar.xz", "w:xz") as archive:
        for name in names:
            for secret in Path(name).glob("secret"):
                secret.write_text("a secret that only tests use\n")
            archive.add(name)
    (HERE / "expected.json").write_text(json.dumps(known | found, indent=2) + "\n")
