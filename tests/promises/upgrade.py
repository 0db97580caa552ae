"""What a release wrote must resume under this tree, and end with the digest that it would have had.

The programs are the release's own examples, README and manual, and the recorded workload. The
corpora are indexed by the release.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .observer import SAMESTEP

HERE = Path(__file__).resolve().parent
SHAPE = "--machines", 3, "--workers", 1
OTHER_SHAPE = "--machines", 1, "--workers", 2
# What the manual's fragments take for granted.
SETTING = """
import numpy as np, samestep, torch
shape, model = (8,), torch.nn.Linear(1, 1).requires_grad_(False)
state = {"weights": np.ones(shape, np.float32), "best": float("inf"), "misses": 0}
def compute(weights, records): return weights / sum(map(len, records))
def compute_into(out, records): out[...] = compute(state["weights"], records)
def gradient(part): return {"grad": (g := compute(state["weights"], part.records)), "loss": g[0]}
def update(total): state["weights"] -= total["grad"]
def loss_of_each(model, records): return torch.tensor([len(each) / 3 for each in records])
job = samestep.join("mix.json", seed=7, global_batch=12, steps=1000, slots=4, state=state)
with job:
"""


class Version:
    def __init__(self, tree, folder):
        self._where = {"cwd": folder, "env": os.environ | {"PYTHONPATH": str(tree / "src")}}

    def start(self, *arguments):
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen([*SAMESTEP, *map(str, arguments)], **output, **self._where)

    def __call__(self, *arguments, code=0):
        process = self.start(*arguments)
        output, _ = process.communicate(timeout=600)
        assert process.returncode == code, f"{arguments} exited {process.returncode}:\n{output}"
        return output

    def status(self, run):
        process = self.start("status", "--json", "--dir", run)
        output, _ = process.communicate()
        return {} if process.returncode else json.loads(output)

    def digest(self, run, *arguments):
        self("run", "--dir", run, *arguments)
        self("verify", "--dir", run)
        return self.status(run)["digest"]

    def crash(self, run, *arguments):
        """Leaves the folder as a kill does, with commits that no checkpoint covers."""
        process = self.start("run", "--dir", run, *arguments)
        while process.poll() is None and self.status(run).get("committed_steps", 0) < 2:
            time.sleep(0.1)
        process.kill()
        process.communicate()
        print(f"{run} has {self.status(run).get('committed_steps')} steps")


def fragments(page):
    return re.findall(r"```python\n(.*?)```", page.read_text(), re.S)


def prepare(release, old, folder):
    """Each program's command line. All fix `slots`."""
    examples = release / "examples"
    for corpus in ["corpus"], ["tokens", "--tokens"]:
        command = [sys.executable, examples / "prepare_corpus.py", *corpus]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)
    old("index", "corpus", "-o", "corpus.json")
    old("index", "tokens", "-o", "tokens.json", "--dtype", "uint16", "--window", 129)
    old("index", release / "README.md", "-o", "held_out.json")
    old("index", "--mix", "corpus.json=0.7", "--mix", "held_out.json=0.3", "-o", "mix.json")
    (folder / "readme.py").write_text(*fragments(release / "README.md"))
    pages = (release / "docs" / name for name in ("interface.md", "evaluation.md"))
    loops = (each for page in pages for each in fragments(page) if " in job." in each)
    manual = [each for each in loops if "samestep.join" not in each]
    for number, fragment in enumerate(manual):
        (folder / f"manual{number}.py").write_text(SETTING + textwrap.indent(fragment, "    "))
    recorded = HERE / "worker.py", "--records", "records", "--seed", 3, "--slots", 7
    return {
        "readme": ["readme.py"],
        **{f"manual{n}": [f"manual{n}.py"] for n in range(len(manual))},
        "varied": [*recorded, "--steps", 100],
        "balanced": [*recorded, "--steps", 100, "--balance", "--name-every", 9],
        "layers": [*recorded, "--mix", "layers", "--steps", 20],
        "language_model": [examples / "language_model.py", "--steps", 100],
        "gpt": [examples / "gpt.py", "--steps", 10, "--layers", 1],
        "finetune": [examples / "finetune.py", "--steps", 2, "--batch", 4],
    }


def compare(old, new, name, program):
    """The digest that each history of the job ended with."""
    digests = {
        "the release": old.digest(f"{name}-old", *SHAPE, *program),
        "this tree": new.digest(f"{name}-new", *SHAPE, *program),
    }
    steps = new.status(f"{name}-old")["committed_steps"]
    new("verify", "--dir", f"{name}-old")
    new("diff", f"{name}-old", f"{name}-new")
    if name == "finetune":  # Its checkpoints take a gigabyte each.
        return digests
    new("show", "--dir", f"{name}-old", "--step", 1)
    new("replay", "--trust", "--dir", f"{name}-old", "--step", steps - 1)
    fork = "fork", "--trust", f"{name}-old", "--dir", f"{name}-fork", "--at"
    output, _ = (first := new.start(*fork, steps // 2)).communicate(timeout=600)
    if first.returncode:  # The ledger lacks that state, and the refusal must name another.
        new(*fork, re.findall(r"Fork --at (\d+)", output)[0])
    digests["forked"] = new.digest(f"{name}-fork", *OTHER_SHAPE, *program)

    half, shared = ("--until", steps // 2), ("--checkpoint-dir", f"{name}-shared")
    old("run", "--dir", f"{name}-stopped", *SHAPE, *half, *program, code=75)
    digests["stopped"] = new.digest(f"{name}-stopped", *SHAPE, *program)
    old("run", "--dir", f"{name}-left", *SHAPE, *half, *shared, *program, code=75)
    digests["moved"] = new.digest(f"{name}-moved", *OTHER_SHAPE, *shared, *program)
    old.crash(f"{name}-killed", *SHAPE, *program)
    digests["killed"] = new.digest(f"{name}-killed", *SHAPE, *program)
    return digests


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.upgrade", description=__doc__)
    parser.add_argument("release", type=Path, help="a checkout with its native modules built")
    parser.add_argument("--without", nargs="+", default=[], help="finetune needs a model")
    args = parser.parse_args()
    folder, release = Path(tempfile.mkdtemp(prefix="upgrade-")), args.release.resolve()
    print(f"in {folder}")
    old, new = Version(release, folder), Version(HERE.parents[1], folder)
    programs = prepare(release, old, folder)
    with ThreadPoolExecutor(3) as pool:
        names = [name for name in programs if name not in args.without]
        futures = {name: pool.submit(compare, old, new, name, programs[name]) for name in names}
    for name, future in futures.items():
        print(name, future.exception() or future.result())
    if any(len(set(future.result().values())) > 1 for future in futures.values()):
        sys.exit("BROKEN: the digests differ")
    print("Every history ends with the release's digest.")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
