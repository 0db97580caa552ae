"""Data in native code that a fork loses, or is refused for."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow
DB = "db = sqlite3.connect(':memory:'); db.execute('create table t (k)')\n"
ROWS = "db.executemany('insert into t values (?)', zip(range(20))); db.commit()\n"
HABITS = {
    "anonymous-mmap-content-lost": (
        "mmap",
        "x = mmap.mmap(-1, 4)",
        "x[0] += 1; state['w'] += x[0] * (n == 11)",
    ),
    "generator-over-a-cursor-begins-again": (
        "sqlite3",
        DB + ROWS + "rows = (r[0] for r in db.execute('select k from t'))",
        "state['w'] += next(rows) * (n == 11)",
    ),
    "large-polars-table-loses-its-writes": (
        "polars",
        "x = polars.DataFrame({'k': np.zeros(3_000_000, int)})",
        "x[n, 'k'] = n; state['w'] += x['k'].sum() * (n == 11)",
    ),
}


@pytest.mark.parametrize("name", [pytest.param(x, marks=open_bug(x)) for x in HABITS])
def test_a_fork_ends_as_its_parent_does(shell, name):
    library, before, loop = HABITS[name]
    pytest.importorskip(library)
    write(shell, before=f"import {library}\n{before}", loop=loop)
    whole = result(run(shell, "--keep-every", 6, workers=1))
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    expect(result(run(shell, folder="fork", workers=1)) == whole)
