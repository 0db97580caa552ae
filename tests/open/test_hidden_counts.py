"""What a library keeps in C goes wrong with no error."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit
from tests.interface.test_self_test_with_data import BEFORE
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("no-self-test-after-an-edit")
def test_the_first_resume_after_an_edit_finds_hidden_state_beside_a_list(shell):
    write(shell, before=BEFORE, loop="seen.append(n); state['w'] += libc.rand() * (n >= 5)")
    run(shell, "--until", 5, workers=3, code=75)
    edit(shell, '"RESULT"', '"THE RESULT"')
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 3, "train.py")
    if code := job.process.wait():
        assert code == 4 and "started anew at step" in job.err
    expect(code == 4)


# Only the last step uses a draw, so that no audit before it finds a difference.
DRAWS = """
import ctypes
libc = ctypes.CDLL(None)
early = [libc.rand() for _ in range(12)]
libc.srand(1)
gradient = lambda part: {"g": np.ones(2) * (1 + (libc.rand() not in early and part.step == 11))}
"""


@open_bug("audit-advances-a-count-in-c")
def test_no_audit_advances_a_generator_in_c(shell):
    write(shell, before=DRAWS)
    layout = "--coordinators", 1, "--machines", 4, "--workers", 1
    job = shell.start("run", "--dir", "run", *layout, "--audit", 1, "train.py")
    code = job.process.wait()
    assert code in (0, 4), job.err  # An audit of the last step may see the difference.
    expect(code == 0 and result(job) == 12)
