"""No search sees into the cache of a function."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("cached-function-refilled-at-resume")
def test_a_fork_has_what_a_cached_function_has_read_from_the_state(shell):
    before = "import functools\n@functools.cache\ndef first(): return float(state['w'][0])"
    write(shell, before=before, loop="state['w'] += first() * (n == 11)")
    whole = result(run(shell, "--keep-every", 6, workers=1))
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    expect(result(run(shell, folder="fork", workers=1)) == whole)
