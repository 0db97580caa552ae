"""What a wrong state has put into `step.metrics` reaches no logger, and leaves the ledger."""

import json

import pytest

from samestep.core.entries import decode
from samestep.postmortem.series import rows_of
from samestep.storage.run_files import RunFiles
from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow
# A state of 4 MiB is compared at every eighth step. A checkpoint or a time-out would add one more.
UNTIMED = "--checkpoint-every", 100_000, "--machine-timeout", 600, "--deadline", 600
BEFORE = """
import json
state["ballast"] = np.ones(%d, np.float32)
def log(step, row):
    with open("rows", "a") as file:
        print(json.dumps([step, row, int(state["w"][0])]), file=file)
"""
LOOP = """
if (n, job.rank) == (%d, 1) and once("flipped"):
    state["ballast"].view(np.uint32)[9] ^= %d
step.metrics[f"weight {job.rank}"] = float(state["ballast"][9])
if state["ballast"][9] != 1:
    step.metrics["odd"] = 1
"""


def write_job(shell, *, flips_at=-1, bits=1 << 21, size=1 << 20):
    write(shell, before=BEFORE % size, loop=LOOP % (flips_at, bits), steps=30)
    script = shell.folder / "train.py"
    text = script.read_text().replace("    for step,", "    job.on_metrics(log)\n    for step,")
    script.write_text(text)


def run(shell, machines, *options, code=0):
    layout = "--dir", "run", "--coordinators", 1, "--machines", machines
    return shell.run("run", *layout, *UNTIMED, *options, "train.py", code=code)


def logged(shell):
    return [json.loads(line) for line in (shell.folder / "rows").read_text().splitlines()]


def right_rows(machines, steps=30):
    return [(step, {f"weight {rank}": 1 for rank in range(machines)}) for step in range(steps)]


def stored(shell):
    return [*rows_of(map(decode, RunFiles(shell.folder / "run").payloads())).items()]


@pytest.mark.parametrize("flips_at", [10, 15, 26])
def test_a_review_replaces_the_rows_before_any_is_delivered(shell, flips_at):
    write_job(shell, flips_at=flips_at)
    assert "had a wrong state" in run(shell, 3).err
    assert stored(shell) == [(step, row) for step, row, _ in logged(shell)] == right_rows(3)


def test_so_it_is_if_the_job_halts_after_the_review(shell):
    write_job(shell, flips_at=10, bits=3 << 20)
    assert "does not look like a flipped bit" in run(shell, 3, code=4).err
    run(shell, 3)
    assert stored(shell) == [(step, row) for step, row, _ in logged(shell)] == right_rows(3)


def test_a_resume_after_two_machines_have_differed_gives_the_rows_again(shell):
    write_job(shell, flips_at=10)
    run(shell, 2, code=4)
    run(shell, 2)
    last = {step: row for step, row, _ in logged(shell)}
    assert stored(shell) == [*last.items()] == right_rows(2)


@pytest.mark.parametrize(("machines", "size"), [(2, 1 << 20), (3, 16)])
def test_rows_are_prompt_where_no_review_could_replace_them(shell, machines, size):
    write_job(shell, size=size)
    run(shell, machines)
    assert max(passes - step for step, _, passes in logged(shell)) <= 3


def test_a_stop_delivers_the_rows_that_were_held(shell):
    write_job(shell)
    run(shell, 3, "--until", 14, code=75)
    assert [(step, row) for step, row, _ in logged(shell)] == right_rows(3, 14)
