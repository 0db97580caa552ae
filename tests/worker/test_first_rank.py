"""Which reads of the rank may be kept, and so cost a worker a new start."""

import os
import subprocess
import sys

import pytest

from samestep.worker.start.first_rank import _only_prints


@pytest.mark.parametrize(
    ("text", "is_harmless"),
    [
        ("if job.rank == 0:\n        print('starting')", True),
        ("print(f'rank {int(os.getenv(name))}')", True),
        ("print('starting'); main = job.rank == 0", False),
        ("main = job.rank == 0; print(main)", False),
        ("if job.rank == 0:\n        print('starting')\n        wandb.init()", False),
        ("if job.rank:\n        print('waiting')\n    else:\n        main = True", False),
        ("if main := job.rank == 0: print('starting')", False),
        ("print(set_up(job.rank))", False),
    ],
)
def test_only_a_print_is_harmless(tmp_path, text, is_harmless):
    (file := tmp_path / "train.py").write_text(f"with job:\n    {text}\n    train()\n")
    assert _only_prints(str(file), 2) == is_harmless


READS = """
from samestep.worker.start import first_rank
first_rank.watch()
import ranks
assert first_rank.as_read() is None
kept = ranks.rank()
assert first_rank.as_read() == 2
"""


def test_a_library_keeps_the_rank_only_if_it_asks_by_name(tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "ranks.py").write_text(
        "import os\n"
        "seen = dict(os.environ), os.environ.copy(), [os.environ[name] for name in os.environ]\n"
        "def rank(): return os.getenv('RANK')"
    )
    (script := tmp_path / "a.py").write_text(READS)
    variables = os.environ | {"RANK": "2", "PYTHONPATH": str(folder)}
    subprocess.run([sys.executable, script], env=variables, check=True)


COPY = "import os\nENV = os.environ.copy()\n"


@pytest.mark.parametrize(
    ("library", "use", "is_kept"),
    [
        (COPY + "kept = ENV['RANK']", "", True),
        (COPY, "kept = ranks.ENV.get('RANK')", True),
        (COPY + "kept = ENV.get('LOCAL_RANK')", "", False),
        (COPY, "print(os.environ['RANK'])", False),
        ("import lister\nWORDS = ['RANK']", "", False),
    ],
)
def test_a_copy_of_all_variables_counts_if_its_takers_name_the_rank(
    tmp_path, library, use, is_kept
):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "lister.py").write_text(COPY)
    (folder / "ranks.py").write_text(library)
    head = READS.partition("assert")[0]
    (script := tmp_path / "a.py").write_text(
        f"import os{head}{use}\nassert first_rank.as_read() == {2 if is_kept else None}"
    )
    variables = os.environ | {"RANK": "2", "PYTHONPATH": str(folder)}
    subprocess.run([sys.executable, script], env=variables, check=True)
