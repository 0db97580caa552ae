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
