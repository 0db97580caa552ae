"""What tells two functions apart before they are run."""

from dataclasses import dataclass
from functools import partial, wraps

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


def test_neither_a_path_nor_a_line_nor_an_address_counts():
    assert identify(compiled()) == identify(compiled(path="/two/job.py", blank_lines=3))
    assert identify(Metric(object())) == identify(Metric(object()))


@pytest.mark.parametrize("wrap", [lambda f: f, partial, logged, lambda f: partial(logged, f)])
def test_code_is_seen_through_wrappers_and_in_helpers(wrap):
    assert identify(wrap(compiled(1))) != identify(wrap(compiled(2)))


@pytest.mark.parametrize(
    "make",
    [
        Metric,
        lambda n: Metric(n).method,
        lambda n: compiled(offset=n),
        lambda n: partial(print, sep=n),
        lambda n: lambda part, top=n: top,
    ],
)
def test_values_do_not_count_wherever_they_are_bound(make):
    assert identify(make(0)) == identify(make(1))


def test_awkward_values_are_neither_run_nor_followed_for_ever():
    class Touchy:
        def __getattr__(self, name):
            raise AssertionError(name)

        top = property(__getattr__)

    touchy = Touchy()

    def measure(part):
        return measure, touchy.top, later

    before = identify(measure)
    later = 1
    assert identify(measure) == before
