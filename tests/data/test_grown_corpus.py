"""A corpus that is indexed again after it grew is a new source, and is named for its repeats."""

import json
import shutil

import numpy as np
import pytest

import samestep
from samestep.data.overlap import overlaps

PROGRAM = """
import samestep

with samestep.join({data!r}, seed=1, global_batch=4, slots=2, steps={steps}, state=None) as job:
    for step, total in job.map_reduce(lambda part: {{"records": len(part.records)}}):
        pass
"""


def write(folder, name, numbers):
    folder.mkdir(exist_ok=True)
    with (folder / f"{name}.jsonl").open("a") as file:
        file.writelines(json.dumps({"n": n}) + "\n" for n in numbers)


@pytest.mark.parametrize("how", ["added", "appended", "copied", "other", "mixed", "same"])
def test_only_a_source_with_earlier_records_is_named(shell, how):
    write(corpus := shell.folder / "corpus", "part-0", range(40))
    shell.run("index", "corpus", "-o", "old.json")
    if how == "copied":
        corpus = shutil.copytree(corpus, shell.folder / "copy")
    elif how in ("other", "mixed"):  # Its file has the same name and size.
        write(corpus := shell.folder / "other", "part-0", reversed(range(40)))
    if how in ("added", "copied", "appended"):
        write(corpus, "part-0" if how == "appended" else "part-1", range(40, 60))
    shell.run("index", corpus, "-o", later := "new.json")
    if how == "mixed":
        shell.run("index", "--mix", "old.json=1", "--mix", "new.json=1", "-o", later := "both.json")

    phases = samestep.Phases([(0, shell.folder / "old.json"), (3, shell.folder / later)])
    if how in ("other", "mixed", "same"):
        assert list(overlaps(phases)) == []
    else:
        (remark,) = overlaps(phases)
        assert "from step 3 the source new repeats records of the earlier source old" in remark
        assert f"{corpus}/part-0.jsonl" in remark and "--mix" in remark


@pytest.mark.slow
def test_a_resume_on_the_grown_corpus_says_so_and_so_does_verify(shell):
    def run(data, steps, *options):
        (shell.folder / "train.py").write_text(PROGRAM.format(data=data, steps=steps))
        return shell.run("run", "--dir", "run", "--coordinators", 1, *options, "train.py")

    write(shell.folder / "corpus", "part-0", range(40))
    shell.run("index", "corpus", "-o", "old.json")
    assert "repeats" not in run("old.json", 3).err
    write(shell.folder / "corpus", "part-1", range(40, 60))
    shell.run("index", "corpus", "-o", "new.json")
    resumed = run([(0, "old.json"), (3, "new.json")], 6, "--workers", 3)
    assert resumed.err.count(words := "from step 3 the source new repeats records") == 1
    assert words in shell.run("verify", "--dir", "run").out


def remarks(shell):
    phases = [(0, shell.folder / "old.json"), (3, shell.folder / "new.json")]
    return list(overlaps(samestep.Phases(phases)))


def test_a_copy_whose_folders_reuse_names_and_whose_new_files_come_first(shell):
    (old := shell.folder / "old").mkdir()
    for n in range(20):
        write(old / "bc"[n // 10], n % 10, [100 + n])
    new = shutil.copytree(old, shell.folder / "new")
    for n in range(10):
        write(new / "a", n, [200 + n])
    for name in ("old", "new"):
        shell.run("index", name, "-o", f"{name}.json")
    (remark,) = remarks(shell)
    assert f"{new}/b/0.jsonl" in remark


def test_the_same_tokens_in_longer_windows(shell):
    np.save(shell.folder / "a.npy", np.arange(1024))
    for name, window in (("old", 8), ("new", 16)):
        shell.run("index", "a.npy", "--window", window, "-o", f"{name}.json")
    (remark,) = remarks(shell)
    assert "a.npy" in remark


def test_a_mixture_of_a_corpus_and_its_successor(shell):
    for name, numbers in (("old", range(40)), ("new", range(40, 60))):
        write(shell.folder / "corpus", name, numbers)
        shell.run("index", "corpus", "-o", f"{name}.json")
    shell.run("index", "corpus/new.jsonl", "-o", "added.json")
    said = shell.run("index", "--mix", "old.json=1", "--mix", "new.json=1").out
    assert "the source new repeats records of the earlier source old" in said
    assert "repeats" not in shell.run("index", "--mix", "old.json=1", "--mix", "added.json=1").out


def test_a_job_names_a_file_that_one_mixture_has_twice(shell):
    for part, name in enumerate(["old.json", "new.json"]):
        write(shell.folder / "corpus", f"part-{part}", range(40 * part, 40 * part + 40))
        shell.run("index", "corpus", "-o", name)
    shell.run("index", "--mix", "old.json=1", "--mix", "new.json=1", "-o", "both.json")
    (remark,) = overlaps(samestep.Manifest.load(shell.folder / "both.json"))
    assert "the source new repeats records of the earlier source old" in remark
