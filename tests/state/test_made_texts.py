"""A fork with another output is not given a path that leads to its parent's."""

import os
import re
from contextlib import nullcontext
from importlib.util import find_spec
from pathlib import Path

import pytest

from samestep.core.errors import UsageError
from samestep.state.outside.former_outputs import FormerOutputs
from samestep.state.outside.former_paths import FormerPath, FormerPaths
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


@pytest.mark.slow
@pytest.mark.parametrize(
    ("out", "edited", "code"),
    [
        ("words[0]", "new", 2),
        ("words[0]", "old edited", 0),
        ("f'run-{os.getpid()}'", "new", 0),
        ("words[os.path.isdir('resumed')]", "old other", 0),
    ],
)
def test_only_an_edit_of_the_output_in_a_file_of_settings_is_refused(shell, out, edited, code):
    before = f"words = open('settings').read().split(); out, path = {out}, None"
    write(shell, before=before, loop="path = path or out + '.txt'", after=APPEND)
    (shell.folder / "settings").write_text("old other")
    run(shell, "--until", 6, workers=1, code=75)
    (shell.folder / "settings").write_text(edited)
    (shell.folder / "resumed").mkdir()
    assert ("`path` holds 'old.txt'" in run(shell, workers=1, code=code).err) == bool(code)
    if code:
        run(shell, "--recover", "origin", workers=1)
        assert [each.name for each in shell.folder.glob("*.txt")] == ["new.txt"]


def _stop_with_a_path(shell, loop, after, *arguments):
    write(shell, before="import os, sys; out, path = sys.argv[2], None", loop=loop, after=after)
    assert _run_with(shell, "run", *arguments, until=("--until", 6)).process.returncode == 75
    shell.run("fork", "run", "--at", 6, "--dir", "fork")


def _run_with(shell, folder, *arguments, until=()):
    options = "--dir", folder, "--coordinators", 1, "--workers", 1, *until
    (job := shell.start("run", *options, "train.py", *arguments)).process.wait()
    return job


APPEND = "open(path, 'a').write('.')"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("folder", "option", "old", "new", "test", "export"),
    [
        ("run", "--out", "old", "new", "path is None", APPEND),
        ("fork", "--out", "old", "new", "step.number < 1", "os.replace('spare', path)"),
        ("fork", "--out", "old", "new", "step.number < 1", "import torch; torch.save(1, path)"),
        ("fork", "--epochs", 2, 4, "step.number % 100 == 0", APPEND),
        ("run", "--out", "old", "new", "path is None", "os.system(f'touch {path}')"),
    ],
)
def test_nothing_is_written_to_the_path_of_a_former_setting(
    shell, folder, option, old, new, test, export
):
    if "torch" in export and not find_spec("torch"):
        pytest.skip("torch is not installed")
    _stop_with_a_path(shell, f"if {test}: path = f'model-{{out}}'", export, option, old)
    (shell.folder / "spare").touch()
    job = _run_with(shell, folder, option, new)
    assert job.process.returncode == 2 and f"`path` holds 'model-{old}'" in job.err
    assert not (shell.folder / f"model-{old}").exists()
    assert _run_with(shell, "run", option, old).process.returncode == 0
    assert (shell.folder / f"model-{old}").exists()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("folder", "option", "old", "new", "after"),
    [
        ("fork", "--out", "old", "new", "open(path).read()"),
        ("run", "--out", "old", "new", "os.remove(path)"),
        ("run", "--epochs", 2, 4, APPEND),
        ("fork", "--out", "old", "new", "assert not os.system(f'touch best-{out} {path}er')"),
    ],
)
def test_a_former_settings_path_may_still_be_used(shell, folder, option, old, new, after):
    loop = f"if step.number < 1: path = f'best-{{out}}'; {APPEND}"
    _stop_with_a_path(shell, loop, after, option, old)
    assert _run_with(shell, folder, option, new).process.returncode == 0


@pytest.mark.parametrize(
    ("command", "is_refused"),
    [
        ("tar cf old/best x", True),
        ("cp x ./old/best", True),
        ("cc -oold/best x.c", True),
        ("cp x $PWD/old/best/weights", True),
        (["convert", "--to=old/best"], True),
        (["cp", "x", Path("old/best").absolute()], True),
        ({"TO": "old/best"}, True),
        ("cp x new/best", False),
        ("cp x new/old/best", False),
        ("cp x old/best-of-all bold/best", False),
        ("git rev-parse HEAD", False),
    ],
)
def test_no_command_is_given_the_path_of_a_former_setting(command, is_refused):
    outputs = FormerOutputs({"old/best": FormerPath("path", "new", True)})
    with pytest.raises(UsageError, match="`path` holds") if is_refused else nullcontext():
        outputs._hear_command("subprocess.Popen", (command, None))


