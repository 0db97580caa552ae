"""A job that d97963f began keeps version 1 of the order. `first_order/make.sh` wrote its run."""

import shutil
import tarfile
from pathlib import Path

import pytest

from samestep.core.order.order import Order
from samestep.data.manifest import Manifest

FOLDER = Path(__file__).with_name("first_order")
DIGEST = "093b4c45ccf3a423"  # Of the longer job, under d97963f.
pytestmark = pytest.mark.slow


@pytest.fixture
def digest(shell):
    with tarfile.open(FOLDER / "run.tar.xz") as archive:
        archive.extractall(shell.folder, filter="data")
    shutil.copy(FOLDER / "blocks_job.py", shell.folder)

    def of(folder, *options, code=0):
        words = "--dir", folder, *options, "blocks_job.py", "--long"
        return shell.run("run", *words, code=code).out.split()[-1:]

    return of


def test_it_is_extended_resumed_replayed_and_forked_in_its_own_order(shell, digest):
    digest("run", "--workers", 2, "--until", 8, code=75)
    assert digest("run", "--workers", 1) == [DIGEST] != digest("new", "--workers", 2)
    shell.run("replay", "--dir", "run", "--step", 9, "blocks_job.py", "--long")
    for step in 0, 9:
        shell.run(
            "fork", "run", "--at", step, "--dir", f"fork{step}", "--", "blocks_job.py", "--long"
        )
        assert digest(f"fork{step}", "--workers", 2) == [DIGEST]
    assert "order_version" in shell.run("diff", "run", "new", code=1).out


def test_its_records_are_shown_in_its_own_order(shell, digest):
    shell.run("run", "--workers", 1, "--dir", "run", "blocks_job.py")
    shell.run("blocks_job.py", "--save", program=shell.program[:1])
    shown = shell.run("show", "--dir", "run", "--step", 2, "--manifest", "mix.json", "--json").json
    mix = Manifest.load(shell.folder / "mix.json")
    first, second = (Order(mix, seed=3, global_batch=8, version=n).ids(2, 0, 1) for n in (1, 2))
    assert [record["id"] for record in shown["records"]] == first.tolist() != second.tolist()
