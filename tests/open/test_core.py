"""Open bugs in the choice of machines. Each reason names the bug's file in journal/bugs."""

import subprocess
import time

import pytest

from tests.faults.cluster import Cluster
from tests.faults.conftest import make  # noqa: F401

pytestmark = pytest.mark.slow


def soon(job, condition, within_s=15):
    """Whether a status meets the condition in that time."""
    give_up = time.monotonic() + within_s
    while time.monotonic() < give_up:
        if (status := job.poll()) and condition(status):
            return True
        time.sleep(0.05)
    return False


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


@pytest.mark.xfail(reason="one-path-two-agents", strict=True)
def test_two_agents_may_have_their_folders_at_one_path(make):  # noqa: F811
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("mount namespaces need root")
    job = make(Containers, machines=2, coordinators=1).start()
    job.status(lambda status: status.agents)
    assert soon(job, lambda status: status.state == "finished")
