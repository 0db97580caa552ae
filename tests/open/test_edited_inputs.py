"""A job keeps no copy of the files that its program reads before `join`."""

import pytest

from tests.interface.small_jobs import run, write
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow

BEFORE = "open('settings.txt').read(); state['large'] = np.zeros(3 << 20)"


@open_bug("raised-config-refuses-fork-and-until")
def test_a_harmless_change_of_settings_allows_a_fork_at_any_earlier_step(shell):
    write(shell, before=BEFORE)
    (shell.folder / "settings.txt").write_text("first")
    run(shell, "--until", 6, workers=1, code=75)
    (shell.folder / "settings.txt").write_text("second")
    fork = shell.start("fork", "run", "--at", 3, "--dir", "fork")
    if code := fork.process.wait():
        assert code == 2 and "settings.txt" in fork.err and " or 5, whose state" in fork.err
        shell.run("fork", "run", "--at", 5, "--dir", "fork")
    expect(code == 0)
