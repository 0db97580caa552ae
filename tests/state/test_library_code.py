"""What an unlisted library's Python code keeps is restored, where its source shows that."""

import sys

import pytest

from tests.interface.small_jobs import result, run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

LIBRARY = """
import math, os
_scale, _calls, _rows = 1, 0, []
def score(x): return _root(abs(x)) + len(str(x).split())
def _root(x): return math.sqrt(x)
def switch(x):
    global _scale
    _scale = x
def scale(): return _scale
def count():
    global _calls
    _calls += 1
    return _calls
def keep(x): return _rows.append(x)
def keep_in_default(x, rows=[]): return rows.append(x)
def keep_inside(x): return keep(x)
def call(f): return f(0)
def sort(f): return sorted([0], key=f)
def to_kernel(x): return os.nice(0)
class Count:
    calls = 0
    def __call__(self): return self.take()
    def take(self):
        self.calls += 1
        return self.calls
"""


@pytest.fixture(autouse=True)
def library(tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "unlisted.py").write_text(LIBRARY)
    monkeypatch.syspath_prepend(folder)
    yield f"import sys; sys.path.append({str(folder)!r}); import unlisted\n"
    sys.modules.pop("unlisted", None)


FRESH = "import sys; sys.modules.pop('unlisted', 0); import unlisted\n"
COUNTS = {
    "a global": ("", "unlisted.count()"),
    "an imported name": ("from unlisted import count", "count()"),
    "a method": ("calls = unlisted.Count()", "calls.take()"),
    "a call": ("calls = unlisted.Count()", "calls()"),
}


@pytest.mark.parametrize("test", ["n == 1", "n and not done"])
def test_a_global_that_one_pass_sets_is_restored(program, test):
    inside = f"if {test}: unlisted.switch(3); done = True\nsee(unlisted.scale())"
    program.write(FRESH + "done = False", inside).assert_resumes()


@pytest.mark.parametrize("case", COUNTS)
def test_its_count_is_restored(program, case):
    before, call = COUNTS[case]
    program.write(FRESH + before, f"see({call})").assert_resumes()


@pytest.mark.slow
@pytest.mark.parametrize("case", ["a global", "a method"])
def test_no_audit_advances_its_count(shell, library, case):
    before, call = COUNTS[case]
    body = f"\ngradient = lambda part: dict(g=np.ones(2) * (1 + ({call} > 12)))"
    write(shell, before=library + before + body)
    audited = run(shell, "--machines", 4, "--audit", 1, workers=1, code=2)
    assert "the step function changes" in audited.err
    assert result(run(shell, "--machines", 4, workers=1)) == 12


BEHIND_A_COUNT = "k += 1\nif k % 2: x = [unlisted.{}]\nsee(k, x)"


def test_a_score_that_is_only_computed_may_be_kept(program):
    program.write(FRESH + "k = x = 0", BEHIND_A_COUNT.format("score(n)")).assert_resumes()


@pytest.mark.parametrize(
    "call",
    ["keep(n)", "keep_in_default(n)", "keep_inside(n)", "call(abs)", "sort(abs)", "to_kernel(n)"],
)
def test_any_other_call_is_named(program, call):
    unsaved = program.write(FRESH + "k = x = 0", BEHIND_A_COUNT.format(call)).run().carried.unsaved
    assert [name for name in unsaved if name.startswith("the effect of `unlisted.")]
