"""Samples promise no particular slot, so they put up with one that cannot be audited."""

import pytest

from .test_audited_jobs import Run, unaudited

pytestmark = pytest.mark.slow


def test_they_go_on_past_a_slot_whose_gradient_follows_a_result(shell):
    run = Run(shell, "later", options=("--audit", 0.5))
    assert sum(map(sum, run.passed.values())) >= 14 and not run.doubts
    assert run.results == unaudited(shell, "later")


def test_they_are_refused_if_no_slot_can_pass(shell):
    assert "waited for a result" in Run(shell, "late", options=("--audit", 0.5), codes=[2]).err
