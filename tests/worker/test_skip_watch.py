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
    "a long preamble": ("", f"for _ in range(20_000): pass\n{LOOP}"),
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
    names["job"] = SimpleNamespace(map_reduce=loop, steps=loop)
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
