"""Pieces that wait on a machine's own disk for a slow store."""

import shutil
from unittest.mock import patch

import numpy as np
import pytest

from samestep.agent.aside import set_aside
from samestep.system.disks import is_on_own_disk

PARTS = [np.arange(size, dtype=np.uint8) for size in (200, 0, 7)]


def test_the_copies_outlive_an_update_and_leave_no_file(tmp_path):
    if not is_on_own_disk(tmp_path, or_in_memory=False):
        pytest.skip("the temporary folder is not on a disk")
    parts = [each.copy() for each in PARTS]
    copies = set_aside(tmp_path, parts)
    parts[0][:] = 0
    np.testing.assert_equal(copies, PARTS)
    assert not any(tmp_path.iterdir())


def test_a_folder_in_memory_or_none_at_all_takes_nothing(tmp_path):
    assert set_aside(tmp_path / "missing", PARTS) is None
    assert set_aside("/dev/shm", PARTS) is None


@pytest.mark.parametrize(("free", "is_taken"), [(2**30, False), (2**30 + 207, True)])
def test_it_leaves_room_for_the_ledger_and_the_programs_files(tmp_path, free, is_taken):
    usage = shutil.disk_usage(tmp_path)._replace(free=free)
    on_a_disk = patch("samestep.agent.aside.is_on_own_disk", return_value=True)
    with on_a_disk, patch.object(shutil, "disk_usage", return_value=usage):
        assert (set_aside(tmp_path, PARTS) is not None) == is_taken
