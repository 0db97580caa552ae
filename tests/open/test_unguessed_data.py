"""Data whose meaning the source does not tell."""

import pytest

from tests.open.expected import expect, open_bug
from tests.state.test_made_texts import lost_with_another_number
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("bars-count-beside-first-step")
def test_a_bar_is_restored_beside_another_use_of_the_first_step(program):
    pytest.importorskip("tqdm")
    before = "from tqdm import tqdm; tqdm.monitor_interval = 0"
    joined = "bar = tqdm(total=9, desc=str(job.first_step))"
    unbroken = program.write(before, "bar.update(); see(bar.n)", joined=joined).run()
    expect(program.run(unbroken, 3).seen[8] == unbroken.seen[8])


@open_bug("cached-path-sends-fork-to-parents-folder")
def test_a_fork_is_not_given_a_path_with_its_parents_number(program, monkeypatch):
    expect(lost_with_another_number(program, monkeypatch, "--epochs", "model-{sys.argv[2]}"))
