"""The program's own code, behind a counter, is taken for a library's call."""

import pytest

from tests.state.test_restored_data import Program

DECORATED = """
def timed(function):
    def wrapper(): return function()
    return wrapper
@timed
def report(): print(1)
"""
CLASS_METHOD = """
class Meter:
    @classmethod
    def new(cls): return cls()
def report(): print(Meter.new())
"""
OPEN = pytest.mark.xfail(strict=True, reason="own-decorator-taken-for-a-library")


@pytest.mark.parametrize(
    "before",
    [
        pytest.param("def report(): print(1)", id="plain"),
        pytest.param(DECORATED, id="a decorator", marks=OPEN),
        pytest.param(CLASS_METHOD, id="a class method", marks=OPEN),
    ],
)
def test_a_call_of_the_programs_own_resumes(tmp_path, before):
    inside = "count += 1\nif count % 2: report()\nsee(count)"
    Program(tmp_path / "program.py", False).write(before + "\ncount = 0", inside).assert_resumes()
