"""A fork with another output is not given a path that leads to its parent's."""

import pytest

from tests.interface.small_jobs import run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

ACTED_ON = {
    "a test": ("path = None", "if path is None: path = pathlib.Path(OUT) / 'model'"),
    "a flag": ("path = made = ''", "if not made: path, made = f'{OUT}/model', True"),
    "the first pass": ("", "if n == 0: path = OUT + '/model'"),
    "or": ("path = None", "path = path or f'{OUT}/model'"),
    "a table": ("path = {}", "if 0 not in path: path[0] = f'{OUT}/model'"),
    "old files": ("import os; path = []", "path += [f'{OUT}/{n}']\nif n > 9: os.remove(path[0])"),
}
READ = "\nif n > 9: see(path)"


@pytest.mark.parametrize("case", ACTED_ON)
def test_only_a_fork_with_another_output_is_refused(program, case):
    before, inside = ACTED_ON[case]
    parent = program.write(before, inside + READ).run(OUT="old")
    assert list(program.run(parent, 3, OUT="new", job_id="fork").carried.lost) == ["path"]
    assert not program.run(parent, 3, OUT="old", job_id="fork").carried.lost
    assert not program.run(parent, 3, OUT="new").carried.lost


def test_a_replay_with_the_forks_output_does_not_hide_that(program):
    parent = program.write(*ACTED_ON["a test"]).run(OUT="old")
    replay = program.run(parent, 3, OUT="new")
    assert list(program.run(replay, 5, OUT="new", job_id="fork").carried.lost) == ["path"]


def test_a_fork_knows_where_its_parents_best_model_is(program):
    parent = program.write("best_at = ''", "if n < 2: best_at = f'{OUT}/{n}'\nsee(best_at)").run(
        OUT="old"
    )
    fork = program.run(parent, 3, OUT="new", job_id="fork")
    assert not fork.carried.lost and fork.seen[8] == parent.seen[8]


def lost_with_another_number(program, monkeypatch, option, text):
    monkeypatch.setattr("sys.argv", ["train.py", option, "2"])
    inside = f"if n == 2: text = f'{text}'\nsee(text)"
    parent = program.write("import sys; text = ''", inside).run()
    monkeypatch.setattr("sys.argv", ["train.py", option, "4"])
    return list(program.run(parent, 3, job_id="fork").carried.lost)


@pytest.mark.parametrize(
    ("option", "text", "lost"),
    [
        ("--epochs", "epoch {n}", []),
        ("--epochs", "models/epoch-{n}.pt", []),
        ("--seed", "epoch {n}", []),
        ("--seed", "model-{sys.argv[2]}", ["text"]),
        ("--run-id", "models/{sys.argv[2]}", ["text"]),
    ],
)
def test_a_number_counts_only_if_it_names_the_run(program, monkeypatch, option, text, lost):
    assert lost_with_another_number(program, monkeypatch, option, text) == lost


@pytest.mark.slow
def test_a_real_fork_leaves_its_parents_export(shell):
    before = "out, path = open('out').read(), None"
    write(
        shell, before=before, loop="path = path or out + '.txt'", after="open(path, 'a').write('.')"
    )
    (shell.folder / "out").write_text("old")
    run(shell, "--until", 6, workers=1, code=75)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    (shell.folder / "out").write_text("new")
    assert "`path`" in run(shell, folder="fork", workers=1, code=2).err
    assert not (shell.folder / "old.txt").exists()
