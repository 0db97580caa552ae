"""Catches a torch model, optimizer or scheduler that trains while left out of the state.

Digests would catch it too, but only after a worker is replaced, perhaps days into a run, and
not at all in a run's last steps. This check runs once, after each optimizer's first step.
"""

import json
import sys
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from samestep.core.errors import UsageError
from samestep.worker.state_tree import Flattener


@contextmanager
def watch_optimizers(values: dict[Any, Any]) -> Iterator[None]:
    optimizers = sys.modules.get("torch.optim.optimizer")
    if optimizers is None:
        yield
        return
    checked: weakref.WeakSet[Any] = weakref.WeakSet()

    def after_step(optimizer: Any, *_: object) -> None:
        if optimizer not in checked:
            _check(optimizer, values)
            checked.add(optimizer)

    with optimizers.register_optimizer_step_post_hook(after_step):
        yield


def _check(optimizer: Any, values: dict[Any, Any]) -> None:
    # Watch what a snapshot really reaches, so that the user's own wrapper objects count too.
    flattener = Flattener()
    asked: list[object] = []
    with optimizer.register_state_dict_pre_hook(asked.append):
        tree = flattener.flatten(values, "")
    addresses = {array.ctypes.data for array in flattener.arrays.values()}
    parameters = [p for group in optimizer.param_groups for p in group["params"]]
    name = type(optimizer).__name__
    if not any(parameter.data_ptr() in addresses for parameter in parameters):
        if asked:
            raise _left_out(f"the model that {name} trains", "model")
        return  # Neither is in the state, so this is scratch work, such as fitting a probe.
    if not asked and any(optimizer.state.values()):
        raise _left_out(f"the {name} optimizer", "optimizer")
    # A scheduler marks the optimizer that it drives, and keeps its own place in last_epoch.
    if hasattr(optimizer.step, "_wrapped_by_lr_sched"):
        if '["last_epoch", ' not in json.dumps(tree):
            raise _left_out(f"the learning-rate scheduler of {name}", "scheduler")
        if not asked:
            raise _left_out(f"the {name} optimizer, which holds the learning rate,", "optimizer")


def _left_out(what: str, key: str) -> UsageError:
    return UsageError(
        f"{what} is not in the job's state, so a restarted worker would begin it afresh; "
        f'add it, as in join(..., state={{..., "{key}": {key}}})'
    )
