"""Carried data that is restored where it should not be, or that refuses a correct resume."""

import sys
from importlib.util import find_spec

import pytest

from samestep.state.outside.relative import own_sources
from tests.interface.small_jobs import run, write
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


@open_bug("optax-hyperparams-taken-for-lost-effect")
@pytest.mark.slow
def test_a_count_may_decide_a_write_to_optaxs_hyperparams(shell):
    if not find_spec("optax"):
        pytest.skip("optax is not installed")
    before = """
    import optax
    tx, k = optax.chain(optax.inject_hyperparams(optax.sgd)(0.1)), 0
    state = {"w": np.zeros(2), "opt": tx.init(np.ones(2))}
    """
    loop = """
    _, state["opt"] = tx.update(total["g"], state["opt"])
    k += 1
    if k % 2: state["opt"][0].hyperparams["learning_rate"] = 1 / k
    """
    write(shell, before=before, loop=loop)
    run(shell, "--until", 6, workers=1, code=75)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    job = shell.start("run", "--dir", "fork", "--coordinators", 1, "--workers", 1, "train.py")
    if code := job.process.wait():
        assert code == 2 and "the effect of `state['opt'][0].hyperparams" in job.err
    expect(code == 0)
