"""A program that is resumed sees in each pass what it saw in the unbroken run, or is told why not.

Each program runs in this process: unbroken, from step 3, and from step 5 of that second run.
"""

import os
import runpy
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from samestep.core.carried import ALL_STEPS, MADE, READ
from samestep.core.errors import DataError
from samestep.state.outside.carried import Carried
from samestep.state.outside.preamble import Preamble
from samestep.state.outside.restoring import read_load
from samestep.state.state import State
from samestep.worker.function_digests import reached_by
from tests.ratchet import verdicts

HEAD = """
import argparse, array, collections, copy, dataclasses, datetime, decimal, enum, fractions
import functools, gzip, heapq, io, itertools, pathlib, queue, random, threading, time, types
import numpy as np
"""
BODY = """
state = {{"w": np.zeros(3), "log": [], "lr": 1.0}}
{before}
job = join(state)
{joined}
for {loop}:
{inside}
"""
# It stands for samestep's own job, so its code is not the program's.
JOB = """
class Job:
    body = function = id

    def __init__(self, values):
        self.state, self.first_step, self.rank = State(values), run.first, run.rank
        self.restarted, self.world_size = run.first > 0, run.size
        self.preamble = Preamble(values, saw_first_state=not run.unseeded)

    def steps(self):
        values = self.state.values
        self.preamble.end()
        if run.snapshot is not None:
            self.state.restore(run.snapshot)
        place = dict(rank=run.rank, size=run.size, step=run.first, program=run.program)
        place["job"], place["declared"] = run.job, self.state.first_keys
        place["reads"] = lambda: reached_by(self.function)
        run.carried = Carried(values, run.saved, preamble=self.preamble, **place)
        for run.step in range(run.first, 9):
            run.carried.look(surely=True)
            run.data[run.step] = run.carried.save()
            run.unsaved[run.step] = run.carried.unsaved
            run.states[run.step] = self.state.snapshot(lambda size: np.empty(size, np.uint8))
            self.body(run.step)
            run.carried.begin_pass()
            values["w"] += 1
            values["lr"] /= 2
            yield run.step

def see(*values):
    run.seen.setdefault(run.step, []).append(repr(values))
"""


class Program:
    def __init__(self, path, in_function):
        self._path, self._in_function = path, in_function
        self.samestep_scratch = True

    def write(self, before="", inside="pass", loop="n in job.steps()", joined=""):
        before, inside, joined = map(textwrap.dedent, (before, inside, joined))
        inside = textwrap.indent(inside, "    ")
        text = BODY.format(before=before, joined=joined, loop=loop, inside=inside)
        if self._in_function:
            text = f"def main():{textwrap.indent(text, '    ')}\nmain()"
        # A new name each time, since Python keeps the lines of a file that it has read.
        self._path = self._path.with_stem(f"{self._path.stem}_")
        self._path.write_text(HEAD + text)
        return self

    def run(self, parent=None, first=0, *, saved=None, rank=0, size=1, **names):
        run = SimpleNamespace(first=first, rank=rank, size=size, seen={}, data={}, states={})
        run.program, run.unseeded = hash(self._path.read_text()), names.pop("unseeded", False)
        run.samestep_scratch, run.snapshot = True, parent and parent.states[first]
        run.unsaved, run.job = {}, names.pop("job_id", "first")
        run.saved = ([parent.data[first]] if parent else []) if saved is None else saved
        ours = {"__name__": "samestep.stand_in", "run": run, "np": np}
        ours |= {each.__name__: each for each in (State, Preamble, Carried, reached_by)}
        exec(compile(JOB, "<job>", "exec"), ours)
        names |= {"join": ours.pop("Job"), "see": ours["see"]}
        del ours
        text = self._path.read_text()
        with ThreadPoolExecutor(1) as apart:  # Or each search would read this module's tables too.
            ended = apart.submit(runpy.run_path, os.fspath(self._path), names, "__main__")
        verdicts.note(run, text, parent, saved is not None, ended.exception())
        ended.result()
        return run

    def assert_resumes(self):
        last = unbroken = self.run()
        assert len({repr(each) for each in unbroken.seen.values()}) > 1
        for first in 3, 5:
            last = self.run(last, first)
            assert (last.carried.lost, last.carried.unsaved) == ({}, ())
            assert last.seen == {n: x for n, x in unbroken.seen.items() if n >= first}


def holds_nothing(data):
    """It may still say which version has saved it."""
    load = read_load(data)
    return not (load.since or load.changes or load.unsaved or load.left)


