"""A job can leave a shared folder that is broken."""

import asyncio
import os

import pytest

from samestep.coordinator import former_folders
from samestep.core.entries import Checkpoint
from samestep.core.errors import DataError
from samestep.protocol.history import History
from tests.interface.small_jobs import result, run, write


def test_a_read_that_hangs_is_named(tmp_path, monkeypatch):
    (old := tmp_path / "old").mkdir()
    os.mkfifo(file := old / f"step-{3:09d}-{5:016x}.safetensors")
    (history := History()).apply(0, Checkpoint(3, 5, 0.0))
    history.job, fetch = 7, former_folders._fetch

    def impatiently(*arguments):
        monkeypatch.setattr(former_folders, "PATIENCE_S", 0.1)
        return fetch(*arguments)

    monkeypatch.setattr(former_folders, "_fetch", impatiently)
    move = former_folders.bring_checkpoints(history, [str(old)], tmp_path / "new", is_moving=True)
    with pytest.raises(DataError, match=f"step 3 in {old} has not answered"):
        asyncio.run(move)
    file.write_bytes(b"")  # This ends the thread that reads it.


@pytest.mark.slow
def test_a_folder_that_cannot_be_listed_is_passed_over(shell):
    write(shell)
    run(shell, "--checkpoint-dir", "old", "--until", 5, workers=1, code=75)
    (shell.folder / "old").chmod(0o311)
    plain = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (not os.geteuid())
    line = "run", "--dir", "run", "--checkpoint-dir", "new", "train.py"
    moved = shell.run(*line, program=[*plain, *shell.program])
    assert result(moved) == 12 and "is passed over" in moved.err
    (shell.folder / "old").chmod(0o755)
