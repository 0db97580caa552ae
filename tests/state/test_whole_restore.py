"""A resumed program gets all that its saver had changed, merged with its own first values.

What it cannot get is named. See `test_restored_data.py` for how the programs run.
"""

import sys
import time

import msgspec
import numpy as np
import pytest

from samestep.core.carried import EFFECT, GATHERED, UNKNOWN_PYTHON, WAIT
from samestep.state.outside import carried, interpreter, judge, roots
from samestep.state.outside.parts import running
from samestep.state.outside.views import hosts_among
from tests.interface.small_jobs import run, write
from tests.state.test_restored_data import HELD, METER, program

__all__ = ["program"]

TABLE = """
import pandas as pd
def table(n):
    return pd.DataFrame({
        "text": [str(n), None], "count": pd.array([n, None], "Int64"), "any": [[n], pd.NA],
        "kind": pd.Categorical(["b", "a"], ["b", "a", "c"], True), 7: np.float32([n, 0.1]),
        "day": pd.date_range("2020-01-01", periods=2, tz="UTC"),
    }, pd.MultiIndex.from_tuples([(n, "a"), (n, "b")], names=["n", None]))
def shown(x): return x.to_dict(), str(x.dtypes), x.index
"""
KEPT = {
    "tables": ("pandas", TABLE + "x = []", "x.append(table(n)); see(*map(shown, x))"),
    "a cell of a table": ("pandas", TABLE + "x = table(0)", "x.iloc[0, 1] += 1; see(shown(x))"),
    "a text in a table": ("pandas", TABLE + "x = table(0)", "x.iloc[0, 0] += 'a'; see(shown(x))"),
    "a series": ("pandas", TABLE + "x = pd.Series(dtype=float, name='a')", "x[n] = n; see(x)"),
    "images": (
        "PIL",
        "from PIL import Image; x = []",
        "x.append(Image.new('RGB', (2, 1), n).convert('P')); see(n, x[n // 2].convert().tobytes())",
    ),
    "a recurrent model": (
        "torch",
        "import torch; torch.manual_seed(0); m, x = torch.nn.LSTM(1, 1), None",
        "x = x or copy.deepcopy(m); see(n, x(torch.ones(1, 1)))",
    ),
    "a bar that a number stands for": (
        "tqdm",
        "from tqdm import tqdm; tqdm.monitor_interval = 0; at = bar = None",
        "if n // 2 != at: at, bar = n // 2, tqdm(total=2)\nbar.update(); see(bar.n)",
    ),
    "a lambda as a factory": (
        "numpy",
        "x = None",
        "if n % 4 == 0: x = collections.defaultdict(lambda: 0.5)\nx[n] += 1; see(dict(x))",
    ),
    "the results of futures": (
        "numpy",
        "from concurrent.futures import Future; x = []",
        "x.append(Future()); x[-1].set_result(n); see([y.result() for y in x])",
    ),
    "a key that is an address": (
        "numpy",
        "x = {id(state['w']): 0}",
        "x[id(state['w'])] += 1; see(*x.values())",
    ),
    "items of two long containers": (
        "numpy",
        "x = [{'k': k} for k in range(1100)]; by = dict(enumerate(x))",
        "if n == 1: x.reverse()\nif n > 5: by[0]['k'] += 1\nsee(x[-1])",
    ),
    "an object beside a file, behind much data": (
        "numpy",
        METER + "data = [list(range(128)) for _ in range(500)]\n"
        "x = argparse.Namespace(y=argparse.Namespace(all=[threading.Lock(), Meter()]))",
        "x.y.all[1].add(1); see(x.y.all[1])",
    ),
    "an attribute with a nested key's name": (
        "numpy",
        "class T:\n  def state_dict(self): return {'optimizer': {'state': 0}}\n"
        "  def load_state_dict(self, saved): pass\nt = state['t'] = T(); t.state = []",
        "t.state.append(n); see(t.state)",
    ),
    **{
        f"the view {view} of a new {made}": (
            made.partition(".")[0],
            f"import {made.partition('.')[0]}; x = []",
            f"if n % 8 == 0: x.append({made}); a = x[-1]{view}\n"
            "a[n % 2] += n; see(x[-1].tolist(), a.tolist())",
        )
        for made, view in [
            ("numpy.zeros((2, 3))", "[1]"),
            ("numpy.zeros(6).reshape(2, 3)", "[::-1, 1]"),
            ("numpy.zeros((2, 3), order='F')", ".T"),
            ("torch.zeros(2, 3)", "[:, 1]"),
            ("torch.zeros(2, 3)", ".detach()"),
            ("torch.zeros(2, 3)", ".numpy()[1]"),
            ("numpy.zeros((2, 3), object)", "[::-1, 1]"),
            ("torch.nn.Parameter(torch.zeros(2, 3))", ".data"),
            ("torch.zeros(2, 3, requires_grad=True)", ".detach()[1]"),
        ]
    },
    **{
        f"the view {view} of the program's first {made}": (
            made.partition(".")[0],
            f"import {made.partition('.')[0]}; x = {made}",
            f"if n == 0: a = x{view}\nif n > 3: a[n % 2] += n\nsee(x.tolist(), a.tolist())",
        )
        for made, view in [
            ("numpy.zeros(6).reshape(2, 3)", "[1]"),
            ("numpy.zeros((2, 3), object)", "[:, 1]"),
            ("numpy.arange(24).reshape(2, 3, 4)", "[:, 1:, 1:].T"),
            ("numpy.zeros((3, 4))[::-1, :2]", "[1]"),
            ("torch.zeros(2, 3, 4).permute(1, 0, 2)", "[1]"),
            ("torch.zeros(6).view(2, 3)", "[1]"),
            ("torch.zeros(2, 3)", ".numpy()[1]"),
        ]
    },
    **{
        f"the overlapping views {views} in {library}": (
            library,
            f"import {library}; split = lambda x: ({views})",
            f"if n == 0: a, b, c = split({library}.zeros(12))\n"
            "a[n % 3] += n; c[0] += 1; see(a.tolist(), b.tolist(), c.tolist())",
        )
        for library in ("numpy", "torch")
        for views in ("x[:6], x[1:], x[2:4]", "x[::4], x[::2], x[1::2]")
    },
    "a view of an item of a long list": (
        "numpy",
        "x = [*range(60_000), np.zeros(4)]",
        "if n == 0: a = x[-1][1:]\nif n > 3: a[0] += n\nsee(n, x[-1], a)",
    ),
    "a view into the gaps of another": (
        "numpy",
        "t = types.SimpleNamespace(all=np.zeros((3, 2)), samestep_scratch=True); x = t.all[:, 0]",
        "if n == 0: a = t.all[:2, 1]\na += n; x += 1; see(x, a)",
    ),
    "trained views of a new tensor": (
        "torch",
        "import torch",
        "if n == 0: x = torch.ones(4); a = torch.nn.Parameter(x[1:3]); b = x[:2]; b.note = 1\n"
        "(a * a).sum().backward(); x += 1; see(a, a.grad, b, b.note)",
    ),
    "a comprehension's namesake": ("numpy", "k = 0", "[k for k in 'ab']; k += 1; see(k)"),
    "read only by a handler": (
        "numpy",
        "x = 0",
        "try: 1 / (n - 7)\nexcept ZeroDivisionError: see(x)\nif n == 1: x = 1\nsee(n)",
    ),
}


