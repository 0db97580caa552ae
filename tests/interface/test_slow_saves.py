"""A job whose checkpoints spend long on unchanged data names the remedy, once."""

import pytest

from tests.interface.small_jobs import run, write

ANY_IS_SLOW = "import samestep.worker.slow_saves; samestep.worker.slow_saves.SLOW_S = 0\n"


@pytest.mark.slow
@pytest.mark.parametrize(("setting", "times"), [(ANY_IS_SLOW, 1), ("", 0)])
def test_it_names_the_longest_container(shell, setting, times):
    before = f"{setting}few, rows = [0] * 2000, [0] * 3000"
    write(shell, before=before, loop="job.checkpoint(f'at-{n}')", steps=4)
    assert run(shell, workers=2).err.count("container is `rows`, with 3,000 items") == times
