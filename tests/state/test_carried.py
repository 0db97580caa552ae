"""Data that a program carries from pass to pass is named, and nothing else is, or is disturbed."""

import os
import runpy
import textwrap
from contextlib import nullcontext

import pytest

from samestep.core.errors import UsageError
from samestep.state.outside.carried import Carried
from samestep.state.outside.guard import Guard

HEAD = """
import argparse, collections, copy, dataclasses, functools, itertools, logging, pathlib, random
import threading, time, types, weakref
from concurrent.futures import ThreadPoolExecutor
import numpy as np
"""
BODY = """
state = {{"w": np.zeros(3), "log": []}}
{before}
for {loop}:
    state["w"] += 1
{inside}
{after}
"""


def names(*arguments, **keywords):
    saved, unsaved = both_names(*arguments, **keywords)
    return sorted(saved + unsaved)


def both_names(tmp_path, before, inside, after="", loop="n, total in steps(state)", *, in_function):
    """Those that a checkpoint would hold, and those that it would lack."""
    found = []

    def steps(values):
        carried = Carried(values)
        for number in range(7):
            carried.look(surely=True)
            found[:] = carried.names, carried.unsaved
            yield number, {"loss": 1 / (number + 1)}

    # The same code under a name that is not the program's own, as samestep's loop is not.
    steps.__code__ = steps.__code__.replace(co_filename="<loop>")
    inside = textwrap.indent(textwrap.dedent(inside), "    ")
    text = BODY.format(before=textwrap.dedent(before), loop=loop, inside=inside, after=after)
    if in_function:
        text = f"def main():{textwrap.indent(text, '    ')}\nmain()"
    (path := tmp_path / "program.py").write_text(HEAD + text)
    runpy.run_path(os.fspath(path), {"steps": steps}, "__main__")
    return [[name for name in each if name != "found"] for each in found]


