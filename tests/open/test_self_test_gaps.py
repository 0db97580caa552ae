"""What the self-test of a resume misses."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("resume-without-a-self-test")
@pytest.mark.parametrize(
    ("before", "loop", "options"),
    [
        ("libc.fopen(b'log', b'a')", "", ()),
        ("seen = []", "seen.append(n)", ("--recover", "lossy")),
    ],
)
def test_a_resume_notices_that_it_lacks_a_c_librarys_memory(shell, before, loop, options):
    before = f"import ctypes; libc = ctypes.CDLL(None); libc.srand(1); {before}"
    write(shell, before=before, loop=f"state['w'] += libc.rand() * (n >= 5); {loop}")
    unbroken = result(run(shell, folder="unbroken"))
    run(shell, "--until", 5, code=75)
    layout = "--coordinators", 1, "--workers", 2
    job = shell.start("run", "--dir", "run", *layout, *options, "train.py")
    code = job.process.wait()
    assert code in (0, 4)
    expect(code == 4 or result(job.ends_with(0)) == unbroken)