@pytest.fixture(params=["script", "function"])
def program(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Program(tmp_path / "program.py", request.param == "function")


METER = """
@dataclasses.dataclass
class Meter:
    total: float = 0
    def add(self, x): self.total += x
"""
LINES = "pathlib.Path('f').write_bytes(''.join(f'{k}é' * 999 + END for k in range(30)).encode())\n"
UNIX, DOS = (LINES.replace("END", repr(end)) for end in ("\n", "\r\n"))
PLAIN = (
    "2**70, -0.0, float('nan'), 1j, 'é\\udc80', b'', None, True, np.float32(n), np.str_('a'), ...,"
    "pathlib.Path('a'), datetime.date(2000, 1, 2), datetime.timedelta(n), decimal.Decimal('0.10'),"
    "fractions.Fraction(1, 3), range(n), slice(n), np.dtype('f2'), frozenset([n]), bytearray(n)"
)
KEPT = {
    "a count": ("k = 0", "k += 1; see(k)"),
    "back at its first value": ("k = 0", "see(k); k = (k + 1) % 3"),
    "an int for a float": ("k = 1.0", "see(k); k = 1"),
    "first set in the loop": ("", "if n == 1: best = state['w'].copy()\nsee(n and best)"),
    "deleted": ("k = 0", "if n == 1: del k\ntry: see(k)\nexcept NameError: see()"),
    "under one condition twice": ("", "if n % 2: x = n\nif n % 2: see(x)"),
    "beside locals()": ("k = 0; config = dict(locals())", "k += 1; see(k)"),
    "read by a function": ("k = 0\ndef f(): return k", "k += 1; see(f())"),
    "a global": ("def f(n):\n  global top; top = top + 1 if n else 0; return top", "see(f(n))"),
    "a cell with a variable's name": (
        "def make():\n  n = 0\n  def f(): nonlocal n; n += 2; return n\n  return f\nf = make()",
        "see(f())",
    ),
    "a default": ("def f(seen=[]): seen.append(1); return seen", "see(f())"),
    "a class": ("class A: x = 0\nclass B(A): pass\nb = B(); del A", "B.__base__.x += 1; see(b.x)"),
    "another function": ("f = min", "see(f(1, 2))\nif n == 1: f = max"),
    "plain values": ("all = []", f"all.append(({PLAIN})); see(all)"),
    "containers": (
        "all = []",
        "all += collections.deque([n], 2), collections.Counter('a'), collections.OrderedDict(a=n)\n"
        "all += {n}, collections.defaultdict(list), array.array('d', [n]); see(all)",
    ),
    "an order of keys": (
        "d = collections.OrderedDict.fromkeys('abcd')",
        "d.move_to_end(next(iter(d))); d.pop('c', 0); see(d)",
    ),
    "a dict that outgrows its keys": (
        "d = {'a': 0}",
        "d |= dict.fromkeys(range(400 * n), n); see(len(d), d.get(1))",
    ),
    "a bound append": ("log = []; add = log.append", "add(n); see(log)"),
    "a list that a library holds": (
        "d = {}; view = types.MappingProxyType(d)",
        "d[n] = n; see(view)",
    ),
    "two names for a new list": ("a = b = None", "if n == 1: a = b = []\nif n: a += [n]\nsee(b)"),
    "names that part": ("a = b = [0]", "if n == 1: b = list(a)\na.append(n); see(a, b)"),
    "lists that change places": ("a, b = [0], [1]", "a, b = b, a; a.append(n); see(a, b)"),
    "a list that holds itself": ("a = None", "see(a); a = [n]; a.append(a)"),
    "objects": (METER + "d = collections.defaultdict(Meter)", "d[n % 2].add(n); see(dict(d))"),
    "an object that moves": (
        METER + "m, done = Meter(), []; add = m.add",
        "add(1); m.add(n); done.append(m); m = Meter(); see(done)",
    ),
    "records": (
        "Row = collections.namedtuple('Row', 'n'); Mode = enum.Enum('Mode', 'A B'); rows = []\n"
        "@dataclasses.dataclass(frozen=True, slots=True)\nclass Key: n: int",
        "rows.append({Key(n): Row(n), Mode.B: argparse.Namespace(n=n)}); see(rows)",
    ),
    "a cached property": (
        "class A:\n  @functools.cached_property\n  def x(self): return state['w'].copy()\na = A()",
        "see(n, a.x)",
    ),
    "an array and its view": ("a = np.zeros(4); v = a[1:3]", "v += n; see(a, v)"),
    "a new view": ("a = np.zeros((9, 2)); row = a[0]", "row += 1; row = a[n // 2]; see(a)"),
    "new arrays": (
        "all = []",
        "all += np.ones((2, 3)).T, np.zeros(0), np.array(n), np.zeros(1, 'i2,f4'), np.array([{}])\n"
        "see(all, all[0].strides)",
    ),
    "the middle of a large array": ("a = np.zeros(10**6)", "a[5000] += 1; see(a.sum())"),
    "the middle of a long list": ("a = [[0] for _ in range(5000)]", "a[999][0] += 1; see(a[999])"),
    "one of many objects": (
        METER + "a = [Meter() for _ in range(1100)]",
        "a[500].add(1); see(a[500])",
    ),
    "a part of the state": (
        "r = None",
        "if n == 1: r = state['log'], state['w'][1:]\nstate['log'].append(n); see(r)",
    ),
    "moves with the state": ("w = state['w']", "state['w'] = w = w + 1; see(w)"),
    "let go by the state": (
        "a = state['log']",
        "state['log'].append(n); see(a)\nif n == 1: state['log'] = []",
    ),
    "let go by an object of the state": (
        "class Box:\n  def state_dict(self): return {'x': self.x}\n"
        "  def load_state_dict(self, saved): self.x[:] = saved['x']\n"
        "box = state['box'] = Box(); a = box.x = list(range(99))",
        "box.x = [n]; see(n, a)",
    ),
    "saved through a wrapper": (
        METER + "class Saver:\n  def state_dict(self): return {'t': m.total}\n"
        "  def load_state_dict(self, x): m.total = x['t']\nm = Meter(); state['m'] = Saver()",
        "m.add(1); see(m)",
    ),
    "equal by chance to what is saved": (
        "class A:\n  seen = misses = 0\n  def state_dict(self): return {'count': self.seen}\n"
        "  def load_state_dict(self, x): self.seen = x['count']\na = state['a'] = A()",
        "a.seen += 1; a.misses += 1; see(a.misses)",
    ),
    "generators of numbers": (
        "a, b, c = np.random.default_rng(0), random.Random(0), None",
        "c = c or np.random.RandomState(0); see(a.random(), b.random(), c.rand())",
    ),
    "an iterator for each epoch": (
        "it = iter(())",
        "if n % 4 == 0: it = enumerate([n, 7, 8, 9])\nsee(next(it))",
    ),
    "an iterator that has ended": ("it = iter([1])", "see(next(it, 0))"),
    "an iterator of a growing list": ("a = []; it = iter(a)", "a += n, -n; see(next(it))"),
    "a schedule": (
        "def f():\n  for k in range(2): yield k\n  x = 1.0\n  while True: x /= 2; yield x\ng = f()",
        "see(next(g))",
    ),
    "nested loops in a generator": (
        "def f():\n  for a in 'xyzuv':\n    yield from [a, a * 2]\ng = f()",
        "see(next(g))",
    ),
    "a generator that draws from the state": (
        "r = state['r'] = np.random.default_rng(0)\n"
        "def f():\n  while True:\n    for k in r.permutation(4): yield k\ng = f()",
        "see(next(g))",
    ),
    "readline": (UNIX + "f = open('f')", "see(f.readline())\nif n == 8: f.close()"),
    "next line": (UNIX + "f = open('f'); next(f)", "see(next(f))\nif n == 8: f.close()"),
    "next line of DOS": (DOS + "f = open('f')", "see(next(f))\nif n == 8: f.close()"),
    "bytes": (UNIX + "f = open('f', 'rb')", "see(f.read(5000))\nif n == 8: f.close()"),
    "a file that is opened again": (
        UNIX + "f = open('f')",
        "if n == 1: f.close(); f = open('f')\nsee(next(f))\nif n == 8: f.close()",
    ),
    "gzip": (
        UNIX + "pathlib.Path('z').write_bytes(gzip.compress(pathlib.Path('f').read_bytes()))\n"
        "f = gzip.open('z', 'rt')",
        "see(next(f))\nif n == 8: f.close()",
    ),
    "csv": (
        UNIX + "import csv; rows = csv.DictReader(f := open('f', newline=''))",
        "see(next(rows))\nif n == 8: f.close()",
    ),
    "csv with no name for its file": (
        UNIX + "import csv; rows = csv.reader(io.StringIO(pathlib.Path('f').read_text()))",
        "see(next(rows))",
    ),
    "a mask": ("a = np.ma.array(np.ones(9), mask=[0] * 9)", "a[n] = np.ma.masked; see(a.sum())"),
    "files in memory": (
        "a, b, c = io.StringIO(), io.StringIO('abcdefghi'), io.BytesIO()",
        "print(n, file=a); c.write(b'x'); see(a.getvalue(), b.read(1), c.getvalue())",
    ),
    "queues beside a thread": (
        "boxes = queue.Queue(), queue.SimpleQueue(), queue.PriorityQueue()\n"
        "go = threading.Event()\n"
        "threading.Thread(target=go.wait, daemon=True).start()",
        "for box in boxes: box.put(n); box.put(-n); see(box.get())\nif n == 8: go.set()",
    ),
    "a count beside a thread": (
        "k, saver = 0, None",
        "k += 1; saver and saver.join(); (saver := threading.Thread()).start(); see(k)",
    ),
}


@pytest.mark.parametrize("case", KEPT)
def test_carried_data_is_restored(program, case):
    program.write(*KEPT[case]).assert_resumes()


@pytest.mark.parametrize(
    "iterator",
    [
        *(
            "iter(range(99))",
            "iter(np.arange(99))",
            "reversed(range(99))",
            "reversed('abcdefghij')",
        ),
        *("iter(dict.fromkeys(range(99)))", "itertools.count()", "itertools.count(0.5, 0.1)"),
        *("itertools.cycle('ab')", "itertools.cycle('abcd')", "map(float, range(99))"),
        "itertools.chain([1, 2], itertools.repeat(3, 2), range(99))",
        "itertools.islice(zip(range(99), filter(None, range(99))), 1, 99, 2)",
        "(k * k for k in range(99))",
    ],
)
def test_an_iterator_goes_on_where_it_was(program, iterator):
    program.write(f"it = {iterator}", "see(next(it))").assert_resumes()


@pytest.mark.parametrize("size", [2, 3, 7])
def test_a_cycle_that_a_pass_has_made_goes_on_in_any_round(program, size):
    inside = f"if n == 0: it = itertools.cycle(range({size}))\nsee(next(it))"
    program.write("", inside).assert_resumes()


HELD = "steps = job.steps()"
LOOPS = {
    "enumerate": ("see(i)", "i, n in enumerate(job.steps())"),
    "from the first step": ("see(i)", "i, n in enumerate(job.steps(), job.first_step)"),
    "added to the first step": ("see(job.first_step + i)", "i, n in enumerate(job.steps())"),
    "a count of this process's": (
        "see(a + k); k += 1",
        "n in job.steps()",
        "a, k = job.first_step, 0",
    ),
    "added to an object's first step": (
        "see(t.start + i)",
        "i, n in enumerate(job.steps())",
        "class T:\n  def __init__(self, at): self.start = at\nt = T(job.first_step)",
    ),
    "added to the state's": ("see(a + i)", "i, n in enumerate(job.steps())", "a = state['w'][0]"),
    "islice": ("see(n)", "n in itertools.islice(job.steps(), 7)"),
    "islice of the rest": ("see(n)", "n in itertools.islice(job.steps(), 7 - job.first_step)"),
    "zip": ("see(i, n, x)", "i, n, x in zip(range(7), job.steps(), 'abcdefghi')"),
    "zip with an array": ("see(x, n)", "x, n in zip(np.linspace(0, 1, 7), job.steps())"),
    "held": ("see(next(it))", "_ in range(7)", "it = enumerate(job.steps())"),
    "range": ("n = next(steps); see(i, n)", "i in range(7)", HELD),
    "range from the first step": ("see(i, next(steps))", "i in range(job.first_step, 7)", HELD),
    "range of the rest": ("see(next(steps))", "_ in range(7 - job.first_step)", HELD),
    "range from the state": (
        "see(next(steps), i)",
        "i in range(a, 7)",
        HELD + "; a = int(state['w'][0])",
    ),
    "no end": ("if next(steps, -1) < 0: break\nsee(i)", "i in itertools.count()", HELD),
    "epochs": ("for i in [e, -e]: see(next(steps), e, i)", "e in range(4)", HELD),
    "epochs by islice": (
        "for i, n in enumerate(itertools.islice(steps, 2)): see(e, i, n)",
        "e in range(4)",
        HELD,
    ),
    "in a with and a try": (
        "with io.StringIO():\n  try:\n    for i in range(2): see(next(steps), e, i)\n"
        "  finally: pass",
        "e in range(4)",
        HELD,
    ),
}


@pytest.mark.parametrize("case", LOOPS)
def test_a_count_around_the_loop_goes_on(program, case):
    program.write("", *LOOPS[case]).assert_resumes()


@pytest.mark.parametrize(
    ("inside", "loop"),
    [("see(i)", "i, n in tqdm(enumerate(steps))"), ("see(next(steps), i)", "i in tqdm(range(7))")],
)
def test_a_count_behind_a_progress_bar_goes_on(program, inside, loop):
    pytest.importorskip("tqdm")
    program.write("from tqdm import tqdm; tqdm.monitor_interval = 0", inside, loop, HELD)
    program.assert_resumes()


SCHEDULE = """
class Schedule:
    def __init__(self, values, rank): self.base, self.rank = values["lr"], rank
    def begin(self): self.base = state["lr"]
def rate(values): return values["lr"] * 2
def made(values): return Schedule(values, 0)
def closure(values):
    base = values["lr"]
    return lambda: base
@dataclasses.dataclass
class Plan: base: float
"""
FIRST_VALUES = {
    "a number": ("x = state['w'][0] + 100", "x"),
    "through another": ("y = state['lr']; x = {'lr': [y, y]}", "x"),
    "a copy": ("x = state['w'].copy()", "x"),
    "in a loop": ("x = []\nfor each in state['w']: x.append(each)", "x"),
    "a comprehension": ("x = [float(each) for each in state['w']]", "x"),
    "a function": ("x = rate(state)", "x"),
    "a constructor": ("x = Schedule(state, job.rank)", "x.base"),
    "a method": ("x = Schedule({'lr': 0}, 0); x.begin()", "x.base"),
    "a key": ("x = {}; x['lr'] = state.get('lr')", "x"),
    "beside the rank": ("x = state['w'][job.rank]", "x"),
    "a walrus": ("if (x := state['lr']) < 0: pass", "x"),
    "a factory": ("x = made(state)", "x.base"),
    "a closure": ("x = closure(state)", "x()"),
    "a dataclass": ("x = Plan(state['lr'])", "x"),
    "a namespace": ("x = types.SimpleNamespace(base=state['lr'])", "x"),
    "a partial": ("x = functools.partial(dict, base=state['lr'])", "x()"),
    "a tuple": ("x = collections.namedtuple('X', 'a')(state['w'] * 2)", "x"),
}


@pytest.mark.parametrize("case", FIRST_VALUES)
def test_what_is_read_from_the_state_after_join_has_its_first_value(program, case):
    joined, shown = FIRST_VALUES[case]
    program.write(SCHEDULE, f"see(n, {shown})", joined=joined).assert_resumes()


def test_what_belongs_to_a_process_is_left_to_it(program):
    joined = """
        first, mode = job.first_step, "a" if job.restarted else "w"
        mine = state["lr"] * job.first_step
        every, size, w = EVERY, state["w"].shape[0], state["w"]
    """
    program.write("", "see(first, mode, float(mine), every, size, w is state['w'])", joined=joined)
    unbroken = program.run(EVERY=1)
    assert not unbroken.carried.names
    assert program.run(unbroken, 3, EVERY=2).seen[3] == ["(3, 'a', 3.0, 2, 3, True)"]


LAYER = """
import torch
torch.manual_seed(0)
class Layer(torch.nn.Linear):
    def __init__(self):
        super().__init__(1, 1); self.length = 0
    def grow(self, n):
        if n > self.length:
            self.length = n; self.register_buffer("table", torch.arange(n), persistent=False)
        return self.table
model = state["model"] = Layer(); model.grow(1)
"""
TORCH = {
    "a sum with a graph": ("k = 0", "k += model.weight.sum(); see(k.item())"),
    "an average": ("k = model.weight.detach().clone()", "k.lerp_(model.weight.data, 0.5); see(k)"),
    "a trained probe": (
        "p = None",
        "if p is None: p = torch.nn.Parameter(torch.ones(2, 3, dtype=torch.bfloat16).T)\n"
        "p.sum().backward(); see(p, p.grad, p.stride())",
    ),
    "a gradient that adds up": (
        "p = torch.ones(1, requires_grad=True)",
        "p.backward(); see(p.grad)",
    ),
    "a best model": (
        "best = None",
        "if n == 1: best = copy.deepcopy(model)\nsee(n and best(torch.ones(1)))",
    ),
    "a state_dict that is no copy": ("d = None", "see(d); d = d or model.state_dict()"),
    "the parameters": ("d = None", "see(d); d = d or list(model.parameters())"),
    "a cache": ("", "see(model.grow(5 if n == 1 else 2))"),
    "a reference model": (
        "",
        "see(n, ref.weight)",
        "n in job.steps()",
        "ref = copy.deepcopy(model)",
    ),
    "groups that an optimizer has let go of": (
        "groups = [{'params': [model.weight]}]; sgd = state['sgd'] = torch.optim.SGD(groups, 1.0)\n"
        "listed = sgd.param_groups",
        "sgd.param_groups[0]['lr'] /= 2\nif n == 1: sgd.load_state_dict(sgd.state_dict())\n"
        "see(sgd.param_groups[0]['lr'], groups[0]['lr'], listed[0] is groups[0])",
    ),
    "the order of a group's keys": (
        "groups = [{'params': [model.weight]}, {'lr': 0.5, 'params': [model.bias]}]\n"
        "sgd = state['sgd'] = torch.optim.SGD(groups, 1.0)",
        "see(n, *(' '.join(group) for group in groups))",
    ),
    "a first rate": (
        "sgd = state['sgd'] = torch.optim.SGD(model.parameters(), 1.0)",
        "sgd.param_groups[0]['lr'] = base / (n + 2); see(n, base)",
        "n in job.steps()",
        "base = sgd.param_groups[0]['lr']",
    ),
}


@pytest.mark.parametrize("case", TORCH)
def test_tensors_and_layers_are_restored(program, case):
    pytest.importorskip("torch")
    before, inside, *rest = TORCH[case]
    program.write(LAYER + before, f"model.weight.data += 1\n{inside}", *rest).assert_resumes()


PAIRS = "for p, q in zip(ref.parameters(), model.parameters()):"
COPIES = {
    "loaded": ("", "ref = Layer(); ref.load_state_dict(model.state_dict())"),
    "loaded into an earlier one": ("ref = Layer()", "ref.load_state_dict(model.state_dict())"),
    "loaded into its like": (
        "ref = copy.deepcopy(model)",
        "ref.load_state_dict(model.state_dict())",
    ),
    "one by one": ("ref = Layer()", f"{PAIRS} p.data.copy_(q.data)"),
    "in part the same before": (
        "ref = copy.deepcopy(model); ref.bias.data += 1",
        f"{PAIRS} p.data = q.data.clone()",
    ),
    "on the rank's device": ("", "ref = copy.deepcopy(model).to(['cpu'][job.rank]).eval()"),
    "in fewer bits": ("ref = Layer().bfloat16()", f"{PAIRS} p.data.copy_(q.data)"),
    "by a library": ("", "ref = torch.optim.swa_utils.AveragedModel(model).module"),
    "with no source": ("", "ref = eval('copy.deepcopy(x)', {'x': model, 'copy': copy})"),
    "by NumPy": (
        "ref = types.SimpleNamespace(weight=np.ones((1, 1)))",
        "np.copyto(ref.weight, model.weight.detach().numpy())",
    ),
}


@pytest.mark.parametrize("case", COPIES)
def test_a_copy_of_the_model_after_join_has_the_first_weights(program, case):
    pytest.importorskip("torch")
    before, joined = COPIES[case]
    program.write(LAYER + before, "model.weight.data += 1; see(n, ref.weight)", joined=joined)
    program.assert_resumes()


def test_copies_and_a_teacher_are_not_saved(program):
    pytest.importorskip("torch")
    before, inside = LAYER + "ref = copy.deepcopy(model)", "see(ref.weight, teacher.weight)"
    joined = "teacher = torch.nn.Linear(99, 99); later = copy.deepcopy(model)"
    unbroken = program.write(before, inside, joined=joined).run()
    assert not unbroken.carried.names and len(unbroken.data[3]) < 1000


def test_a_copy_of_zeros_stays_zeros(program):
    program.write(
        "x = np.zeros(3)", "see(n, x)", joined="np.copyto(x, state['w'])"
    ).assert_resumes()


FROM_WEIGHTS = {
    "a copy": ("", "x = state['w'].copy()"),
    "into an earlier array": ("x = np.zeros(3)", "np.copyto(x, state['w'])"),
    "a mask": ("", "x = state['w'] > 1.5"),
    "a norm": ("", "x = float(np.linalg.norm(state['w']))"),
    "in an object": (METER, "x = Meter(state['w'].sum())"),
}


@pytest.mark.parametrize("case", FROM_WEIGHTS)
def test_what_comes_from_other_first_weights_is_named(program, case):
    before, joined = FROM_WEIGHTS[case]
    program.write(f"{before}\nstate['w'] += FIRST", "see(x)", joined=joined)
    unbroken = program.run(FIRST=1)
    assert program.run(unbroken, 3, unseeded=True, FIRST=2).carried.lost == {MADE + "x": ALL_STEPS}
    assert not program.run(unbroken, 3, unseeded=True, FIRST=1).carried.lost


def test_a_whole_number_from_other_first_weights_is_named(program):
    program.write("state['w'] += FIRST", "see(x)", joined="x = int(state['w'][0])")
    assert program.run(program.run(FIRST=1), 3, unseeded=True, FIRST=2).carried.lost


def test_other_first_weights_do_no_harm_to_an_ordinary_preamble(program):
    joined = """
        began, total, best, first = time.time(), 0.0, state["w"].copy(), job.rank
        took = random.random(); print(took)
        last = float(state["w"][0])
    """
    inside = "total += 0.5; best[:] = n; see(began > 0, total, best, last, first); last = n"
    program.write("state['w'] += FIRST; noise = np.random.rand(3)", inside, joined=joined)
    assert not program.run(program.run(FIRST=1), 3, unseeded=True, FIRST=2).carried.lost


def test_a_trainer_that_no_variable_names_has_its_first_values(program):
    before = SCHEDULE + "class T(Schedule):\n  def fit(self):\n"
    before += "    for n in job.steps(): see(n, self.base)"
    program.write(before, "pass", "_ in ()", "T(state, 0).fit()").assert_resumes()


def test_a_number_that_is_read_by_code_with_no_source_has_its_first_value(program):
    before = "rate = eval('lambda: values[\"lr\"]', {'values': state})"
    program.write(before, "see(n, x)", joined="x = rate()").assert_resumes()


ROUNDABOUT = {
    "a branch": ("", "x = 1\nif state['lr'] < 1: x = 2"),
    "a property": ("class A: lr = property(lambda self: state['lr'])\na = A()", "x = a.lr"),
    "a lambda": ("f = lambda: state['lr']", "x = f()"),
    "a global": ("def f():\n  global x; x = state['lr']", "f()"),
    "setdefault": ("x = {}", "x.setdefault('lr', state['lr'])"),
    "setattr": ("x = argparse.Namespace()", "setattr(x, 'lr', state['lr'])"),
    "a text": ("", "x = str(state['lr'])"),
}


@pytest.mark.parametrize("case", ROUNDABOUT)
def test_a_value_that_is_read_in_a_roundabout_way_has_its_first_value(program, case):
    before, joined = ROUNDABOUT[case]
    program.write(before, "see(n, x)", joined=joined).assert_resumes()


UNSAVED = {
    "data beside a lock": ("x = []", "x.append((n, threading.Lock()))"),
    "a sum so far": ("x = itertools.accumulate(range(99))", "next(x)"),
    "a new generator": ("def f(): yield from range(9)\nx = f()", "if n == 1: x = f()\nnext(x)"),
    "what a flag says is there": (
        "x, is_made = None, False",
        "if not is_made: x, is_made = threading.Lock(), True\nx.locked()",
    ),
    "what a count says is there": ("k = 0", "if not k: x = threading.Lock()\nk += 1; x.locked()"),
    "a seed that has spawned": ("x = np.random.SeedSequence(0)", "x.spawn(1)"),
    "a closure with a lock": (
        "def f(k): return lambda: k\nx = f(1)",
        "x()\nif n == 1: x = f(threading.Lock())",
    ),
    "a closure of a generator's variable": (
        "def f():\n  for k in range(9): yield lambda: k\ny, x = f(), None",
        "x = x or next(y)",
    ),
    "a class that a pass defines": ("x = None", "if not x:\n  class x: pass"),
    "a number of the program's class": ("class N(int): pass\nx = 0", "x = N(x + 1)"),
}


@pytest.mark.parametrize("case", UNSAVED)
def test_what_cannot_be_saved_is_named_and_its_checkpoint_says_so(program, case):
    unbroken = program.write(*UNSAVED[case]).run()
    assert unbroken.carried.unsaved == ("x",)
    assert program.write(UNSAVED[case][0]).run(unbroken, 3).carried.lost == {"x": ALL_STEPS}


def test_a_mark_holds_behind_an_object_of_the_state(program):
    before = """
        class Trainer: samestep_scratch = True
        class Progress:
            def state_dict(self): return {"totals": self.trainer.totals}
            def load_state_dict(self, saved): self.trainer.totals.update(saved["totals"])
        state["progress"] = Progress()
        trainer = state["progress"].trainer = Trainer()
        trainer.logged, trainer.totals = 0, {"seen": 0}
    """
    program.write(before, "trainer.logged += 1; trainer.totals['seen'] += 1")
    assert program.run().data[3] == b""


def test_a_loop_that_the_program_does_not_come_back_to_is_lost(program):
    joined = f"{HELD}\nfor _ in range(2): next(steps)"
    unbroken = program.write("", "next(steps)", "_ in range(3)", joined).run()
    assert "the place in a `for`" in program.run(unbroken, 3).carried.lost


def test_a_range_whose_end_is_in_doubt_is_lost(program):
    unbroken = program.write("", "next(steps)", "_ in range(N - job.first_step)", HELD).run(N=5)
    assert list(program.run(unbroken, 3, N=6).carried.lost) == ["the place in `for _`"]


def test_a_history_that_the_program_reloads_is_not_doubled(program):
    joined = "log = list(range(9)) if job.restarted else []"
    program.write("", "log.append(n); see(log)", joined=joined).assert_resumes()


def test_new_settings_beside_carried_data_are_kept(program):
    before = "c, a, log = {'N': N, 'k': 0}, argparse.Namespace(N=N, k=0), np.zeros(N, int)"
    program.write(before, "c['k'] += 1; a.k += 1; log[n] = 1; see(c, vars(a), log.sum().item())")
    resumed = program.run(program.run(N=9), 3, N=10)
    assert resumed.seen[3] == ["({'N': 10, 'k': 4}, {'N': 10, 'k': 4}, 4)"]


def test_an_edited_program_gets_what_it_still_has_and_the_rest_is_lost(program):
    unbroken = program.write(METER + "k, old = 0, []", "k += 1; old.append(Meter())").run()
    resumed = program.write("k = 0", "k += 1; see(k)").run(unbroken, 3)
    assert (resumed.seen[3], resumed.carried.lost) == (["(4,)"], {"old": ALL_STEPS})


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        ("OLD = 0", "OLD += 1"),
        ("", "if n in (0, 3): OLD = 0\nOLD += 1"),
        ("a = argparse.Namespace(OLD=0)", "a.OLD += 1"),
        ("a = {'OLD': 0}", "a['OLD'] += 1"),
    ],
)
def test_data_that_is_renamed_is_lost_and_survives_any_other_edit(program, before, inside):
    unbroken = program.write(before, inside).run()
    assert not program.write(before, inside + "; see(n)").run(unbroken, 3).carried.lost
    renamed = (each.replace("OLD", "NEW") for each in (before, inside))
    assert program.write(*renamed).run(unbroken, 3).carried.lost


