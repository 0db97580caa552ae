"""A reader on another host shares no memory with a ledger's coordinator, and maybe no locks."""

import shutil
import sys
from contextlib import closing

import pytest

from samestep.protocol.consensus import Block, Outline, Write
from samestep.storage.ledger import DATABASE, Ledger, read_log
from samestep.system import disks

PAYLOADS = [b"%500d" % index for index in range(100)]


@pytest.fixture
def unlocked(tmp_path):
    """The files of a ledger that is in use."""
    with closing(Ledger(tmp_path / "live", coordinators=1)) as ledger:
        ledger.write([Write(1, Outline(((1, 0),), len(PAYLOADS)), True, Block(1, 0, PAYLOADS))])
        return shutil.copytree(tmp_path / "live", tmp_path / "seen")


def test_a_reader_that_sees_no_lock_changes_no_file(unlocked):
    before = {each: each.read_bytes() for each in unlocked.glob(f"{DATABASE}*")}
    assert list(read_log(unlocked).payloads) == PAYLOADS
    assert {each: each.read_bytes() for each in unlocked.glob(f"{DATABASE}*")} == before


def test_a_coordinator_may_start_during_a_read(unlocked, shell):
    reading = read_log(unlocked)
    code = """
from pathlib import Path
from samestep.protocol.consensus import Block, Outline, Write
from samestep.storage.ledger import Ledger
ledger = Ledger(Path(%r), coordinators=1)
ledger.write([Write(1, Outline(((1, 0),), 101), True, Block(1, 100, [b"new"]))])
"""
    shell.run("-c", code % str(unlocked), program=[sys.executable])
    assert list(reading.payloads) == PAYLOADS
    assert list(read_log(unlocked).payloads) == [*PAYLOADS, b"new"]


def test_a_reader_over_the_network_keeps_its_snapshot(unlocked, tmp_path, monkeypatch):
    (mounts := tmp_path / "mounts").write_text(disks.MOUNTS.read_text().replace(" - ", " - nfs "))
    monkeypatch.setattr(disks, "MOUNTS", mounts)
    reading = read_log(unlocked)
    (unlocked / f"{DATABASE}-wal").write_bytes(b"")  # The writer knows of no reader.
    assert list(reading.payloads) == PAYLOADS
