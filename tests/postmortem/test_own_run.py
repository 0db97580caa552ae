"""A program that loads its own job's checkpoints never gets older ones than it has seen saved."""

import shutil

import pytest

from tests.interface.small_jobs import run, write

pytestmark = pytest.mark.slow
SLOW_HISTORY = """
import sys, time
def audit(event, arguments):
    if event == "os.rename" and "shared/history/" in str(arguments[1]):
        time.sleep(1)
sys.addaudithook(audit)
"""


@pytest.mark.parametrize("leaving", ["", "if n == 11: break"])
def test_it_waits_for_a_shared_history_that_lags(shell, leaving):
    (shell.folder / "slow").mkdir()
    (shell.folder / "slow/sitecustomize.py").write_text(SLOW_HISTORY)
    shell.environment["PYTHONPATH"] = str(shell.folder / "slow")
    write(
        shell,
        before="best = lambda: samestep.load_state('shared', 'best')['w'][0]",
        loop=f"""
        if n in (2, 11): job.checkpoint('best')
        if n == 3: print('then', best())
        {leaving}
        """,
        after="print('now', best(), samestep.load_state('shared')['w'][0])",
        steps=20 if leaving else 12,
    )
    out = run(shell, "--checkpoint-dir", "shared", workers=1).out
    assert "then 3.0" in out and "now 12.0 12.0" in out


def test_it_does_not_wait_for_a_backup_of_its_job(shell):
    write(shell, after="print('was', samestep.load_state('backup')['w'][0])")
    run(shell, "--until", 5, code=75)
    shutil.copytree(shell.folder / "run", shell.folder / "backup")
    assert "was 5.0" in run(shell).out
