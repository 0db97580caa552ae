"""No move, refusal or damaged ledger gives a job a second history, or leaves its copy behind."""

import pytest

from . import histories


@pytest.mark.slow
@pytest.mark.parametrize(
    "events",
    [("other seed", "new folder", "earlier folder"), ("empty ledger", "old ledger")],
    ids=["moves", "ledgers"],
)
def test_a_job_keeps_one_history_through_its_starts(tmp_path, events):
    histories.judge(tmp_path, 0, events)
