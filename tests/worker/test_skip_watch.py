"""The watch stops a program that skips its loop before it exports, and never one that does not."""

import gc
import textwrap
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import pytest

from samestep.worker.skipping.watch import Watch

LOOP = "for _ in job.map_reduce(0): pass"
FIT = f"def fit(job):\n  {LOOP}\n"
# Each has the code before `join`, and that in its `with`.
SEEN = {
    "an if": ("", f"if not done:\n  {LOOP}"),
    "an exit": ("", f"if done: export(); sys.exit(0)\n{LOOP}"),
    "a raised exit": ("", f"if done:\n  export()\n  raise SystemExit\n{LOOP}"),
    "a choice": ("", "for _ in enumerate(\n  () if done else job.steps(0)\n): pass"),
    "a zip": ("", "for _ in zip(range(1 - done), job.steps(0)): pass"),
    "next": ("", "steps = job.map_reduce(0)\nfor _ in range(1 - done): next(steps)"),
    "a bar": ("", "with nullcontext(job.steps(0)) as bar:\n  if not done:\n    for _ in bar: pass"),
    "a function": (FIT + "def report(job): export()", "if not done: fit(job)\nreport(job)"),
    "its return": (f"def fit(job):\n  if done: return export()\n  {LOOP}", "fit(job)"),
    "its exit": ("def end():\n  if done:\n    export()\n    sys.exit()", f"end()\n{LOOP}"),
    "a method": (f"class T:\n def fit(self):\n  {LOOP}", "if not done: T().fit()"),
    "an option": (FIT + "args = Options(fit=not done)", "if args.fit: fit(job)"),
    "a generator": ("def g(): yield from job.steps(0)", "if not done:\n  for _ in g(): pass"),
    "a maker": ("def g(): return job.steps(0)", "if not done:\n  for _ in g(): pass"),
}
METHODS = f"class T:\n def fit(self):\n  {LOOP}\n def report(self): export()\n"
TIMED = "def timed(f):\n  def inner(*a): return f(*a)\n  return inner\n"
REGISTER = "ways = {}\ndef add(k):\n  def keep(f): ways[k] = f; return f\n  return keep\n"
GUARDED = {
    "a table": (FIT + "ways = {'a': fit}", "ways['a'](job)"),
    "a table's method": (FIT + "ways = dict(a=fit)", "ways.get('a')(job)"),
    "a registry": (REGISTER + "@add('a')\n" + FIT, "ways['a'](job)"),
    "a library's decorator": ("import functools\n@functools.singledispatch\n" + FIT, "fit(job)"),
    "a partial": (FIT + "import functools\nf = functools.partial(fit)", "f(job)"),
    "a lambda": (FIT + "f = lambda x: fit(x)", "f(job)"),
    "an argument": (FIT + "def retry(f, x): return f(x)", "retry(fit, job)"),
    "a field": (FIT + "import types\nx = types.SimpleNamespace(go=fit)", "x.go(job)"),
    "a constructor": (f"class T:\n def __init__(self):\n  {LOOP}", "T()"),
    "an object that is called": (f"class T:\n def __call__(self):\n  {LOOP}\nt = T()", "t()"),
    "a loop in an attribute": (
        "class T:\n def __init__(self, x): self.x = x\n def go(self):\n  for _ in self.x: pass",
        "T(job.steps(0)).go()",
    ),
    "a comprehension": ("", "[x for x in job.steps(0)]"),
    "a generator expression": ("", "list(x for x in job.steps(0))"),
    "a library's attribute by name": (METHODS + "k = 'path'; getattr(sys, k)", "T().fit()"),
    "a method by name": (METHODS + "k = 'fit'", "getattr(T(), k)()"),
    "a global by name": (FIT, "globals()['fit'](job)"),
}
SEEN |= {name: (before, f"if not done: {call}") for name, (before, call) in GUARDED.items()}
SEEN |= {
    "a decorator that the export has too": (
        f"{TIMED}@timed\n{FIT}@timed\ndef report(): export()",
        "if not done: fit(job)\nreport()",
    ),
    "a guard behind a table": (
        f"def fit():\n  if done: return export()\n  {LOOP}\nways = [fit]",
        "ways[0]()",
    ),
    "other objects' attributes by name": (
        FIT + "class C:\n def __getitem__(self, k): return getattr(self, k)",
        "if not done: fit(job)",
    ),
    "after a namesake": (METHODS + "x = Options(fit=int)", "x.fit()\nif not done: T().fit()"),
    "settings by name": (
        METHODS + "x, t = Options(a=1), T()",
        "if not done: t.fit()\nt.report()\n[getattr(x, k) + 1 for k in vars(x)]",
    ),
    "a long preamble": ("", f"for _ in range(20_000): pass\nif not done:\n  {LOOP}"),
}
# Each passes one loop by, and then takes its steps in another way.
PASSED = f"if done:\n  {LOOP}\n"
NAMESAKE = "import operator\nname, other = 'fit', Options(fit=int)"
METHOD = f"{NAMESAKE}\nclass T:\n def fit(self):\n  {LOOP}"
OTHER_WAYS = {
    "a second loop": ("", PASSED + LOOP),
    "a handler": ("", f"{PASSED}try: sys.exit(0)\nexcept SystemExit:\n  {LOOP}"),
    "a swallowed exit": ("", f"with suppress(SystemExit): sys.exit(0)\n{LOOP}"),
    "a stored function": (FIT + "ways = [fit]", "if done: fit(job)\nways[0](job)"),
    "a decorator": ("ways = []\n@ways.append\n" + FIT, PASSED + "ways[0](job)"),
    "a lambda": ("f = lambda: next(job.steps(0))", PASSED + "f()"),
    "a stored loop": ("ways = []", f"ways.append(job.steps(0))\n{PASSED}next(ways[0])"),
    "a second name": ("", f"a = job.steps(0)\nb = a\n{PASSED}next(b)"),
    "a global": ("def f():\n  global a\n  a = job.steps(0)", f"f()\n{PASSED}next(a)"),
    "a constructor": (f"class T:\n def __init__(self):\n  {LOOP}", PASSED + "T()"),
    "a comprehension": ("", PASSED + "[x for x in job.steps(0)]"),
    "a later round": (f"def fit(go):\n  if go:\n    {LOOP}", "for go in 0, 1: fit(go)"),
    "a wrapper": (
        "def w(x):\n  if done: sys.exit()\n  yield from x",
        "for _ in w(job.steps(0)): break",
    ),
    "getattr": (METHOD, "if done: other.fit()\ngetattr(T(), name)()"),
    "a library's choice": (METHOD, "other.fit()\noperator.methodcaller(name)(T())"),
    "a long preamble": ("", f"for _ in range(300_000): pass\n{LOOP}"),
    "a call in a text": (
        FIT + "import timeit",
        "if done: fit(job)\nx = timeit.timeit('fit(job)', number=1, globals=names)",
    ),
    "a global by name": (FIT, "if done: fit(job)\nglobals()['fit'](job)"),
    "a base's choice": (
        f"class B:\n def go(self, k): getattr(self, k)()\nclass T(B):\n def fit(self):\n  {LOOP}",
        "if done: T().fit()\nT().go('fit')",
    ),
    "a block's end": (
        FIT + "import contextlib",
        "with contextlib.ExitStack() as x: x.callback(fit, job)",
    ),
    "an attribute by name": ("x = Options()", "setattr(x, 'a', job.steps(0))\nnext(x.a)"),
    "a loop that is unpacked": ("", "[x] = job.steps(0)"),
    "a loop among results": ("def f(): return 1, job.steps(0)", "_, x = f()\nfor _ in x: pass"),
    "a loop in a dict": ("", "x = dict(a=job.steps(0))\nfor y in x.values(): next(y)"),
    "an iterator's class": (
        "class T:\n def __init__(self, x): self.x = x\n def __iter__(self): return self\n"
        " def __next__(self): return next(self.x)",
        "for _ in T(job.steps(0)): pass",
    ),
    "a dataclass": (
        "import typing\nclass T(typing.NamedTuple): x: object",
        "t = T(job.steps(0))\nfor _ in t.x: pass",
    ),
    "a library's object": ("", "t = Options(x=job.steps(0))\nfor _ in t.x: pass"),
    "a library's object with a function": (FIT, "t = Options(x=fit)\nt.x(job)"),
    "a parser's default": (
        FIT + "import argparse",
        "p = argparse.ArgumentParser(); p.set_defaults(go=fit); x = p.parse_args([])\nx.go(job)",
    ),
    "a bound method of the loop": ("", "x = job.steps(0).send\nx(None)"),
    "a decorated consumer": (
        "def drain(f): return lambda x: [f(y) for y in x]\n@drain\ndef each(y): pass",
        "each(job.steps(0))",
    ),
    "a property": (f"class T:\n @property\n def x(self):\n  {LOOP}", PASSED + "T().x"),
}