@pytest.mark.parametrize("case", KEPT)
def test_it_is_restored(program, case):
    pytest.importorskip(KEPT[case][0])
    program.write(*KEPT[case][1:]).assert_resumes()


@pytest.mark.parametrize("rows", ["[job.first_step:]", "[::-1 if job.first_step else 1].copy()"])
def test_a_view_of_an_array_that_a_resume_makes_otherwise_keeps_its_values(program, rows):
    joined = f"x = np.arange(18){rows}.reshape(-1, 1)"
    program.write("", "if n == 0: a = x[1]\nsee(n, a.tolist())", joined=joined).assert_resumes()


def test_two_columns_of_a_dropped_array_are_saved_without_it(program):
    inside = "a, b = np.ones((100, 1000)).T[:2]"
    assert 1600 < len(program.write("a = b = 0", "see(a, b)\n" + inside).run().data[8]) < 3000


def test_a_table_that_is_only_read_is_not_carried(program):
    pytest.importorskip("pandas")
    before = TABLE + "x = table(0); x['month'] = pd.period_range('2020-01', periods=2, freq='M')"
    assert program.write(before, "x.describe(); x.values; x.loc[0]").run().data[8] == b""


EPOCH = f"{HELD}\ndef epoch():\n  for n in itertools.islice(steps, 2): see(n)\n  return 2\n"
LOOPS = {
    "a sum": ("k += epoch(); see(k)", "e in range(4)", EPOCH + "k = 0"),
    "a row": ("x.append({'e': e, 'k': epoch()}); see(x)", "e in range(4)", EPOCH + "x = []"),
    "a comprehension": ("see([see(n) or n for n in steps])", "_ in [0]", HELD),
    "stages": ("for n in itertools.islice(steps, k): see(k, n)", "k in [2, 5, 2]", HELD),
    "the stages that are left": (
        "for n in steps:\n  see(end, n)\n  if n + 1 == end: break",
        "end in [x for x in (2, 6, 9) if x > job.first_step]",
        HELD,
    ),
    "a longer sum with the first step": (
        "see(i + 1 + job.first_step)",
        "i, n in enumerate(job.steps())",
    ),
    "an attribute beside the first step": (
        "t.done += 1; see(t.start + t.done)",
        "n in job.steps()",
        "t = argparse.Namespace(); t.start, t.done = job.first_step, 0",
    ),
    "added to a count from the first step": (
        "at += 1; gap *= 2; see(at + gap)",
        "n in job.steps()",
        "at, gap = job.first_step, 1",
    ),
    "a loop that the first step chooses": (
        "see('second', n)",
        "n in steps",
        f"{HELD}\nif job.first_step < 2:\n  for n in steps:\n    if n == 1: break",
    ),
}


