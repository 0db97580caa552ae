"""What tells two functions apart before they are run."""

import argparse
from dataclasses import dataclass
from functools import partial, wraps

import numpy as np
import pytest

from samestep.worker.identity import identify

SOURCE = """
def helper(ids):
    return ids.sum() * {factor}

def measure(part):
    return {{"sum": helper(part.ids) + offset, "odd": part.slot in {{1, 3, "x"}}}}
"""


def compiled(factor=1, offset=0, path="/one/job.py", blank_lines=0):
    scope = {"offset": offset}
    exec(compile("\n" * blank_lines + SOURCE.format(factor=factor), path, "exec"), scope)
    return scope["measure"]


@dataclass(slots=True)
class Metric:
    top: object

    def __call__(self, part):
        return {"top": self.top}

    def method(self, part):
        return {"top": self.top}


def logged(function):
    return wraps(function)(lambda part: function(part))


def reading(value):
    return lambda part: {"top": value.top}


def test_neither_a_path_nor_a_line_nor_an_address_counts():
    assert identify(compiled()) == identify(compiled(path="/two/job.py", blank_lines=3))
    assert identify(Metric(object())) == identify(Metric(object()))


@pytest.mark.parametrize("wrap", [lambda f: f, partial, logged, lambda f: partial(logged, f)])
def test_code_is_seen_through_wrappers_and_in_helpers(wrap):
    assert identify(wrap(compiled(1))).code != identify(wrap(compiled(2))).code


@pytest.mark.parametrize(
    "make",
    [
        Metric,
        lambda n: Metric(n).method,
        lambda n: Metric({"a": [n]}),
        lambda n: Metric(np.full(3, n)),
        lambda n: Metric([np.sin, np.cos][n]),
        lambda n: compiled(offset=n),
        lambda n: partial(print, sep=n),
        lambda n: lambda part, top=n: top,
        lambda n: reading(argparse.Namespace(top=n)),
    ],
)
def test_values_are_seen_wherever_they_are_bound(make):
    assert identify(make(0)) == identify(make(0))
    assert identify(make(0)).code == identify(make(1)).code
    assert identify(make(0)).values != identify(make(1)).values


def test_a_list_that_collects_results_does_not_count():
    def collecting(results):
        return lambda part: results.append(part.slot)

    assert identify(collecting([])) == identify(collecting([3, 7]))


def test_awkward_values_are_neither_run_nor_followed_for_ever():
    class Touchy:
        def __getattr__(self, name):
            raise AssertionError(name)

        top = property(__getattr__)

    cycle = [10**5000, "\ud800", np.array([None]), np.zeros(()), Touchy()]
    cycle.append(cycle)

    def measure(part):
        return measure, cycle[0].top, later

    before = identify(measure)
    later = 1
    assert identify(measure).code == before.code
