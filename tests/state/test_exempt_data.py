"""A resumed process keeps its own of a few values, and of none that only shares their name."""

import sys
import time
from importlib import import_module

import pytest

from samestep.state.outside.carried import Carried
from tests.state.test_restored_data import HELD, program

__all__ = ["program"]

LEFT = "def left(job): return N - job.first_step"
STEPS_LEFT = {
    "a function's result": (LEFT, "see(next(steps))", "_ in range(left(job))", HELD),
    "a slice": (LEFT, "see(n)", "n in itertools.islice(job.steps(), left(job))"),
    "another name": ("many = range", "see(next(steps))", "_ in many(N - job.first_step)", HELD),
}


@pytest.mark.parametrize("case", STEPS_LEFT)
def test_a_bound_from_the_first_step_is_no_edit(program, case):
    unbroken = program.write(*STEPS_LEFT[case]).run(N=5)
    assert program.run(unbroken, 3, N=5).seen == {3: ["(3,)"], 4: ["(4,)"]}
    assert program.run(unbroken, 3, N=9).carried.lost


NAMESAKES = "a, b = argparse.Namespace(k=9), argparse.Namespace(k=0)"


@pytest.mark.parametrize("use", ["job.first_step + a.k", "job.first_step * a.k"])
def test_a_namesake_of_what_is_added_to_the_first_step_is_restored(program, use):
    program.write(NAMESAKES, f"b.k += 1; see(b.k); {use}").assert_resumes()


def test_a_cached_property_may_read_one_key_of_settings_that_differ(program):
    before = """
        class A:
            @functools.cached_property
            def x(self): return self.settings["scale"] * state["w"][0]
        a = A(); a.settings = {"scale": 2, "run": time.time_ns()}
    """
    program.write(before, "see(n, a.x)").assert_resumes()


def test_the_count_of_a_bar_that_the_program_reads_is_restored(program):
    pytest.importorskip("tqdm")
    before = "from tqdm import tqdm; tqdm.monitor_interval = 0; bar = tqdm(total=99)"
    program.write(before, "bar.update(2); see(bar.n)").assert_resumes()
    assert program.write(before, "bar.update(2)").run().data[3] == b""


def test_a_bar_that_counts_from_the_first_step_begins_anew(program):
    pytest.importorskip("tqdm")
    before = "from tqdm import tqdm; tqdm.monitor_interval = 0; bar = tqdm(total=99)"
    program.write(before, "bar.update(); see(job.first_step + bar.n)").assert_resumes()


@pytest.mark.parametrize(
    ("arguments", "read"),
    [
        ("total=len(rest)", "rest[bar.n]"),
        ("total=9", "rest[bar.n]"),
        ("total=9, initial=start", "bar.n, bar.total"),
        ("total=9 - start", "n, bar.n + 1 == bar.total"),
        ("", "n, bar.n + 1 == len(rest)"),
    ],
)
def test_a_bar_that_the_program_places_itself_is_left_alone(program, arguments, read):
    pytest.importorskip("tqdm")
    before = "from tqdm import tqdm; tqdm.monitor_interval = 0"
    joined = f"start = job.first_step; rest = range(9)[start:]; bar = tqdm({arguments})"
    program.write(before, f"see({read}); bar.update()", joined=joined).assert_resumes()


BAR = "from tqdm import tqdm; tqdm.monitor_interval = 0"


@pytest.mark.parametrize(
    "joined",
    [
        "logging_first_step = True; bar = tqdm(total=9)",
        "bar = tqdm(total=9)  # Not from job.first_step.",
        "bar = tqdm(total=9, desc=str(job.first_step))",
        "start = job.first_step; print(start); bar = tqdm(total=9)",
        "if job.first_step == 0: print('new')\nbar = tqdm(total=9)",
    ],
)
def test_a_bar_is_restored_beside_another_use_of_the_first_step(program, joined):
    pytest.importorskip("tqdm")
    program.write(BAR, "bar.update(); see(bar.n % 4)", joined=joined).assert_resumes()


