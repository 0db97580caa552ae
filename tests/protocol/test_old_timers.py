"""Version 0.3 named timers as carried data, so only the program that resumes can judge a name."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, Start, StateCheck
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader import carried


def blank(kind, **fields):
    required = kind.__struct_fields__[: len(kind.__struct_fields__) - len(kind.__struct_defaults__)]
    return kind(**dict.fromkeys(required) | fields)


POLICY = blank(Policy)


def note(history, *names, is_judged):
    history.checks.note(9, StateCheck(0, b"", (), names), 8, is_judged=is_judged)


def old_run(*names):
    history = History()
    history.start = blank(Start)
    note(history, *names, is_judged=False)
    return history, replace(history.start, harmless=("began",))


def test_a_timer_stops_neither_the_first_resume_nor_a_later_one():
    history, program = old_run("began")
    for _ in range(2):
        assert not carried.is_lost(history, POLICY, 9, [])
        carried.check_program(history, POLICY, 9, program)
        history.start = program


def test_other_data_is_refused_once_the_program_is_known():
    history, program = old_run("began", "count")
    with pytest.raises(MustHalt, match="has `count`, which"):
        carried.check_program(history, POLICY, 9, program)
    history.start = program
    assert carried.is_lost(history, POLICY, 9, [])


def test_a_running_loop_clears_only_the_names_that_the_old_version_gave():
    history, history.start = old_run("hidden", "count")
    note(history, "count", "began", is_judged=True)
    note(history, "~hidden", "~count", "~began", is_judged=True)
    assert history.checks.needed == ["count", "began"]
