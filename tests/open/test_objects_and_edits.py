"""A library's objects that are misjudged, and correct programs that are stopped."""

import pytest

from tests.interface.small_jobs import run, write
from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("refitted-inner-estimator-refuses-resume")
def test_an_inner_object_that_is_set_anew_before_each_use_is_not_named(program):
    before = """
        import difflib
        class Probe:
            def __init__(self): self.inner = difflib.SequenceMatcher()
            def score(self): self.inner.set_seq1(memoryview(b'ab')); return self.inner.ratio()
        probe = Probe()
    """
    unsaved = program.write(before, "see(probe.score())").run().carried.unsaved
    assert all(each.startswith("probe.inner") for each in unsaved)
    expect(not unsaved)


@open_bug("named-timing-refused-for-rank-0s-mode")
@pytest.mark.slow
def test_a_named_evaluation_may_set_the_mode_in_which_ranks_differ(shell):
    pytest.importorskip("torch")
    before = """
        import torch
        layer = torch.nn.Identity()
        def score(part):
            layer.eval()
            return {"count": layer(len(part.ids)), "seconds": float(os.getpid())}
    """
    inside = "layer.train(job.rank > 0); job.evaluate(data, score, batch=12, name='score')"
    write(shell, before=before, inside=inside)
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 2, "train.py")
    assert job.process.wait() == 0 or "'seconds' differs" in job.err
    expect(job.process.returncode == 0)


@open_bug("replay-meets-a-mended-crash")
@pytest.mark.slow
def test_a_step_can_be_replayed_whose_pass_an_edit_has_mended(shell):
    large = 'state["large"] = np.zeros(3 << 20)'
    write(shell, before=large, loop="assert n != 10, 'the old mistake'")
    run(shell, code=1)
    write(shell, before=large)
    run(shell)
    replay = shell.start("replay", "--dir", "run", "--step", 10)
    assert replay.process.wait() == 0 or "the old mistake" in replay.err
    expect(replay.process.returncode == 0)
