"""A flag is never restored without what the call behind it did. Output needs no restoring."""

import sys
import types

import pytest

from tests.state.test_restored_data import program  # noqa: F401

# ruff: noqa: F811

C = "import ctypes; c = ctypes.CDLL(None)\n"
ONCE = """
class Once:
    done = False
    def __init__(self): self.library = ctypes.CDLL(None)
    def __call__(self):
        was, self.done = self.done, True
        return not was
    @property
    def is_due(self): return not self.done
    def seed(self):
        if self.done: return
        self.done = True
        self.library.srand(7)
    def run(self, what, *arguments):
        if self(): what(*arguments)
x = Once()
"""
LOST = {
    "a flag": ("x = False", "if not x: c.srand(7); x = True"),
    "beside output": ("x = False", "if not x: print(n); c.srand(7); x = True"),
    "a result that is kept": ("x = None", "if x is None: x = [c.srand(7)]"),
    "a stage": ("x = 0", "if x < n // 2: x += 1; c.srand(x)"),
    "a count": ("x = 0", "x += 1\nif x % 9 == 1: c.srand(x)"),
    "else": ("x = False", "if x: pass\nelse: c.srand(7)\nx = True"),
    "continue": ("x = False", "if x: continue\nx = True\nc.srand(7)"),
    "a break": ("x = 0", "while True:\n  if x: break\n  c.srand(7); x = 1"),
    "or": ("x = False", "x or c.srand(7)\nx = True"),
    "match": ("x = 0", "match x:\n  case 0: c.srand(7)\nx = 1"),
    "while": ("x = [7]", "while x: c.srand(x.pop())"),
    "for": ("x = [7]", "for k in x: c.srand(k)\nx.clear()"),
    "except": ("x = {}", "try: x[0]\nexcept KeyError: x[0] = 1; c.srand(7)"),
    "a key": ("x = {'done': 0}", "if not x.get('done'): c.srand(7); x['done'] = 1"),
    "a set": ("y = set(); x = y", "if 1 not in x: c.srand(7); x.add(1)"),
    "another name": ("y = None; x = set(); y = x", "if 1 not in x: c.srand(7); x.add(1)"),
    "a copy": ("x = False", "due = not x; x = True\nif due: c.srand(7)"),
    "a choice": ("x = 0", "due = False\nif not x: due = x = True\nif due: c.srand(7)"),
    "a function": ("x = False\ndef f(): c.srand(7)", "if not x: f(); x = True"),
    "an argument": ("x = 0\ndef f(k):\n  if k == 0: c.srand(7)", "f(x); x = 1"),
    "a default": ("def f(x=[]):\n  if not x: c.srand(7); x.append(1)", "f()"),
    "a partial": ("x = 0; f = functools.partial(c.srand, 7)", "if not x: f(); x = 1"),
    "a list of work": ("x = [lambda: c.srand(7)]", "if x: x.pop()()"),
    "a table of stages": ("x = 0; to = [lambda: c.srand(7), int]", "to[x](); x = 1"),
    "getattr": ("x = 0", "if not x: getattr(c, 'srand')(7); x = 1"),
    "map": ("x = 0", "if not x: list(map(c.srand, [7])); x = 1"),
    "a late import": ("x = 0", "if not x:\n  import locale as k; k.setlocale(k.LC_TIME); x = 1"),
    "a library's plain object": (
        "x = 0; y = type('Y', (), {'__module__': 'y', 'on': eval('lambda y: 0', {})})()",
        "if not x: y.on(); x = 1",
    ),
    "a local partial": (
        "x = 0\ndef f(k):\n  g = functools.partial(c.srand, 7)\n  if not k: g()",
        "f(x); x = 1",
    ),
    "a filter": ("import warnings; x = 0", "if not x: warnings.simplefilter('default'); x = 1"),
    "a context": ("x = 0", "if not x: np.errstate(over='warn').__enter__(); x = 1"),
    "an item": ("import mmap; y = mmap.mmap(-1, 9); x = 0", "if not x: y[0] = abs(1); x = 1"),
    "a database in memory": (
        "import sqlite3; db = sqlite3.connect(':memory:'); x = 0",
        "if not x: db.execute('create table t (k)'); x = 1\nif n == 8: db.close()",
    ),
    "a method": (ONCE, "x.seed()"),
    "a property": (ONCE, "if x.is_due: c.srand(7); x.done = True"),
    "a called object": (ONCE, "if x(): c.srand(7)"),
    "a callback": (ONCE, "x.run(c.srand, 7)"),
    "a generator": (
        "def f():\n  for k in range(99):\n    if k == 1: c.srand(7)\n    yield\nx = f()",
        "next(x)",
    ),
}


@pytest.mark.parametrize("case", LOST)
def test_a_call_behind_carried_data_is_named_as_lost(program, case):
    before, inside = LOST[case]
    program.write(C + before, inside)
    lost = program.run(program.run(), 3).carried.lost
    assert [name for name in lost if name.startswith("the effect of `")]


