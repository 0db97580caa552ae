"""Open bugs in recovery, checkpoints and resizes. Each has a file in journal/bugs."""

import subprocess
import time

import pytest

from samestep.core.errors import Exit
from tests.faults.cluster import Cluster
from tests.faults.conftest import make  # noqa: F401

pytestmark = pytest.mark.slow
BALANCED = {"balance": True, "slots": 6, "slot_ms": 5}


def bug(name, *, strict=True):
    return pytest.mark.xfail(reason=name, strict=strict)


@pytest.fixture
def cluster(request):
    """Makes clusters of one coordinator, unless a test asks for more."""
    maker = request.getfixturevalue("make")
    return lambda *kind, **options: maker(*kind, **{"coordinators": 1} | options)


def soon(job, condition, within_s=15):
    """Whether a status meets the condition in that time."""
    give_up = time.monotonic() + within_s
    while time.monotonic() < give_up:
        if (status := job.poll()) and condition(status):
            return True
        time.sleep(0.05)
    return False


def with_script(job, tmp_path, body, *, balance):
    """Gives the job a program whose pass ends with `body`."""
    job.script = tmp_path / "train.py"
    job.script.write_text(f"""
import numpy as np
import os, time
import samestep

def gradient(part):
    time.sleep(0.01)
    return {{"sum": part.ids.sum()}}

data, state = samestep.Manifest.from_counts([10**6]), {{"weights": np.zeros(4)}}
options = dict(seed=1, global_batch=16, slots=6, balance={balance}, state=state)
with samestep.join(data, **options) as job:
    for step, total in job.map_reduce(gradient):
        state["weights"] += total["sum"]
{body}
""")
    return job


@bug("shrink-dismisses-the-state")
def test_a_shrink_keeps_the_state(cluster):
    program = {"slots": 4, "flaw": "unseeded"}  # So a replay needs a checkpoint.
    job = cluster(machines=2, machine_timeout=2, program=program)
    trap = job.hold("computing", 5, 0)
    first = job.agent_of(0)
    job.start("agent-2").status(lambda status: len(status.agents) == 3)
    starting = job.trap("starting", 0, 0)
    job.kill(first)
    trap.release()
    job.caught(starting)
    job.resize(1)
    job.reviewed()
    starting.release()
    halt = job.status(lambda status: status.last_halt).last_halt
    assert halt.code == Exit.FINISHED, halt.reason


class SlowCheckpoints(Cluster):
    hook = """
import sys, time
def audit(event, arguments):
    if event == "os.rename" and ".safetensors" in str(arguments[0]):
        time.sleep(4)
sys.addaudithook(audit)
"""


@bug("covers-cancel-checkpoints", strict=False)
def test_a_checkpoint_outlives_a_cover(cluster, tmp_path):
    body = """
        if job.rank == 0 and step.number % 25 == 10:
            time.sleep(1)"""
    job = cluster(SlowCheckpoints, checkpoint_every=2)
    with_script(job, tmp_path, body, balance=True).start()
    job.status(lambda status: status.committed_steps > 10)
    assert soon(job, lambda status: max(status.checkpoints) > 10)


@bug("follower-checkpoint-dropped")
def test_a_followers_own_checkpoint_is_refused(cluster, tmp_path):
    body = """
        if job.rank == 0 and step.number == 30:
            time.sleep(4)
            job.checkpoint("best")
        if step.number == 50:
            break"""
    job = with_script(cluster(machines=2), tmp_path, body, balance=True).start()
    halt = job.status(lambda status: status.last_halt).last_halt
    assert halt.code == Exit.USAGE and "`job.checkpoint` differ" in halt.reason


@bug("smaller-resume-starts-old-agents")
def test_a_resume_on_fewer_machines_starts_only_those(shell):
    """An extra agent may get the place, and the next resume would not find its checkpoints."""
    run = "run", "--dir", "run", "--coordinators", 1, "--verbose"
    shell.run(*run, "--machines", 3, "--until", 5, *shell.endless, code=Exit.STOPPED)
    resume = shell.run(*run, "--machines", 1, "--until", 300, *shell.endless, code=Exit.STOPPED)
    assert "agent-1" not in resume.err and "agent-2" not in resume.err


@bug("old-resize-comes-back")
def test_a_resize_ends_with_a_resume_at_another_size(cluster):
    job = cluster(machines=2, machine_timeout=2, program={"steps": 10**6, "slot_ms": 20})
    job.start().status(lambda status: status.committed_steps)
    job.resize(1)
    job.status(lambda status: status.machines == 1)
    job.until(lambda: len(job.agents) == 1, "the leaver to exit")
    for machines in 3, 2:
        job.kill(*job.agents)
        job.machines, view = machines, job.status().view
        status = job.start().status(lambda now, old=view: now.view > old and now.state == "running")
        assert status.machines == machines


