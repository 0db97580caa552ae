"""Each error of a store or a share names its cause."""

import errno
from pathlib import Path
from types import SimpleNamespace

import pytest

from samestep.core.errors import UsageError
from samestep.storage.claims import create_new
from samestep.system import stores
from samestep.system.atomic import write_durably

URL = stores.Url("mock://bucket/job/file")


def failing(number):
    def fail(*_, **__):
        raise OSError(number, "refused")

    return fail


def use_clients(monkeypatch, *writes):
    clients = (SimpleNamespace(pipe_file=each) for each in writes)
    monkeypatch.setattr(stores, "_clients", {})
    monkeypatch.setattr(stores, "_new_client", lambda _: next(clients))


def test_a_refusal_is_tried_with_a_new_client(monkeypatch):
    written = []
    use_clients(monkeypatch, failing(errno.EACCES), lambda _, data, mode: written.append(data))
    URL.write(b"a")
    URL.write(b"b")
    assert written == [b"a", b"b"]


def test_a_second_refusal_names_the_right(monkeypatch):
    use_clients(monkeypatch, *[failing(errno.EACCES)] * 2)
    with pytest.raises(PermissionError, match="the right to write"):
        URL.write(b"")


def test_a_store_without_conditional_writes(monkeypatch):
    use_clients(monkeypatch, failing(errno.ENOSYS))
    with pytest.raises(UsageError, match="lacks conditional writes"):
        create_new(URL, b"")


def test_a_share_that_cannot_rename(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "replace", failing(errno.ENOSYS))
    with pytest.raises(OSError, match="cannot rename"):
        write_durably(tmp_path / "file", b"")
    assert not list(tmp_path.iterdir())
