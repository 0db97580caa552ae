"""The carried data that version 0.5.0 saved is restored whole, and what it lacks is named."""

import sys

import msgspec
import pytest

from samestep.core.carried import OLDER
from samestep.state.outside.relative import own_sources
from samestep.state.outside.restoring import read_load
from tests.interface.small_jobs import write
from tests.open.expected import expect, open_bug
from tests.open.test_shrinks import AS_IF_LONG
from tests.state.test_restored_data import HEAD, HELD, program
from tests.state.written.loads import FILE, PROGRAMS

__all__ = ["program"]


@pytest.mark.parametrize("case", PROGRAMS)
def test_a_program_goes_on_with_it(program, case, request, monkeypatch):
    if "bar" in case:
        pytest.importorskip("tqdm")
    monkeypatch.setenv("SAMESTEP_TRUST", "1")  # Another home has sealed it.
    saved = msgspec.msgpack.decode(FILE.read_bytes())[request.node.callspec.id]
    unbroken = program.write(*PROGRAMS[case]).run()
    resumed = program.run(unbroken, 3, saved=[saved])
    for first, run in (3, resumed), (5, program.run(resumed, 5)):
        assert not run.carried.lost
        assert run.seen == {n: x for n, x in unbroken.seen.items() if n >= first}


def programs_sources():
    """The test modules that happen to be imported have the same names."""
    return {path: text for path, text in own_sources().items() if text.startswith(HEAD)}


def older(left):
    return b"\1" + msgspec.msgpack.encode([0, [], [], left])


def test_what_a_comprehension_had_gathered_is_named(program):
    unbroken = program.write("", "see([n for n in steps])", "_ in [0]", HELD).run()
    (name,) = program.run(unbroken, 3, saved=[]).carried.lost
    assert name.startswith(f"{OLDER}the statement in line")
    assert not program.run(unbroken, 3).carried.lost


TABLE = "import pandas; x = pandas.DataFrame({'a': [0]}); x['b'] = 1"


@pytest.mark.parametrize(
    ("before", "inside", "is_lost"),
    [
        (TABLE, "x.loc[len(x)] = [n, n]", True),
        (TABLE + "\ndef add_row(n): x.loc[len(x)] = [n, n]", "add_row(n)", True),
        (TABLE + "\ndef add_row(to): to.loc[len(to)] = [1, 1]", "add_row(x)", True),
        (TABLE + "\ndef add_row(): to = x; to.loc[len(to)] = [1, 1]", "add_row()", True),
        (TABLE + "\ndef get(): return x\ndef add(): x = get(); x['c'] = 1", "add()", True),
        (TABLE, "for y in [x]: y.loc[len(y)] = [n, n]\nsee(len(x))", True),
        (TABLE, "y = x; y.loc[len(y)] = [n, n]", True),
        (TABLE, "y = x; z = y.copy(); z['c'] = 1", False),
        (TABLE, "see(x['a'])", False),
        (TABLE + "\ndef row(n): x = pandas.DataFrame({'a': [n]}); x['b'] = 1", "row(n)", False),
        (TABLE + "\ndef wider(of): x = of.copy(); x['c'] = 1; return x", "see(wider(x))", False),
        (TABLE + "\ndef fill(x): x['c'] = 1", "fill({})", False),
        (TABLE + "\ndef wide(x):\n x = x.copy()\n x['c'] = 1", "wide(x)", False),
        (TABLE + "\ndef wide(y, n):\n if n: y = y.copy(); y['c'] = 1", "wide(x, n)", False),
        (TABLE + "\ndef row(): y = {'a': x.mean()}; y['b'] = 1", "row()", False),
        ("x = threading.local(); x.k = 0", "x.k += n", True),
        ("import contextvars; x = contextvars.ContextVar('x')", "x.set(x.get(0) + 1)", True),
        ("x = threading.local(); x.k = 0", "if n > 5: x.k += n", True),
    ],
)
def test_a_write_that_it_could_not_see_is_named(program, monkeypatch, before, inside, is_lost):
    if "pandas" in before:
        pytest.importorskip("pandas")
    monkeypatch.setattr("samestep.state.outside.older.own_sources", programs_sources)
    unbroken = program.write(before, inside).run()
    assert list(program.run(unbroken, 3, saved=[]).carried.lost) == [f"{OLDER}`x`"] * is_lost
    assert not program.run(unbroken, 3).carried.lost