@pytest.mark.parametrize(
    "keep",
    [
        "x.append(path)",
        "x.append({'file': [pathlib.Path(path)]})",
        "x.append(types.SimpleNamespace(file=path))",
        "x.append(f'my runs/{n + 1}{job.rank}')",
        "x.append(paths[job.rank])",
        "x.append(f'pred.{n + 1}.{job.rank}')",
        "x.append(f'{job.rank}')",
        "x.append(f'lr=1,seed=1/{job.rank}')",
        "x.append(f'2031-11-11T11:11:11-{job.rank}')",
    ],
)
def test_a_lone_ranks_path_is_given_to_no_new_rank_wherever_it_lies(program, keep, capsys):
    inside = f"path = f'pred-{{job.rank}}'\nif not x: {keep}\nsee(x)"
    alone = program.write("x, paths = [], ['a0', 'a1']", inside).run()
    assert list(program.run(alone, 3, rank=1, size=2).carried.lost) == ["x"]
    assert re.search("`x` holds '.*0.*', whose 0 may be the rank", capsys.readouterr().err)
    assert program.run(alone, 3, rank=0, size=2).seen[8] == alone.seen[8]


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        ("x = [f'shard-{k}0.tar' for k in range(20)]", "x.pop()"),
        ("out, x = 'runs/2030', []", "x.append(f'{out}/best.pt')"),
        ("x = []", "x.append({'top10': n / 10, 'note': f'loss {n / 10}'})"),
        ("x = []", "x.append({'loss': f'{n / 10:.4f}', 'lr': f'{n / 999:.1e}', 'ok': f'{n:.1%}'})"),
        ("x = []", "x.append(datetime.datetime(2030, 1, n + 1, tzinfo=datetime.UTC).isoformat())"),
        ("x = []", "x += '2030-01-01', str(datetime.timedelta(seconds=n))"),
        ("x = []", r"x.append(f'{n * 10},{n / 10}\n')"),
        ("x = []", "x.append(f'step {n}/100, {n / 10} it/s')"),
    ],
)
def test_a_new_rank_gets_a_zero_that_no_rank_has_made(program, before, inside):
    alone = program.write(before, f"{inside}; see(x)").run()
    new = program.run(alone, 3, rank=1, size=2)
    assert new.seen[8] == alone.seen[8] and not new.carried.lost


@pytest.mark.parametrize(
    "inside",
    [
        "if not x: x.append(f'part-{job.rank + 1}')",
        "if not x: path = 'part-%d' % (job.rank + 1); x.append(path)",
        "if n == 0: x = pathlib.Path(f'part-{job.rank + 1}')",
        "x.append(f'part-{job.rank + 1}.{n + 2}.txt')",
        "x += ['part-' + str(1 + job.rank)]",
    ],
)
def test_a_new_rank_is_not_given_a_path_that_counts_ranks_from_one(program, inside, capsys):
    alone = program.write("x = []", f"{inside}\nsee(x)").run()
    assert "x" in program.run(alone, 3, rank=1, size=2).carried.lost
    assert re.search("`x` holds 'part-1.*', whose 1 may come from", capsys.readouterr().err)
    assert program.run(alone, 3, rank=0, size=2).seen[8] == alone.seen[8]


def test_a_new_rank_makes_such_a_path_if_the_program_asks_for_it(program):
    alone = program.write("x = ''", "if not x: x = f'part-{job.rank + 1}'\nsee(x)").run()
    new = program.run(alone, 3, rank=1, size=2)
    assert new.seen[8] == ["('part-2',)"] and not new.carried.lost


@pytest.mark.parametrize(
    "inside",
    [
        "print(f'worker {job.rank + 1} has {x}')",
        "note = f'worker {job.rank + 1} has {x}'",
        "if n == 1: log.append(f'worker {job.rank + 1} is at step {n}')",
        "if job.rank == 0: note = f'part-{job.rank + 1}'; del note",
    ],
)
def test_a_new_rank_gets_a_one_that_no_rank_has_made(program, inside):
    inside = f"if n == 1: x += f'best-{{n}}.pt', 'top1'\n{inside}\nsee(x)"
    alone = program.write("x, log = [], []", inside).run()
    new = program.run(alone, 3, rank=1, size=2)
    assert new.seen[8] == alone.seen[8] and not new.carried.lost


@pytest.mark.slow
def test_a_job_that_counts_ranks_from_one_grows_from_its_origin(shell):
    loop = "if not files: files.append(f'part-{job.rank + 1}')"
    write(shell, before="files = []", loop=loop, after="assert once(files[0])")
    run(shell, "--until", 6, workers=1, code=75)
    assert "`files` holds 'part-1'" in run(shell, workers=2, code=2).err
    run(shell, "--recover", "origin", workers=2)
    assert {each.name for each in shell.folder.glob("part-*")} == {"part-1", "part-2"}


@pytest.mark.slow
def test_a_new_rank_does_not_write_to_the_path_that_the_first_has_listed(shell):
    loop = """
    if not files:
        path = f"pred-{job.rank}.txt"
        files.append(path)
    with open(files[0], "a") as file:
        file.write(str(job.rank))
    """
    write(shell, before="files, path = [], None", loop=loop)
    run(shell, "--until", 6, workers=1, code=75)
    assert "`files`" in run(shell, workers=2, code=2).err
    run(shell, "--recover", "origin", workers=2)
    for rank in "01":
        assert set((shell.folder / f"pred-{rank}.txt").read_text()) == {rank}


