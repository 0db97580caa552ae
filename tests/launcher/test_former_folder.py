"""A checkpoint that cannot be read in the folder that a job leaves is not taken for absent."""

import pytest

from tests.launcher.test_kept_files import saved_in, write_program

pytestmark = pytest.mark.slow
BAD_SECTOR = """
import errno, sys
def audit(event, arguments):
    if event == "open" and "A/step-000000010-" in str(arguments[0]):
        raise OSError(errno.EIO, "Input/output error")
sys.addaudithook(audit)
"""
RUN = "run", "--dir", "run", "--coordinators", 1, "--keep-every", 10


@pytest.fixture
def tenth(shell):
    write_program(shell)
    shell.run(*RUN, "--checkpoint-dir", "A", "--until", 30, "train.py", code=75)
    (path,) = shell.folder.glob("A/step-000000010-*")
    return path


@pytest.mark.parametrize("remedy", ["mend", "delete"])
def test_a_move_is_refused_while_a_kept_checkpoint_cannot_be_read(shell, tenth, remedy):
    (shell.folder / "bad").mkdir()
    (shell.folder / "bad/sitecustomize.py").write_text(BAD_SECTOR)
    move, bad = (*RUN, "--checkpoint-dir", "B", "train.py"), {"PYTHONPATH": f"{shell.folder}/bad"}
    assert f"cannot read {tenth}: Input/output error" in shell.run(*move, env=bad, code=2).err
    if remedy == "delete":
        tenth.unlink()
    shell.run(*move)
    assert saved_in(shell.folder / "B") >= {0, 20, 30, 40}
    assert (10 in saved_in(shell.folder / "B")) == (remedy == "mend")


def test_a_move_names_a_damaged_checkpoint_and_goes_on(shell, tenth):
    tenth.write_bytes(tenth.read_bytes()[:-1])
    assert f"{tenth} is damaged" in shell.run(*RUN, "--checkpoint-dir", "B", "train.py").err
    assert saved_in(shell.folder / "B") >= {0, 20, 30, 40}
