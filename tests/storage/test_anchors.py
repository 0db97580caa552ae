"""A shared folder that is away is never taken for a new one, and a pool's is nobody else's."""

import re

import numpy as np
import pytest

from samestep.core.errors import DataError
from samestep.core.listing import Listing
from samestep.core.seats import Seats
from samestep.launcher.set_watch import Watch
from samestep.storage import pool_sets
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import FolderClaim, claim_shared
from samestep.storage.traffic import Unreadable
from samestep.system.anchors import anchor, making


def form(folder, number):
    assert pool_sets.form(folder, pool_sets.Sign(number, "name", Seats.of(["a:1"]), 1))


@pytest.fixture
def share(tmp_path):
    claim_shared(folder := tmp_path / "share", 7)
    anchor(folder, FolderClaim(folder).path)
    return folder


def test_nothing_is_written_beneath_a_lost_mount(share):
    away, state = share.rename(share.with_name("away")), np.zeros(8, np.uint8)
    share.mkdir()
    with pytest.raises(DataError, match="may not be mounted"):
        claim_shared(share, 7)
    with pytest.raises(DataError, match="may not be mounted"):
        Checkpoints([share]).save(1, state, job=7)
    assert not list(share.iterdir())
    away.replace(share)
    digest = Checkpoints([share]).save(1, state, job=7)
    assert list(Checkpoints([share]).paths()) == [(1, digest)]


def test_no_checkpoint_counts_as_missing_while_its_mount_is_lost(share):
    store, data = Checkpoints([share]), np.zeros(8, np.uint8)
    reader = store.open(1, store.publish(1, Listing(store.put(1, [[data]], job=7)), job=7))
    share.rename(share.with_name("away"))
    share.mkdir()
    for look in store.paths, reader.visit:
        with pytest.raises(Unreadable, match="may not be mounted"):
            look()


def test_a_write_within_a_brief_outage_does_not_count(share):
    def write():
        with making(share / "file"):
            away = share.rename(share.with_name("away"))
            share.mkdir()
            (share / "file").touch()
            share.rename(share.with_name("beneath"))
            away.rename(share)

    with pytest.raises(FileNotFoundError):
        write()


def test_a_pool_takes_a_bare_folder_for_an_outage(tmp_path):
    form(folder := tmp_path / "share", 1)
    (watch := Watch(folder, 10)).look()
    folder.rename(tmp_path / "away")
    with pytest.raises(DataError, match="lacks set 1"):
        watch.look()
    assert not watch.is_vacant


def test_a_pools_history_keeps_a_format_that_earlier_releases_refuse(tmp_path):
    Archive(tmp_path).create([b"entry"])
    for number in 1, 2, 3:
        form(tmp_path, number)
        names = [each.name for each in (tmp_path / "history").iterdir()]
        assert any(re.fullmatch(r"entries-\d+-\d+-[0-9a-f]{16}\.v2", each) for each in names)
        assert Archive(tmp_path).read() == [b"entry"]


def test_a_new_set_frees_the_claim_of_a_job_that_saved_nothing(tmp_path):
    form(tmp_path, 1)
    claim_shared(tmp_path, 7)
    form(tmp_path, 2)
    assert not FolderClaim(tmp_path).owner()
