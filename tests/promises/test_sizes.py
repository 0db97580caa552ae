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


def test_a_spare_of_another_size_that_is_back_first_after_a_power_loss_stays_a_spare(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "secret").write_text(shell.secret)
    address = shell.address()
    job = "--coordinators", address, "--secret-file", "secret"

    def coordinator():
        return shell.start("coordinator", "--listen", address, *job, "--dir", "ledger")

    def agent(name, workers):
        size = "--machines", 2, "--workers", workers, "--machine-timeout", 2
        return shell.start("agent", *job, "--dir", name, *size, "train.py")

    def status_when(condition):
        def met():
            answer = shell.start("status", "--json", *job)
            return answer.process.wait() == 0 and condition(answer.json)

        shell.until(met)

    processes = [coordinator(), agent("a", 2), agent("b", 2)]
    status_when(lambda status: status["committed_steps"] == 9)
    processes.append(agent("spare", 1))
    status_when(lambda status: len(status["agents"]) == 3)
    for each in processes:
        each.signal(signal.SIGKILL)
    shell.until(lambda: not shell.processes())
    (shell.folder / "go on").touch()

    leader, spare, first = coordinator(), agent("spare", 1), agent("a", 2)
    status_when(lambda status: len(status["agents"]) == 2 or status["committed_steps"] == 20)
    time.sleep(5)  # Past the time for which any machine is waited for.
    second = agent("b", 2)
    try:
        slots = {
            line.split()[-1] for line in first.ends_with(0).out.splitlines() if "slots" in line
        }
        assert slots == {"4"}
        second.ends_with(0)
    finally:
        for each in leader, spare, first, second:
            each.signal(signal.SIGKILL)
        shell.until(lambda: not shell.processes())
