import itertools
from types import SimpleNamespace

import pytest

from . import twin

WAITS = ["sleep", "infinity"]


def test_a_twin_that_stands_still_fails(tmp_path, monkeypatch):
    clock = itertools.count(step=twin.PATIENCE_S * 0.6)
    monkeypatch.setattr(twin, "time", SimpleNamespace(monotonic=clock.__next__))
    with pytest.raises(AssertionError, match="no commit"):
        twin.run_without_a_stall(WAITS, ["echo", '{"committed_steps": 5}'], tmp_path / "log", 9)


def test_a_twin_that_exits_with_an_error_fails(tmp_path):
    with pytest.raises(AssertionError, match="its last words"):
        twin.run_without_a_stall(
            ["sh", "-c", "echo its last words; exit 4"], ["false"], tmp_path / "log", 9
        )
