"""Where the Trainer still departs from the stock one. Each reason names a file in journal/bugs."""

from tests.open.expected import expect, open_bug
from tests.trainer import test_trainer_meddling as meddling

pytestmark = meddling.pytestmark


@open_bug("trainer-one-ranks-log-in-compute-loss")
def test_what_only_rank_0_logs_in_compute_loss_does_not_depend_on_the_workers(shell):
    """This trainer's `log` has another use for the rank."""
    expected = meddling.start_stock(shell, "rank_0_logs own_loop")
    meddling.run(shell, "rank_0_logs own_loop", "--workers", 2)
    expect(meddling.outcome(shell.folder) == expected())
