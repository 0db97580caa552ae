"""A resume may plan the coming steps anew, whatever ended the last run."""

import json
import shutil
import subprocess

import pytest

pytest.importorskip("torch")

from . import phases
from .observer import SAMESTEP

pytestmark = pytest.mark.slow

PROGRAM = """
import os, signal, sys
import numpy as np
import samestep

batch, factor = int(sys.argv[1]), int(sys.argv[2])  # From step 6 on.
if "dies" in sys.argv and os.environ["RANK"] == "1":
    if os.path.exists("started"):  # So the self-test has restarted this rank.
        os.kill(int(os.environ["RUN_PID"]), signal.SIGKILL)
        signal.pause()
    open("started", "w").close()
state = {"w": np.zeros(1), "step": 0}


def gradient(part):
    return {"g": part.ids.sum() * (factor if state["step"] >= 6 else 1)}


data, batches = samestep.Manifest.from_counts([999]), [(0, 8), (6, batch)]
with samestep.join(data, seed=1, global_batch=batches, steps=12, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"]
        state["step"] += 1
"""


@pytest.mark.parametrize("change", [(20, 1), (12, 2)], ids=["the batch", "the program"])
def test_the_next_step_may_change_after_a_kill_in_its_self_test(tmp_path, change):
    (tmp_path / "job.py").write_text(PROGRAM)

    def run(folder, *words):
        with_pid = "sh", "-c", 'export RUN_PID=$$; exec "$@"', "sh"
        command = [*with_pid, *SAMESTEP, "run", "--workers", "2", "--dir", folder]
        return subprocess.run([*command, *map(str, words)], cwd=tmp_path, timeout=120).returncode

    def digest(folder):
        command = [*SAMESTEP, "status", "--json", "--dir", tmp_path / folder]
        return json.loads(subprocess.check_output(command))["digest"]

    assert run("run", "--until", 6, "job.py", 12, 1) == 75
    assert run("run", "job.py", 12, 1, "dies") == -9
    assert run("run", "job.py", *change) == run("twin", "job.py", *change) == 0
    assert digest("run") == digest("twin")


@pytest.fixture(scope="module")
def corpus(tmp_path_factory):
    phases.write_corpus(folder := tmp_path_factory.mktemp("phases") / "corpus")
    return folder


def test_new_plans_amid_faults_give_the_twins_bits(tmp_path, corpus):
    phases.judge(tmp_path, corpus, seed=1, steps=60)


@pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS")
def test_so_do_they_in_an_object_store(tmp_path, corpus):
    with phases.object_store(tmp_path / "store", corpus) as store:
        phases.judge(tmp_path, corpus, seed=2, steps=60, store=store)