@pytest.mark.parametrize("case", LOOPS)
def test_a_frame_is_whole(program, case):
    program.write("", *LOOPS[case]).assert_resumes()


def test_a_bar_for_each_epoch_goes_on(program):
    pytest.importorskip("tqdm")
    before = "from tqdm import tqdm; tqdm.monitor_interval = 0"
    inside = "for i in tqdm(range(2)): see(e, i, next(steps))"
    program.write(before, inside, "e in range(4)", HELD).assert_resumes()


def test_a_new_rank_gets_the_place_behind_a_bar_that_only_one_shows(program):
    pytest.importorskip("tqdm")
    loop = "e in tqdm(range(9), disable=job.rank > 0)"
    program.write("from tqdm import tqdm", "n = next(steps); see(e)", loop, HELD)
    ranks = [program.run(rank=rank) for rank in (0, 1)]
    new = program.run(ranks[0], 3, saved=[each.data[3] for each in ranks], rank=2)
    assert new.seen == {n: x for n, x in ranks[0].seen.items() if n >= 3}


@pytest.mark.parametrize("holder", [0, 1])
@pytest.mark.parametrize("view", ["", "[:1]"])
@pytest.mark.parametrize("value", ["n", "n + job.rank"])
def test_a_new_rank_gets_a_list_that_is_common_though_one_rank_holds_an_item(
    program, holder, view, value
):
    holds = f"if (job.rank, n) == ({holder}, 1): best = x[-1]{view}"
    program.write("best = None; x = []", f"x.append(np.full(2, {value}))\n{holds}\nsee(x, best)")
    ranks = [program.run(rank=rank, size=2) for rank in (0, 1)]
    new = program.run(ranks[0], 3, saved=[each.data[3] for each in ranks], rank=2, size=3)
    rows = range(9) if value == "n" else range(5, 11)
    assert new.seen[8] == [repr(([np.full(2, each) for each in rows], None))]


BESIDE_A_RANKS_OWN = {
    "gaps": "c = np.full((6, 10), job.rank); c[:, :5] = n; a, z = c[:, :4], c[:, 1:5]",
    "columns": "c = np.full((2, 99), job.rank); c[:, :70] = n; a, z = 0, [*c.T[:70]]",
    "an overlap": "c = np.arange(20) + n; a, z = c[job.rank : 8 + job.rank], c[4:14]",
    "an overlap on one rank": "c = np.arange(20) + n; a, z = c[: 6 - 3 * job.rank], c[4:14]",
    "objects": "a = c = np.array([job.rank, 2, n], object); z = c[1:]",
    "a trained view": "a = c = torch.tensor([job.rank, 2.0, n]); z = c[1:].data.requires_grad_()",
}


@pytest.mark.parametrize("case", BESIDE_A_RANKS_OWN)
def test_a_new_rank_gets_a_common_view_of_memory_in_which_ranks_differ(program, case):
    before, made = "a = z = None", BESIDE_A_RANKS_OWN[case]
    if "torch" in made:
        pytest.importorskip("torch")
        before += "; import torch"
    program.write(before, f"if n == 1: {made}; del c\nstr(a); see(z)")
    ranks = [program.run(rank=rank, size=2) for rank in (0, 1)]
    new = program.run(ranks[0], 3, saved=[each.data[3] for each in ranks], rank=2, size=3)
    assert new.seen[8] == ranks[0].seen[8]


