"""A disk that cannot be read is neither corrupt nor empty."""

import shutil
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from test_ledger_files import PAYLOADS, fill

from samestep.protocol.consensus import Block, Outline, Write
from samestep.storage.ledger import DATABASE, Ledger, read_log


@pytest.fixture
def bad_disk(shell):
    """Processes get read errors while the file `reads` exists, and likewise for `listings`."""
    library, source = shell.folder / "bad_disk.so", Path(__file__).with_name("bad_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    shell.environment["LD_PRELOAD"] = str(library)
    for kind in "reads", "listings":
        shell.environment[f"BAD_{kind.upper()}"] = str(shell.folder / kind)


@pytest.mark.slow
def test_read_errors_leave_the_ledgers_as_they_are(shell, bad_disk):
    run = "run", "--dir", "run", shell.script, "--steps", 300
    shell.run(*run[:3], "--until", 200, *run[3:], code=75)
    (shell.folder / "reads").touch()
    assert "nothing is lost" in shell.run(*run, code=1).err
    assert "is corrupt" not in shell.run("status", "--dir", "run", code=1).err
    assert not list(shell.folder.glob("run/*/corrupt-*"))
    (shell.folder / "reads").unlink()
    assert shell.committed_steps() == 200
    shell.run(*run)


def test_no_flipped_bit_in_the_first_page_leaves_a_ledger_unusable(tmp_path):
    sound = (fill(tmp_path / "sound") / DATABASE).read_bytes()
    column = sound.index(b"checksum INTEGER)")
    for at in 18, 19, *range(60, 64), *range(column, column + 8):
        for bit in 1, 2, 128:
            folder, content = tmp_path / "flipped", bytearray(sound)
            content[at] ^= bit
            folder.mkdir()
            (folder / DATABASE).write_bytes(content)
            with closing(Ledger(folder, coordinators=3)) as ledger:
                length = ledger.outline.length
                outline = Outline(((1, 0),), length + 1)
                ledger.write([Write(1, outline, True, Block(1, length, [b"more"]))])
            assert list(read_log(folder).payloads) in ([*PAYLOADS, b"more"], [b"more"])
            shutil.rmtree(folder)
