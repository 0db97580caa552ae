"""Data whose meaning the source does not tell."""

from tests.open.expected import expect, open_bug
from tests.state.test_made_texts import lost_with_another_number
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("cached-path-sends-fork-to-parents-folder")
def test_a_fork_is_not_given_a_path_with_its_parents_number(program, monkeypatch):
    expect(lost_with_another_number(program, monkeypatch, "--epochs", "model-{sys.argv[2]}"))