def test_overlapping_views_are_saved_without_their_gaps(program):
    inside = "see(a, b)\na = np.ones((100, 1000))[:, 0]; b = a[:]"
    assert 800 < len(program.write("a = b = 0", inside).run().data[8]) < 3000


def test_a_save_reads_no_constant_array_for_views_that_lie_elsewhere():
    firsts, read = [np.zeros(4) for _ in range(9)], []
    view = firsts[3][1:]
    hosts = hosts_among([(view, view)], firsts, lambda each: read.append(id(each)) or each)
    assert read == [id(firsts[3])]
    assert hosts[id(view)][0] is firsts[3]


NAMED = {
    "a sum in C": (GATHERED, "", "see(sum(n for n in steps))", "_ in [0]", HELD),
    "two waits": (WAIT, "", "next(steps); next(steps)", "_ in range(4)", HELD),
    "a count that no loop holds": (
        *("x", "", "x = enumerate(steps)\nfor _ in range(2): next(x)"),
        *("e in range(4)", HELD),
    ),
    "a shard beside its number": (
        *("x", "x, at = threading.Lock(), 0"),
        "if n // 2 != at: at, x = n // 2, threading.Lock()\nx.locked()",
    ),
    "a file for each epoch": (
        *("x", "x, at = open('a', 'w'), 0"),
        "if n // 2 != at: at = n // 2; x.close(); x = open(str(at), 'w')\nif n == 8: x.close()",
    ),
    "a handler behind a flag": (
        *(EFFECT, "import logging; log, is_set = logging.Logger('a'), False"),
        "if not is_set: log.addHandler(logging.NullHandler()); is_set = True",
    ),
    "a descriptor": (
        *(EFFECT, "import os; x = None"),
        "if x is None: x = os.open('.', os.O_RDONLY)\nif n == 8: os.close(x)",
    ),
}


@pytest.mark.parametrize("case", NAMED)
def test_it_is_named_in_the_first_run(program, case):
    name, *text = NAMED[case]
    assert any(each.startswith(name) for each in program.write(*text).run().unsaved[3])


RECORDERS = """
class Recorder:
    def __init__(self, name): self.name, self.values = name, []
"""
MERGED = {  # Each is saved with N = 6, and resumed with N = 8.
    "more epochs": ("", "see(e, next(steps))", "e in range(N)", HELD),
    "a longer slice": ("", "see(n)", "n in itertools.islice(job.steps(), N)"),
    "a longer list": ("x = [None] * N", "x[n] = n; see(x)", "_, n in zip(range(N), job.steps())"),
    "a new key": (
        "x = {'a': 1} | ({'b': 2} if N > 6 else {})",
        "x['n'] = n; see(sorted(x.items()))",
    ),
    "one more object at the end": (
        RECORDERS + "x = [Recorder(k) for k in range(N)]",
        "x[0].values.append(n); see(x[0].values)",
    ),
    "an object with another setting": (
        RECORDERS + "x = [Recorder('a'), Recorder(N)]",
        "x[1].values.append(n); see(vars(x[1]))",
    ),
}


@pytest.mark.parametrize("case", MERGED)
def test_other_first_values_are_merged(program, case):
    program.write(*MERGED[case])
    resumed, unbroken = program.run(program.run(N=6), 3, N=8), program.run(N=8)
    assert not resumed.carried.lost
    assert resumed.seen == {n: x for n, x in unbroken.seen.items() if n >= 3}


CONFLICTS = {
    "one more object in front": (
        RECORDERS + "x = [Recorder(k) for k in range(-N, 0)]",
        "x[0].values.append(n)",
    ),
    "more to do": ("x = list(range(N + 9))", "x.pop()"),
    "a cached setting": (
        "class Config:\n  @functools.cached_property\n  def folder(self): return f'out-{self.n}'\n"
        "x = Config(); x.n = N",
        "x.folder",
    ),
}


@pytest.mark.parametrize("case", CONFLICTS)
def test_first_values_that_cannot_be_merged_are_refused(program, case):
    unbroken = program.write(*CONFLICTS[case]).run(N=6)
    assert not program.run(unbroken, 3, N=6).carried.lost
    assert [name[0] for name in program.run(unbroken, 3, N=8).carried.lost] == ["x"]


