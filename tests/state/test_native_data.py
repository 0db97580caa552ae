"""What passes leave in a library's native memory is restored, or is named as unsaved."""

import re
import sys
import textwrap

import pytest

from samestep.state.outside.parts import transactions
from tests.interface.small_jobs import result, run, write
from tests.open.test_shrinks import AS_IF_LONG
from tests.state.test_older_carried_data import programs_sources
from tests.state.test_restored_data import holds_nothing, program

__all__ = ["program"]

IMAGE = "from PIL import Image, ImageDraw; x = Image.new('P', (16, 1))"
XML = "import xml.etree.ElementTree as ET; x = ET.fromstring('<a><b k=\"0\"/></a>')"
DATABASE = "import sqlite3; x = sqlite3.connect(':memory:'); x.execute('create table t (k)')"
INSERT, SUM = "x.execute('insert into t values (?)', [n])", "[*x.execute('select sum(k) from t')]"
COLORS = "x.convert('RGB').tobytes()"
SAMPLER = (
    "from scipy import stats\nclass A:\n  def draw(self): return self.x.{}\nx = A(); x.x = stats.{}"
)
RESTORED = {
    "a Halton sequence": (SAMPLER.format("random(1)", "qmc.Halton(2, seed=0)"), "pass", "x.draw()"),
    "a Sobol sequence": (SAMPLER.format("random(1)", "qmc.Sobol(2, seed=0)"), "pass", "x.draw()"),
    "a distribution": (SAMPLER.format("rvs()", "norm(); x.x.random_state = 1"), "pass", "x.draw()"),
    "one of vectors": (SAMPLER.format("rvs()", "dirichlet([1, 2], seed=1)"), "pass", "x.draw()"),
    "polars": (
        "import polars; x = polars.DataFrame({'k': [0]})",
        "x.extend(polars.DataFrame({'k': [n]}))",
        "x.rows()",
    ),
    "a palette": (f"{IMAGE}; pen = ImageDraw.Draw(x)", "pen.point((n, 0), (n, 3, 4))", COLORS),
    "a new pen": (IMAGE, "ImageDraw.Draw(x).point((n, 0), (n, 3, 4))", COLORS),
    "new elements": (XML, "ET.SubElement(x[-1], 'c', k=str(n)).tail = 'd'", "ET.tostring(x)"),
    "an attribute": (XML, "x[0].set('k', x[0].get('k') + '1')", "ET.tostring(x)"),
    "a text": (XML, "x[0].text = f'{x[0].text}{n}'", "ET.tostring(x)"),
    "one of many": (
        f"{XML}; x.extend([ET.Element('c') for _ in range(2000)])",
        "x[999].text = f'{x[999].text}{n}'",
        "x[999].text",
    ),
    "a tree": (
        f"{XML}; x = ET.ElementTree(x)",
        "x.getroot().append(ET.Comment(str(n)))",
        "ET.tostring(x.getroot())",
    ),
    "rows": (DATABASE, f"{INSERT}; x.commit()", SUM),
    "a transaction": (DATABASE, INSERT, f"({SUM}, x.in_transaction)"),
    "one from before the loop": (
        f"{DATABASE}; n = 9; {INSERT}",
        INSERT,
        f"({SUM}, x.in_transaction)",
    ),
    "one in each pass": (DATABASE, f"x.commit(); {INSERT}", f"({SUM}, x.in_transaction)"),
    "one that has ended": (
        f"{DATABASE}; n = 9; {INSERT}",
        f"{INSERT}; x.commit()",
        f"({SUM}, x.in_transaction)",
    ),
    "a scratch table": (DATABASE, f"x.execute('delete from t'); {INSERT}", SUM),
    "a connection's setting": (
        DATABASE,
        "x.text_factory = bytes if n == 1 else x.text_factory",
        "x.text_factory",
    ),
    "a cursor's rows": (f"{DATABASE}; x = x.cursor()", f"{INSERT}; x.connection.commit()", SUM),
}
NAMED = {
    "a sheet": ("import openpyxl; x = openpyxl.Workbook().active", "x.append([n])"),
    "a workbook": ("import openpyxl; x = openpyxl.Workbook()", "x.active['A1'] = n"),
    "a hash": ("import hashlib; x = hashlib.sha256()", "x.update(b'a')"),
    "a hash of any length": ("import hashlib; x = hashlib.shake_128()", "x.update(b'a')"),
    "a hash of Python's own": ("import hashlib; x = hashlib.blake2b()", "x.update(b'a')"),
    "a transaction that may be undone": (f"{DATABASE}; undo = lambda: x.rollback()", INSERT),
    "a savepoint": (DATABASE, f"{INSERT}; x.execute('SAVEPOINT a')"),
    "a check that waits for the commit": (
        f"{DATABASE}; x.execute('pragma foreign_keys = on')",
        INSERT,
    ),
    "an index that waits for the commit": (
        DATABASE.replace("table t", "virtual table t using fts5"),
        INSERT,
    ),
    "a temporary table": (
        DATABASE.replace("create", "create temp"),
        f"{INSERT}; x.commit()",
    ),
}


