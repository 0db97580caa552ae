"""A role that is forked from its launcher looks like one that is a new interpreter."""

import os
import sys
from pathlib import Path

import pytest


def stack_of(pid):
    """Where its stack begins, which a fork has in common with its parent."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[25]


@pytest.mark.parametrize("has_hook", [False, True])
def test_first_roles_are_forks_unless_each_process_has_a_hook_to_run(shell, has_hook):
    if has_hook:
        (shell.folder / "sitecustomize.py").touch()
    command = "run", "--dir", "run", shell.script, "--gate", "gate"
    job = shell.start(*command, env={"PYTHONPATH": str(shell.folder)})
    status = shell.status_when(lambda now: now.committed_steps == 10)
    roles = [("agent", status.agents[0].pid)]
    roles += [("coordinator", each.pid) for each in status.coordinators if each.pid]
    for role, pid in roles:
        line = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        assert line[1:5] == ["-P", "-m", "samestep", role]
        assert (os.getsid(pid), os.readlink(f"/proc/{pid}/fd/0")) == (pid, os.devnull)
        assert (stack_of(pid) != stack_of(job.process.pid)) == has_hook
    (shell.folder / "gate").touch()
    job.ends_with(0)


OWNS_A_FOLDER = """
import atexit, os, tempfile
from samestep.launcher.blanks import fork_blanks

atexit.register(print, "cleaned up")
with tempfile.TemporaryDirectory() as folder:
    (blank,) = fork_blanks(1, ())
    blank.link.close()
    print(os.waitpid(blank.pid, 0)[1], os.path.exists(folder))
"""


def test_a_fork_leaves_the_launchers_clean_up_to_the_launcher(shell):
    assert shell.run("-c", OWNS_A_FOLDER, program=[sys.executable]).out == "0 True\ncleaned up\n"