STOPPER = """
class Stopper:
    def __init__(self): self.calls = 0
    def __call__(self): self.calls += 1
"""
SAVES = """
class Trainer:
    def __init__(self): self.seen, self._best, self.history, self.misses = 0, 9.0, [], 0
    def state_dict(self):
        return {"count": self.seen, "best": self._best + 0, "more": {"a": self.history}}
    def load_state_dict(self, saved): pass
state["trainer"] = Trainer()
"""
COPIES = """
class Trainer:
    def __init__(self):
        self.window, self.mean = collections.deque(maxlen=3), {"w": np.zeros(2)}
        self.rng, self.counts = np.random.default_rng(0), {"good": 0, "bad": 0}
        self.inner, self.only_read = types.SimpleNamespace(a=0, b=0), 0
    def copies(self): return {k: x.copy() for k, x in self.mean.items()}
    def state_dict(self):
        return self.copies() | {
            "losses": list(self.window), "drawn": self.rng.bit_generator.state,
            "few": [self.counts["good"], self.inner.a, self.only_read > 0],
        }
    def load_state_dict(self, saved):
        self.window, self.mean = collections.deque(saved["losses"], 3), {"w": saved["w"]}
        self.rng.bit_generator.state = saved["drawn"]
        self.counts["good"], self.inner.a, _ = saved["few"]
state["trainer"] = Trainer()
"""
CARRIED = {
    "a count": ("misses = 0", "misses += 1", "", ["misses"]),
    "a list": ("recent = []", "recent.append(total['loss'])", "", ["recent"]),
    "a long list": ("todo = list(range(10**5))", "todo.pop()", "", ["todo"]),
    "a dict": ("c = collections.Counter()", "c[n % 2] += 1", "", ["c"]),
    "a window": ("q = collections.deque([0] * 3, 3)", "q.append(n)", "", ["q"]),
    "an array": ("seen = np.zeros(3)", "seen += 1", "", ["seen"]),
    "a large array": ("seen = np.zeros((999, 999)).T", "seen += 1", "", ["seen"]),
    "first set in the loop": ("", "if n == 2: best = state['w'].copy()", "print(best)", ["best"]),
    "set in every pass": ("", "mean = n if n == 0 else mean + n", "", ["mean"]),
    "an alias that parts": ("best = state['w']", "if n == 2: best = best + 1", "best", ["best"]),
    "set to None": ("warm = 3", "if warm and n == 2: warm = None", "", ["warm"]),
    "a path": ("last = None", "print(last); last = pathlib.Path(str(n))", "", ["last"]),
    "an object": (STOPPER + "stop = Stopper()", "stop()", "", ["stop.calls"]),
    "a method": (STOPPER + "stop = Stopper().__call__", "stop()", "", ["stop.calls"]),
    "in a list": (STOPPER + "hooks = [Stopper()]", "hooks[0]()", "", ["hooks[0].calls"]),
    "slots": ("class A: __slots__ = ('x',)\na = A()", "a.x = n", "", ["a.x"]),
    "a class": ("class A: x = 0", "A.x += 1", "", ["A.x"]),
    "options": ("args = argparse.Namespace(lr=1.0)", "args.lr /= 2", "", ["args.lr"]),
    "a default": ("def f(seen=[]): seen.append(1)", "f()", "", ["f"]),
    "a closure": (
        "def make():\n  k = 0\n  def f(): nonlocal k; k += 1\n  return f\nf = make()",
        "f()",
        "",
        ["f.k"],
    ),
    "a global": ("def f():\n  global top; top = time.time()", "f()", "", ["top"]),
    "read by the body": ("rate = 1\ndef body(): return rate", "rate = n", "", ["rate"]),
    "a generator": ("rng = np.random.default_rng(0)", "rng.random()", "", ["rng"]),
    "Python's generator": ("rng = random.Random(0)", "rng.random()", "", ["rng"]),
    "an iterator": ("rates = iter(range(99))", "next(rates)", "", ["rates"]),
    "an array's iterator": ("rates = iter(np.ones(99))", "next(rates)", "", ["rates"]),
    "a cycle": ("rates = itertools.cycle([1, 2])", "next(rates)", "", ["rates"]),
    "a chain": ("rates = itertools.chain([1] * 3, [2] * 9)", "next(rates)", "", ["rates"]),
    "a mapped range": ("rates = map(float, range(99))", "next(rates)", "", ["rates"]),
    "a slice": ("r = itertools.islice(itertools.count(), 99)", "next(r)", "", ["r"]),
    "a repeat": ("rates = itertools.repeat(1, 99)", "next(rates)", "", ["rates"]),
    "a dict's iterator": ("keys = iter(dict.fromkeys(range(99)))", "next(keys)", "", ["keys"]),
    "a reversed list": ("rates = reversed([1] * 99)", "next(rates)", "", ["rates"]),
    "a typed list": ("import array; log = array.array('d')", "log.append(n)", "", ["log"]),
    "a buffer": ("import io; best = io.BytesIO()", "np.save(best, state['w'])", "", ["best"]),
    "a schedule": (
        "def f():\n  for k in range(99): yield k\ng = f()",
        "next(g)",
        "",
        ["g"],
    ),
    "missing from a state_dict": (
        SAVES,
        "t = state['trainer']; t.seen += 1000; t._best /= 2; t.history.append(n); t.misses += 1",
        "",
        ["trainer.misses"],
    ),
    "copied by a state_dict": (
        COPIES,
        "t = state['trainer']; t.window.append(n); t.mean['w'] += 1; t.rng.random()\n"
        "t.counts['good'] += 1000; t.counts['bad'] += 1; t.inner.a += 1000; t.inner.b += 1\n"
        "t.only_read += 1000",
        "",
        ["trainer.counts", "trainer.inner.a", "trainer.inner.b", "trainer.only_read"],
    ),
    "used by a method with the name of a key": (
        """
        class Plateau:
            def __init__(self): self.count, self.misses, self.notes = 0, 0, {}
            def step(self): self.count += 1000; self.misses += 1
            def update(self): return self.misses
            def state_dict(self): self.notes.update(); return {"step": self.count}
            def load_state_dict(self, saved): self.notes.update(); self.count = saved["step"]
        state["plateau"] = Plateau()
        """,
        "state['plateau'].step()",
        "",
        ["plateau.misses"],
    ),
    "temporaries": (
        "loss = x = None",
        """
        loss = total["loss"]
        if n % 2: x = [loss * k for k in range(n)]; print(sorted(x, key=lambda y: y - loss))
        for key, value in total.items(): print(key, value)
        with threading.Lock(): y = n
        unread = y
        """,
        "print(loss, n, total)",
        [],
    ),
    "targets read by a function": ("def log(): print(n, total)", "log()", "", []),
    "parts of the state": (
        "w, head, log = state['w'], state['w'][:2], state['log']\n"
        "rng = state['r'] = random.Random()",
        "log.append(w.sum() + head.sum() + rng.random())",
        "",
        [],
    ),
    "moves with the state": ("w = state['w']", "state['w'] = w = w + 1", "", []),
    "a constant that the state takes up": (
        "defaults = {'lr': 1, 'betas': (0.9, 0.99)}",
        "if n == 2: state['betas'] = defaults['betas']",
        "defaults",
        [],
    ),
    "a constant that the state lets go": (
        "both = [[0.9, 0.99]]; state['betas'] = both[0]",
        "if n == 2: state['betas'] = [0.8, 0.99]",
        "both",
        [],
    ),
    "first values that the state lets go": (
        "a = state['a'] = collections.OrderedDict(w=np.ones(2)); b = state['b'] = list(range(99))\n"
        "c = state['c'] = np.random.default_rng(0)",
        "if n == 2: state.update(a={}, b=[], c=None)",
        "a, b, c",
        [],
    ),
    "a list that changed before the state let it go": (
        "a = state['a'] = [np.ones(2)]",
        "if n == 2: a[0] += 1; state['a'] = []",
        "a",
        ["a"],
    ),
    "set and read under one flag": (
        "",
        "due = n % 2 == 1\nif due: x = n\nif due and x: print(x)\nif not due: continue\nprint(x)",
        "",
        [],
    ),
    "read under the opposite flag": (
        "x = 0",
        "due = n % 2 == 1\nif due: x = n\nif not due: print(x)",
        "",
        ["x"],
    ),
    "read under a flag that was set again": (
        "x = 0",
        "due = n % 2 == 1\nif due: x = n\ndue = n > 3\nif due: print(x)",
        "",
        ["x"],
    ),
    "the name of a function's own variable": (
        "def f():\n  y = 1; return sum(y for _ in 'a')",
        "y = n; f()",
        "",
        [],
    ),
    "the first weights": ("w = state['w']", "state['w'] = w + n; w[:] = w * 0", "", []),
    "threads": (
        "class Saver(threading.Thread): pass\nsaver, savers = None, []",
        "saver and saver.join(); saver = Saver(); saver.start(); savers.append(saver)",
        "",
        [],
    ),
    "pools, files and loggers": (
        "pool, jobs, log = ThreadPoolExecutor(1), {}, logging.getLogger()\n"
        "out = open('/dev/null', 'w')",
        "jobs[n] = pool.submit(int); print(n, file=out); log.info(n)",
        "pool.shutdown(); out.close()",
        [],
    ),
    "a queue to a thread": (
        "import queue; box, go = queue.Queue(), threading.Event()\n"
        "(writer := threading.Thread(target=lambda: go.wait() and box.get())).start()",
        "box.put(n)",
        "go.set(); writer.join()",
        [],
    ),
    "a queue that each pass empties": (
        "import queue; box = queue.SimpleQueue()",
        "box.put(n); box.put(n); box.get(); box.get()",
        "",
        [],
    ),
    "the seeded generators": ("from random import choice", "choice([1, 2])", "", []),
    "marked": (STOPPER + "stop = Stopper(); stop.samestep_scratch = True", "stop()", "", []),
}
places = pytest.mark.parametrize("in_function", [False, True])