HANDLER = """import logging
class Keep(logging.Handler):
    def __init__(self): super().__init__(); self.rows = []
    def emit(self, record): self.rows.append(record.msg)
x = Keep()
"""
DATABASE = "import sqlite3; x = sqlite3.connect({!r})\n"
DATABASE += "x.execute('create table if not exists t (k)')"
IN_FILE = "import mmap; f = open('f', 'w+b'); f.truncate(9); x = mmap.mmap(f.fileno(), 9)"
ECHO = "import logging\nclass Echo(logging.StreamHandler): pass\nx = Echo()"
INSERT = "x.execute('insert into t values (1)'); x.commit()"


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize(
    ("before", "inside", "is_lost"),
    [
        ("import mmap; x = mmap.mmap(-1, 9)", "x[n] = 1; see(x[:])", True),
        (DATABASE.format(":memory:"), INSERT, True),
        (HANDLER, "x.handle(logging.makeLogRecord({'msg': n}))", True),
        (DATABASE.format("file"), INSERT, False),
        (IN_FILE, "x[n] = 1", False),
        (ECHO, "see(x.level)", False),
    ],
)
def test_so_is_any_data_of_a_kind_that_it_never_saved(program, before, inside, is_lost):
    unbroken = program.write(before, inside).run()
    assert not program.run(unbroken, 3).carried.lost
    assert list(program.run(unbroken, 3, saved=[]).carried.lost) == [f"{OLDER}`x`"] * is_lost


@open_bug("upgrade-loses-what-was-never-saved")
def test_so_is_a_write_to_a_table_that_a_call_has_returned(program, monkeypatch):
    pytest.importorskip("pandas")
    monkeypatch.setattr("samestep.state.outside.older.own_sources", programs_sources)
    unbroken = program.write(TABLE, "y = max([x]); y.loc[len(y)] = [n, n]\nsee(len(x))").run()
    assert not program.run(unbroken, 3).carried.lost
    expect(bool(program.run(unbroken, 3, saved=[]).carried.lost))


@pytest.mark.slow
def test_a_later_versions_long_job_may_have_such_a_kind_and_carry_nothing(shell):
    write(shell, before="import mmap; x = mmap.mmap(-1, 9)", loop="state['w'] += x[0]")
    options = "run", "--dir", "run", "--coordinators", 1, "--workers", 2
    as_if_long = sys.executable, "-c", AS_IF_LONG
    shell.run(*options, "--until", 7, "train.py", program=as_if_long, code=75)
    shell.run(*options, "train.py", program=as_if_long)


@pytest.mark.slow
@pytest.mark.parametrize("first", [0, 9])
def test_this_versions_long_job_with_such_a_write_survives_a_kill_and_a_stop(shell, first):
    loop = f"if job.rank == 0 and n >= {first}: x.k += 1\nif (n, job.rank) == (3, 1): die_once()"
    before, after = "import threading; x = threading.local(); x.k = 0", "print('SUM', x.k)"
    write(shell, before=before, loop=loop, after=after)
    options = "run", "--dir", "run", "--coordinators", 1, "--workers", 2
    as_if_long = sys.executable, "-c", AS_IF_LONG
    shell.run(*options, "--until", 7, "train.py", program=as_if_long, code=75)
    assert f"SUM {12 - first}" in shell.run(*options, "train.py", program=as_if_long).out


def test_a_comprehension_that_is_dropped_lacks_nothing(program):
    unbroken = program.write("", "[see(n) for n in steps]", "_ in [0]", HELD).run()
    assert not program.run(unbroken, 3, saved=[]).carried.lost


@pytest.mark.parametrize(
    ("line", "lacking"), [("k += f()", 1), ("k = k + f()", 1), ("k = f() + k", 0)]
)
def test_an_operand_that_was_read_before_the_wait_is_named(program, monkeypatch, line, lacking):
    monkeypatch.setenv("SAMESTEP_TRUST", "1")
    unbroken = program.write(
        "k = 0\ndef f(): return next(steps, 0)", line, "_ in range(9)", HELD
    ).run()
    resumed = program.run(unbroken, 3, saved=[b"\1" + unbroken.data[3][1:]])
    assert len(resumed.carried.lost) == lacking


