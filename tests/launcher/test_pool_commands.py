"""Commands reach a pool through any of its machines, and say when they have not."""

import signal

import pytest

from samestep.client import Target
from tests.launcher.hosts import network_of_this_process

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def with_secret(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret


def test_a_machine_with_no_seat_stops_a_pool_that_has_not_begun(shell):
    network, machines = network_of_this_process(), []
    target = Target(None, (f"{network}.1:29610",), shell.secret.encode())
    options = "--pool", "3-3", "--coordinators", 1, "--checkpoint-dir", "shared", shell.script
    for number in 1, 2:
        own = "--host", f"{network}.{number}", "--dir", f"m{number}"
        machines.append(shell.start("launch", *own, *options))
        shell.status_when(lambda now: len(now.agents) == len(machines), target)
    assert shell.run("stop", "--dir", "m2", "--json").json["state"] == "stopped"
    for each in machines:
        each.ends_with(75)


def test_a_resume_by_the_folder_is_refused_while_coordinators_hold_that(shell):
    address = shell.address()
    options = "--coordinators", address, "--checkpoint-dir", shell.folder / "shared"
    coordinator = shell.start("coordinator", "--listen", address, "--dir", "c", *options)
    own = "--pool", "1-1", "--host", "127.0.0.1", "--dir", "m", "--until", 2
    shell.run("launch", *own, *options, shell.script, code=75)
    resume = "resume", "--checkpoint-dir", "shared", "--timeout", 1
    assert f"--coordinators {address}" in shell.run(*resume, code=2).err
    coordinator.signal(signal.SIGTERM)
    coordinator.process.wait()
    shell.run(*resume)