@places
@pytest.mark.parametrize("case", CARRIED)
def test_what_is_carried_is_named(tmp_path, case, in_function):
    *program, expected = CARRIED[case]
    assert names(tmp_path, *program, in_function=in_function) == expected


@pytest.mark.parametrize("kind", ["Queue", "LifoQueue", "PriorityQueue", "SimpleQueue"])
@pytest.mark.parametrize("inside", ["box.put(0)", "box.put(box.get() + 1)"])
def test_a_queue_that_no_other_thread_serves_is_named(tmp_path, monkeypatch, kind, inside):
    monkeypatch.setattr("threading.enumerate", list)  # The test runner has threads of its own.
    before = f"import queue; box = queue.{kind}(); box.put(0)"
    assert names(tmp_path, before, inside, in_function=True) == ["box"]


def test_what_is_read_under_a_flag_that_a_function_sets_is_named(tmp_path):
    before = "x = 0\ndef flip():\n  global due; due = True"
    inside = "due = n % 2 == 1\nif due: x = n\nflip()\nif due: print(x)"
    assert names(tmp_path, before, inside, in_function=False) == ["x"]


BOX = """
class Box:
    def __init__(self, held): self.held = held
    def state_dict(self): return {"held": self.held}
    def load_state_dict(self, saved): self.held[:] = saved["held"]
"""


