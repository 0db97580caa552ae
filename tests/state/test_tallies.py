"""What the step function adds to and reads back is no cache."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

TALLIES = {
    "a count": ("x = [0]", "x[0] += 1; return x[0] > 9"),
    "a count by key": ("d = {'x': 0, 'a': 1}", "d['x'] += d['a']; return d['x']"),
    "a mean": ("d = argparse.Namespace(x=1)", "d.x = d.x / 2 + n; return d.x"),
    "a set": ("x = set()", "x.add(n)\n  if len(x) > 9: return 1"),
    "an iterator": ("x = itertools.count()", "return next(x)"),
    "draws": ("x = np.random.default_rng(0)", "return x.random()"),
    "a helper's": ("x = []\ndef g(k): x.append(k); return sum(x)", "return g(n)"),
}
CACHES = {
    "by key": ("x = {}", "if n not in x: x[n] = n\n  return x[n]"),
    "hits": ("x = {'hits': 0, 'a': 1}", "x['hits'] += 1; return x['a']"),
    "progress": ("x = [0]", "x[0] += 1\n  if x[0] % 9 == 0: print(f'{x[0]}')"),
    "an order of use": ("x = []", "x.append(n)\n  if len(x) > 2: x.pop(0)"),
    "what has been loaded": ("x = set()", "if n not in x: x.add(n); y = 1"),
    "seeded again": ("x = random.Random(0)", "x.seed(n); return x.random()"),
    "emptied again": ("x = []", "x.clear(); x.append(n); return sum(x)"),
    "a namesake": ("x = [1]", "x = []; x.append(n); return sum(x)"),
    "the loop's count": (
        "class T:\n  x = 0\n  def real(self): self.x += 1\nt = T(); t.x = 0",
        "return n.real + t.x",
    ),
}


def carried_by(program, before, body):
    text = f"{before}\ndef f(n):\n  {body}"
    return program.write(text, joined="job.body = job.function = f").run().carried


@pytest.mark.parametrize("case", TALLIES)
def test_a_tally_has_a_keeper(program, case):
    carried = carried_by(program, *TALLIES[case])
    assert len(carried.kept) == len(carried.tallies) == 1


@pytest.mark.parametrize("case", CACHES)
def test_a_cache_has_none(program, case):
    carried = carried_by(program, *CACHES[case])
    assert not (carried.kept or carried.tallies)


LATE_COUNT = """
calls = [0]
def gradient(part):
    calls[0] += part.step >= 2
    return {"g": np.ones(2) * (1 + (part.step == 11 and calls[0] != 10))}
"""


@pytest.mark.slow
def test_a_kill_does_not_reset_a_tally(shell):
    before = LATE_COUNT.replace("part.step >= 2", "part.step < 10")
    write(shell, before=before, loop="if (n, job.rank) == (5, 2): die_once()")
    assert result(run(shell, workers=4)) == 12
    assert (shell.folder / "died").exists()


GENERATOR = """
calls = (1 + (each >= 12) for each in range(1000))
gradient = lambda part: {"g": np.ones(2) * next(calls)}
"""


@pytest.mark.slow
@pytest.mark.parametrize("before", [LATE_COUNT, GENERATOR], ids=["a count", "a generator"])
def test_no_audit_advances_a_tally(shell, before):
    write(shell, before=before)
    audited = run(shell, "--machines", 4, "--audit", 1, workers=1, code=2)
    assert "the step function changes `calls`" in audited.err
    assert result(run(shell, "--machines", 4, workers=1)) == 12
