"""Calls that look like arithmetic or a container's method, and are neither."""

import pytest

from tests.state.test_lost_effects import C
from tests.state.test_restored_data import program  # noqa: F401

# ruff: noqa: F811

MISSED = {
    "a setting whose result is used": ("import os; x = None", "if not x: x = [os.nice(0)]"),
    "a method with a container's name": (
        "x = 0; y = [type('Y', (), {'__module__': 'y', 'update': eval('lambda y: 0', {})})()]",
        "if not x: list(map(lambda k: k.update(), y)); x = 1",
    ),
    "one whose object only a library hands over": (
        "x = 0; y = type('Y', (), {'__module__': 'y', 'update': eval('lambda y: 0', {})})()\n"
        "def f(k): k.update()",
        "if not x: list(map(f, [y])); x = 1",
    ),
}


@pytest.mark.parametrize("case", MISSED)
def test_each_call_behind_a_flag_is_named_as_lost(program, case):
    before, inside = MISSED[case]
    program.write(C + before, inside)
    assert program.run(program.run(), 3).carried.lost


def test_an_optimizer_that_a_scheduler_has_wrapped_may_step_behind_carried_data(program):
    pytest.importorskip("torch")
    before = """
        import torch
        model = state["model"] = torch.nn.Linear(2, 2)
        optimizer = state["optimizer"] = torch.optim.SGD(model.parameters(), 0.1)
        state["scheduler"], x = torch.optim.lr_scheduler.StepLR(optimizer, 2), []
    """
    program.write(before, "x.append(n)\nif x[-1] < 9 + min(x): optimizer.step()")
    resumed = program.run(program.run(), 3).carried
    assert (resumed.lost, resumed.unsaved) == ({}, ())
