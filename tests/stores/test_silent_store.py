"""A store that takes every call and answers none gives an error after a few of them."""

import os
import socket
from contextlib import suppress
from unittest.mock import Mock

import pytest

from samestep.system import patience, stores

s3fs = pytest.importorskip("s3fs")


@pytest.mark.parametrize("call", ["read_bytes", "stat", "iterdir", "write"])
def test_a_silent_store_is_given_up(monkeypatch, call):
    with socket.create_server(("127.0.0.1", 0), backlog=512) as silent:
        environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{silent.getsockname()[1]}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": "a test secret",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setattr(stores, "_clients", {})
        monkeypatch.setattr(s3fs.S3FileSystem, "read_timeout", 0.2)
        monkeypatch.setattr(stores, "_WRITE_S", 1.0)
        monkeypatch.setattr(stores, "_SILENCE_S", 0.2)
        monkeypatch.setattr(patience, "PATIENCE_S", 0.2)
        with pytest.raises(OSError, match="s3://bucket/file"):
            getattr(stores.Url("s3://bucket/file"), call)(*[b"x"] * (call == "write"))
        silent.setblocking(False)
        calls = 0
        with suppress(BlockingIOError):
            while True:
                silent.accept()[0].close()
                calls += 1
    assert calls <= 4
    assert calls >= 2 or call == "write"  # One dead connection must not fail a read.


def test_a_stall_outlasts_the_patience_for_errors(monkeypatch):
    store = Mock(**{"cat_file.side_effect": [s3fs.core.FSTimeoutError()] * 3 + [b"x"]})
    monkeypatch.setattr(stores, "file_system", lambda *_, **__: store)
    monkeypatch.setattr(patience, "PATIENCE_S", 0.0)
    assert stores.Url("mock://bucket/file").read_bytes() == b"x"
