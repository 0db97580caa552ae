"""A rerun that skips its loop loses its export, or is refused."""

import pytest

from tests.interface.small_jobs import run, write
from tests.interface.test_carried_data import edit
from tests.interface.test_former_files import PROGRAM
from tests.interface.test_no_step_left import LOOP, OWN_FILE, SAVE, exported
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("hidden-skip-exports-by-subprocess")
def test_a_hidden_skip_keeps_an_export_that_a_subprocess_writes(shell):
    export = "os.system(f'echo {w[0]} > exported')"
    (shell.folder / "train.py").write_text(PROGRAM.format(imports="", export=export))
    run(shell, workers=1)
    assert exported(shell) == ["28.0"]
    (shell.folder / "reached").rename(shell.folder / "done")
    run(shell, workers=1, code=2, arguments=["a new argument"])
    assert exported(shell) in (["0.0"], ["28.0"])
    expect(exported(shell) == ["28.0"])


@open_bug("skip-refused-for-refilled-copy")
def test_a_program_that_skips_its_loop_may_fill_a_copy_in_any_way(shell):
    write(shell, inside=f"out.put([0, 1], state['w'])\nw = out; {SAVE}")
    edit(shell, LOOP, f"out = state['w'].copy()\n    {LOOP[:-1]} if not {OWN_FILE} else ():")
    run(shell, workers=1)
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 1, "train.py")
    if code := job.process.wait():
        assert code == 2 and "makes `out` from the first" in job.err
    assert exported(shell) == ["12", "12"]
    expect(code == 0)
