"""Shapes of loops, crossed with kinds of data. Each program resumes rightly, or is named early.

None may come out wrong, or be refused only at its resume. `is_named` may only ever shrink.
"""

import textwrap

import pytest

from tests.state.test_restored_data import Program

pytest.importorskip("pandas")
pytest.importorskip("tqdm")

# Three epochs of three steps. HEAD begins an epoch, and TAIL ends it.
BY_NUMBER = "\n if {0} % 3 == 0:\n  HEAD\n PASS\n if {0} % 3 == 2:\n  TAIL".format
EPOCHS = "for e in {}:\n HEAD\n {}\n  PASS\n TAIL".format
LOOPS = {
    "flat": "for n in steps:" + BY_NUMBER("n"),
    "enumerate": "for i, n in enumerate(steps):" + BY_NUMBER("i"),
    "walrus": "while (n := next(steps, None)) is not None:" + BY_NUMBER("n"),
    "except": "while True:\n try: n = next(steps)\n except StopIteration: break" + BY_NUMBER("n"),
    "next": EPOCHS("range(3)", "for _ in range(3):\n  n = next(steps)"),
    "islice": EPOCHS("range(3)", "for n in itertools.islice(steps, 3):"),
    "bar": EPOCHS("range(3)", "bar = tqdm(itertools.islice(steps, 3))\n for n in bar:"),
    "zip": EPOCHS("(0, 1, 2)", "for _, n in zip(range(3), steps):"),
    "groupby": "for e, group in itertools.groupby(steps, lambda x: x // 3):\n HEAD\n"
    " for n in group:\n  PASS\n TAIL",
    "warm-up": "HEAD\nfor n in itertools.islice(steps, 3):\n PASS\nTAIL\n"
    "HEAD\nfor n in steps:\n PASS\nTAIL",
}
DATA = {  # Before the loop, PASS, what is seen at the end, HEAD and TAIL.
    "nothing": ("", "", "0"),
    "list": ("xs = []", "xs.append(loss)", "xs"),
    "sums": ("xs = []; s = c = 0", "s += loss; c += 1", "xs", "s = c = 0", "xs.append(s / c)"),
    "best": ("best, w = 9, None", "if loss < best: best, w = loss, np.copy(state['w'])", "best, w"),
    "meter": ("m, xs = Meter(), []", "m.add(loss)", "xs", "m.reset()", "xs.append(m.total)"),
    "new meter": ("m, xs = None, []", "m.add(loss)", "xs", "m = Meter()", "xs.append(m.total)"),
    "rng": ("rng = np.random.default_rng(1)", "see(rng.random())", "0"),
    "window": ("d = collections.deque(maxlen=3)", "d.append(loss); see(sum(d))", "0"),
    "first loss": ("a = None", "a = loss if a is None else a; see(loss / a)", "0"),
    "empty table": ("a = np.random.default_rng().random(9)", "a[n] = loss", "a"),
    "clock": ("t, k = time.time(), 0", "took = time.time() - t; t = time.time(); k += 1", "k"),
    "global step": ("k = job.first_step", "k += 1; see(k)", "k"),
    "scaled count": ("k = 0", "k += 1; see(job.first_step * 32 + k * 32)", "0"),
    "steps left": ("k = 0; left = 9 - job.first_step", "k += 1; see(left - k)", "0"),
    "frame": ("df = pd.DataFrame()", "df = pd.concat([df, pd.DataFrame({'a': [loss]})])", "df"),
    "frame in place": ("df = pd.DataFrame({'a': [0.0]})", "df.loc[len(df)] = [loss]", "df"),
    "series by key": ("by = {}", "by[n] = pd.Series([loss])", "by"),
    "closure": ("f = None", "if n == 1: f = (lambda x: lambda: x)(loss)", "f and f()"),
    "error": ("error, k = None, 0", "if n == 1: error = ValueError(loss); k += 1", "k, error"),
    "pattern": ("p = re.compile('a')", "if n == 1: p = re.compile('b')", "p"),
    "thread": (
        *("t, xs = None, []", "xs.append(loss)", "xs", "pass"),
        "t and t.join(); t = threading.Thread(); t.start()",
    ),
    "lazy log": (
        "f, xs = None, []",
        "f = f or open('/dev/null', 'w'); f.write('x'); xs.append(loss)",
        "xs, f.close()",
    ),
    "lazy database": (
        "db, xs = None, []",
        "db = db or sqlite3.connect(':memory:'); xs.append(loss)",
        "xs, db.close()",
    ),
    "lazy lock": (
        "box, xs = {'lock': None}, []",
        "box['lock'] = box['lock'] or threading.Lock(); xs.append(loss)",
        "xs",
    ),
}
BEFORE = """
import re, sqlite3, pandas as pd
from tqdm import tqdm
tqdm.monitor_interval = 0
"""
METER = """
class Meter:
    total = 0.0
    def reset(self): self.total = 0.0
    def add(self, x): self.total += x
"""


def is_named(loop, data):
    return (
        loop == "warm-up"
        or (loop == "groupby" and data in ("sums", "meter", "new meter"))
        or data in ("scaled count", "steps left", "lazy database", "lazy lock")
    )


def text_of(loop, before, inside, end, head="pass", tail="pass"):
    blocks = {"HEAD": head, "PASS": f"loss = abs(state['w'][0] - 2.5)\n{inside}", "TAIL": tail}
    lines = (
        textwrap.indent(blocks[line[-4:]], line[:-4]) if line[-4:] in blocks else line
        for line in loop.splitlines()
    )
    return "\n".join([before, "steps = job.steps()", *lines, f"see({end})"])


@pytest.mark.slow
@pytest.mark.parametrize("data", DATA)
@pytest.mark.parametrize("loop", LOOPS)
def test_a_program_resumes_rightly_or_is_named_in_its_first_run(tmp_path, loop, data):
    program = Program(tmp_path / "program.py", in_function=True)
    program.write(BEFORE + METER, loop="_ in ()", joined=text_of(LOOPS[loop], *DATA[data]))
    unbroken = program.run()
    assert bool(unbroken.unsaved[4]) == is_named(loop, data), unbroken.unsaved[4]
    if not is_named(loop, data):
        resumed = program.run(unbroken, 4)
        assert not resumed.carried.lost
        assert resumed.seen == {n: seen for n, seen in unbroken.seen.items() if n >= 4}
