"""In a job of two, a new worker replays the last pass alone, and then shares the update again."""

import pytest

from tests.pytorch.test_train import ALL, ending, in_one_copy, plain_ending, run, shared

pytestmark = pytest.mark.slow


def test_a_worker_of_two_is_lost_in_the_shared_update(shell):
    trap = {"TRAP": "kill OneCopy.catch_up 6"}
    job = run(shell, "train", "train", "Program", "--workers", 2, env=trap)
    assert "one worker is left" in job.err
    assert ending(shell, "train", job) == plain_ending(shell, "Program", "--workers", 1)
    assert shared(job) == in_one_copy(job) == ALL
