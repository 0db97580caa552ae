"""`step.replayed` is true only for a pass that every rank has ended."""

import pytest

from .small_jobs import result, run, write

pytestmark = pytest.mark.slow

LOOP = """
    if (n, job.rank) == (3, 0): die_once()
    if n in (3, 7) and job.rank == {} and not step.replayed:
        with open("best", "w") as best: best.write(str(n))
"""
NOTICE = "the program uses `step.replayed`"


@pytest.mark.parametrize("writer", ["0", "n % 3"], ids=["one rank", "by turns"])
def test_a_replay_writes_no_old_export_over_a_newer_one(shell, writer):
    write(shell, loop=LOOP.format(writer), steps=20)
    run(shell, "--no-self-test", "--until", 12, workers=3, code=75)
    assert result(run(shell, "--no-self-test", "--recover", "origin", workers=3)) == 20
    assert (shell.folder / "best").read_text() == "7"


@pytest.mark.parametrize(
    "guard",
    ["n == 3 and not step.replayed", "n == 3 and not getattr(step, 'replayed')", "is_new(step)"],
    ids=["named", "by a string", "read by a library"],
)
def test_the_guarded_write_of_a_lost_pass_is_made_once(shell, guard):
    (folder := shell.folder / "site-packages").mkdir()
    (folder / "once_only.py").write_text("is_new = lambda x: not x.replayed and x.number == 3")
    loop = f"""
    if (n, job.rank) == (3, 2): die_once()
    if {guard}: open(f"log-{{job.rank}}", "a").write("x")
    assert not ((job.rank, n) == (0, 9) and once("raised"))
    """
    before = f"sys.path.append({str(folder)!r}); from once_only import is_new"
    write(shell, before=before, loop=loop)
    assert NOTICE in run(shell, workers=3).err
    assert (shell.folder / "raised").exists() and (shell.folder / "log-2").read_text() == "x"


def test_a_program_that_only_speaks_of_replays_pays_for_none(shell):
    loop = """
    if (n, job.rank) == (3, 2): die_once("replayed")  # It needs no step.replayed.
    if job.rank == 0: print("pass")
    """
    write(shell, before="import samestep.torch", loop=loop)
    done = run(shell, workers=3)
    assert NOTICE not in done.err and done.out.count("pass") == 12


def test_such_a_program_still_has_its_self_test(shell):
    loop = "state['w'] += libc.rand() * (n >= 5); step.replayed"
    write(shell, before="import ctypes; libc = ctypes.CDLL(None)", loop=loop)
    run(shell, "--until", 5, workers=3, code=75)
    assert "started anew at step 5" in run(shell, workers=3, code=4).err
