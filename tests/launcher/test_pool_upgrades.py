"""A machine finds that its pool's last coordinators were those of another release."""

import pytest

from samestep.core.seats import Seats
from samestep.storage import pool_sets
from samestep.transport.handshake import PROTOCOL
from tests.launcher.hosts import network_of_this_process


@pytest.mark.slow
@pytest.mark.parametrize("is_live", [False, True])
def test_it_takes_the_pool_over_only_if_they_are_gone(shell, is_live):
    shell.environment["SAMESTEP_SECRET"], network = shell.secret, network_of_this_process()
    sign = pool_sets.Sign(1, "old", Seats.of([f"{network}.2:29610"]), PROTOCOL - 1)
    (shared := shell.folder / "shared").mkdir()
    assert pool_sets.form(shared, sign)
    options = "--pool", "1-1", "--coordinators", 1, "--checkpoint-dir", shared, "--dir", "m"
    options += "--host", f"{network}.1", "--machine-timeout", 600 if is_live else 4
    machine = shell.start("launch", *options, shell.script)
    if is_live:
        shell.until(lambda: pool_sets.show(shared, sign) or machine.process.poll() is not None)
    assert ("another version" in machine.ends_with(2 * is_live).err) == is_live