def test_a_first_value_that_is_overridden_is_named(program, capsys):
    unbroken = program.write("rate = RATE", "rate /= 2; k += 1", joined="k = job.first_step").run(
        RATE=1
    )
    program.run(unbroken, 3, RATE=1)
    assert not capsys.readouterr().err
    program.run(unbroken, 3, RATE=2)
    assert "overrides `rate`, which" in capsys.readouterr().err


def test_a_module_that_only_a_pass_imports_is_restored(program, tmp_path, monkeypatch):
    (tmp_path / "tallies.py").write_text("ROWS, SIZES = [], [1, 2]")
    monkeypatch.syspath_prepend(tmp_path)
    before = (
        "import sys; sys.modules.pop('tallies', 0)\ndef rows(): import tallies; return tallies.ROWS"
    )
    try:
        program.write(before, "rows().append(n); see(rows())").assert_resumes()
        assert program.run().carried.names == ("tallies.ROWS",)
    finally:
        del sys.modules["tallies"]


CACHE = """
class Shards:
    at = shard = None
    def read(self, n):
        if n // 4 != self.at: self.at, self.shard = n // 4, (n // 4, threading.Lock())
        see(self.shard[0])
"""


def test_a_cache_of_the_step_function_is_left_out_whole(program):
    program.write(CACHE + "x = Shards()", joined="job.body = x.read").assert_resumes()


def test_what_a_helper_reads_is_no_cache(program):
    before = CACHE + "x = Shards()\ndef report(): return x.shard"
    assert program.write(before, "report()", joined="job.body = x.read").run().unsaved[3] == (
        "x.shard",
    )


def test_a_rank_that_began_late_keeps_its_own_data(program):
    program.write("x = {}", "if n > 2: x[n] = job.rank\nsee(x)")
    first = program.run()
    late = program.run(first, 2, saved=[], rank=1)
    resumed = program.run(first, 5, saved=[first.data[5], late.data[5]], rank=1)
    assert resumed.seen[8] == late.seen[8]


@pytest.mark.parametrize(("keeper", "lost"), [("job.world_size - 1", ["x"]), ("0", [])])
def test_a_new_rank_does_not_go_on_with_what_another_has_begun(program, keeper, lost):
    program.write("x = []", f"if job.rank == {keeper}: x.append(n)")
    ranks = [program.run(rank=rank, size=2) for rank in (0, 1)]
    new = program.run(ranks[0], 3, saved=[each.data[3] for each in ranks], rank=2, size=3)
    assert list(new.carried.lost) == lost


def test_rows_in_a_librarys_object_are_their_ranks_own(program):
    program.write(
        "import email.message; x = email.message.Message()", "x.add_header('a', str(job.rank))"
    )
    assert program.run(rank=0).carried.kept["x"] != program.run(rank=1).carried.kept["x"]


def test_a_sum_that_looks_like_a_deadline_has_a_keeper(program):
    assert "x" in program.write("x = X", "x += 1").run(X=time.monotonic() + 5000).carried.kept


def test_an_unknown_python_restores_nothing(program, monkeypatch):
    unbroken = program.write("k = 0", "k += 1; see(k)").run()
    for module in carried, interpreter, judge, roots, running:
        monkeypatch.setattr(module, "IS_KNOWN", False)
    monkeypatch.setattr(running, "_has_f_locals", bool)
    resumed = program.run(unbroken, 3)
    assert (list(resumed.carried.lost), resumed.seen[3]) == ([UNKNOWN_PYTHON], ["(1,)"])
    assert UNKNOWN_PYTHON in program.run().unsaved[0]


@pytest.mark.parametrize(
    ("iterator", "key", "node"),
    [
        ("itertools.islice(itertools.count(), 1000)", "(taken)", ["tuple", [1]]),
        ("itertools.count()", "(place)", ["tuple", [sys.maxsize]]),
        ("itertools.cycle('ab')", "(place)", ["tuple", [-1]]),
        ("iter(range(99))", "(place)", ["tuple", [1]]),
        ("iter(range(99))", "(place)", ["range", ["int", hex(-1 << 70)], 0, 1]),
    ],
)
def test_a_part_that_does_not_fit_its_iterator_is_refused(
    program, monkeypatch, iterator, key, node
):
    monkeypatch.setenv("SAMESTEP_TRUST", "1")
    unbroken = program.write(f"x = {iterator}", "next(x)").run()
    load = msgspec.msgpack.decode(unbroken.data[3][1:])
    load[1][0][2:4] = key, node
    resumed = program.run(unbroken, 3, saved=[b"\1" + msgspec.msgpack.encode(load)])
    assert list(resumed.carried.lost) == ["x"]


