"""The watch sees any first change that a search would, and is still if there is none."""

import os
import runpy

import pytest

from samestep.state.outside.carried import Carried
from samestep.worker.first_changes import FirstChanges

PROGRAM = """
import argparse, collections, logging, os, random, types, weakref
import numpy as np, torch
model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2))
model.register_buffer("table", torch.zeros(9), persistent=False)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
state = {{"model": model, "optimizer": optimizer, "scheduler": scheduler}}
rows, stats, zero = [], {{"steps": 0, "odd": 0.0}}, 0.0
{before}
for n in steps(state):
    model(torch.ones(2, 2)).sum().backward()
    optimizer.step(), scheduler.step(), rows.append(n)
    stats["steps"] += 1
    stats["odd"] += zero
    if n == 3:
        {change}
"""
CHANGES = [
    ("", "zero = -0.0"),
    ("", "stats['new'] = 1"),
    ("", "stats['odd'] += 1.0; stats['odd'] += 1.0"),
    ("", "model[0].odd = 1"),
    ("", "model[0].weight.odd = 1"),
    ("", "model.table[4] = 1"),
    ("", "model[1].register_forward_hook(lambda *_: None)"),
    ("", "os.environ['SAMESTEP_ODD'] = '1'"),
    ("a = np.zeros(10**5)", "a[777] = 1"),
    ("a = np.zeros(3)", "a.resize(4)"),
    ("a = list(range(5000))", "a[2500] = 0"),
    ("a = [[1], [2]]", "a[1].insert(0, a[0].pop())"),
    ("a = {'x': 1}", "a['y'] = a.pop('x')"),
    ("a = (1, ([],))", "a[1][0].append(1)"),
    ("a = {1}", "a.add(2)"),
    ("a = collections.Counter()", "a['x'] += 1"),
    ("a = random.Random(1)", "a.random()"),
    ("a = iter(range(9))", "next(a)"),
    ("a = (x for x in range(9))", "next(a)"),
    ("def a(seen=[]): seen.append(1)", "a()"),
    ("a = (lambda seen: lambda: seen.append(1))([])", "a()"),
    ("class A: odd = 0", "A.odd += 1"),
    ("class A: __slots__ = 'odd',\na = A()", "a.odd = 1"),
    ("a = types.SimpleNamespace()", "a.odd = 1"),
    ("a = argparse.ArgumentParser()", "a.set_defaults(odd=1)"),
    ("a = torch.nn.Linear(1, 1); b = weakref.ref(a)", "del a; assert b() is None"),
]


@pytest.mark.parametrize(("before", "change"), CHANGES)
def test_it_tells_of_the_change_and_of_no_other_pass(tmp_path, monkeypatch, before, change):
    monkeypatch.setenv("SAMESTEP_ODD", "0")
    told = set()

    def steps(values):
        watch = FirstChanges(Carried(values))
        for number in range(7):
            yield number
            if watch.may_be_any():
                told.add(number)
                watch.search()

    steps.__code__ = steps.__code__.replace(co_filename="<loop>")  # As samestep's is not its own.
    (path := tmp_path / "program.py").write_text(PROGRAM.format(before=before, change=change))

    runpy.run_path(os.fspath(path), {"steps": steps}, "__main__")
    assert told - {1} == {0, 3}
