"""The ratchet cannot be passed by an edit of a test, of its program or of the record."""

import hashlib
import sys

import pytest

from tests.ratchet import verdicts
from tests.ratchet.moves import BREAKS, GAINS
from tests.ratchet.plugin import RECORDED_ON

ONE_TEST = "test_data_behind_objects.py::test_it_is_restored[function-by way of self]"
FORGETS = """
from samestep.state.outside.restoring import Restore
from tests.state.test_restored_data import Program
Restore.apply = lambda _: None
Program.assert_resumes = lambda self: self.run(self.run(), 3)
"""


def test_the_record_is_that_of_its_release():
    """Nothing is added either: each new program has its own test."""
    assert hashlib.sha256(verdicts.RECORD.read_bytes()).hexdigest()[:16] == "b76b71da9061f592"


def test_each_move_is_of_a_recorded_program():
    named = " ".join([*BREAKS.values(), *GAINS.values()]).split()
    assert verdicts.read_record().keys() >= set(named)


@pytest.mark.parametrize(
    ("then", "now", "may"),
    [
        ("right", "refused", False),
        ("right", "differs", False),
        ("right", "wrong", False),
        ("right", "unnamed", False),
        ("refused", "unnamed", False),
        ("refused", "right", False),
        ("refused", "let-through", False),
        ("wrong", "differs", False),
        ("wrong", "unnamed", False),
        ("wrong", "refused", True),
        ("wrong", "right", True),
    ],
)
def test_a_verdict_may_only_improve(then, now, may):
    assert (not verdicts.objections({"a": {then: "test"}}, {"a": now})) == may
    assert (not verdicts.dropped({"a": {then: "test"}}, {"a": {now}})) == may


@pytest.mark.slow
@pytest.mark.skipif(sys.version_info[:2] != RECORDED_ON, reason="the record is of another Python")
def test_a_wrong_program_fails_a_test_that_checks_nothing_and_a_dropped_one_is_named(
    shell, pytestconfig
):
    (shell.folder / "forgets.py").write_text(FORGETS)
    options = "-p", "forgets", "--ratchet", "whole", "--basetemp", shell.folder / "inner"
    done = shell.run(
        *options,
        f"tests/state/{ONE_TEST}",
        program=(sys.executable, "-m", "pytest", "-p", "no:cacheprovider"),
        cwd=pytestconfig.rootpath,
        env={"PYTHONPATH": str(shell.folder)},
        code=1,
    )
    assert "was right in 0.6.0, and is now differs" in done.out
    assert "no test runs program" in done.out
