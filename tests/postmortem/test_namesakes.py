"""A metric that is named like a result keeps the name, and the result is numbered."""

import math

import pytest
from msgspec.structs import replace

from samestep.core.entries import Commit
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.series import table_of
from tests.interface.small_jobs import run, write
from tests.postmortem.test_verify import story


def ledger(result, metrics):
    """Each of five steps has this result `loss`, and some have a metric `loss`."""

    def filled(commit):
        added = {"loss": metrics[commit.step - 1]} if commit.step - 1 in metrics else {}
        return replace(commit, keys=("loss",), scalars={0: result}, metrics=added)

    return LedgerReader([filled(x) if isinstance(x, Commit) else x for x in story(steps=5)])


def test_a_sum_and_a_mean_have_a_column_each():
    job = ledger(25.0, {1: 2.5, 3: 25.0})
    rows = list(table_of(job.entries).values())
    assert [row.get("loss") for row in rows] == [None, 2.5, None, 25.0, None]
    assert [row["loss (2)"] for row in rows] == [25.0] * 5
    sent = [job.history.rows.rows(range(n, n + 1), job.entries.__getitem__)[0] for n in range(5)]
    assert sent == [{"loss": 25.0}, rows[1], *[{"loss": 25.0}] * 3]


@pytest.mark.parametrize("value", [2.5, math.nan])
def test_a_metric_that_only_repeats_its_result_shares_the_column(value):
    rows = table_of(ledger(value, {0: value, 2: value}).entries)
    assert [list(row) for row in rows.values()] == [["loss"]] * 5


@pytest.mark.slow
def test_a_fork_keeps_both_columns(shell):
    before = "gradient = lambda part: {'g': np.ones(2), 'loss': 2.5}"
    write(shell, before=before, loop="if n in (1, 2): step.metrics['loss'] = 2.5", steps=4)
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 2, "--dir", "fork")
    table = shell.run("steps", "--dir", "fork", "--csv", "loss", "loss (2)").out
    assert table == "step,loss,loss (2)\n0,,10.0\n1,2.5,10.0\n"
