"""The shared disk fills up, and is unmounted, under a job with more machines than blocks."""

import re
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

import samestep
from tests.interface.small_jobs import status, write

pytestmark = pytest.mark.slow

# Two blocks, which leave the first three of eight shares empty.
BEFORE = "state['w'], gradient = np.zeros(9 << 17), lambda part: {'g': len(part.ids)}"
LOOP = """
    if n == 2: job.checkpoint("best")
    time.sleep(0.2)
"""


class Mounts:
    """A namespace in which `shared` is a mount of a small disk."""

    def __init__(self, shell):
        self.shell, self.beneath = shell, shell.folder / "shared"
        script = "mkdir disk shared; mount -t tmpfs none disk; echo ready; exec sleep infinity"
        self.holder = shell.start("-ec", script, program=["unshare", "-Urm", "sh"])
        shell.until(lambda: self.holder.out)
        pid = str(self.holder.process.pid)
        self.inside = ["nsenter", "-U", "-m", "-w", "--preserve-credentials", "-t", pid]
        self.disk = Path(f"/proc/{pid}/cwd/disk")
        self.run("mount --bind disk shared")

    def run(self, line):
        subprocess.run([*self.inside, *line.split()], check=True)

    def leave_room(self, size):
        self.run(f"mount -o remount,size={shutil.disk_usage(self.disk).used + size} disk")

    def newest(self):
        return max((int(x.name.split("-")[1]) for x in self.disk.glob("*.safetensors")), default=0)


@pytest.fixture
def mounts(shell):
    yield (made := Mounts(shell))
    made.holder.process.kill()
    made.holder.process.wait()


def fill(shell, mounts, job):
    def has_failed():
        """Whether both shares with a block have, in one try."""
        with suppress(subprocess.CalledProcessError):  # The job has just written more.
            mounts.leave_room(500_000)
        failed = (re.findall(rf"agent-{x}: .* step (\d+) .*No space", job.err) for x in (3, 7))
        return set.intersection(*map(set, failed))

    shell.until(has_failed)
    mounts.leave_room(1 << 30)


def unmount(shell, mounts, job):
    mounts.run("umount --lazy shared")
    shell.until(lambda: "was not saved here" in job.err or any(mounts.beneath.glob("step-*")))
    mounts.run("mount --bind disk shared")


@pytest.mark.parametrize(("fault", "machines"), [(fill, 8), (unmount, 3)])
def test_the_job_saves_again_and_each_checkpoint_is_right(shell, mounts, fault, machines):
    write(shell, before=BEFORE, loop=LOOP, steps=10**6)
    layout = "--coordinators", 1, "--machines", machines, "--checkpoint-every", 1, "--deadline", 20
    line = "run", "--dir", "run", "--checkpoint-dir", "shared", *layout, "train.py"
    job = shell.start(*line, program=[*mounts.inside, *shell.program])
    shell.until(lambda: mounts.newest() > 3)
    fault(shell, mounts, job)
    mended_at = shell.committed_steps()
    shell.until(lambda: mounts.newest() > mended_at)
    job.signal(signal.SIGTERM)
    job.ends_with(75)
    assert "was not saved here" in job.err
    shutil.rmtree(mounts.beneath)
    shutil.copytree(mounts.disk, mounts.beneath)
    end = status(shell)
    assert {0, 3, end["committed_steps"]} <= {*end["checkpoints"]}
    for step in end["checkpoints"]:
        assert (samestep.load_state(mounts.beneath, step)["w"] == step).all()
    shell.run("verify", "--dir", "run")
