"""A ledger may be a stranger's, so it chooses no store."""

import pytest

from samestep.coordinator.shared_history import SharedFolder
from samestep.core.errors import UsageError
from samestep.storage.claims import FolderClaim
from samestep.system.paths import locate


def test_a_store_that_only_the_ledger_names_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    monkeypatch.setattr(FolderClaim, "owner", lambda _: 7)
    store = locate("memory://theirs/job")

    def find(given):
        shared = SharedFolder(given, ["127.0.0.1:1"], tmp_path, remembered=False)
        return shared.find([str(store)], "", 7)

    with pytest.raises(UsageError, match="--checkpoint-dir"):
        find(None)
    assert find(store) == find(None) == store
