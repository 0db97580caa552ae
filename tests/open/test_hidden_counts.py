"""What a library keeps in C goes wrong with no error."""

import pytest

from tests.interface.small_jobs import result, write
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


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
