"""Where the Trainer still departs from the stock one. Each reason names a file in journal/bugs."""

import pytest

from tests.open.expected import expect, open_bug
from tests.trainer import test_trainer_meddling as meddling

pytestmark = meddling.pytestmark
BUGS = {
    "aux_loss": "trainer-moe-aux-loss-weighted-by-tokens",
    "unlabelled": "trainer-unlabelled-step-skips-update",
    "rank_0_logs": "trainer-one-ranks-log-in-compute-loss",
}


@pytest.mark.parametrize("way", [pytest.param(x, marks=open_bug(y)) for x, y in BUGS.items()])
def test_a_job_ends_as_the_stock_trainer_does(shell, way):
    expected = meddling.start_stock(shell, way)
    meddling.run(shell, way, "--workers", 2 if way == "rank_0_logs" else 1)
    expect(meddling.outcome(shell.folder) == expected())
