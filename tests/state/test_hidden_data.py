"""Data that lies inside an object of Python's or of a library's, where no attribute shows it."""

import gzip
from importlib.util import find_spec

import pytest

from tests.interface.small_jobs import result, run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

IMAGE = "from PIL import Image, ImageDraw; x = Image.new('L', (9, 1))"
CHANGED = {
    "a list of lists": (
        "scipy.sparse",
        "x = scipy.sparse.lil_array((3, 3))",
        "x[0, 1] += 1; see(x[0, 1])",
    ),
    "sparse rows": (
        "scipy.sparse",
        "x = scipy.sparse.csr_array(np.eye(3))",
        "x *= 0.9; see(x[0, 0])",
    ),
    "a thread's own": ("threading", "x = threading.local(); x.k = 0", "x.k += 1; see(x.k)"),
    "a subclass": (
        "threading",
        "class A(threading.local): pass\nx = A(); x.k = []",
        "x.k.append(n); see(x.k)",
    ),
    "a thread's own object with a `close`": (
        "threading",
        "class A:\n def close(self): pass\nx = threading.local(); x.a = A(); x.a.k = 0",
        "x.a.k += 1; see(x.a.k)",
    ),
    "a context": (
        "contextvars",
        "x = contextvars.ContextVar('x')",
        "x.set(x.get(0) + 1); see(x.get())",
    ),
    "pixels": ("PIL", IMAGE, "x.putpixel((n, 0), 7); see(x.tobytes())"),
    "a drawing": (
        "PIL",
        f"{IMAGE}; pen = ImageDraw.Draw(x)",
        "pen.point((n, 0), 7); see(x.tobytes())",
    ),
}
RATES = "def rates(k=0):\n  for at in range(k, 99): yield 1 / 2**at"


@pytest.mark.parametrize("case", CHANGED)
def test_a_change_in_place_is_restored(program, case):
    library, before, inside = CHANGED[case]
    pytest.importorskip(library)
    program.write(f"import {library}\n{before}", inside).assert_resumes()


@pytest.mark.parametrize(
    "source",
    [
        "rates()",
        "rates(job.first_step)",
        "itertools.cycle('abcd')",
        "(x * x for x in range(99))",
        "map(str, range(99))",
        "itertools.count(0, 2)",
    ],
)
def test_the_item_that_a_zip_has_taken_before_the_step_is_restored(program, source):
    program.write(RATES, "see(x)", f"x, n in zip({source}, job.steps())").assert_resumes()


@pytest.mark.parametrize(
    "loop", ["x in zip(rates(), job.steps())", "k, (x, n) in enumerate(zip(rates(), job.steps()))"]
)
def test_such_an_item_is_named_if_it_cannot_be_read(program, loop):
    assert program.write(RATES, "see(x)", loop).run().carried.unsaved == ("the count in zip()",)


@pytest.mark.slow
def test_a_real_job_resumes_with_its_schedule(shell):
    before = f"{RATES}\nimport threading; own = threading.local(); own.k = 0"
    write(shell, before=before, loop="own.k += 1; state['w'] += rate + own.k")
    script = shell.folder / "train.py"
    loop = "rate, (step, total) in zip(rates(), job.map_reduce(gradient))"
    script.write_text(script.read_text().replace("step, total in job.map_reduce(gradient)", loop))
    run(shell, "--until", 6, code=75)
    assert result(run(shell)) == 12 + 78 + 2 - 1 / 2**11


@pytest.mark.slow
def test_a_stop_closes_a_compressed_log_that_has_no_with(shell):
    write(
        shell,
        before="import gzip; log = gzip.open('log.gz', 'at')",
        loop="log.write(f'{n} ')",
    )
    run(shell, "--until", 6, workers=1, code=75)
    run(shell, workers=1)
    logged = gzip.decompress((shell.folder / "log.gz").read_bytes())
    assert set(map(int, logged.split())) == set(range(12))


CALLBACK = (
    "class A:\n  k = 0\n  def on_odd(self): self.k += 1; {}\nx = A(); all = [x]; name = 'on_odd'"
)
HARMLESS = {
    "a computed name": (CALLBACK.format("pass"), "getattr(x, name)()"),
    "callbacks": (CALLBACK.format("pass"), "[getattr(each, name)() for each in all]"),
    "an adapter": (
        "import logging; A = type('A', (logging.LoggerAdapter,), {'__module__': 'library'})\n"
        "x = A(logging.getLogger('a'))",
        "x.info('odd')",
    ),
}


@pytest.mark.parametrize("case", HARMLESS)
def test_a_count_may_decide_a_call_that_leaves_nothing_unseen(program, case):
    before, call = HARMLESS[case]
    program.write(f"k = 0\n{before}", f"k += 1; see(k)\nif k % 2: {call}").assert_resumes()


def test_a_computed_name_may_lead_to_any_method(program):
    before = "k = 0; import gc\n" + CALLBACK.format("gc.set_debug(0)")
    run = program.write(before, "k += 1\nif k % 2: getattr(x, name)()").run()
    assert "the effect of `gc.set_debug()` behind `k`" in run.carried.unsaved


@pytest.mark.slow
def test_a_count_may_decide_a_write_to_optaxs_hyperparams(shell):
    if not find_spec("optax"):
        pytest.skip("optax is not installed")
    before = """
    import optax
    tx, k = optax.chain(optax.inject_hyperparams(optax.sgd)(0.1)), 0
    state = {"w": np.zeros(2), "opt": tx.init(np.ones(2))}
    """
    loop = """
    change, state["opt"] = tx.update(total["g"], state["opt"])
    state["w"] += np.asarray(change)
    k += 1
    if k % 2: state["opt"][0].hyperparams["learning_rate"] = 1 / k
    """
    write(shell, before=before, loop=loop)
    run(shell, "--until", 6, workers=1, code=75)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, folder="fork", workers=1)) == result(run(shell, workers=1))


@pytest.mark.parametrize("cache", ["cache", "lru_cache(2)"])
def test_the_cache_of_a_pure_function_is_no_data(program, cache):
    value = "np.random.default_rng(n).random(size), threading.Lock()"
    before = f"size = 3\n@functools.{cache}\ndef f(n): return {value}"
    program.write(before, "see(f(n // 2)[0])").assert_resumes()
    assert program.run().data[8] == b""


@pytest.mark.slow
def test_the_step_functions_cache_may_read_the_state(shell):
    before = """
    import functools
    @functools.lru_cache(4)
    def mask(k): return np.ones(len(state["w"]))
    gradient = lambda part: {"g": mask(part.step // 2) * len(part.ids)}
    """
    write(shell, before=before)
    run(shell, "--until", 6, code=75)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, folder="fork", workers=1)) == 12


def test_a_threads_own_slots_are_restored_and_its_handles_are_opened_again(program):
    before = "import sqlite3\nclass A(threading.local): __slots__ = ['k']\nx = A(); x.k = 0"
    inside = "if not hasattr(x, 'db'): x.db = sqlite3.connect('db')\nx.k += 1; see(x.k)"
    program.write(before, inside + "\nif n == 8: x.db.close()").assert_resumes()


@pytest.mark.slow
def test_logging_flushes_before_its_compressed_file_is_closed(shell):
    before = """
    import gzip, logging.handlers
    log, stream = logging.getLogger("a"), logging.StreamHandler(gzip.open("log.gz", "at"))
    log.addHandler(logging.handlers.MemoryHandler(99, target=stream))
    """
    write(shell, before=before, loop="log.warning(n)")
    run(shell, workers=1)
    assert len(gzip.decompress((shell.folder / "log.gz").read_bytes()).split()) == 12