def test_the_name_has_the_call_and_the_data(program):
    program.write(C, "if i == 0: c.srand(7)", loop="i, n in enumerate(job.steps())")
    name = "the effect of `c.srand()` behind the count in enumerate()"
    assert program.run().carried.unsaved == (name,)


@pytest.mark.parametrize("config", ["jax.config", "config"])
def test_a_setting_of_jax_is_named(program, config):
    pytest.importorskip("jax")
    inside = f"if not x: {config}.update('jax_enable_x64', False); x = True"
    run = program.write("import jax; from jax import config; x = False", inside).run()
    assert run.carried.unsaved == (f"the effect of `{config}.update()` behind `x`",)


def test_so_it_is_with_no_flag(program):
    config = pytest.importorskip("jax").config
    before = "import jax; jax.config.update('jax_enable_x64', False)"
    try:
        run = program.write(before, "if n == 1: jax.config.update('jax_enable_x64', True)").run()
    finally:
        config.update("jax_enable_x64", False)
    assert run.carried.unsaved == ("jax.config.jax_enable_x64",)


@pytest.mark.parametrize("before", ["import switches\ndef f():", "def f(): import switches;"])
def test_an_assignment_in_another_file_is_named(program, tmp_path, monkeypatch, before):
    (tmp_path / "switches.py").write_text("import heapq\ndef switch(): heapq.mode = 1")
    monkeypatch.setattr("heapq.mode", 0, raising=False)
    monkeypatch.syspath_prepend(tmp_path)
    program.write(f"{before} switches.switch()\nx = 0", "if not x: f(); x = 1")
    try:
        assert program.run().carried.unsaved == ("the effect of `heapq.mode =` behind `x`",)
    finally:
        del sys.modules["switches"]


TORCH = "import torch; model = state['model'] = torch.nn.Linear(2, 2)\n"
EVALUATES = """
@torch.no_grad()
def evaluate(net):
    net.eval()
    scores = []
    for rows in torch.utils.data.DataLoader(torch.ones(4, 2), 2):
        scores.append(net(rows.to('cpu')).softmax(1).mean().item())
    net.train(); torch.cuda.empty_cache()
    return np.mean(scores)
"""
BOARD = """
from torch.utils.tensorboard import SummaryWriter
class Log:
    def __init__(self): self.writer = SummaryWriter('board')
    def add(self, k): self.writer.add_scalar('k', k); self.writer.close()
log = Log()
"""
HARMLESS = {
    "printing": ("import sys", "print(f'{n}'.strip()); sys.stdout.flush()"),
    "logging": ("import logging; log = logging.getLogger('a')", "log.info(n); logging.debug(n)"),
    "accelerate's logger": (
        "from accelerate import PartialState, logging\n"
        "PartialState(cpu=True); log = logging.get_logger('a')",
        "log.info(n)",
    ),
    "a file": ("import json", "with open('f', 'w') as f: json.dump(n, f); f.write('')"),
    "folders": (
        "import os, shutil; top = pathlib.Path('a')",
        "os.makedirs(top); (top / 'b').write_text(''); shutil.rmtree(os.path.join('a'))",
    ),
    "NumPy": ("", "np.save('w', state['w']); state['log'].append(np.ones(2).sum())"),
    "a part": ("class A:\n  def f(self, part):\n    if best: part.contribute(g=1)", "pass"),
    "a thread's method": ("class T(threading.Thread):\n  def f(self): print()\nt = T()", "t.f()"),
    "a record": ("@dataclasses.dataclass\nclass Row: k: int", "print(Row(n))"),
    "Python's own": ("import typing, uuid", "print(typing.cast(str, uuid.uuid4().hex))"),
    "in place": ("", "np.add.at(state['w'], 0, 1); np.add(1, 1, out=np.ones(()))"),
    "torch.save": (TORCH, "torch.save(copy.deepcopy(model.state_dict()), 'best')"),
    "torch's evaluation": (TORCH + EVALUATES, "print(evaluate(model))"),
    "torch's tensorboard": (BOARD, "log.add(n)"),
    "a marked function": (C + "def f(): c.getpid()\nf.samestep_scratch = True", "f()"),
}


@pytest.mark.parametrize("case", HARMLESS)
def test_output_and_arithmetic_behind_carried_data_resume(program, case):
    for library in ("torch", "tensorboard", "accelerate"):
        if library in case:
            pytest.importorskip(library)
    before, call = HARMLESS[case]
    inside = f"if -n < best:\n  best = -n\n  {call}\nsee(best)"
    program.write(before + "\nbest = 9", inside).assert_resumes()


def test_a_call_that_each_pass_or_each_process_makes_resumes(program):
    before = C + "x = 0\ndef begin():\n  if not x: c.srand(1)\nbegin()\nif not x: c.srand(2)"
    program.write(before, "x += 1; c.srand(x); see(c.rand())").assert_resumes()