def require_libraries(source):
    for name in "PIL", "scipy", "polars", "openpyxl":
        if name in source:
            pytest.importorskip(name)


@pytest.fixture(autouse=True)
def only_the_programs_sources(monkeypatch):
    monkeypatch.setattr(transactions, "own_sources", programs_sources)


@pytest.fixture(params=RESTORED)
def restored(request):
    require_libraries(RESTORED[request.param][0])
    return RESTORED[request.param]


def test_it_is_restored(program, restored):
    before, change, value = restored
    program.write(before, f"{change}; see({value})").assert_resumes()


@pytest.mark.slow
def test_a_fork_ends_like_its_parent(shell, restored):
    before, change, value = restored
    # The fork has more workers, which a text with a 0 in it would forbid.
    loop = f"n += 1; {change}; state['w'] += sum(repr({value}).encode())"
    write(shell, before=before.replace('k="0"', 'k="2"'), loop=loop)
    whole = result(run(shell, workers=1))
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, workers=2, folder="fork")) == whole


@pytest.mark.parametrize("case", NAMED)
def test_it_is_named_only_if_a_pass_changes_it(program, case):
    before, change = NAMED[case]
    require_libraries(before)
    assert program.write(before, change).run().carried.unsaved == ("x",)
    assert holds_nothing(program.write(f"{before}; n = 0; {change}", "see(type(x))").run().data[8])


@pytest.mark.slow
def test_a_long_job_does_not_resume_with_half_a_hash(shell):
    before, change = NAMED["a hash"]
    write(shell, before=before, loop=change, after="print(x.hexdigest())")
    run(shell, "--until", 6, workers=1, code=75)
    options = "--dir", "run", "--coordinators", 1, "--workers", 1
    job = shell.start("run", *options, "train.py", program=(sys.executable, "-c", AS_IF_LONG))
    assert "`x`" in job.ends_with(2).err


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        (DATABASE.replace(":memory:", "rows.db"), f"{INSERT}; n % 2 and x.commit()"),
        (DATABASE, f"see({SUM})"),
        (SAMPLER.format("rvs()", "norm()"), "x.draw(), x.x.mean()"),
        (RESTORED["polars"][0], "see(x.sort('k').to_numpy(), x['k'].sum())"),
        (NAMED["a sheet"][0], "see(x.cell(n + 1, 1).value)"),
        (DATABASE, "n == 2 and x.close()"),
        (XML, "see(ET.tostring(x), x.find('b').attrib)"),
        (f"{IMAGE}; ImageDraw.Draw(x).point((0, 0), (1, 2, 3))", f"see({COLORS})"),
    ],
)
def test_a_file_or_a_read_carries_nothing(program, before, inside):
    require_libraries(before)
    assert holds_nothing(program.write(before, inside).run().data[8])


def test_a_restored_database_equals_that_of_a_rank_that_went_on(program):
    unbroken = program.write(*RESTORED["rows"][:2]).run()
    assert program.run(unbroken, 3).carried.kept == unbroken.carried.kept != {}


FAILS = "import contextlib\nwith contextlib.suppress(BaseException), x: 1 / 0"


@pytest.mark.slow
@pytest.mark.parametrize("where", ["loop", "after"])
@pytest.mark.parametrize("commits", [False, True])
def test_a_restored_transaction_is_not_undone_to_other_rows(shell, where, commits):
    code = {"loop": f"{INSERT}; state['w'] += {SUM}[0][0]", "after": f"print('ROWS', {SUM})"}
    code["loop"] = "x.commit(); " * commits + code["loop"]
    code[where] = f"if n in (9, 11):\n{textwrap.indent(FAILS, '  ')}\n{code[where]}"
    write(shell, before=DATABASE, **code)
    whole = run(shell, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    forked = run(shell, workers=1, folder="fork", code=0 if commits else 2)
    if commits:
        assert result(forked) == result(whole)
        assert re.findall("ROWS.*", forked.out) == re.findall("ROWS.*", whole.out) != []
    else:
        assert "SQLite" in forked.err
        assert "ROWS" not in forked.out
