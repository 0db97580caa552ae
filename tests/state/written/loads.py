"""Programs whose carried data, as version 0.5.0 wrote it at step 3, lies beside this file.

Run under that version, it writes that again.
"""

from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from tests.state.test_restored_data import HELD, METER, Program

FILE = Path(__file__).with_name("loads.msgpack")
PROGRAMS = {
    "numbers": ("k, best, log = 0, 9.0, []", "k += 1; best /= 2; log += [n]; see(k, best, log)"),
    "dicts": ("a, b = {'k': 0}, {}", "a['k'] += 1; a[str(n)] = b[n] = {n}; see(a, b)"),
    "objects": (METER + "a, b = [Meter()], []", "a[0].add(n); b.append(Meter(n)); see(a, b)"),
    "arrays": ("a, b = np.zeros(9), None", "see(a, b); a[n] = n; b = state['w'].copy()"),
    "a link": ("w = state['w']", "state['w'] = w = w + 1; see(w)"),
    "draws": ("a, b = np.random.default_rng(0), random.Random(0)", "see(a.random(), b.random())"),
    "iterators": (
        "def f():\n  for k in range(99): yield k\na, b = f(), itertools.cycle('ab')",
        "see(next(a), next(b))",
    ),
    "a cell": (
        "def f(k):\n  def g(): nonlocal k; k += 2; return k\n  return g\ng = f(0)",
        "see(g())",
    ),
    "a count": ("", "see(i)", "i, n in enumerate(job.steps(), 5)"),
    "epochs": ("", "for n in itertools.islice(steps, 2): see(e, n)", "e in range(4)", HELD),
    "stages": ("", "for _, n in zip(range(k), steps): see(k, n)", "k in [2, 5, 2]", HELD),
    "a bar of epochs": (
        *("from tqdm import tqdm; tqdm.monitor_interval = 0", "n = next(steps); see(e)"),
        *("e in tqdm(range(9))", HELD),
    ),
    "a hidden bar": (
        *("from tqdm import tqdm", "n = next(steps); see(e)"),
        *("e in tqdm(range(9), disable=True)", HELD),
    ),
}

if __name__ == "__main__":
    loads = {}
    for case, text in PROGRAMS.items():
        for form in "script", "function":
            with TemporaryDirectory() as folder:
                program = Program(Path(folder, "program.py"), form == "function")
                loads[f"{form}-{case}"] = program.write(*text).run().data[3]
    FILE.write_bytes(msgspec.msgpack.encode(loads))
