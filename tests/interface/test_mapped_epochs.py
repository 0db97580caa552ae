"""Epochs that a loop in C calls, over one held iterator."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

EPOCH = """steps = iter(job.map_reduce(gradient))
    def epoch(_):
      for step, total in itertools.islice(steps, 4):"""


@pytest.mark.slow
def test_the_first_epochs_end_is_not_the_loops(shell):
    write(shell, before="import itertools", inside="list(map(epoch, range(3)))")
    edit(shell, "for step, total in job.map_reduce(gradient):", EPOCH)
    run(shell, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=1)) == 12
