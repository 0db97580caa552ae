"""What only some ranks refer to does not stop a job whose states are equal."""

import pytest

from .small_jobs import result, run, write

KEPT = {
    "the first weights": ("first = state['w']", "pass"),
    "the previous weights": ("previous = state['w']", "previous = state['w']"),
}


@pytest.mark.slow
@pytest.mark.parametrize("kept", KEPT)
def test_rank_zero_may_keep_a_reference_to_an_array_of_the_state(shell, kept):
    before, each_pass = KEPT[kept]
    loop = f"state['w'] = state['w'] + 1\nif job.rank == 0: {each_pass}"
    write(shell, before=f"if os.environ['RANK'] == '0': {before}", loop=loop)
    run(shell, "--machines", 2, "--until", 6, workers=1, code=75)
    assert result(run(shell, "--machines", 2, workers=1)) == 24


@pytest.mark.slow
@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_rank_zero_may_keep_an_array_of_which_the_state_has_come_to_hold_a_view(shell, library):
    pytest.importorskip(library)
    before = f"""
        import {library}
        state["v"] = {library}.arange(20.0)
        if os.environ["RANK"] == "0": first = state["v"]
    """
    write(
        shell, before=before, loop="state['v'] = state['v'][1:]; state['w'] += float(state['v'][0])"
    )
    run(shell, "--machines", 2, "--until", 6, workers=1, code=75)
    assert result(run(shell, "--machines", 2, workers=1)) == 12 + sum(range(13))


DROPOUT = """
import torch
state["dropout"] = torch.nn.Dropout(0.1)
"""
DRIFTS = {
    "a layer's setting": (DROPOUT, "if (n, job.rank) == (3, 0): state['dropout'].p = 0.5"),
    "a large state, for one step": (
        "state['large'] = np.zeros(3_000_000)",
        "state['large'][0] = 99 * ((n, job.rank) == (8, 0))",
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize("drift", DRIFTS)
def test_any_other_difference_between_the_writers_stops_the_job(shell, drift):
    before, loop = DRIFTS[drift]
    if "torch" in before:
        pytest.importorskip("torch")
    write(shell, before=before, loop=loop, steps=20)
    stopped = run(shell, "--machines", 2, "--until", 10, workers=1, code=4)
    assert "the ranks that saved a checkpoint had different states" in stopped.err