@pytest.mark.slow
def test_a_seeded_generator_has_the_same_first_value_in_each_process(shell):
    before = "import random; a, b = np.random.default_rng(3), random.Random(2)"
    write(shell, before=before, loop="a.random(); b.random()")
    run(shell, "--until", 6, workers=1, code=75)
    assert "overrides" not in run(shell, workers=1).err


@pytest.mark.slow
def test_a_step_that_is_kept_outlasts_a_resume(shell):
    loop = "step.metrics['loss'] = n\nif n == 1: best = step"
    write(shell, before="best = None", loop=loop, after="print('best', best.number, best.metrics)")
    run(shell, "--until", 6, workers=1, code=75)
    resumed = run(shell, workers=1)
    assert "best 1 {'loss': 1}" in resumed.out and "from its first step" not in resumed.err


@pytest.mark.slow
def test_the_flag_of_a_signal_does_not_end_the_resumed_job(shell):
    before = """
    stop = False
    def handle(*_): global stop; stop = True
    signal.signal(signal.SIGUSR1, handle)
    """
    loop = """
    if n == 3 and once('signalled'): signal.raise_signal(signal.SIGUSR1)
    if stop and n == 8: break
    """
    write(shell, before=before, loop=loop)
    run(shell, "--keep-every", 1, workers=1, code=75)
    assert "RESULT 12" in run(shell, workers=1).out


def test_a_bar_that_this_rank_lacks_is_output(program):
    inside = "if job.rank == 0 and i % 5 == 0: bar.set_description('a')"
    program.write("", inside, "i, n in bar", "bar = enumerate(job.steps())")
    assert not program.run(rank=1).carried.unsaved


def test_a_dict_from_another_file_of_the_program_is_no_library(program, tmp_path, monkeypatch):
    (tmp_path / "titles.py").write_text("TITLES = {'best': 'step {}'}")
    monkeypatch.syspath_prepend(tmp_path)
    inside = "k += 1\nif k % 2: see(TITLES['best'].format(k))"
    try:
        program.write("from titles import TITLES; k = 0", inside).assert_resumes()
    finally:
        del sys.modules["titles"]


def test_a_file_in_a_cache_may_have_moved(program, tmp_path):
    before = """
        class Rows:
            table = None
            def read(self, n):
                if self.table is None: self.table = np.load(PATH, mmap_mode="r")
                see(self.table[n])
        x = Rows()
    """
    np.save("a.npy", np.arange(9))
    unbroken = program.write(before, joined="job.body = x.read").run(PATH="a.npy")
    (tmp_path / "a.npy").rename("b.npy")
    resumed = program.run(unbroken, 3, PATH="b.npy")
    assert (resumed.carried.lost, resumed.seen[8]) == ({}, unbroken.seen[8])


LIBRARYS = "import torch; m = state['m'] = torch.nn.Identity(); m.k = 0\n"


def test_what_cannot_be_saved_on_a_librarys_layer_is_named(program):
    pytest.importorskip("torch")
    inside = "m.k += 1\nif n == 1: m.rest = (k for k in range(9))\nsee(m.k)"
    unbroken = program.write(LIBRARYS, inside).run()
    resumed = program.run(unbroken, 3)
    assert list(resumed.carried.lost) == ["m.rest"] and resumed.seen[8] == unbroken.seen[8]


def test_a_scheduler_that_a_pass_makes_leaves_nothing_unsaved(program):
    pytest.importorskip("torch")
    before = "o = state['o'] = torch.optim.SGD([torch.nn.Parameter(torch.zeros(1))])"
    inside = "if n == 1: torch.optim.lr_scheduler.StepLR(o, 1)\nsee(n)"
    program.write(
        LIBRARYS + before + "; state['p'] = o.param_groups[0]['params'][0]", inside
    ).assert_resumes()


@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_the_gaps_of_overlapping_views_are_not_saved(program, library):
    pytest.importorskip(library)

    def with_gaps(number):
        before = f"""
            import {library}
            def split(x): x[:, 3:] = int(open('gaps').read()); return x[:, :2], x[:, 1:3]
        """
        with open("gaps", "w") as file:
            file.write(str(number))
        inside = f"if n == 0: a, b = split({library}.ones((3, 5)))\na += n; see(b.tolist())"
        return program.write(before, inside)

    assert with_gaps(1).run().data[8] == with_gaps(2).run().data[8]
    with_gaps(3).assert_resumes()
