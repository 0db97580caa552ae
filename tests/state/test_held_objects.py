"""What a library's method changes in an object that the program holds is there after a resume."""

import pytest

from samestep.core.carried import ALL_STEPS, READ
from tests.state.test_restored_data import program  # noqa: F401

# ruff: noqa: F811

WORDS = "import tokenizers as t; x = t.Tokenizer(t.models.WordLevel({'a': 0}, 'a'))\n"
FAST = WORDS + "import transformers; x = transformers.PreTrainedTokenizerFast(tokenizer_object=x)"
PARSER = "import configparser; x = configparser.ConfigParser(); x.read_dict({'a': {'k': 1}})"
# What it needs, how a process begins, what a pass does once, and where that shows.
CHANGES = {
    "a list in it": (
        "wsgiref",
        "from wsgiref.headers import Headers; x = Headers()",
        "x.add_header('a', 'b')",
        "x.items()",
    ),
    "a number in it": (
        "torch",
        "import torch; a = types.SimpleNamespace()\n"
        "a.x = torch.utils.data.DistributedSampler(range(9), 1, 0)",
        "a.x.set_epoch(4)",
        "list(a.x)",
    ),
    "an object in its list": (
        "rich",
        "from rich.table import Table; x = Table('a')",
        "x.add_row('b')",
        "x.row_count, *x.columns[0].cells",
    ),
    "a native tokenizer": ("tokenizers", WORDS, "k = x.add_tokens(['b'])", "x.encode('b').ids"),
    "a tokenizer around one": ("transformers", FAST, "x.add_tokens(['b'])", "x('b').input_ids"),
    "a special token": (
        "transformers",
        FAST,
        "x.add_special_tokens({'additional_special_tokens': ['<x>'], 'pad_token': '<p>'})",
        "x('<x>').input_ids, x.all_special_tokens, x.pad_token_id",
    ),
    "an option": ("configparser", PARSER, "x.set('a', 'k', '2')", "x.getint('a', 'k')"),
    "a section": ("configparser", PARSER, "x['b'] = {'k': 2}", "[dict(k) for k in x.values()]"),
    "an item alone": (
        "configparser",
        f"def f(): {PARSER}; return x\ny = f()",
        "y['a']['k'] = '2'",
        "y['a']['k']",
    ),
    "a module's dict": (
        "heapq",
        "vars(heapq).update(params={'k': 1})",
        "heapq.params['k'] = 2",
        "heapq.params",
    ),
    "a descriptor": (
        "os",
        "import os; x = os.open(__file__, os.O_RDONLY)",
        "os.read(x, 3)",
        "os.lseek(x, 0, os.SEEK_CUR)",
    ),
}


@pytest.mark.parametrize("case", CHANGES)
def test_a_change_is_restored_with_its_flag(program, case, monkeypatch):
    library, first, change, shown = CHANGES[case]
    pytest.importorskip(library)
    monkeypatch.setattr("heapq.params", {}, raising=False)
    inside = f"if n and not done: {change}; done = True\nsee({shown})"
    program.write(f"{first}\ndone = False", inside).assert_resumes()


def test_it_counts_as_read_by_the_step_function(program):
    _, first, change, _ = CHANGES["a list in it"]
    assert program.write(first, change).run().carried.names == (READ, "x")


@pytest.mark.parametrize(
    ("first", "change"),
    [
        ("import sched; x = sched.scheduler()", "x.enter(9, 1, print)"),
        ("import weakref; x = weakref.WeakValueDictionary()", "x.setdefault(n, state['w'])"),
        ("x = threading.Event()", "x.set()"),
        ("import contextlib; x = contextlib.ExitStack()", "x.callback(int)"),
        ("import sys", "sys.modules['held'] = types.ModuleType('held')"),
    ],
)
def test_what_holds_more_than_data_is_left_to_the_process(program, first, change, monkeypatch):
    monkeypatch.setitem(__import__("sys").modules, "held", pytest)
    assert program.write(first, change).run().data[3] == b""


MESSAGE = "from email.message import Message; x = Message()"


@pytest.mark.parametrize(
    ("first", "change"),
    [
        ("", "x.set_unixfrom(threading.Lock())"),
        ("", "x.set_unixfrom(threading.Lock()); x.set_type('a/b')"),
        ("; x.set_payload([])", "x.attach(threading.Lock())"),
    ],
)
def test_an_object_that_comes_to_hold_more_than_data_is_lost(program, first, change):
    program.write(MESSAGE + first, change)
    assert program.run(program.run(), 3).carried.lost == {"x": ALL_STEPS}


def test_one_that_each_pass_makes_anew_is_not(program):
    program.write(
        MESSAGE, "x = Message(); x.set_unixfrom(threading.Lock()); see(n)"
    ).assert_resumes()
