"""The shared folder's lock is an open file, which does not outlive a forced unmount."""

import errno
import fcntl
import os

import pytest

from samestep.core.errors import DataError
from samestep.storage import tenancy


def test_the_folder_is_locked_anew_after_a_new_mount(tmp_path, monkeypatch):
    def lockf(descriptor, operation, plain=fcntl.lockf):
        if not os.fstat(descriptor).st_nlink:
            raise OSError(errno.ESTALE, "Stale file handle")
        plain(descriptor, operation)

    monkeypatch.setattr(fcntl, "lockf", lockf)
    monkeypatch.setattr(tenancy, "RENEW_S", 0)
    (held := tenancy.Tenancy(tmp_path, ["a:1"])).hold()
    (lock := tmp_path / "samestep.lock").unlink()
    with pytest.raises(DataError, match="Stale"):
        held.hold()
    held.hold()
    assert lock.read_bytes().startswith(b"a:1\n")
