"""Carried data that is restored where it should not be, or that refuses a correct resume."""

import sys

import pytest

from samestep.state.outside.relative import own_sources
from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import HEAD, program

__all__ = ["program"]


@open_bug("cached-path-restored-beside-another-output")
@pytest.mark.parametrize(
    ("test", "job"), [("path is None", "first"), ("n < 1", "fork"), ("n % 100 == 0", "fork")]
)
def test_a_job_with_another_output_is_not_given_the_old_path(program, monkeypatch, test, job):
    def sources():  # The test modules that happen to be imported have the same names.
        return {path: text for path, text in own_sources().items() if text.startswith(HEAD)}

    monkeypatch.setattr("samestep.state.outside.made_texts.own_sources", sources)
    inside = f"if {test}: path = OUT + '/model'\nsee(path)"
    parent = program.write("path = None", inside).run(OUT="old")
    later = program.run(parent, 3, OUT="new", job_id=job)
    expect(later.carried.lost or later.seen[8] != parent.seen[8])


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
