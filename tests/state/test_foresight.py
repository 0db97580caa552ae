"""The data that one rank alone may change is known before it does, and nothing else counts."""

import pytest

from samestep.state.outside import timings
from samestep.state.outside.foresight import writes
from tests.state.test_restored_data import LAYER, METER, program  # noqa: F401

LATE = "job.rank == 0 and n == 99"
ROWS = "rows = []\n"
LOG = "class Log:\n  def __init__(self): self.rows, self.best = [], 0\n"
SEEN = {  # The code before the loop, in it, and what rank 0 may change.
    "a number": ("best = 0", f"if {LATE}: best = max(best, n)", "best"),
    "a list": (ROWS, f"if {LATE}: rows.append(n)", "rows"),
    "an item": ("a = np.zeros(10**5)", "if (n, job.rank) == (99, 0): a[4000] = 1", "a"),
    "a list in a dict": ("log = {'a': []}", f"if {LATE}: log['a'].append(n)", "log"),
    "a default": ("d = collections.defaultdict(list)", f"if {LATE}: d[n].append(n)", "d"),
    "a new attribute": ("args = argparse.Namespace()", f"if {LATE}: args.best = n", "args.best"),
    "an alias": (ROWS, f"if {LATE}:\n  mine = rows\n  mine.append(n)", "mine"),
    "by NumPy": ("a = np.zeros(1)", f"if {LATE}: np.put(a, 0, n)", "a"),
    "an output": ("a = np.zeros(1)", f"if {LATE}: np.add(a, 1, out=a)", "a"),
    "a heap": (ROWS, f"if {LATE}: heapq.heappush(rows, n)", "rows"),
    "an iterator": ("it = itertools.cycle('ab')", f"if {LATE}: print(next(it))", "it"),
    "a generator": ("rng = np.random.default_rng(0)", f"if {LATE}: print(rng.random())", "rng"),
    "a method": (METER + "m = Meter()", f"if {LATE}: m.add(n)", "self.total"),
    "an argument": (ROWS + "def note(to): to.append(1)", f"if {LATE}: note(rows)", "to"),
    "a lambda": (ROWS + "note = lambda: rows.append(1)", f"if {LATE}: note()", "rows"),
    "a global": ("def f():\n  global top; top = 1", f"if {LATE}: f()", "top"),
    "a closure": (
        "def make():\n  k = 0\n  def f(): nonlocal k; k += 1\n  return f\nf = make()",
        f"if {LATE}: f()",
        "k",
    ),
    "a flag": (ROWS, "main = job.rank == 0\nif main and n == 99: rows.append(n)", "rows"),
    "a function's answer": (
        ROWS + "def is_main(): return not job.rank",
        "if is_main() and n == 99: rows.append(n)",
        "rows",
    ),
    "a writer that only it has": (
        ROWS,
        "writer = print if job.rank == 0 else None\nif writer is not None and n > 98: rows += [n]",
        "rows",
    ),
    "a decorator": (
        ROWS + "def main_only(f):\n  def g(x):\n    if job.rank == 0: f(x)\n  return g\n"
        "@main_only\ndef note(x): rows.append(x)",
        "if n == 99: note(n)",
        "rows",
    ),
    "else": (ROWS, "if job.rank > 0 or n < 99: pass\nelse: rows.append(n)", "rows"),
    "continue": (ROWS, "if job.rank != 0: continue\nif n == 99: rows.append(n)", "rows"),
    "return": (
        LOG
        + "  def note(self, rank, n):\n    if rank: return\n    if n > 98: self.rows.append(n)\n"
        "log = Log()",
        "log.note(job.rank, n)",
        "self.rows",
    ),
}
HARMLESS = {
    "print": ("", f"if {LATE}: print(n)"),
    "a logger": ("import logging; log = logging.getLogger()", f"if {LATE}: log.info(n); log.a = 1"),
    "temporaries": ("", f"if {LATE}:\n  row = dict(n=n)\n  row['a'] = [k for k in 'ab']"),
    "a read": ("rows = [1]", f"if {LATE}: print(rows.count(n), rows[0])"),
    "the state": ("", f"if {LATE}: state['log'].append(n); state['w'][0] = state['log'].pop()"),
    "the state by another name": ("w = state['w']", f"if {LATE}: w *= 2; print(w); w /= 2"),
    "in a loop that is given the rank": (
        ROWS,
        "rows += [n]",
        "n, _ in zip(job.steps(), [job.rank] * 9)",
    ),
    "on every rank": (ROWS, "if n == 99: rows.append(n)"),
    "a function's own list": (ROWS + "def f():\n  rows = []; rows.append(1)", f"if {LATE}: f()"),
    "another's method": (
        LOG + "  def sum(self): self.best = 1\nlog = Log()",
        f"if {LATE}: np.sum(n)",
    ),
    "scratch": (LOG + "  samestep_scratch = True\nlog = Log()", f"if {LATE}: log.rows.append(n)"),
}