@pytest.mark.parametrize(
    "use",
    [
        "print(bar.n - job.first_step)",
        "done = bar.n - start; print(done / 2)",
        "if bar.n == start + 1: print('begun')",
    ],
)
def test_a_count_that_is_measured_against_the_first_step_is_of_all_steps(program, use):
    pytest.importorskip("tqdm")
    joined = "start = job.first_step; bar = tqdm(total=9)"
    program.write(BAR, f"bar.update(); see(bar.n)\n{use}", joined=joined).assert_resumes()


@pytest.mark.parametrize(
    "read",
    [
        "see(np.take(rest, bar.n))",
        "see([x for at, x in enumerate(rest) if at == bar.n])",
        "for at, x in enumerate(rest):\n  if at == bar.n: see(x)",
    ],
)
def test_a_count_that_meets_the_first_step_in_another_way_is_named(program, read):
    pytest.importorskip("tqdm")
    joined = "rest = range(9)[job.first_step:]; bar = tqdm(total=9)"
    run = program.write(BAR, f"{read}\nbar.update()", joined=joined).run()
    assert run.carried.unsaved == ("the count that is computed with `job.first_step`, `bar`",)


HANDLERS = {  # Each with the flag that it sets.
    "a global": ("def f(): global flag; flag = True", "globals().get('flag')"),
    "a cell": (
        "def make(k):\n  def f(): nonlocal k; k = 1\n  return f, lambda: k\nf, g = make(0)",
        "g()",
    ),
    "a method": ("class A:\n  def f(self): self.k = 1\nx = A(); x.k = 0; f = x.f", "x.k"),
    "a key": ("x = {'k': 0}\ndef f(): x['k'] = k", "x['k']"),
    "a report": ("x = {}\ndef f(): x.update(k=k, rows=len(rows))", "x.get('k')"),
    "setattr": ("x = argparse.Namespace(k=0); f = lambda: setattr(x, 'k', 1)", "x.k"),
    "an argument": ("x = {'k': 0}\ndef g(y): y['k'] = 1\nf = functools.partial(g, x)", "x['k']"),
    "an alias": ("x = {'k': False}\ndef f(): y = x; y['k'] = True", "x['k']"),
    "an item": ("x = [False]\ndef f(): x[0] = True", "x[0]"),
    "lists": ("x = []\ndef f(): x.append('signal'); rows.append('signal')", "x"),
}


@pytest.mark.parametrize("case", HANDLERS)
def test_only_what_the_handler_of_a_signal_has_set_begins_afresh(program, case, monkeypatch):
    handler, flag = HANDLERS[case]
    ran = type("Ran", (list,), {"samestep_scratch": True})()
    monkeypatch.setitem(Carried.__init__.__kwdefaults__, "handlers", lambda: ran)
    inside = f"k += 1; rows.append(n / 2)\nif n == 1: f(); ran.append(f)\nsee(k, rows, not {flag})"
    unbroken = program.write(f"k, rows = 0, []\n{handler}", inside).run(ran=ran)
    ran.clear()
    assert unbroken.seen[8][0].endswith("False)")
    assert program.run(unbroken, 3, ran=ran).seen[8] == [unbroken.seen[8][0][:-6] + "True)"]


@pytest.fixture(scope="module")
def _stray_module(tmp_path_factory):
    """An earlier test or a plugin may have left one, which gives `x` something else."""
    (path := tmp_path_factory.mktemp("stray") / "stray.py").write_text("x = len([])\nx = abs(x)")
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(path.parent)
        import_module("stray")
    yield
    del sys.modules["stray"]


@pytest.mark.usefixtures("_stray_module")
@pytest.mark.parametrize("how", ["if n == 0: x =", "x = x or"])
def test_a_reading_that_a_pass_takes_first_is_taken_anew(program, how):
    program.write("x = None", f"{how} time.monotonic()\nsee(x >= BORN)")
    unbroken = program.run(BORN=time.monotonic())
    assert program.run(unbroken, 3, BORN=time.monotonic()).seen[8] == ["(True,)"]


def test_settings_that_are_only_read_are_not_carried(program):
    pytest.importorskip("omegaconf")
    before = "from omegaconf import OmegaConf; x = OmegaConf.create({'a': {'k': 0}})"
    assert program.write(before, "x.get('b'); x.a.get('b')").run().data[3] == b""
    program.write(before, "x.get('b'); x.a.k += 1; see(x.a.k)").assert_resumes()
