"""The loser of an exclusive write learns at once that it has lost."""

import errno

import pytest

from samestep.storage.claims import create_new
from samestep.system import stores


class Store:
    """As s3fs reports SeaweedFS's 412, which does not name the condition that failed."""

    writes = 0

    def pipe_file(self, url, content, mode):
        self.writes += 1
        raise OSError(errno.EINVAL, "At least one of the pre-conditions you specified did not hold")

    def cat_file(self, url, start, end):
        return b"x"


def test_a_refusal_that_names_no_condition(monkeypatch: pytest.MonkeyPatch):
    store = Store()
    monkeypatch.setattr(stores, "file_system", lambda *_, **__: store)
    assert not create_new(stores.Url("mock://bucket/claim"), b"mine")
    assert store.writes == 1
