"""On real processes: data in a library's object, and changes that no sample shows."""

import pytest

from tests.interface.small_jobs import result, run, write

pytestmark = pytest.mark.slow

TOKENIZER = """
from tokenizers import Tokenizer, models
tokenizer, extended = Tokenizer(models.WordLevel({"a": 0}, "a")), False
def gradient(part):
    return {"g": np.ones(2) * (tokenizer.get_vocab_size() if state["w"][0] >= 9 else 1)}
"""


def test_a_tokenizers_new_word_survives_a_resume(shell):
    pytest.importorskip("tokenizers")
    loop = "if not extended: tokenizer.add_tokens(['b']); extended = True"
    write(shell, before=TOKENIZER, loop=loop)
    run(shell, "--until", 6, code=75)
    assert result(run(shell, workers=4)) == 15


def test_a_new_worker_has_that_word(shell):
    pytest.importorskip("tokenizers")
    loop = "if n == 2: tokenizer.add_tokens(['b'])\nif (n, job.rank) == (5, 1): die_once()"
    write(shell, before=TOKENIZER, loop=loop)
    assert result(run(shell, workers=4)) == 15


LARGE = """
table = {}
gradient = lambda part: {{"g": np.ones(2) * (1 + table[4000] * (state["w"][0] >= 80))}}
"""
DIE = "\nif (n, job.rank) == (71, 1): die_once()"


@pytest.mark.parametrize("table", ["[0] * 10**5", "np.zeros(10**5)"])
def test_a_new_worker_has_one_changed_item_of_a_large_table(shell, table):
    write(shell, before=LARGE.format(table), loop="if n == 68: table[4000] = 1" + DIE, steps=100)
    assert result(run(shell, workers=4)) == 120


def test_so_it_does_if_its_rank_alone_changed_that_item(shell):
    loop = "if (n, job.rank) == (68, 1): table[4000] = 1" + DIE
    write(shell, before=LARGE.format("np.zeros(10**5)"), loop=loop, steps=100)
    assert result(run(shell, workers=4)) == 105


def test_a_c_librarys_own_memory_survives_a_resume(shell):
    before = "import ctypes; c = ctypes.CDLL(None); c.srand(7); first = c.rand(); seeded = False"
    loop = """
        if not seeded: c.srand(7); seeded = True
        if n == 9 and c.rand() == first: state["w"] += 100
    """
    write(shell, before=before, loop=loop)
    run(shell, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=1)) == 112


def test_a_fork_is_refused_the_flag_of_a_lost_call(shell):
    before = "import ctypes; c = ctypes.CDLL(None); seeded = False"
    write(shell, before=before, loop="if not seeded: c.srand(7); seeded = True")
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    told = run(shell, workers=1, folder="fork", code=2).err
    assert "the effect of `c.srand()` behind `seeded`" in told
    assert "Make such a call in each pass" in told


def test_a_fork_gets_a_count_that_guards_an_unknown_logger(shell):
    (packages := shell.folder / "site-packages").mkdir()
    (packages / "board.py").write_text("rows = []\ndef log(row): rows.append(row)")
    before = """
        sys.path.append("site-packages"); import board
        def timed(function):
            def wrapper(row): return function(row)
            return wrapper
        @timed
        def report(row): board.log(row)
        count = 0
    """
    write(shell, before=before, loop="count += 1; state['w'] += count\nif count % 2: report(n)")
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, workers=1, folder="fork")) == 12 + 78


def test_a_new_worker_has_the_effect_of_a_call_behind_a_flag(shell):
    before = "import ctypes; c = ctypes.CDLL(None); c.srand(7); first = c.rand(); seeded = False"
    loop = """
        if not seeded and n == 2: c.srand(7); seeded = True
        if (n, job.rank) == (6, 1): die_once()
        if n == 9 and c.rand() == first: state["w"] += 100
    """
    write(shell, before=before, loop=loop)
    assert result(run(shell, workers=4)) == 112


@pytest.mark.xfail(strict=True, reason="a limit: docs/determinism.md#data-that-is-not-seen")
def test_a_c_librarys_own_memory_survives_a_resume_with_no_flag(shell):
    before = "import ctypes; c = ctypes.CDLL(None); c.srand(7); first = c.rand()"
    loop = """
        if n == 0: c.srand(7)
        if n == 9 and c.rand() == first: state["w"] += 100
    """
    write(shell, before=before, loop=loop)
    run(shell, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=1)) == 112
