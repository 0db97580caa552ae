"""Ranks with equal states save the same bytes, whatever variables they keep."""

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
def test_each_writers_file_is_the_same_and_counts(shell, lost):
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
    assert len({each.name for each in folder.glob("agent-*/checkpoints/step-000000004-*")}) == 1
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


@pytest.mark.slow
def test_a_rank_that_alone_replaces_an_array_by_an_equal_one_is_stopped_by_name(shell):
    small_jobs.write(shell, loop="""if (n, job.rank) == (2, 0): state["w"] = state["w"].copy()""")
    assert "before step 4: the state's key 'w' is laid out" in small_jobs.run(shell, code=4).err


@pytest.mark.slow
def test_writers_whose_ranks_are_in_different_modes_save_the_same_file(shell):
    pytest.importorskip("torch")
    before = """
        import torch
        model = state["model"] = torch.nn.Dropout()
        def gradient(part):
            model.train()
            return {"g": np.ones(2) * len(part.ids)}
    """
    small_jobs.write(shell, before=before, loop="if job.rank == 0: model.eval()")
    small_jobs.run(shell, "--machines", 2, "--until", 6, workers=1, code=75)
    files = [x.read_bytes() for x in shell.folder.glob("run/agent-*/checkpoints/step-000000006-*")]
    assert len(files) == 2 and files[0] == files[1]
    assert small_jobs.result(small_jobs.run(shell, "--machines", 2, workers=1)) == 12


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["resume", "kill"])
def test_variables_move_with_the_array_and_the_list_that_they_name(shell, fault):
    small_jobs.write(
        shell,
        before="""
            v = state["v"] = np.zeros(2)
            log = state["log"] = []
        """,
        loop=f"""
            state["v"] = v = v + 1
            state["log"] = log = [*log, n]
            if (n, job.rank) == (5, 1) and {fault == "kill"}:
                die_once()
        """,
        after="""state["w"] += v + len(log)""",
    )
    if fault == "resume":
        small_jobs.run(shell, "--until", 6, code=75)
    assert small_jobs.result(small_jobs.run(shell, workers=3)) == 36
