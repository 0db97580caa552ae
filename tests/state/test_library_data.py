"""What a pass does to a library or to the process is there after a resume, or is named as lost."""

import logging
import os

import numpy as np
import pytest

from samestep.core.carried import ALL_STEPS, READ
from tests.state.test_restored_data import program  # noqa: F401

# ruff: noqa: F811

# How a process begins, what a pass does once, and where that shows.
EFFECTS = {
    "a variable": (
        "os.environ.pop('MODE', 0)",
        "os.environ['MO' + 'de'.upper()] = '3'",
        "os.getenv('MODE')",
    ),
    "an unset variable": (
        "os.environ['MODE'] = '1'",
        "del os.environ['MODE']",
        "os.getenv('MODE')",
    ),
    "an update": ("os.environ['MODE'] = '1'", "os.environ.update(MODE='2')", "os.getenv('MODE')"),
    "a folder": ("os.chdir(TOP); os.makedirs('a', exist_ok=True)", "os.chdir('a')", "os.getcwd()"),
    "NumPy's errors": ("np.seterr(over='warn')", "np.seterr(over='raise')", "np.geterr()"),
    "a level": ("log = logging.getLogger('x'); log.setLevel(0)", "log.setLevel(40)", "log.level"),
    "a module": ("heapq.mode = 0", "heapq.mode += 2", "heapq.mode"),
    "in a function": ("c = decimal.Context()\ndef f(): c.prec = 3", "f()", "c.prec"),
    "behind an object": (
        "a = types.SimpleNamespace(c=decimal.Context())",
        "a.c.prec = 3",
        "a.c.prec",
    ),
    "torch's dtype": (
        "torch.set_default_dtype(torch.float32)",
        "torch.set_default_dtype(torch.float64)",
        "torch.ones(1).dtype",
    ),
    "torch's gradients": ("", "torch.set_grad_enabled(False)", "torch.is_grad_enabled()"),
    "torch's backend": (
        "torch.backends.mkldnn.enabled = True",
        "torch.backends.mkldnn.enabled = False",
        "torch.backends.mkldnn.enabled",
    ),
}


@pytest.mark.parametrize("case", EFFECTS)
def test_an_effect_is_restored_with_its_flag(program, case, monkeypatch, tmp_path):
    first, effect, shown = EFFECTS[case]
    if "torch" in case:
        pytest.importorskip("torch")
    monkeypatch.setenv("MODE", "")
    monkeypatch.setattr("heapq.mode", 0, raising=False)
    before = f"import os, logging{', torch' * ('torch' in case)}; TOP = {str(tmp_path)!r}\n"
    inside = f"if n and not done: {effect}; done = True\nsee({shown})"
    try:
        program.write(f"{before}{first}\ndone = False", inside).assert_resumes()
    finally:
        exec(f"import decimal, heapq, types\n{before}{first}", {"np": np})


def test_a_setting_counts_as_read_by_the_step_function(program, monkeypatch):
    monkeypatch.setenv("MODE", "")
    names = program.write("import os", "os.environ['MODE'] = str(n)").run().carried.names
    assert names == (READ, "os.environ.MODE")


def test_what_a_library_puts_in_the_environment_is_left_to_the_process(program, monkeypatch):
    monkeypatch.setenv("PORT", "")
    before = "import os; serve = eval('lambda n: os.environ.update(PORT=str(n))', {'os': os})"
    assert program.write(before, "serve(n)").run().data[3] == b""
    assert os.environ["PORT"] == "8"


def test_a_level_is_restored_and_not_named(program):
    logging.getLogger("y").setLevel(0)
    run = program.write("import logging", "logging.getLogger('y').setLevel(n)").run()
    assert run.data[3] and not run.carried.names


LOADER = "import torch; torch.manual_seed(0); from torch.utils.data import DataLoader as Loader\n"
LOADERS = {
    "in order": "iter(Loader(range(99), 2))",
    "with its own generator": "iter(Loader(range(99), 2, True, generator=torch.Generator()))",
    "in a cycle": "itertools.cycle(Loader(range(8), 2))",
    "behind a generator": "(batch for batch in Loader(range(99), 2))",
    "counted": "enumerate(Loader(range(99), 2))",
}


@pytest.mark.parametrize("case", LOADERS)
def test_a_loader_goes_on_where_it_was(program, case):
    pytest.importorskip("torch")
    program.write(f"{LOADER}x = {LOADERS[case]}", "see(next(x))").assert_resumes()


@pytest.mark.parametrize(
    "inside",
    ["torch.manual_seed(n + 1); next(x)", "if n == 1: x = iter(Loader(range(99)))\nnext(x)"],
    ids=["shuffled by a pass's draw", "made by a pass"],
)
def test_a_loader_that_cannot_be_moved_is_lost(program, inside):
    pytest.importorskip("torch")
    program.write(LOADER + "x = iter(Loader(range(99), 2, shuffle=True))", inside)
    assert program.run(program.run(), 3).carried.lost == {"x": ALL_STEPS}


def test_a_librarys_generator_takes_nothing_twice_from_the_programs(program):
    before = "def f():\n  for k in range(99): yield k\ng = f(); x = heapq.merge(g, range(99))"
    program.write(before, "see(next(x))").assert_resumes()


def test_an_assignment_to_data_is_not_taken_for_a_carried_optimizer(program):
    pytest.importorskip("torch")
    before = """
        import torch
        model = state["model"] = torch.nn.Linear(2, 2)
        optimizer = state["optimizer"] = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    """
    inside = """
        model(torch.ones(2)).sum().backward(); optimizer.step(); optimizer.zero_grad()
        flat = torch.nn.utils.parameters_to_vector(model.parameters())
        torch.nn.utils.vector_to_parameters(flat / 2, model.parameters())
    """
    run = program.write(before, inside).run()
    assert (run.carried.names, run.carried.unsaved) == ((), ())


@pytest.mark.parametrize(("first", "second"), [("mean", "max"), ("sin", "cos")])
def test_a_variable_that_gets_another_function_of_numpy_is_restored(program, first, second):
    pytest.importorskip("numpy", "2.2")  # Before that, a ufunc does not say where it is from.
    program.write(f"f = np.{first}", f"if n == 1: f = np.{second}\nsee(f([1, 2]))").assert_resumes()
