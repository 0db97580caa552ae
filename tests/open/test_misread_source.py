"""Programs whose source is read by names, and taken for more harmless than it is."""

import pytest

from tests.interface.small_jobs import run, write
from tests.open.expected import expect, open_bug
from tests.state.test_lost_effects import C
from tests.state.test_restored_data import program  # noqa: F401

# ruff: noqa: F811

MISSED = {
    "a setting whose result is used": ("import os; x = None", "if not x: x = [os.nice(0)]"),
    "a method with a container's name": (
        "x = 0; y = [type('Y', (), {'__module__': 'y', 'update': eval('lambda y: 0', {})})()]",
        "if not x: list(map(lambda k: k.update(), y)); x = 1",
    ),
    "a break": ("x = 0", "while True:\n  if x: break\n  c.srand(7); x = 1"),
}
LOG = """
class Log:
    def __init__(self): self.rows = []
    def update(self, took): self.rows.append((took, step.number + job.rank))
log = Log()
"""


@open_bug("guarded-call-taken-for-harmless")
@pytest.mark.parametrize("case", MISSED)
def test_each_call_behind_a_flag_is_named_as_lost(program, case):
    before, inside = MISSED[case]
    program.write(C + before, inside)
    expect(program.run(program.run(), 3).carried.lost)


@pytest.mark.slow
@open_bug("own-class-rows-pass-for-timings")
def test_a_shrink_does_not_drop_the_rows_that_a_class_stores_with_a_timing(shell):
    write(shell, before=LOG, loop="log.update(time.time())", after="print(len(log.rows))")
    run(shell, "--until", 6, workers=3, code=75)
    shrunk = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 2, "train.py")
    expect(shrunk.process.wait() != 0)
    assert "would lose what rank 2 has in `log" in shrunk.err
