"""Carried data that is restored where it should not be, or that refuses a correct resume."""

import sys

import pytest

from tests.interface.small_jobs import run, write
from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("cached-path-restored-beside-another-output")
@pytest.mark.slow
def test_native_code_of_a_job_with_another_output_does_not_write_to_the_old(shell):
    before = "import ctypes; out, path = open('out').read(), None"
    after = "ctypes.CDLL(None).creat(path.encode(), 0o600)"
    write(shell, before=before, loop="path = path or out + '.txt'", after=after)
    (shell.folder / "out").write_text("former")
    run(shell, "--until", 6, workers=1, code=75)
    (shell.folder / "out").write_text("latter")
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 1, "train.py")
    assert job.process.wait() in (0, 2)
    expect(not (shell.folder / "former.txt").exists())


SCORES = """
class Score:
    def __init__(self, value): self.value = value
def score(x): return Score(x / 2).value
"""


@open_bug("output-taken-for-a-lost-effect-rest")
def test_a_score_may_come_from_a_library_that_makes_objects(program, tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "scoring.py").write_text(SCORES)
    monkeypatch.syspath_prepend(folder)
    inside = "k += 1\nif k % 2: x = [scoring.score(n)]\nsee(k, x)"
    unsaved = program.write("import scoring; k = x = 0", inside).run().carried.unsaved
    del sys.modules["scoring"]
    assert all(each.startswith("the effect of `scoring.score") for each in unsaved)
    expect(not unsaved)


@open_bug("new-rank-takes-a-path-without-a-zero")
def test_a_new_rank_is_not_given_a_path_that_shows_no_digit_of_its_rank(program):
    inside = "if not x: x.append('part-' + 'abc'[job.rank])\nsee(*x)"
    alone = program.write("x = []", inside).run()
    new = program.run(alone, 3, rank=1, size=2)
    assert alone.seen[8] == ["('part-a',)"]
    expect(bool(new.carried.lost) or new.seen[8] == ["('part-b',)"])