@pytest.mark.parametrize(
    ("first", "placed", "expected"),
    [
        ("[Box(np.ones(2))]", "a", ["a"]),
        ("{'deep': [Box(np.ones(2))]}", "a", ["a"]),
        ("[*range(99), Box(np.ones(2)), *range(99)]", "a", ["a"]),
        ("collections.deque([Box(np.ones(2))])", "a", ["a"]),
        ("[np.ones(2)]", "Box(a)", ["a"]),
        ("list(range(99))", "Box(a)", ["a"]),
        ("(0.9, 0.99)", "Box([a])", []),
        ("collections.deque([np.ones(2), None, np.float32(2)])", "a", []),
        ("{'deep': [(np.ones(2), 'a'), {1}, np.random.default_rng(0)]}", "a", []),
    ],
)
def test_a_first_value_that_a_restore_may_write_into_is_named(tmp_path, first, placed, expected):
    before = f"{BOX}a = {first}; state['a'] = {placed}"
    inside = "if n == 2: state['a'] = copy.deepcopy(state['a'])"
    assert names(tmp_path, before, inside, "a", in_function=True) == expected


def test_a_held_wrapper_of_the_loop_carries_nothing(tmp_path):
    before = "rest = map(tuple, steps(state)); held = itertools.chain([next(rest)], rest)"
    assert names(tmp_path, before, "", loop="n, total in held", in_function=True) == []


@pytest.mark.parametrize(
    ("loop", "counter"),
    [
        ("i, _ in enumerate(steps(state))", "enumerate"),
        ("_ in itertools.islice(steps(state), 5)", "islice"),
        ("_ in zip(range(5), steps(state))", "zip"),
    ],
)
def test_a_count_around_the_loop_is_named(tmp_path, loop, counter):
    assert names(tmp_path, "", "", loop=loop, in_function=True) == [f"the count in {counter}()"]


def test_a_torch_program_s_copies_and_caches_are_named(tmp_path):
    pytest.importorskip("torch")
    before = """
        import torch
        model = state["model"] = torch.nn.Sequential(torch.nn.Linear(1, 1), torch.nn.Dropout())
        model[0].register_buffer("most", torch.zeros(1), persistent=False)
        optimizer = state["optimizer"] = torch.optim.Adam(
            groups := [{"params": [each]} for each in model.parameters()]
        )
        state["schedule"] = torch.optim.lr_scheduler.StepLR(optimizer, 1)
        first, moments, optimizer.misses = groups[0], optimizer.state, 0
        average, weights = [p.detach().clone() for p in model.parameters()], model.state_dict()
    """
    inside = """
        model.features = model(torch.ones(1)); model.features.backward(); optimizer.step()
        model[0].most += 1; model[1].p = n / 10; model.train(n % 2 == 0)
        for group in optimizer.param_groups: group["lr"] /= 2
        for mean, p in zip(average, model.parameters()): mean.data.lerp_(p.data, 0.5)
        state["schedule"].step(); optimizer.misses += 1; model[0].bias.last = n
        if n == 3: model.features = None; best = copy.deepcopy(model)
    """
    found = names(
        tmp_path, before, inside, "best, weights, groups, first, moments", in_function=True
    )
    assert found == ["average", "best", "model.0.most", "moments[1].last", "optimizer.misses"]


def test_what_a_modules_own_state_dict_saves_is_not_named(tmp_path):
    pytest.importorskip("torch")
    before = """
        import torch
        class Library(torch.nn.Module):
            __module__ = "torch"
            def __init__(self): super().__init__(); self._updates = 0
            def state_dict(self, **_): return {"total": vars(self)["to" "tal"].clone()}
        class Metric(Library):
            def __init__(self): super().__init__(); self.total, self._best = torch.zeros(1), 0
        state["metric"] = Metric()
    """
    inside = "m = state['metric']; m.total += 1; m._updates += 1; m._best += 1"
    assert names(tmp_path, before, inside, in_function=False) == ["metric._best"]


BUILDS_A_TUPLE = """
over, built = threading.Event(), []
def items():
    while not over.is_set(): yield 0
def build():
    for _ in enumerate(tuple(itertools.islice(items(), 50)) for _ in items()): pass
    built.append(1)
(thread := threading.Thread(target=build)).start()
def begin():
    config = locals()
    from samestep.state.outside.guard import Guard
    for _ in range(20): Guard(state)
begin()
"""


def test_another_thread_may_build_tuples_and_count_while_the_loop_begins(tmp_path):
    after = "over.set(); thread.join(); assert built"
    assert names(tmp_path, BUILDS_A_TUPLE, "", after, in_function=False) == []