class SlowHistory(Cluster):
    hook = """
import sys, time
def audit(event, arguments):
    if event == "open" and "/history/entries-" in str(arguments[0]) and arguments[1] == "r":
        time.sleep(4)
sys.addaudithook(audit)
"""

    def spawn(self, name, command):
        if name in self.coordinators:
            command = [*command, f"--checkpoint-dir={self.options['checkpoint_dir']}"]
        super().spawn(name, command)


@bug("slow-history-deposes-leaders")
def test_a_slow_shared_history_deposes_nobody(cluster, tmp_path):
    shared = tmp_path / "shared"
    job = cluster(SlowHistory, machines=1, coordinators=3, machine_timeout=1, checkpoint_dir=shared)
    trap = job.hold("computing", 5, 0)
    job.until(lambda: list(shared.glob("history/entries-*.v1")), "the history's first file")
    job.restart(job.leader())
    job.status(job.all_vote)
    trap.release()
    assert soon(job, lambda status: status.state == "finished", within_s=22)


@bug("shrunk-job-waits-after-restart")
def test_a_shrunk_job_goes_on_after_its_agent_restarts(cluster):
    job = cluster(machines=2, machine_timeout=2, program=BALANCED | {"steps": 10**6})
    job.start().status(lambda status: status.committed_steps > 10)
    job.kill("agent-1")
    job.status(lambda status: status.machines == 1 and status.state == "running")
    job.restart("agent-0")
    goal = job.status().committed_steps + 5
    assert soon(job, lambda status: status.committed_steps > goal)


class Containers(Cluster):
    """Each agent has a folder of its own, and sees it at the same path as the others do."""

    def spawn(self, name, command):
        if name not in self.coordinators:
            own, path = self.folder / name, self.folder / "volume"
            own.mkdir()
            path.mkdir(exist_ok=True)
            mount = "unshare", "--mount", "sh", "-c", 'mount --bind "$0" volume && exec "$@"', own
            command = [*mount, *(path if each == str(own) else each for each in command)]
        super().spawn(name, command)


@bug("one-path-two-agents")
def test_two_agents_may_have_their_folders_at_one_path(cluster):
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("mount namespaces need root")
    job = cluster(Containers, machines=2).start()
    job.status(lambda status: status.agents)
    assert soon(job, lambda status: status.state == "finished")


@bug("newcomer-evicts-healthy-ranks")
def test_a_newcomer_waits_for_a_long_pass(cluster):
    job = cluster(machines=1, deadline=1, program={"slots": 4})
    trap = job.hold("computing", 5, 0)
    job.resize(2)
    job.start("agent-1").until(lambda: job.passed("starting", who=1), "the invited worker")
    time.sleep(4)  # An invitation is waited for three deadlines at most.
    long_pass = job.trap("committed", 5, 0)
    trap.release()
    pid = job.caught(long_pass)
    job.status(lambda status: status.machines == 2)
    assert not soon(job, lambda status: status.workers[0].pid != pid, within_s=8)


@bug("shrink-skips-code-after-loop")
def test_a_lost_machines_code_after_the_loop_is_not_skipped(cluster):
    job = cluster(machines=2, machine_timeout=2, program=BALANCED)
    job.hold("finished", 12, 1)
    job.until(lambda: job.passed("finished", who=0), "rank 0 to leave the loop")
    job.kill(job.agent_of(1))
    if soon(job, lambda status: status.state == "finished"):
        # Rank 0 has run that code as one of two, so it must run it again as the only rank.
        assert len(job.passed("finished", who=0)) > 1


@bug("slow-follower-never-swapped")
def test_a_slow_follower_gives_way_to_a_spare(cluster, tmp_path):
    body = """
        time.sleep(0.3 if os.path.exists(f"slow-{os.getppid()}") else 0.03)"""
    job = with_script(cluster(machine_timeout=2), tmp_path, body, balance=True).start()
    job.status(lambda status: status.committed_steps > 20)
    job.start("agent-3").status(lambda status: len(status.agents) == 4)
    slow = job.processes["agent-1"].pid
    (job.folder / f"slow-{slow}").touch()

    def swapped(status):
        return any(each.spare for each in status.agents if each.pid == slow)

    assert soon(job, swapped, within_s=20)
