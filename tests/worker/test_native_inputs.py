"""A file that native code opens is an input like any other, and what it writes is no edit."""

import os
import sys

import pytest

from tests.interface.small_jobs import result, run, write

pytestmark = pytest.mark.slow
NAME = 'the "rate" ä'
SQLITE = """
import sqlite3
db = sqlite3.connect(NAME, isolation_level=None)
get = lambda: db.execute("pragma user_version").fetchone()[0]
put = lambda x: db.executescript(f"pragma journal_mode=%s; pragma user_version={x}")
"""
LIBRARIES = {
    "libc": """
import ctypes
libc = ctypes.CDLL(None)
get = lambda: int(os.read(libc.open(NAME.encode(), 0), 1))
def put(x):
    os.write(libc.creat(b"new", 0o600), b"%d" % x)
    libc.rename(b"new", NAME.encode())
""",
    "safetensors": """
from safetensors.numpy import load_file, save_file
get = lambda: int(load_file(NAME)["x"][0])
put = lambda x: save_file({"x": np.array([x])}, NAME)
""",
    "pyarrow": """
import pyarrow, pyarrow.parquet
get = lambda: pyarrow.parquet.read_table(NAME)["x"][0].as_py()
put = lambda x: pyarrow.parquet.write_table(pyarrow.table({"x": [x]}), NAME)
""",
    "sqlite3": SQLITE % "off",
    "sqlite3 with a log": SQLITE % "wal",
}


def functions(library):
    return f"NAME = open('path').read() if os.path.exists('path') else {NAME!r}{LIBRARIES[library]}"


def put(shell, library, value):
    text = f"import os, numpy as np\n{functions(library)}put({value})"
    shell.run("-c", text, program=[sys.executable])


def edit_while_it_waits(shell, library, *, before="", loop):
    wait = "def wait():\n    once('waiting')\n"
    wait += "    while not os.path.exists('edited'): time.sleep(0.01)\n"
    put(shell, library, 1)
    before = f"{wait}{functions(library)}rate = get()\n{before}"
    write(shell, before=before, loop=f"{loop}\nif n == 11: state['w'] *= rate")
    job = shell.start("run", "--coordinators", 1, "--dir", "run", "train.py")
    shell.until((shell.folder / "waiting").exists)
    put(shell, library, 2)
    (shell.folder / "edited").touch()
    return job


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_new_worker_does_not_train_on_an_edited_file(shell, library):
    error = edit_while_it_waits(shell, library, loop="if n == 4: wait(); die_once()").ends_with(2)
    assert '"rate"' in error.err and "has changed since" in error.err


def test_nor_if_it_lies_far_from_the_program(shell, tmp_path_factory, monkeypatch):
    monkeypatch.setitem(globals(), "NAME", str(tmp_path_factory.mktemp("models") / "weights"))
    job = edit_while_it_waits(shell, "safetensors", loop="if n == 4: wait(); die_once()")
    assert "weights has changed since" in job.ends_with(2).err


@pytest.mark.parametrize(("library", "name"), [("pyarrow", "rate.parquet"), ("libc", "rate.csv")])
def test_nor_if_nothing_spells_its_path(shell, tmp_path_factory, library, name):
    (shell.folder / "path").write_text(str(tmp_path_factory.mktemp("data") / name))
    job = edit_while_it_waits(shell, library, loop="if n == 4: wait(); die_once()")
    assert f"{name} has changed since" in job.ends_with(2).err


def test_nor_if_the_edit_came_between_the_first_read_and_join(shell):
    job = edit_while_it_waits(shell, "libc", before="wait()", loop="if n == 4: die_once()")
    assert "has changed since" in job.ends_with(2).err


@pytest.mark.parametrize("library", LIBRARIES)
def test_what_the_program_writes_just_before_it_dies_stops_nothing(shell, library):
    put(shell, library, 1)
    write(shell, before=f"{functions(library)}get()", loop="if n == 4: put(2); die_once()")
    assert result(run(shell, workers=1)) == 12


def test_nor_does_what_another_machine_has_saved(shell):
    put(shell, "safetensors", 1)
    loop = "if (n, job.rank) == (2, 0): put(2)\nif (n, job.rank) == (6, 1): die_once()"
    write(shell, before=f"{functions('safetensors')}get()", loop=loop)
    assert result(shell.run("run", "--dir", "run", "--machines", 2, "train.py")) == 12


def test_nor_does_the_ledger_that_load_state_reads(shell):
    loop = "if n in (4, 8): die_once(f'died{n}')"
    write(shell, before="if os.path.exists('died4'): samestep.load_state('run')", loop=loop)
    assert result(run(shell, workers=1)) == 12


def test_the_programs_children_preload_only_what_the_user_gave(shell):
    write(shell, before=f"assert os.environ.get('LD_PRELOAD') == {os.getenv('LD_PRELOAD')!r}")
    assert result(run(shell, workers=1)) == 12