@pytest.fixture(autouse=True)
def no_other_source(monkeypatch):
    """Or whichever test modules this process has imported would count as the program's."""
    for module in timings, writes:
        monkeypatch.setattr(module, "own_sources", dict)


def foreseen(program, rank):  # noqa: F811
    return program.run(rank=rank, size=3).carried.foreseen(rank, 3)


@pytest.mark.parametrize("case", SEEN)
def test_a_change_is_foreseen_on_its_rank_alone(program, case):  # noqa: F811
    before, inside, name = SEEN[case]
    program.write(before, inside)
    assert (foreseen(program, 0), foreseen(program, 1)) == ({name}, set())


@pytest.mark.parametrize("case", HARMLESS)
def test_code_that_carries_nothing_has_none(program, case):  # noqa: F811
    assert not foreseen(program.write(*HARMLESS[case]), 0)


def test_nor_has_a_validation_or_the_code_before_the_loop(program):  # noqa: F811
    pytest.importorskip("torch")
    inside = f"if {LATE}:\n  model.eval(); model.weight.grad = None; model.train()"
    program.write(LAYER + ROWS, inside, joined="if job.rank == 0: rows.append(0)")
    assert not foreseen(program, 0)


def test_a_callback_that_one_rank_has_counts_there(program):  # noqa: F811
    before = LOG + "  def end(self, n): self.rows.append(n)\ncalls = []"
    inside = "for each in calls:\n  if n == 99: each.end(n)"
    program.write(before, inside, joined="if job.rank == 0: calls.append(Log())")
    assert (foreseen(program, 0), foreseen(program, 1)) == ({"self.rows"}, set())


@pytest.mark.parametrize(
    ("test", "witnesses"), [("job.rank < 2", [2]), ("job.rank == 0", []), ("n % 2", [])]
)
@pytest.mark.parametrize(
    "change", ["state['w'] += 1", "box.lr = 0.5", "box.lr *= 0.5", "state['box'].lr = 0.5"]
)
def test_a_rank_that_skips_a_change_of_the_state_by_two_others_is_needed(
    program,  # noqa: F811
    test,
    witnesses,
    change,
):
    before = """
    class Box:
        def __init__(self): self.lr = 1.0
        def state_dict(self): return {"lr": self.lr}
        def load_state_dict(self, saved): self.lr = saved["lr"]
    box = state["box"] = Box()
    """
    program.write(before, f"if n > 98 and {test}: {change}")
    assert [rank for rank in range(3) if foreseen(program, rank)] == witnesses


def test_a_test_that_the_rank_does_not_settle_counts_on_every_rank(program):  # noqa: F811
    program.write(ROWS, "if n > 98 and n % job.world_size == job.rank: rows.append(n)")
    assert foreseen(program, 0) == foreseen(program, 2) == {"rows"}


OPTIONS = ROWS + "args = argparse.Namespace(k=0)\ndef has(k): return args.k == k and n > 98\n"
BEHIND = ["job.rank < args.k", f"args.k and {LATE}", "has(1) and job.rank == 0"]


@pytest.mark.parametrize("test", BEHIND)
def test_a_change_behind_an_option_that_is_off_does_not_count(program, test):  # noqa: F811
    assert not foreseen(program.write(OPTIONS, f"if {test}: rows.append(n)"), 0)


@pytest.mark.parametrize("test", BEHIND)
@pytest.mark.parametrize(
    "turn",
    ["args.k = 1", "setattr(args, 'k', 1)", "vars(args).update(k=1)", "args = type(args)(k=1)"],
)
def test_it_does_if_a_pass_may_turn_that_on(program, test, turn):  # noqa: F811
    program.write(OPTIONS, f"if n == 98: {turn}\nif {test}: rows.append(n)")
    assert foreseen(program, 0) == {"rows"}


@pytest.mark.xfail(strict=True, reason="donor-lacks-the-change", raises=AssertionError)
def test_or_if_a_library_may(program):  # noqa: F811
    before = OPTIONS + "parser = argparse.ArgumentParser(); parser.add_argument('-k', type=int)"
    turn = "if n == 98: parser.parse_args(['-k1'], args)"
    program.write(before, f"{turn}\nif args.k and {LATE}: rows.append(n)")
    assert foreseen(program, 0) == {"rows"}


def test_a_change_on_one_host_is_foreseen_on_any_rank(program):  # noqa: F811
    program.write(ROWS + "import socket", "if socket.gethostname() == '-': rows.append(n)")
    assert program.run().carried.foreseen(1, 2) == {"rows"}