def events_of(before, inside, *, done, in_function):
    events = []
    watch = Watch(lambda place: events.append("skip"))

    def loop(_):
        watch.stop()
        events.append("step")
        yield

    def join():
        watch.start({"/train.py": text.encode()}, "/")
        return nullcontext(names["job"])

    block = "with join() as job:\n" + textwrap.indent(f"{inside}\nexport()", "  ")
    if in_function:
        block = f"def main():\n{textwrap.indent(block, '  ')}\nsys.exit(main())"
    text = f"import sys\n{before}\n{block}\n"
    names = {"join": join, "done": done, "export": lambda: events.append("export")}
    names |= {"nullcontext": nullcontext, "suppress": suppress, "Options": SimpleNamespace}
    names["names"], names["job"] = names, SimpleNamespace(map_reduce=loop, steps=loop)
    gc.disable()  # A finalizer that ran at a call would be taken for the callee.
    try:
        with suppress(SystemExit, ZeroDivisionError):
            exec(compile(text, "train.py", "exec"), names)
    finally:
        gc.enable()
        watch.stop()
    return events


@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("case", SEEN)
def test_a_skip_is_seen_before_the_export(case, in_function):
    assert events_of(*SEEN[case], done=True, in_function=in_function)[:2] == ["skip", "export"]
    assert events_of(*SEEN[case], done=False, in_function=in_function)[:2] == ["step", "export"]


@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("case", OTHER_WAYS)
def test_a_program_that_still_comes_to_a_step_is_left_alone(case, in_function):
    assert events_of(*OTHER_WAYS[case], done=False, in_function=in_function) == ["step", "export"]


@pytest.mark.parametrize("failure", ["1 / 0", "raise ZeroDivisionError", "sys.exit('no data')"])
def test_so_is_one_that_fails(failure):
    assert events_of("", f"if done: {failure}\n{LOOP}", done=True, in_function=True) == []
