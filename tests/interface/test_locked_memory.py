"""Linux copies a private page that is locked or pinned, and the copy must never be read stale."""

import ctypes
import mmap
import os
import subprocess
import sys
from collections import deque
from pathlib import Path

import pytest

from samestep.core.errors import UsageError
from samestep.system import written_pages
from samestep.transport import memory
from samestep.transport.array_lender import ArrayLender

PROGRAM = Path(__file__).with_name("programs") / "locking.py"
LOCK_ALL = "import ctypes; assert ctypes.CDLL(None).mlockall(3) == 0; bytearray(300 << 20)"
slow = pytest.mark.slow


@pytest.mark.parametrize(
    ("how", "when", "loop"),
    [
        ("all", "before", "sums"),
        ("page", "loop", "sums"),
        pytest.param("all", "loop", "sums", marks=slow),
        pytest.param("briefly", "body", "sums", marks=slow),
        pytest.param("page", "body", "sums", marks=slow),
        pytest.param("briefly", "thread", "sums", marks=slow),
        pytest.param("briefly", "thread", "train", marks=slow),
        pytest.param("all", "before", "train", marks=slow),
        pytest.param("page", "loop", "train", marks=slow),
    ],
)
def test_a_program_that_locks_memory_gets_every_result_right(shell, how, when, loop):
    if how != "page" and subprocess.run([sys.executable, "-c", LOCK_ALL]).returncode:
        pytest.skip("this user may not lock all of a process's memory")
    layout = "--coordinators", 1, "--workers", 2
    job = shell.run("run", "--dir", "run", *layout, PROGRAM, how, when, loop)
    assert "Traceback" not in job.err


def test_a_page_that_is_locked_while_its_region_is_idle_shows_the_next_result():
    agent, worker = ArrayLender(writable=True), ArrayLender(writable=False)
    region = memory.Region.create(4 * mmap.PAGESIZE)

    def deliver(value):
        data = region.lend(region.size)
        data[:] = value
        envelope, new = agent.wrap(None, data)
        return worker.unwrap(envelope, deque([os.dup(new.fileno())] if new else []))

    address = deliver(1).ctypes.data
    assert ctypes.CDLL(None).mlock(ctypes.c_void_p(address), mmap.PAGESIZE) == 0
    assert set(deliver(2)) == {2}


def test_a_page_map_that_hides_writes_is_not_trusted(monkeypatch):
    monkeypatch.setattr(written_pages, "_IS_WRITTEN", bytes(256))
    assert not written_pages.can_tell_writes.__wrapped__()


def test_a_kernel_whose_private_mappings_are_shared_is_refused(monkeypatch):
    memory.check_mappings()
    monkeypatch.setattr(mmap, "MAP_PRIVATE", mmap.MAP_SHARED)
    with pytest.raises(UsageError, match="does not map shared memory as Linux does"):
        memory.check_mappings()
