"""Survivors with equal states may describe them differently, and any one of them is a donor."""

import pytest

from tests.interface import small_jobs


@pytest.mark.slow
def test_a_variable_that_one_survivor_keeps_does_not_stop_a_recovery(shell):
    small_jobs.write(
        shell,
        before="""
            state["large"], state["log"] = np.zeros(500_000), []
            first = (state["large"], state["log"]) if os.environ["RANK"] == "0" else None
        """,
        loop="""
            state["large"], state["log"] = state["large"] + 1, [n]
            if (n, job.rank) == (5, 2):
                die_once()
        """,
    )
    job = small_jobs.run(shell, "--machines", 3, workers=1)
    assert (shell.folder / "died").exists()
    assert small_jobs.result(job) == 12