def test_a_first_value_that_also_comes_from_the_size_follows_it(program):
    program.write("", "see(n, x)", joined="x = state['lr'] * job.world_size").assert_resumes()
    resized = program.run(program.run(), 3, size=2)
    assert (resized.seen[3], resized.carried.lost) == (["(3, 2.0)"], {})


@pytest.mark.parametrize("changes_at", [1, 2])
def test_a_generator_comes_to_a_yield_that_other_data_chooses(program, changes_at):
    before = (
        "k = 0\ndef f():\n  for i in range(99):\n    if k: yield i\n    else: yield -i\ng = f()"
    )
    program.write(before, f"see(next(g))\nif n == {changes_at}: k = 1").assert_resumes()


def test_arrays_and_keys_of_jax_are_restored(program):
    pytest.importorskip("jax")
    before = "import jax; keys, total = (jax.random.key(0), jax.random.PRNGKey(0)), 0.0"
    inside = """
        keys = [jax.random.fold_in(key, n) for key in keys]
        total += jax.numpy.asarray(0.5)
        see(keys, total)
    """
    program.write(before, inside).assert_resumes()


def test_a_librarys_iterator_goes_on_where_it_was(program):
    program.write("x = heapq.merge(range(50), range(50))", "see(next(x))").assert_resumes()


