"""Which variables of the environment count as a launch's settings."""

import os

import pytest

from samestep.core.launches import Launch
from samestep.launcher.settings import named_variables


@pytest.mark.parametrize(
    ("name", "line", "counts"),
    [
        ("LORA_RANK", "os.environ['{}']", True),
        ("TEMP", "os.environ['{}']", True),
        ("FROM_SCRATCH", "flag('{}')", True),
        ("SLURM_ARRAY_TASK_ID", "os.getenv('{}')", True),
        ("lr", "os.environ.get(\n  '{}')", True),
        ("lr", "os.getenv('{}')", True),
        ("lr", "group['{}']", False),
        ("_", "'{}'.join(parts)", False),
        *(
            (name, "os.environ['{}']", False)
            for name in ("LOCAL_RANK", "TERM", "SSH_CLIENT", "SLURM_CPUS_ON_NODE", "SLURM_JOB_ID")
        ),
    ],
)
def test_only_settings_that_the_program_names_count(tmp_path, monkeypatch, name, line, counts):
    monkeypatch.setenv(name, "8")
    (script := tmp_path / "job.py").write_text(line.format(name))
    assert [*dict(named_variables(str(script), b"secret"))] == [name] * counts


LONG = "weights " * 100_000


@pytest.mark.parametrize(
    ("files", "first", "second", "differs"),
    [
        ({"a": "1", "b": "1"}, "{}/a", "{}/b", False),
        ({"a": "1", "b": "2"}, "{}/a", "{}/b", True),
        ({"a": LONG, "b": LONG}, "./a", "./b", False),
        ({"a": LONG + "1", "b": LONG + "2"}, "./a", "./b", True),
        ({"a/x/y": "1", "b/x/y": "1", "b/__pycache__/y": ""}, "{}/a", "{}/b", False),
        ({"a/x/y": "1", "b/x/y": "2"}, "{}/a", "{}/b", True),
        ({"a/x": "1", "b/y": "1"}, "{}/a", "{}/b", True),
        ({"a/x": "1"}, "{}/a", "{}/b", True),
        ({f"{x}/{n}/y": x for x in "ab" for n in range(1000)}, "{}/a", "{}/b", True),
        ({}, "{}/a/cache", "{}/empty", False),
        ({"1": "", "2": ""}, "1", "2", True),
        ({}, "1/2", "1/3", True),
        ({}, "/think", "/no_think", True),
        ({}, "{}/pipe", "{}/empty", True),
    ],
)
def test_paths_agree_if_they_hold_the_same(tmp_path, monkeypatch, files, first, second, differs):
    monkeypatch.chdir(tmp_path)
    os.mkdir("empty")
    os.mkfifo("pipe")
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    one, other = (launch_with(x.format(tmp_path), tmp_path, monkeypatch) for x in (first, second))
    assert one.settings_unlike(other) == ["TASK"] * differs


def test_one_path_agrees_whatever_it_holds(tmp_path, monkeypatch):
    first = launch_with(str(tmp_path), tmp_path, monkeypatch, home="a")
    (tmp_path / "log").write_text("a line")
    assert not first.differs_from(launch_with(str(tmp_path), tmp_path, monkeypatch, home="b"))


def launch_with(value, folder, monkeypatch, home=None):
    monkeypatch.setenv("TASK", value)
    (script := folder / "job.py").write_text("os.environ['TASK']")
    return Launch("job.py", home=home or value, variables=named_variables(str(script), b"secret"))
