"""What a job does about the carried data that its ledger names, also by an earlier release."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, Recover, Start, StateCheck
from samestep.core.messages.agents import Findings
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.recovery import carried


def blank(kind, **fields):
    required = kind.__struct_fields__[: len(kind.__struct_fields__) - len(kind.__struct_defaults__)]
    return kind(**dict.fromkeys(required) | fields)


POLICY = blank(Policy)


def note(history, step, *unsaved, saved=(), is_judged=True):
    check = StateCheck(0, b"", (), unsaved, saved=saved)
    history.checks.note(step, check, step - 1, is_judged=is_judged)


def job(*unsaved, **keywords):
    history = History()
    history.start = blank(Start)
    note(history, 2)
    note(history, 9, *unsaved, **keywords)
    return history


def lost_at(history):
    return [step for step in (2, 5, 9, 12) if carried.is_lost(history, POLICY, step, [])]


def test_what_version_0_4_called_harmless_stops_nothing():
    assert lost_at(job("~began")) == []
    history = job("began", is_judged=False)
    assert lost_at(history) == [5, 9, 12]
    history.start = replace(history.start, harmless=("began",))
    assert lost_at(history) == []


def test_version_0_4_cleared_only_the_names_that_0_3_gave():
    history = job("hidden", "count", is_judged=False)
    note(history, 9, "count", "began")
    note(history, 9, "~hidden", "~count", "~began")
    assert history.checks.unsaved == ["count", "began"]


def test_once_the_data_is_saved_only_the_older_checkpoints_lack_it():
    history = job("losses")
    note(history, 10, saved=("losses",))
    assert lost_at(history) == [5, 9]
    note(history, 11, "losses")
    assert lost_at(history) == [5, 9, 12]


def test_a_checkpoint_that_only_late_workers_wrote_is_refused_by_name():
    history = job(saved=("count",))
    carried.check_restore(history, POLICY, Findings(lost={"count": 2}))
    late = Findings(lost={"count": 3})
    carried.check_restore(history, replace(POLICY, recover=Recover.LOSSY), late)
    with pytest.raises(MustHalt, match="has `count`, which"):
        carried.check_restore(history, POLICY, late)
