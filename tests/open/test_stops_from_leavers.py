"""`stop` on the folder of a machine that has left its pool."""

import pytest

from samestep.client import Target
from tests.launcher.hosts import kill_all, network_of_this_process
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("stop-on-a-departed-pool-machine-never-returns")
def test_a_stopped_pool_has_ended_for_a_machine_that_was_drained(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    network, machines = network_of_this_process(), []
    address = f"{network}.1:29610"
    options = "--coordinators", address, "--checkpoint-dir", "shared"
    coordinator = shell.start("coordinator", "--listen", address, "--dir", "c", *options)
    for number in 1, 2:
        own = "--pool", "1-2", "--host", f"{network}.{number}", "--dir", f"m{number}"
        machines.append(shell.start("launch", *own, *options, *shell.endless))
    pool = Target(None, (address,), shell.secret.encode())
    shell.status_when(lambda now: len(now.workers) == 2 and now.committed_steps, pool)
    shell.run("drain", "--dir", "m2")
    machines[1].process.wait()
    shell.run("stop", "--dir", "m1")
    machines[0].ends_with(75)
    leaver = Target.of_run(shell.folder / "m2")
    has_ended = leaver.ended(status := pool.status())
    kill_all(shell, coordinator)
    assert status.over
    expect(has_ended)
