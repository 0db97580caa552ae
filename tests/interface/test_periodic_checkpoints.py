"""Periodic checkpoints reuse their memory and digest less, and are as right and as strict."""

import pytest

import samestep

from .small_jobs import result, run, write

LARGE = 'state["large"] = np.zeros(3_000_000)'


@pytest.mark.slow
def test_each_checkpoint_of_a_large_state_holds_its_own_step(shell):
    loop = """
        state["large"] += 1
        if (n, job.rank) == (6, 0):
            die_once()
    """
    write(shell, before=LARGE, loop=loop)
    assert result(run(shell, "--checkpoint-every", 0, "--keep-every", 2, workers=3)) == 12
    for step in range(2, 13, 2):
        large = samestep.load_state(shell.folder / "run", step)["large"]
        assert large.min() == large.max() == step


@pytest.mark.parametrize("ranks", [(0,), (1,), (0, 1)])
def test_a_body_that_begins_to_change_the_state_late_is_stopped_at_a_checkpoint(shell, ranks):
    before = f"""
        {LARGE}
        def gradient(part):
            state["large"][0] += state["w"][0] >= 7 and job.rank in {ranks}
            return {{"g": np.ones(2)}}
    """
    write(shell, before=before, steps=100_000)
    assert "'large'" in run(shell, "--checkpoint-every", 0, code=4).err