@pytest.mark.parametrize("step", [0, 1])
def test_a_new_rank_makes_its_own_path(program, step):
    """Nothing shows that the 0 in the other path is a step's."""
    inside = f"if not path: path = f'log-{{job.rank}}.txt'\nif n == {step}: best = f'best-{{n}}'"
    alone = program.write("path = best = ''", f"{inside}\nsee(path, best)").run()
    new = program.run(alone, 3, rank=1, size=2)
    assert new.seen[8] == [repr(("log-1.txt", f"best-{step}"))]
    assert list(new.carried.lost) == ["best"] * (step == 0)


@pytest.mark.parametrize(
    "guard",
    [
        "if not hasattr(log, 'path')",
        "if getattr(log, 'path', None) is None",
        "if 'path' not in vars(log)",
        "if not vars(log).get('path')",
        "try: log.path\nexcept AttributeError",
    ],
)
def test_so_does_one_that_asks_for_the_path_in_another_way(program, guard):
    inside = f"{guard}: log.path = f'log-{{job.rank}}.txt'\nsee(log.path)"
    alone = program.write("log = types.SimpleNamespace()", inside).run()
    new = program.run(alone, 3, rank=1, size=2)
    assert new.seen[8] == [repr(("log-1.txt",))] and not new.carried.lost


@pytest.mark.parametrize("guard", ["not made", "n == 0"])
def test_a_new_rank_that_would_not_make_its_path_lacks_it(program, guard):
    inside = f"if {guard}: path = f'log-{{job.rank}}.txt'; made = True\nsee(path)"
    alone = program.write("path = made = ''", inside).run()
    assert list(program.run(alone, 3, rank=1, size=2).carried.lost) == ["path"]
    assert not program.run(alone, 3, rank=0, size=2).carried.lost


@pytest.mark.slow
@pytest.mark.parametrize("guard", ["not hasattr(log, 'path')", "n == 0"])
def test_a_job_that_has_grown_writes_a_file_for_each_rank(shell, guard):
    loop, after = f"if {guard}: log.path = f'log-{{job.rank}}'", "assert once(log.path)"
    write(shell, before="class log: pass", loop=loop, after=after)
    run(shell, "--until", 6, workers=1, code=75)
    if guard == "n == 0":
        assert "`log.path`" in run(shell, workers=2, code=2).err
    run(shell, *["--recover", "origin"] * (guard == "n == 0"), workers=2)
    assert {each.name for each in shell.folder.glob("log-*")} == {"log-0", "log-1"}


WRITER = """
class Writer:
    def __init__(self, file): self.file = file
    def put(self, rank):
        with open(self.file, "a") as file: file.write(str(rank))

class Saver:
    def __init__(self): self.enabled, self.out = True, None
    def begin(self, rank):
        if self.enabled:
            self.path = f"pred-{rank}.txt"
            self.out = Writer(self.path)
    def save(self, rank):
        if self.out is None: self.begin(rank)
        self.out.put(rank)
x = Saver()
"""


@pytest.mark.slow
def test_a_new_rank_does_not_get_the_writer_that_the_first_made_behind_a_flag(shell):
    write(shell, before=WRITER, loop="x.save(job.rank)")
    run(shell, "--until", 6, workers=1, code=75)
    assert "`x.path`" in run(shell, workers=2, code=2).err
    run(shell, "--recover", "origin", workers=2)
    for rank in "01":
        assert set((shell.folder / f"pred-{rank}.txt").read_text()) == {rank}


def test_a_new_rank_gets_a_text_that_it_would_not_make_again(program):
    alone = program.write("note = ''", "if n == 1: note = f'rank {job.rank}'\nsee(note)").run()
    assert program.run(alone, 3, rank=1, size=2).seen[8] == alone.seen[8]


@pytest.mark.parametrize(("new", "is_former"), [("out", False), ("other", True)])
def test_an_output_may_be_spelled_in_another_way(new, is_former):
    made = FormerPaths([("--out", "out")], "job").record([os.path.join("out", "spelled")])
    later = FormerPaths([("--out", os.path.abspath(new))], "job")
    later.restore("path", [os.path.join("out", "spelled")], made)
    assert bool(later.found) == is_former


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        ("x = []", "k = job.rank + 1\nif not x: x.append(f'part-{k}')"),
        ("x = []\ndef own(job): return f'part-{job.rank + 1}'", "if not x: x.append(own(job))"),
        ("x = []", "k = int(job.rank) + 1; j = str(k)\nif not x: x += ['part-' + j]"),
    ],
)
def test_nor_is_it_given_one_with_its_rank_under_another_name(program, before, inside):
    alone = program.write(before, f"{inside}\nsee(*x)").run()
    assert alone.seen[8] == ["('part-1',)"]
    assert "x" in program.run(alone, 3, rank=1, size=2).carried.lost
