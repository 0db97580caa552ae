"""A pool's machine that has no set yet says so if its shared folder hangs."""

import os
import signal

import pytest

from tests.launcher.hosts import network_of_this_process


@pytest.mark.slow
@pytest.mark.parametrize(("ending", "code"), [("answers", 0), ("SIGTERM", 75)])
def test_a_machine_names_the_folder_that_it_waits_for(shell, ending, code):
    (shell.folder / "shared/history").mkdir(parents=True)
    (shell.folder / "shared/history/set1.claimed").write_text("a set that is gone")
    os.mkfifo(sign := shell.folder / "shared/samestep.set-1")  # To open it blocks.
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    where = "--dir", "run", "--checkpoint-dir", "shared", "--host", f"{network_of_this_process()}.1"
    machine = shell.start("launch", "--pool", "1-2", *where, "--machine-timeout", 1, shell.script)
    shell.until(lambda: f"waiting for the shared folder: {sign.parent} has taken" in machine.err)
    if ending == "answers":
        with sign.open("w"):
            sign.unlink()
    else:
        machine.signal(signal.SIGTERM)
    machine.ends_with(code)
