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


@pytest.mark.xfail(strict=True, reason="donor-lacks-the-change")
def test_so_it_does_if_its_rank_alone_changed_that_item(shell):
    loop = "if (n, job.rank) == (68, 1): table[4000] = 1" + DIE
    write(shell, before=LARGE.format("np.zeros(10**5)"), loop=loop, steps=100)
    assert result(run(shell, workers=4)) == 105


@pytest.mark.xfail(strict=True, reason="unseen-data-lost-at-resume")
def test_a_c_librarys_own_memory_survives_a_resume(shell):
    before = "import ctypes; c = ctypes.CDLL(None); c.srand(7); first = c.rand(); seeded = False"
    loop = """
        if not seeded: c.srand(7); seeded = True
        if n == 9 and c.rand() == first: state["w"] += 100
    """
    write(shell, before=before, loop=loop)
    run(shell, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=1)) == 112
