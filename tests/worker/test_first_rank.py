"""A rank that only decides or enters a `print` is not kept, so it costs no worker a new start."""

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
