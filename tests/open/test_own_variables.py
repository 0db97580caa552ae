"""Hosts of one job have a variable that rightly differs."""

import pytest

from tests.interface.small_jobs import write
from tests.launcher.hosts import Hosts
from tests.open.expected import expect, open_bug


@pytest.mark.slow
@pytest.mark.usefixtures("leave_nothing")
@open_bug("own-paths-refuse-launch-rest")
def test_hosts_may_differ_in_a_variable_that_the_program_only_prints(shell):
    write(shell, before='print("in rack", os.environ["RACK"])', steps=4)
    commands = []
    for other in "BA":
        shell.environment["RACK"] = f"not that of {other}"
        commands += Hosts(shell, "AB", "train.py", without=other).commands
    if code := commands[1].process.wait(120):
        assert "another RACK" in commands[1].ends_with(2).err
    expect(code == 0)
    commands[0].ends_with(0)