def test_a_set_keeps_its_order(program):
    inside = "if not n: pool -= set(range(99)) - set(range(0, 99, 8))\nsee(pool.pop())"
    program.write("pool = set(range(99))", inside).assert_resumes()


def test_what_a_flag_says_has_been_done_to_a_library_is_done(program):
    inside = "if not is_done: context.prec, is_done = 3, True\nsee(n, context.prec)"
    program.write("context, is_done = decimal.Context(), False", inside).assert_resumes()


def test_a_reading_of_another_boots_clock_is_not_restored(program, monkeypatch):
    monkeypatch.setattr("time.monotonic", (5000.25).__float__)
    program.write("due, k = time.monotonic() + 60, 5000.5", "see(due, k); due += 60; k += 1")
    unbroken = program.run()
    monkeypatch.setattr("time.monotonic", (4990.25).__float__)
    assert program.run(unbroken, 3).seen[3] == ["(5050.25, 5003.5)"]


RANKS = "k, rows = 0, []", "k += 1; rows.append(10 * job.rank + n); see(k, rows)"


def test_a_rank_gets_its_own_data_and_a_new_one_what_all_agree_on(program, capsys):
    ranks = [program.write(*RANKS).run(rank=rank) for rank in (0, 1)]
    saved = [*(each.data[2] for each in ranks), None]
    seen = [program.run(ranks[0], 2, saved=saved, rank=rank).seen[2][0] for rank in range(4)]
    assert seen == ["(3, [0, 1, 2])", "(3, [10, 11, 12])", "(3, [22])", "(3, [32])"]
    assert "lacks all or a part of `rows`" in capsys.readouterr().err