@pytest.mark.parametrize(
    ("inside", "is_lost"),
    [
        ("x.append(table(n))", True),
        ("x.append(threading.Thread()); x += [table(n)]", True),
        ("x.append(threading.Thread())", False),
        ("x.append(threading.Thread() if n else None)", False),
        ("x.append(threading.Thread() if n else table(n))", True),
        ("one = threading.Thread(); one.daemon = True; x.append(one)", False),
        ("one = threading.Thread(); one = table(n); x.append(one)", True),
        ("one = threading.Thread(); (lambda one: x.append(one))(table(n))", True),
        ("one = threading.Thread(); x.append(one)\nfor one in x: pass", False),
        ("def make(): return threading.Thread()\nx.append(make())", False),
        ("def make(): one = threading.Thread(); return one\nx.append(make())", False),
        ("def make(): return threading.Thread() if n else table(n)\nx.append(make())", True),
        ("def keep(one): x.append(one)\nkeep(threading.Thread())", False),
        ("def keep(one): x.append(one)\nkeep(threading.Thread()); keep(one=table(n))", True),
        ("def keep(one): x.append(one)\nkeep(threading.Thread()); [*map(keep, 'a')]", True),
        ("one = table(n); two = one; one = two; x.append(one)", True),
    ],
)
def test_what_it_left_out_is_named_unless_it_is_a_sink(program, monkeypatch, inside, is_lost):
    monkeypatch.setattr("samestep.state.outside.older.own_sources", programs_sources)
    before = "left_out = []; table = str"
    unbroken = program.write(before, inside.replace("x", "left_out")).run()
    lost = program.run(unbroken, 3, saved=[older(["left_out"])]).carried.lost
    assert list(lost) == [f"{OLDER}`left_out`"] * is_lost


def test_a_bar_that_begins_at_the_first_step_lacks_nothing(program):
    pytest.importorskip("tqdm")
    before = "from tqdm import tqdm; tqdm.monitor_interval = 0"
    joined = "bar = tqdm(total=9, initial=job.first_step)"
    unbroken = program.write(before, "bar.update(); see(bar.n)", joined=joined).run()
    resumed = program.run(unbroken, 3, saved=[older([])])
    assert not resumed.carried.lost and resumed.seen[8] == unbroken.seen[8]


OUT_OF_STEP = {
    "a bar": (
        "from tqdm import tqdm; tqdm.monitor_interval = 0; x = tqdm(total=9)",
        "x.update(); see(x.n)",
    ),
    "a callback": ("x = []; dict(on_metrics=x.append)", "x += [n]"),
    "groups": (
        "x = 0",
        "for n in group: x += n",
        "_, group in itertools.groupby(job.steps(), bool)",
    ),
}


@pytest.mark.parametrize("case", OUT_OF_STEP)
def test_what_it_saved_without_its_place_is_named(program, monkeypatch, case):
    pytest.importorskip("tqdm")
    monkeypatch.setenv("SAMESTEP_TRUST", "1")
    unbroken = program.write(*OUT_OF_STEP[case]).run()
    resumed = program.run(unbroken, 3, saved=[b"\1" + unbroken.data[3][1:]])
    assert [name for name in resumed.carried.lost if name.startswith(f"{OLDER}`x")]


@pytest.mark.parametrize(("test", "is_lost"), [("k % 2 == 0", True), ("out is None", False)])
def test_a_writer_is_named_if_carried_data_says_when_it_is_made(
    program, monkeypatch, test, is_lost
):
    monkeypatch.setenv("SAMESTEP_TRUST", "1")
    monkeypatch.setattr("samestep.state.outside.older.own_sources", programs_sources)
    inside = f"if {test}: out = csv.writer(types.SimpleNamespace(write=len))\nk += 1; see(out)"
    unbroken = program.write("import csv; k = 0; out = None", inside).run()
    load = read_load(unbroken.data[3])
    saved = b"\1" + msgspec.msgpack.encode([0, load.changes, [], ["out"], load.program])
    assert list(program.run(unbroken, 3, saved=[saved]).carried.lost) == [f"{OLDER}`out`"] * is_lost
