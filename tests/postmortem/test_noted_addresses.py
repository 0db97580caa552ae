"""A command uses the secret only on addresses that a launcher with that secret has noted."""

import json

import pytest

from samestep.launcher.run_folder import RunFolder
from samestep.storage.run_files import Note
from tests.interface.small_jobs import write
from tests.postmortem.test_trusted_folders import RUN, as_another_user

pytestmark = pytest.mark.slow
STATUS = "status", "--dir", "run"


@pytest.mark.parametrize("noter", ["a launcher of mine", "their launcher", "their editor"])
def test_only_my_own_note_gets_a_proof_of_my_secret(shell, monkeypatch, noter):
    write(shell)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    mine, address = {"SAMESTEP_SECRET": "a secret of this test"}, shell.address()
    # It stands for a stranger's right guess: a command gets in only with a proof of that secret.
    line = "coordinator", "--listen", address, "--coordinators", address, "--dir", "c"
    coordinator = shell.start(*line, env=mine)
    shell.run("status", "--coordinators", address, "--timeout", 60, env=mine)
    is_mine = noter == "a launcher of mine"
    monkeypatch.setenv("SAMESTEP_SECRET", mine["SAMESTEP_SECRET"] + " or not" * (not is_mine))
    RunFolder(shell.folder / "run").publish(Note([address], launched=True))
    if noter == "their editor":
        note = shell.folder / "run/run.json"
        note.write_text(json.dumps(json.loads(note.read_text()) | {"inode": None}))
    if not is_mine:
        told = shell.run(*STATUS, "--timeout", 1, env=mine, code=2).err
        assert address in told and "--coordinators" in told
    trust = {} if is_mine else {"SAMESTEP_TRUST": "1"}
    shell.run(*STATUS, "--timeout", 60, env=mine | trust)
    coordinator.process.kill()
    shell.until(lambda: not shell.processes())
