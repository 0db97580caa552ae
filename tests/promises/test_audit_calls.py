"""Only a call that looks like an audit is excused, and only in a job that has `--audit`."""

import pytest
from msgspec.structs import replace

from . import audit_calls, reference
from .check import History
from .records import Began, Got, Joining, Returning
from .workload import Spec

SPEC = Spec(1, 4, 100_000, audited=True)
STEPS = list(reference.run(SPEC, [4]))
OWN = Began(0, 0, 4, 0, 2, [0, 1], False, STEPS[0].state_before)
REPEAT = replace(OWN, rank=1, held=[2], is_audit=True)


def history_of(*events, spec=SPEC):
    other = [Returning(0, [2, 3], False, 1)]
    return History({"one": [Joining(spec, 1), *events, OWN], "other": other})


def test_a_repeat_is_set_apart_but_must_begin_with_the_right_state():
    history = history_of(REPEAT)
    assert history.of(Began) == [("one", OWN)]
    assert not list(audit_calls.check(history, STEPS))
    assert "model" in dict(audit_calls.check(history_of(replace(REPEAT, state="0")), STEPS))


@pytest.mark.parametrize(
    "call",
    [
        [REPEAT, Got(0, "g", "0")],
        [replace(REPEAT, held=[2, 3])],
        [replace(REPEAT, replayed=True)],
        [replace(REPEAT, is_audit=False)],
    ],
)
def test_no_other_call_counts_as_an_audit(call):
    history = history_of(*call)
    assert len(history.of(Began)) == 2
    assert "audit" in dict(audit_calls.check(history, STEPS))


def test_a_job_without_audits_is_excused_nothing():
    assert len(history_of(REPEAT, spec=replace(SPEC, audited=False)).of(Began)) == 2