UNDISTURBED = {
    "properties and iterators": (
        """
        calls = []
        def note(*_): calls.append(1); return 0
        hooks = "__iter__ __len__ __eq__ __hash__ __repr__ __bool__ __getattr__ __reversed__ items"
        methods = dict.fromkeys(hooks.split(), note) | {"__class__": property(note)}
        bases = object, list, dict, set, str, int, float, tuple
        things = [type("Odd", (base,), methods | {"__module__": __name__})() for base in bases]
        """,
        "",
        "assert not calls",
    ),
    "the life of a value": (
        "class Big: pass\nbig = Big()",
        "old = weakref.ref(big); big = Big(); assert old() is None",
        "",
    ),
    "the dict of locals()": (
        "config = locals(); keys = set(config)",
        "",
        "assert set(config) == keys or config is globals()",
    ),
    "a name that exec has made": (
        "exec('made = 1'); keeps = 'made' in dir()",
        "assert not keeps or eval('made') == 1",
        "",
    ),
    "a closed mapping": (
        "import mmap; memory = mmap.mmap(-1, 8000); view = np.ndarray(1000, buffer=memory)",
        "if n == 1: memory.close()",
        "",
    ),
    "a complex NaN": ("from cmath import nanj", "", ""),
    "a list that holds itself": ("knot = []; knot.append(knot)", "", ""),
}


@places
@pytest.mark.parametrize("case", UNDISTURBED)
def test_looking_disturbs_nothing(tmp_path, case, in_function):
    found = names(tmp_path, *UNDISTURBED[case], in_function=in_function)
    assert set(found) <= {"big", "config"}


TORCH = """
    import torch
    class Own(torch.optim.SGD): pass
    layer = torch.nn.utils.spectral_norm(torch.nn.Linear(2, 2))
    model = state["model"] = torch.nn.Sequential(layer, torch.nn.Linear(2, 1))
    optimizer = state["optimizer"] = Own(model.parameters(), 0.1)
    state["schedule"] = torch.optim.lr_scheduler.StepLR(optimizer, 1)
    state["t"] = torch.ones(1, requires_grad=True)
    old = model.register_forward_hook(nothing := lambda *_: None)
"""
TRAINS = """
    model(torch.ones(2)).backward(); optimizer.step(); state["schedule"].step()
    with torch.no_grad(): model(torch.ones(2))
"""
HOOKS = {
    "model[1].register_forward_pre_hook(nothing)": "model.1",
    "model.register_full_backward_hook(nothing)": "model",
    "old.remove()": "model",
    "model[1].bias.register_hook(torch.sign)": "model.1.bias",
    "state['t'].register_post_accumulate_grad_hook(nothing)": "t",
    "optimizer.register_step_post_hook(nothing)": "optimizer",
    "old = torch.nn.modules.module.register_module_forward_hook(nothing)": "torch",
    "torch.nn.utils.parametrizations.weight_norm(model[1])": None,
    "with model.register_forward_hook(nothing): pass": None,
}


@pytest.mark.filterwarnings("ignore:Full backward hook")
@pytest.mark.parametrize("line", HOOKS)
def test_a_hook_that_outlives_its_pass_cannot_be_saved(tmp_path, line):
    pytest.importorskip("torch")
    inside = f"{TRAINS}    if n == 3:\n        {line}"
    saved, found = both_names(tmp_path, TORCH, inside, "old.remove()", in_function=True)
    assert not saved
    handle = ["old"] * line.startswith("old =")
    assert found == ([*handle, f"{HOOKS[line]}.(hooks)"] if HOOKS[line] else [])


@pytest.mark.slow
def test_the_hooks_that_transformers_adds_on_demand_are_not_named(tmp_path):
    pytest.importorskip("transformers")
    before = """
        import torch, transformers
        sizes = dict(hidden_size=8, intermediate_size=8, num_attention_heads=2, num_hidden_layers=1)
        model = state["model"] = transformers.BertModel(transformers.BertConfig(**sizes))
    """
    inside = "model(torch.ones(1, 4).long(), output_hidden_states=True)"
    assert names(tmp_path, before, inside, in_function=True) == []


@pytest.mark.parametrize("own", [{}, {"calls": 1}])
def test_the_guard_passes_a_wrapper_only_if_it_adds_nothing_to_what_is_saved(own):
    class Counter:
        def state_dict(self):
            return dict(vars(self))

        load_state_dict = None

    class Wrapper(Counter):
        def state_dict(self):
            return self.inner.state_dict() | self.own

    wrapper = Wrapper()
    wrapper.inner, wrapper.own = Counter(), {}
    guard = Guard({"counter": wrapper.inner})
    wrapper.inner.count, wrapper.own = 1, own
    with pytest.raises(UsageError, match="the Wrapper is not") if own else nullcontext():
        guard.check()
