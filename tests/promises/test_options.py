"""A running job keeps its size and options, whatever a further agent was started with."""

import json
import signal

import pytest

pytestmark = pytest.mark.slow

JOB = """
import pathlib, time, samestep

state, data = {"x": 0.0}, samestep.Manifest.from_counts([300])
with samestep.join(data, seed=1, global_batch=10, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"x": (part.ids.sum() + state["x"]) ** 0.5}):
        state["x"] += total["x"]
        while step.number == 5 and not pathlib.Path("go").exists():
            pathlib.Path("held").touch()
            time.sleep(0.05)
"""
OPTIONS = "--machines", 2, "--keep-every", 10


@pytest.mark.parametrize("restart", [False, True], ids=["one leader", "a new leader"])
@pytest.mark.parametrize(
    "others",
    [(), ("--machines", 3), ("--machines", 2, "--until", 8, "--keep-every", 3)],
    ids=["the defaults", "more machines", "an early stop"],
)
def test_an_agent_with_other_options_changes_nothing(shell, others, restart):
    """The job has no fixed slots, so another size would give another digest."""
    (shell.folder / "job.py").write_text(JOB)
    address, secret = shell.address(), {"SAMESTEP_SECRET": shell.secret}

    def start(role, folder, *options):
        return shell.start(role, "--coordinators", address, "--dir", folder, *options, env=secret)

    def status():
        asked = shell.start("status", "--json", "--coordinators", address, env=secret)
        return {"agents": []} if asked.process.wait() else json.loads(asked.out)

    coordinator = start("coordinator", "ledger", "--listen", address)
    agents = [start("agent", f"agent-{i}", *OPTIONS, "job.py") for i in range(2)]
    try:
        shell.until((shell.folder / "held").exists)
        agents.append(start("agent", "stray", *others, "job.py"))
        shell.until(lambda: len(status()["agents"]) == 3)
        if restart:
            coordinator.signal(signal.SIGKILL)
            coordinator.process.wait()
            coordinator = start("coordinator", "ledger", "--listen", address)
            shell.until(lambda: len(status()["agents"]) == 3)
        (shell.folder / "go").touch()
        for agent in agents:
            agent.ends_with(0)
        ended = status()
    finally:
        for command in coordinator, *agents:
            command.signal(signal.SIGKILL)
        shell.until(lambda: not shell.processes())
    shell.run("run", "--dir", "calm", *OPTIONS, "job.py")
    calm = shell.run("status", "--json", "--dir", "calm").json
    for field in "committed_steps", "digest", "checkpoints":
        assert ended[field] == calm[field]
