"""A job that an earlier release finished is run again, from a checkpoint that lacks its data."""

import numpy as np
import pytest

from tests.postmortem.test_forks_of_older_data import unpack


@pytest.mark.slow
def test_the_export_is_not_written_over_with_less(shell):
    script = unpack(shell, "1c1192f-finished", "gathering_job.py")
    line, export = ("run", "--dir", "finished", "--workers", 2), shell.folder / "rows.npy"
    assert "did not save of the statement in line 9" in shell.run(*line, script, code=2).err
    assert not export.exists()
    shell.run(*line, "--recover", "lossy", script)
    assert np.load(export).tolist() == []
    shell.run(*line, "--recover", "origin", script)
    assert np.load(export).tolist() == list(range(12))