def test_rows_that_the_step_function_collects_are_not_given_to_a_new_rank(program):
    only = program.write("rows = []", "see(rows)", joined="job.body = rows.append").run()
    assert [program.run(only, 3, rank=x).seen[3] for x in (0, 1)] == [
        ["([0, 1, 2, 3],)"],
        ["([3],)"],
    ]


@pytest.mark.parametrize(
    ("inside", "is_read"),
    [
        ("k += 1", True),
        ("model[0].factors.append(n)", True),
        ("model[0].log.append(n)", False),
        ("mean += 1", False),
    ],
)
def test_the_job_is_told_whether_the_step_function_reads_what_a_pass_changes(
    program, inside, is_read
):
    pytest.importorskip("torch")
    before = """
        import torch
        from samestep.torch.body import Body
        k = mean = 0
        class Scale(torch.nn.Module):
            def forward(self, x): return x * k * self.factors[-1]
        model = state["model"] = torch.nn.Sequential(Scale())
        model[0].factors, model[0].log = [1], []
    """
    joined = "job.function = Body(model, lambda part: model(part).mean(), job.state, range(9))"
    assert (READ in program.write(before, inside, joined=joined).run().carried.names) == is_read


def test_what_a_replaced_worker_saves_does_not_pass_for_whole(program):
    whole = program.write(*RANKS).run()
    late = program.run(whole, 2, saved=[], rank=1)
    # It is a keeper, so the job replaces it in that way only if the user has accepted the loss.
    assert program.run(rank=1).carried.kept.keys() == {"k", "rows"}
    beside = program.run(whole, 3, saved=[whole.data[3], late.data[3]], rank=1)
    assert (beside.seen[3], beside.carried.lost) == (["(2, [12, 13])"], {})
    alone = program.run(whole, 3, saved=[None, late.data[3]], rank=1)
    assert alone.carried.lost == {"k": 2, "rows": 2}


@pytest.mark.parametrize(
    "node",
    [
        ["named", "this", ""],
        ["new", 0, "object", ["named", "_io", "FileIO"], None, None, {}],
        ["new", 0, "array", ["elements", "O", [1], [bytes(8)]], [0]],
        ["new", 0, "blank", "file", ["tuple", ["made", "w"]], {}],
        ["new", 0, "blank", "enumerate", None, {"(1)": 5}],
    ],
)
def test_loading_imports_nothing_and_makes_only_data(program, node, monkeypatch):
    monkeypatch.setenv("SAMESTEP_TRUST", "1")  # Or the broken seal would refuse it sooner.
    unbroken = program.write("x = [0]", "x[0] += 1").run()
    load = msgspec.msgpack.decode(unbroken.data[3][1:])
    load[1][0][3] = ["items", [node]]
    resumed = program.run(unbroken, 3, saved=[b"\1" + msgspec.msgpack.encode(load)])
    assert resumed.carried.lost == {"x": ALL_STEPS}
    assert "this" not in sys.modules and not os.path.exists("made")


def test_a_later_format_is_refused(program):
    with pytest.raises(DataError, match="format version 3"):
        program.run(program.write().run(), 3, saved=[b"\3"])
