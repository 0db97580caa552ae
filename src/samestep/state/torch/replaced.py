"""A layer that training may have replaced, in a snapshot of 0.4.0 or before.

Those releases saved a replacement as the first layer with new parameters, so it is loaded into that
one. That is right for a variable which had moved on with the state, and wrong for one which had
kept the first layer. The file cannot tell which, so the user must.
"""

import os
from traceback import walk_stack
from typing import Any

from samestep.core.errors import UsageError
from samestep.state.tensors import is_module
from samestep.state.twins import SHARED
from samestep.system.own_code import is_own


def require_no_doubt(layout: dict[str, Any], first: dict[str, Any]) -> None:
    """`layout` is the record of `Structure`, and `first` has the first layers by their labels."""
    frames = [frame for frame, _ in walk_stack(None) if is_own(frame.f_code)]
    scopes = (each for frame in frames for each in (frame.f_globals, frame.f_locals))
    variables = {id(value): name for scope in scopes for name, value in list(scope.items())}
    renewed = {
        id(first[label])
        for label, each in layout.get("modules", {}).items()
        if label in first and any(x[1].startswith("+") for x in each["parameters"])
    }
    stated = os.environ.get(SHARED, "").split(",")
    doubts = {}
    for label, module in first.items():
        if id(module) in variables and is_module(module) and label not in stated:
            owners = {id(x) for x in module.modules() if list(x.parameters(recurse=False))}
            if owners and owners <= renewed:
                doubts[label] = variables[id(module)]
    for label, variable in doubts.items():
        names = ",".join(filter(None, [*stated, *doubts]))
        raise UsageError(
            f"training has replaced state {label!r} or all its parameters, and the release that "
            f"saved this job did not record whether the variable {variable!r} still has the first "
            f"one. If it does, run the same command with `--recover origin`. If it has the one in "
            f"the state, run it with {SHARED}={names!r}"
        )
