"""Data that is computed from a clock needs no keeper, and nothing else passes for it."""

import pytest

from samestep.state.outside.timings import Timings
from tests.interface.small_jobs import run, write

LOG = "class Log:\n  def update(self, took): self.rows.append({})\nx = Log()"


def has(before, loop, name="x"):
    source = f"{before}\nt0 = time.time()\nfor step, loss in steps:\n"
    source += f"    now = time.time(); dt, t0 = now - t0, now; {loop}"
    compile(source, "", "exec")
    timings = Timings([source])
    return timings.has_number(name) if before == "x = 0" else timings.may_hold(name)


@pytest.mark.parametrize(
    "case",
    [
        ("x = 0", "x += time.perf_counter() - t0; log(x)"),
        ("x = 0", "x = 0.9 * x + 0.1 * dt if x else dt"),
        ("x = 0", "x *= 0.9; x += tokens / dt; x = 0"),
        ("x = 0", "x = max(x, (datetime.now() - began).total_seconds())"),
        ("x = []", "x.append(time.time()); print(np.mean(x), len(x))"),
        ("x = deque(maxlen=n)\ndef show(x): print(x)", "x.append(dt)"),
        ("x = defaultdict(float)", "x[name] += dt"),
        ("x = Meter(name)", "x.update(dt); x.reset()", "x.sum"),
        (LOG.format("float(took)"), "x.update(dt)", "x.rows"),
        ("x = Trainer()", "x.spent += dt", "x.spent"),
        ("x = []", "x.append(dt); print('%f %f' % (eta, x[-1])); log({'took': x[-1]})"),
        ("x = {}", "x['data'] += dt; log({'data': x['data']})"),
        ("x = {}", "x[step.number] = dt"),
        ("x = Meter(name)", "x.update(dt); print(f'{x.mean:.1f}', x.last * 2)", "x.sum"),
        ("x = {}", "x['a'] = dt\n    for key, took in sorted(x.items()): print(key, took)"),
        ("x = []", "x.append(dt if warm else 0)\n    if x and x[-1] > 1: log(np.std(x[-9:]))"),
    ],
)
def test_arithmetic_on_readings_is_a_timing(case):
    assert has(*case)


@pytest.mark.parametrize(
    "case",
    [
        ("x = 0", "x += 1"),
        ("x = 0", "x += loss"),
        ("x = 0", "x += score(model, dt)"),
        ("x = []", "x.append((loss, dt))"),
        ("x = []", "x += [loss, dt]"),
        ("x = []", "x.append(dt); x = x + [loss]"),
        ("x = []", "x.append(dict(loss=loss, took=dt))"),
        ("x = {}", "x['time'].append(dt); x['loss'].append(loss)"),
        ("x = {}", "x['time'] += dt; x['steps'] += 1"),
        ("x = {}", "x['time'] += dt; x['warm'] = True"),
        ("x = {}", "x['time'] += dt; record(x, loss)"),
        ("x = {}", "x['time'] += dt; x.setdefault('loss', []).append(loss)"),
        ("x = {}; y = x", "x['time'] += dt; y['loss'] += loss"),
        ("x = Log()", "x.update(loss, dt)", "x.rows"),
        (LOG.format("(took, step.number)"), "x.update(dt)", "x.rows"),
        (LOG.format("self.trainer.loss"), "x.update(dt)", "x.rows"),
        ("x = None", "x = Meter(loss); x.update(dt)", "x.sum"),
        ("class Row:\n def __init__(self): self.a = loss", "x = Row(); x.update(dt)"),
        ("x = Log()", "x.update(dt); x.best = loss", "x.best"),
        ("x = Log()", "x.update(dt); x.step()", "x.count"),
        ("x = Trainer()", "x.spent += dt; x.log(dt)", "x.losses"),
        ("x = {}; note = lambda k, v: x[k].append(v)", "x['time'].append(dt); note('a', loss)"),
        ("x = []; add = x.append", "x.append(dt); add(loss)"),
        ("x = []; logs = {'all': x}", "x.append(dt); logs['all'].append(loss)"),
        ("x = []", "x.append(dt); bad and x.append(loss)"),
        ("x = []", "x.append(loss if bad else dt)"),
        ("x = []\ndef log(): return x", "x.append(dt); log().append(loss)"),
        ("x = {}", "x['time'].append(dt)\n    for each in x.values(): each.append(loss)"),
        ("x = {}", "x['time'].append(dt); x.get('rows').append(loss)"),
        ("x = {}", "x[record] = time.time()"),
        ("x = Log()", "x.update(dt); x.rows.append(loss)", "x.rows"),
        ("def other():\n    x = time.time()", "x += loss"),
    ],
)
def test_data_that_holds_anything_else_is_not(case):
    assert not has(*case)


@pytest.mark.parametrize(
    ("line", "keys"),
    [
        ("x.append({'a': loss, 'b': dt}); x.append(dict(a=dt, b=dt))", {"b"}),
        ("y['a'] = dt; y = {'a': dt}; x.append({key: loss for key in 'a'})", set()),
        ("x = {'a': dt}; x['a'] += loss", set()),
    ],
)
def test_a_key_holds_a_timing_only_if_it_gets_nothing_else(line, keys):
    assert Timings([f"dt = time.time(); {line}"]).keys_in("x") == keys


@pytest.mark.slow
def test_a_shrink_does_not_drop_the_rows_that_a_class_stores_with_a_timing(shell):
    before = LOG.format("(took, step.number + job.rank)") + "; x.rows = []"
    write(shell, before=before, loop="x.update(time.time())", after="print(len(x.rows))")
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 2 has in `x" in run(shell, workers=2, code=2).err
