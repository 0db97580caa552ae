"""A library's object that is all data is restored if a variable leads to it, by any name."""

import textwrap

import pytest

from tests.interface.small_jobs import result, run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

HEADERS = """
from wsgiref.headers import Headers
def add(to): to.add_header('a', 'b')
class Notes:
    def __init__(self): self.kept = Headers()
    def add(self): mine = self.kept; mine.add_header('a', 'b'); return len(mine)
one, by_key, notes = Headers(), {'a': Headers()}, Notes()
"""


@pytest.mark.parametrize(
    "count",
    ["by_key['a'].add_header('a', 'b') or len(by_key['a'])", "add(one) or len(one)", "notes.add()"],
)
def test_a_librarys_object_is_restored_by_whatever_name_it_is_changed(program, count):
    program.write(HEADERS, f"see({count})").assert_resumes()


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        ("x = [Headers() for _ in range(300)]", "add(x[299]); see(len(x[-1]))"),
        ("x, y = Headers(), Headers()", "x, y = y, x; add(x); see(len(x), len(y))"),
        ("x, y = Headers(), Headers()", "x, y = y, x; x.add_header('a', 'b'); see(len(x), len(y))"),
        ("x = Headers(); x.inner = y = Headers()", "x = None; add(y); see(len(y))"),
        ("x = [Headers(), Headers()]", "x.reverse(); add(x[0]); see([*map(len, x)])"),
        ("x = {(1, 2): Headers()}", "add(x[1, 2]); see(len(x[1, 2]))"),
        ("x = functools.partial(add, Headers())", "x(); see(len(*x.args))"),
        ("def f(to=Headers()): add(to); return len(to)", "see(f())"),
        ("x = [Headers(), one]; x[0].inner = one", "add(x[1]); see(len(x[0].inner))"),
    ],
)
def test_and_wherever_it_lies_or_moves(program, before, inside):
    program.write(HEADERS + before, inside).assert_resumes()


def test_it_is_named_by_the_variable_that_leads_to_it(program):
    assert [*program.write(HEADERS, "add(by_key['a'])").run().carried.kept] == ["by_key"]


def test_an_adapter_answers_for_what_it_holds(program):
    before = """
        Ours = type('Ours', (), {'__module__': 'samestep.stand_in'})
        class Mine(Ours): pass
        x = Mine(); x.handler = Headers(); x.handler.callbacks = [one]
    """
    before = HEADERS + textwrap.dedent(before)
    assert program.write(before, "add(one); add(x.handler)").run().data[8] == b""


LIBC = "import ctypes; x = [ctypes.CDLL(None)]\ndef use(libc): return libc.abs(-1)\n"


def test_one_that_only_gains_a_handle_carries_nothing(program):
    assert program.write(LIBC, "see(use(x[0]))").run().data[8] == b""


def test_a_handle_is_named_beside_data_that_could_say_it_is_there(program):
    before = LIBC + "def mark(libc): libc.is_ready = True"
    assert program.write(before, "use(x[0]); mark(x[0])").run().carried.unsaved == ("x",)


def test_so_is_what_takes_the_place_of_data(program):
    before = HEADERS + "def spoil(to): to._headers = memoryview(b'a')"
    assert program.write(before, "spoil(one)").run().carried.unsaved == ("one",)


@pytest.mark.slow
def test_a_tokenizer_in_such_an_object_does_not_make_its_settings_carried(program):
    pytest.importorskip("transformers")
    before = """
        import tokenizers, transformers
        def make():
            raw = tokenizers.Tokenizer(tokenizers.models.WordLevel({'a': 0}, 'a'))
            words = transformers.PreTrainedTokenizerFast(tokenizer_object=raw)
            return transformers.DataCollatorWithPadding(words)
        def use(of, n): of.tokenizer('a', truncation=True, max_length=n + 1)
        x = [make()]
    """
    assert program.write(before, "use(x[0], n)").run().data[8] == b""


@pytest.mark.slow
def test_a_fork_with_more_workers_has_such_an_object(shell):
    write(shell, before=HEADERS, loop="add(by_key['a']); state['w'] += len(by_key['a'])")
    whole = result(run(shell, "--keep-every", 6, workers=1))
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, workers=2, folder="fork")) == whole == 12 + sum(range(13))
