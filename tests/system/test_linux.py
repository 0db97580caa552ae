"""conda builds Python against a Linux so old that `os` lacks some of today's calls."""

import os
import sys

import pytest

from samestep.system.linux import pidfd_open

PROGRAM = """
import os, numpy, samestep
assert not hasattr(os, "memfd_create")
data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=1, global_batch=8, state=None) as job:
    for _, total in job.map_reduce(lambda part: {"shared": numpy.ones(100_000)}):
        print(total["shared"].sum())
"""


def test_a_job_runs_on_a_python_without_memfd_or_pidfd(shell):
    (shell.folder / "job.py").write_text(PROGRAM)
    (shell.folder / "sitecustomize.py").write_text(
        "import os\nfor name in 'memfd_create', 'pidfd_open': vars(os).pop(name, None)"
    )
    env = {"PYTHONPATH": os.pathsep.join([str(shell.folder), *sys.path])}
    job = shell.run("run", "--dir", "run", "--coordinators", 1, "--workers", 2, "job.py", env=env)
    assert "[rank 0] 200000.0" in job.out


def test_a_call_that_fails_raises_what_os_would():
    with pytest.raises(ProcessLookupError):
        pidfd_open(2**31 - 1)
