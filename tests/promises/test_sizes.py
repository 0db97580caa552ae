"""Without `slots` the world size decides the bits, so no fault may change it."""

import signal
import time

import pytest

pytestmark = pytest.mark.slow

PROGRAM = """
import os, time, numpy as np, samestep
state = {"w": np.ones(8)}
data = samestep.Manifest.from_counts([1000])
with samestep.join(data, seed=1, global_batch=12, steps=20, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"g": np.sin(state["w"] * part.ids.sum())}):
        state["w"] -= 0.1 * total["g"]
        print("slots", step.slots)
        while step.number == 8 and not os.path.exists("go on"):
            time.sleep(0.05)
"""


def test_a_run_that_has_moved_resumes_with_other_workers(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "go on").touch()
    shell.run("run", "--dir", "run", "--workers", 2, "--until", 5, "train.py", code=75)
    (shell.folder / "run").rename(shell.folder / "moved")
    assert "slots 3" in shell.run("run", "--dir", "moved", "--workers", 3, "train.py").out


@pytest.mark.parametrize("claimed", [True, False])
@pytest.mark.parametrize("homes", ["a", "ab"])
def test_a_spare_of_another_size_that_is_back_first_after_a_power_loss_stays_a_spare(
    shell, homes, claimed
):
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "secret").write_text(shell.secret)
    address = shell.address()
    job = "--coordinators", address, "--secret-file", "secret"

    def coordinator():
        return shell.start("coordinator", "--listen", address, *job, "--dir", "ledger")

    def agent(name, workers):
        size = "--machines", len(homes), "--workers", workers, "--machine-timeout", 2
        return shell.start("agent", *job, "--dir", name, *size, "train.py")

    def status_when(condition):
        def met():
            answer = shell.start("status", "--json", *job)
            return answer.process.wait() == 0 and condition(answer.json)

        shell.until(met)

    processes = [coordinator(), *(agent(home, 2) for home in homes)]
    status_when(lambda status: status["committed_steps"] == 9)
    processes.append(agent("spare", 1))
    status_when(lambda status: len(status["agents"]) == len(homes) + 1)
    shell.until((shell.folder / "spare/samestep.job").exists)
    for each in processes:
        each.signal(signal.SIGKILL)
    shell.until(lambda: not shell.processes())
    if not claimed:  # As if the power had gone before the spare named the job in its folder.
        (shell.folder / "spare/samestep.job").unlink()
    (shell.folder / "go on").touch()

    processes = [coordinator(), agent("spare", 1), *(agent(home, 2) for home in homes[:-1])]
    status_when(
        lambda status: len(status["agents"]) == len(homes) or status["committed_steps"] == 20
    )
    time.sleep(5)  # Past the time for which any machine is waited for.
    processes.append(agent(homes[-1], 2))
    try:
        for each in processes[2:]:
            lines = each.ends_with(0).out.splitlines()
            assert {int(line.split()[-1]) for line in lines if "slots" in line} == {2 * len(homes)}
    finally:
        for each in processes:
            each.signal(signal.SIGKILL)
        shell.until(lambda: not shell.processes())
