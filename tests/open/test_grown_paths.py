"""Paths that a job of one worker has made from its rank, once it has two."""

import pytest

from tests.interface.small_jobs import run, write
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow

SAVER = """
class Saver:
    enabled = True

    def save(self, rank, n):
        if self.enabled:
            self.path = f"pred-{rank}-{n}"
            once(self.path)
x = Saver()
"""


@open_bug("growth-refused-for-a-path-made-each-pass")
def test_a_job_grows_if_each_pass_makes_its_path_behind_a_setting(shell):
    write(shell, before=SAVER, loop="x.save(job.rank, n)")
    run(shell, "--until", 6, workers=1, code=75)
    grown = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 2, "train.py")
    code = grown.process.wait()
    assert code == 0 or (code == 2 and "`x.path`" in grown.err), grown.err
    expect(code == 0)
    made = {f"pred-{rank}-{n}" for rank in (0, 1) for n in range(6 * rank, 12)}
    assert {each.name for each in shell.folder.glob("pred-*")} >= made
