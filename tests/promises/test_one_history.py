"""No move, kill, refusal or damaged ledger gives a job two histories, or leaves its copy behind."""

import pytest

from . import histories


@pytest.mark.slow
@pytest.mark.parametrize(
    "events",
    [
        ("other seed", "new folder", "earlier folder"),
        ("empty ledger", "old ledger"),
        ("kill and move",),
        ("double start",),
    ],
    ids=["moves", "ledgers", "kill", "double start"],
)
def test_a_job_keeps_one_history_through_its_starts(tmp_path, events):
    histories.judge(tmp_path, 0, events)
