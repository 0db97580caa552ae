"""Programs that lose nothing at a resume, though each looks like one that does."""

import pytest

from samestep.core.carried import BESIDE_FIRST, EFFECT, GATHERED, WAIT
from tests.state.test_restored_data import HELD, program

__all__ = ["program"]

LOG = "import logging; log, k = logging.Logger('a'), 0"
TASKS = """
from unittest.mock import Mock
k = 0
def bars(): return Mock(**{'add_task.return_value': 1})
"""
COUNTER = "def counter(k):\n  def count(by=1, *, times=1): nonlocal k; k += by * times; return k\n"
RIGHT = {
    "a step that is asked for ahead": (
        *(
            "k = 0",
            "n = next(steps, None)\nwhile n is not None:\n  k += n; see(k)\n"
            "  n = next(steps, None)",
            "_ in [0]",
            HELD,
        ),
    ),
    "a list that is dropped": ("", "list(see(n) for n in steps)", "_ in [0]", HELD),
    "the steps since this start": (
        *("k = 0", "k += 1; left = 1 / (k - start) * (9 - k); see(k)"),
        *("n in job.steps()", "start = job.first_step"),
    ),
    "a folder that is synced": (
        "import os; k = 0\ndef sync(): x = os.open('.', os.O_RDONLY); os.fsync(x); os.close(x)",
        "k += 1; see(k)\nif k % 2: sync()",
    ),
    "a descriptor that is closed at once": (
        "import os; k = 0",
        "k += 1; see(k)\nif k % 2: os.close(os.open('.', os.O_RDONLY))",
    ),
    "a handler that is removed again": (
        LOG + "; x = logging.NullHandler()",
        "k += 1; see(k)\nif k % 2: log.addHandler(x); log.info('a'); log.removeHandler(x)",
    ),
    "a task for one pass": (
        TASKS,
        "k += 1; see(k)\nif k % 2: x = bars().add_task('a'); print(x)",
    ),
    "a closure": ("f = None", "if n == 1: f = (lambda x: lambda: x)([n])\nsee(n, f and f())"),
    "closures with one cell": (
        COUNTER + "  return count, lambda: k\nf = g = None",
        "if n == 0: f, g = counter(5)\nf(); see(g())",
    ),
    "a closure of the loop's own variable": (
        "f, k = None, 0",
        "if n == 0:\n  def f(): return k\nk += 1; see(f())",
    ),
    "a closure that calls itself": (
        "def make():\n  def f(k): return k and 1 + f(k - 1)\n  return f\nf = None",
        "f = f or make(); see(f(n))",
    ),
    "a closure with a cell from before the loop": (
        COUNTER + "  return count, lambda: lambda: k\nf, make = counter(5); g = None",
        "g = g or make(); f(); see(g())",
    ),
}


@pytest.mark.parametrize("case", RIGHT)
def test_it_resumes(program, case):
    program.write(*RIGHT[case]).assert_resumes()


NAMED = {
    "another way to ask ahead": (
        *(WAIT, "", "n = next(steps) + 1\nwhile n is not None:\n  n = next(steps, None)"),
        *("_ in [0]", HELD),
    ),
    "a list that is kept": (GATHERED, "", "see(list(n for n in steps))", "_ in [0]", HELD),
    "a count behind a dropped list": (
        *(GATHERED, "", "list(map(see, enumerate(steps)))", "_ in [0]", HELD),
    ),
    "a count from this start": (
        *(BESIDE_FIRST, "k = 0", "k += 1; see(k / (n + 1 - start))"),
        *("n in job.steps()", "start = job.first_step"),
    ),
    "a descriptor that a function returns": (
        *(EFFECT, "import os; x = None\ndef make(): y = os.open('.', os.O_RDONLY); return y"),
        "if x is None: x = make()\nif n == 8: os.close(x)",
    ),
    "a handler that is replaced": (
        *(EFFECT, LOG + "; x = logging.NullHandler()"),
        "k += 1\nif k % 2: log.removeHandler(x); log.addHandler(x)",
    ),
    "a task that later passes advance": (
        *(EFFECT, TASKS),
        "k += 1\nif k % 2: x = bars().add_task('a')\nprint(x)",
    ),
}


@pytest.mark.parametrize("case", NAMED)
def test_its_lookalike_is_named(program, case):
    name, *text = NAMED[case]
    assert any(each.startswith(name) for each in program.write(*text).run().unsaved[3])
