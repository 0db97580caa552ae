"""A process that waits for a hung shared folder can be killed, and so be started again."""

import os
import subprocess
import sys

import pytest

# A FUSE mount that nobody serves hangs. The second look-up of a name there ignores SIGKILL.
TWO_WAITERS = """
import ctypes, os, sys, time
from pathlib import Path
from samestep.storage.traffic import files_in
from samestep.system.anchors import anchor

folder = Path(sys.argv[1])
(folder / "mark").touch()
anchor(folder, folder / "mark")
fuse = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"hung", bytes(folder), b"fuse", 0, options) == 0

def await_block(pid):
    while Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "D":
        time.sleep(0.01)

for _ in range(2):
    if not (pid := os.fork()):
        os.close(fuse)
        files_in(folder)
    await_block(pid)
os.kill(pid, 9)
os.waitpid(pid, 0)
"""


@pytest.mark.slow
def test_the_second_process_that_lists_a_hung_folder_can_be_killed(tmp_path):
    if not os.access("/dev/fuse", os.W_OK) or subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("it needs root and FUSE")
    line = ["unshare", "-m", sys.executable, "-c", TWO_WAITERS, tmp_path]
    assert subprocess.run(line, timeout=60).returncode == 0