def test_a_file_that_the_program_does_not_use_is_not_read(program, tmp_path, monkeypatch):
    (file := tmp_path / "other.py").write_text(C + "f = lambda: x or c.srand(7)")
    other = types.ModuleType("other")
    other.__file__ = str(file)
    monkeypatch.setitem(sys.modules, "other", other)
    program.write("x = 0", "x += 1; see(x)").assert_resumes()


EPOCHS = "epoch in range(5):\n  {}\n  for n in itertools.islice(steps, 2)"


def test_a_call_at_the_start_of_each_epoch_is_named(program):
    program.write(C, loop=EPOCHS.format("c.srand(epoch)"), joined="steps = job.steps()")
    lost = program.run(program.run(), 3).carried.lost
    assert "the effect of `c.srand()` behind the place in `for epoch`" in lost


def test_a_call_in_each_pass_of_an_epoch_is_not(program):
    program.write(C, "c.srand(epoch)", EPOCHS.format("print(epoch)"), "steps = job.steps()")
    assert program.run(program.run(), 3).carried.lost == {}


ROWS = """
import sqlite3
db = sqlite3.connect(':memory:', check_same_thread=False); db.execute('create table t (k)')
db.executemany('insert into t values (?)', zip(range(99)))
ALL = 'select k from t'
x = db.execute(ALL)
"""
FILE = "import os, mmap; pathlib.Path('f').write_text('a\\n' * 99)\n"
READER = "class Rows:\n  def take(self): return self.x.fetchone()\nrows = Rows(); rows.x = x"
MOVED = {
    "fetchone": (ROWS, "x.fetchone()"),
    "fetchmany": (ROWS, "x.fetchmany(2)"),
    "next": (ROWS, "next(x)"),
    "a for": (ROWS, "for row in x: break"),
    "islice": (ROWS, "list(itertools.islice(x, 2))"),
    "a generator": (ROWS + "rows = (row for row in x)", "next(rows)"),
    "a wrapper": (ROWS + "x = enumerate(x)", "next(x)"),
    "a method": (ROWS + READER, "rows.take()"),
    "an argument": (ROWS + "def take(x): return x.fetchone()", "take(x)"),
    "a query in one pass": (ROWS, "if n == 1: x.execute(ALL)\nx.fetchone()"),
    "a cursor of one pass": (ROWS + "x = None", "if x is None: x = db.execute(ALL)\nx.fetchone()"),
    "a text that is written too": (FILE + "x = open('f', 'r+')", "x.readline()"),
    "a file that is written too": (FILE + "x = open('f', 'r+b')", "x.read(1)"),
    "such a descriptor": (FILE + "x = os.open('f', os.O_RDWR)", "os.read(x, 1)"),
    "a mapping": (FILE + "x = mmap.mmap(-1, 99)", "x.read(1)"),
}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("case", MOVED)
def test_a_place_that_cannot_be_saved_is_named_as_lost(program, case):
    program.write(*MOVED[case])
    lost = program.run(program.run(), 3).carried.lost
    assert lost.keys() & {"the place in `x`", "the place in `self.x`"}


PLACED = {
    "a query in each pass": (ROWS, "x.execute(ALL)\nif n: see(n, x.fetchone(), next(x))"),
    "a chained query": (ROWS, "see(n, x.execute(ALL).fetchone())"),
    "a cursor of each pass": (ROWS, "y = db.execute(ALL); see(n, y.fetchall())"),
    "a caller's query": (ROWS + "def f(y): return y.fetchone()", "x.execute(ALL); see(n, f(x))"),
    "inserts": (ROWS, "x.execute('insert into t values (1)'); db.commit(); see(n)"),
    "before the loop": (ROWS + "first = x.fetchone()", "see(n, first)"),
    "a seek": (FILE + "x = open('f', 'r+b')", "x.seek(n); see(x.read(1))"),
    "a descriptor's seek": (
        FILE + "x = os.open('f', os.O_RDWR)",
        "os.lseek(x, n, os.SEEK_SET); see(os.read(x, 1))",
    ),
    "a log": (FILE + "x = open('f', 'w+')", "x.write('a'); see(n)"),
}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("case", PLACED)
def test_a_place_that_each_pass_sets_or_none_reads_resumes(program, case):
    program.write(*PLACED[case]).assert_resumes()


@pytest.mark.xfail(strict=True, reason="unseen-data-lost-at-resume")
def test_a_librarys_global_that_one_step_sets_is_restored_or_named(program):
    before = "import calendar; calendar.setfirstweekday(0)"
    inside = "if n in (1, 8): calendar.setfirstweekday(n % 8)\nsee(calendar.firstweekday())"
    unbroken = program.write(before, inside).run()
    resumed = program.run(unbroken, 3)
    assert resumed.carried.lost or resumed.seen[3] == unbroken.seen[3]
