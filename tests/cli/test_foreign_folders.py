"""Another user's folder steers no job, and a link that was planted in a folder steers no write."""

import json
import os

import pytest

JOB = """
import samestep

with samestep.join(samestep.Manifest.from_counts([8]), seed=1, global_batch=4, state=None) as job:
    print(list(job.map_reduce(lambda part: {"count": 1})))
"""
OTHER = 61002
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")


@pytest.fixture(autouse=True)
def _files(shell):
    (shell.folder / "job.py").write_text(JOB)
    (shell.folder / "records.jsonl").write_text('{"text": "one"}\n')


@pytest.mark.parametrize(
    "link",
    [
        "corpus.json.samestep/draft.table",
        "corpus.json.samestep/draft.log",
        "run/logs/rank-0.log",
        pytest.param("run/coordinator-0/ledger.sqlite", marks=pytest.mark.slow),
    ],
)
def test_a_planted_link_is_refused_and_its_target_left_alone(shell, link):
    (own := shell.folder / "own").touch()
    (shell.folder / link).parent.mkdir(parents=True)
    (shell.folder / link).symlink_to(own)
    index, run = ("index", "records.jsonl", "-o", "corpus.json"), ("run", "--dir", "run", "job.py")
    error = shell.run(*(run if link.startswith("run") else index), code=2).err
    assert f"{link} is a symbolic link" in error
    assert own.read_bytes() == b""


@as_root
@pytest.mark.parametrize("theirs", ["run", "run/secret", "run/run.json"])
def test_no_job_starts_in_what_another_user_owns(shell, theirs):
    (run := shell.folder / "run").mkdir()
    (run / "secret").write_text("the other user chose this secret")
    (run / "run.json").write_text("{}")
    os.chown(shell.folder / theirs, OTHER, OTHER)
    error = shell.run("run", "--dir", "run", "job.py", code=2).err
    assert f"{theirs} belongs to another user" in error
    assert sorted(os.listdir(run)) == ["run.json", "secret"]


@as_root
def test_another_user_s_note_sends_no_request(shell):
    (run := shell.folder / "run").mkdir()
    (note := run / "run.json").write_text(json.dumps({"launched": True}))
    os.chown(note, OTHER, OTHER)
    assert "belongs to another user" in shell.run("stop", "--dir", "run", code=2).err
