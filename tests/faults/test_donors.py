"""Survivors with equal states may describe them differently, and any one description will do."""

import shutil

import pytest

import samestep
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


@pytest.mark.slow
@pytest.mark.parametrize("lost", ["agent-0", "agent-1"])
def test_each_writers_file_counts_though_their_bytes_differ(shell, lost):
    small_jobs.write(
        shell,
        before="""
            state["log"] = []
            first = state["log"] if os.environ["RANK"] == "0" else None
        """,
        loop="""
            state["log"] = [n]
            if n == 3:
                job.checkpoint("best")
        """,
    )
    small_jobs.run(shell, "--machines", 2, "--until", 8, workers=1, code=75)
    folder = shell.folder / "run"
    assert len({each.name for each in folder.glob("agent-*/checkpoints/step-000000004-*")}) == 2
    shutil.rmtree(folder / lost)

    assert samestep.load_state(folder, "best")["log"] == [3]
    assert {4, 8} <= set(small_jobs.status(shell)["checkpoints"])
    shell.run("verify", "--dir", "run")
    shell.run("fork", "run", "--at", 4, "--dir", "fork")
    assert samestep.load_state(shell.folder / "fork", 4)["log"] == [3]
    assert small_jobs.result(small_jobs.run(shell, "--machines", 2, workers=1)) == 12
    assert samestep.load_state(folder, "best")["log"] == [3]


@pytest.mark.slow
@pytest.mark.parametrize("keeper", [0, 1])
def test_the_first_weights_that_one_rank_keeps_outlive_a_restore_from_another_rank(shell, keeper):
    small_jobs.write(
        shell,
        before=f"""first = state["w"] if os.environ["RANK"] == "{keeper}" else None""",
        loop=f"""
            if (n, job.rank) == (5, {keeper}):
                die_once()
        """,
        after=f"""if job.rank == {keeper}: open("first", "w").write(str(first[0]))""",
    )
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace('"w"] += ', '"w"] = state["w"] + '))
    job = small_jobs.run(shell, "--machines", 2, workers=1)
    assert (shell.folder / "died").exists()
    assert small_jobs.result(job) == 12 and (shell.folder / "first").read_text() == "0.0"


@pytest.mark.slow
def test_the_first_weights_that_a_middle_rank_keeps_outlive_a_resume(shell):
    small_jobs.write(
        shell,
        before="""first = state["w"] if os.environ["RANK"] == "1" else None""",
        after="""if job.rank == 1: open("first", "w").write(str(first[0]))""",
    )
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace('"w"] += ', '"w"] = state["w"] + '))
    for until in 4, 8:
        small_jobs.run(shell, "--until", until, workers=3, code=75)
    assert small_jobs.result(small_jobs.run(shell, workers=3)) == 12
    assert (shell.folder / "first").read_text() == "0.0"
