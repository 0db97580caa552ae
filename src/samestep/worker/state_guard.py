"""Catches a torch object that training changes while it is left out of the state.

Digests would catch it too, but only after a worker is replaced, perhaps days into a run, and
not at all in a run's last steps. Each object is checked once, when it is first used.
"""

import json
import re
import sys
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial, wraps
from operator import attrgetter
from typing import Any, NamedTuple

from numpy.lib.array_utils import byte_bounds

from samestep.core.errors import UsageError
from samestep.worker.state_tree import Flattener


class _Kind(NamedTuple):
    """Objects that change with training, and for which torch has no hook."""

    base: str  # Their class, within torch.
    counter: str  # An attribute, and a key of their state_dict.
    key: str  # What the error suggests calling one.


_SCHEDULER = _Kind("optim.lr_scheduler.LRScheduler", "last_epoch", "scheduler")
_SCALER = _Kind("amp.GradScaler", "_growth_tracker", "scaler")
_AVERAGE = _Kind("optim.swa_utils.AveragedModel", "n_averaged", "average")


class Guard:
    def __init__(self, values: dict[Any, Any]) -> None:
        self._watching = ExitStack()
        self._watching.enter_context(watch_optimizers(values))

    def check(self) -> None:
        """Call between two passes of the loop."""

    def close(self) -> None:
        self._watching.close()


@contextmanager
def watch_optimizers(values: dict[Any, Any]) -> Iterator[None]:
    optimizers = sys.modules.get("torch.optim.optimizer")
    if optimizers is None:
        yield
        return
    checked: weakref.WeakSet[Any] = weakref.WeakSet()

    def once(check: Callable[..., None], used: Any, *arguments: Any) -> None:
        if used not in checked:
            check(values, used, *arguments)
            checked.add(used)

    def scheduled(scheduler: Any, *_: object) -> None:
        # Its constructor steps too, before the program has had the chance to put it in the state.
        if getattr(scheduler, "last_epoch", 0) > 0:
            once(_check_scheduler, scheduler)

    with ExitStack() as watching:
        hook = optimizers.register_optimizer_step_post_hook
        watching.enter_context(hook(lambda optimizer, *_: once(_check_optimizer, optimizer)))
        watching.enter_context(_after_each_call(_SCHEDULER, "step", scheduled))
        watching.enter_context(_after_each_call(_SCALER, "step", partial(once, _check_scaler)))
        averaged = partial(once, _check_average)
        watching.enter_context(_after_each_call(_AVERAGE, "update_parameters", averaged))
        yield


def _check_optimizer(values: dict[Any, Any], optimizer: Any) -> None:
    saved, name = _Saved(values, _SCHEDULER, optimizer), type(optimizer).__name__
    parameters = _parameters(optimizer)
    if not any(map(saved.holds, parameters)):
        if saved.has_optimizer:
            raise _left_out(f"the model that {name} trains", "model")
        return  # Neither is in the state, so this is scratch work, such as fitting a probe.
    for parameter in parameters:
        if parameter.grad is not None and parameter.numel() and not saved.holds(parameter):
            what = f"a parameter of shape {list(parameter.shape)} that {name} trains"
            raise _left_out(what, "module")
    if not saved.has_optimizer and any(optimizer.state.values()):
        raise _left_out(f"the {name} optimizer", "optimizer")
    # Most schedulers mark their optimizer, so they can be missed long before their own first step.
    if hasattr(optimizer.step, "_wrapped_by_lr_sched"):
        if not saved.counters:
            raise _left_out(f"the learning-rate scheduler of {name}", "scheduler")
        saved.require_learning_rate()


def _check_scheduler(values: dict[Any, Any], scheduler: Any) -> None:
    optimizer = getattr(scheduler, "optimizer", None)
    if isinstance(optimizer, sys.modules["torch"].optim.Optimizer):
        saved = _Saved(values, _SCHEDULER, optimizer)
        if any(map(saved.holds, _parameters(optimizer))):
            saved.require(scheduler)
            saved.require_learning_rate()


def _check_scaler(values: dict[Any, Any], scaler: Any, optimizer: Any, *_: Any) -> None:
    saved = _Saved(values, _SCALER)
    if scaler.is_enabled() and any(map(saved.holds, _parameters(optimizer))):
        saved.require(scaler)


def _check_average(values: dict[Any, Any], average: Any, model: Any, *_: Any) -> None:
    saved = _Saved(values, _AVERAGE)
    if any(map(saved.holds, model.parameters())):
        saved.require(average)


class _Saved:
    """What a snapshot really reaches, so that the user's own wrapper objects count too."""

    def __init__(self, values: dict[Any, Any], kind: _Kind, optimizer: Any = None) -> None:
        self._kind, self._optimizer = kind, optimizer
        self._asked: set[Any] = set()
        flattener = Flattener()
        with ExitStack() as watching:
            watching.enter_context(
                _after_each_call(kind, "state_dict", lambda asked, *_: self._asked.add(asked))
            )
            if optimizer is not None:
                watching.enter_context(optimizer.register_state_dict_pre_hook(self._asked.add))
            tree = flattener.flatten(values, "")
        self._spans = [byte_bounds(array) for array in flattener.arrays.values()]
        self._starts = {start for start, _ in self._spans}
        self.has_optimizer = optimizer in self._asked
        self.counters = len(re.findall(rf'\["[^"]*{kind.counter}", ', json.dumps(tree)))

    def holds(self, tensor: Any) -> bool:
        address = tensor.data_ptr()
        return address in self._starts or any(low <= address < high for low, high in self._spans)

    def require(self, used: Any) -> None:
        counter = self._kind.counter
        # A counter that no object accounts for is a copy, which the program keeps by hand.
        copied = self.counters > sum(hasattr(each, counter) for each in self._asked)
        if used not in self._asked and not copied:
            raise _left_out(f"the {type(used).__name__}", self._kind.key)

    def require_learning_rate(self) -> None:
        if not self.has_optimizer:
            name = type(self._optimizer).__name__
            raise _left_out(f"the {name} optimizer, which holds the learning rate,", "optimizer")


@contextmanager
def _after_each_call(kind: _Kind, method: str, tell: Callable[..., object]) -> Iterator[None]:
    """Passes on the arguments of each call of the method, in any class of this kind."""

    def telling(original: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(original)
        def call(*arguments: Any, **keywords: Any) -> Any:
            result = original(*arguments, **keywords)
            tell(*arguments, *keywords.values())
            return result

        return call

    base = attrgetter(kind.base)(sys.modules["torch"])
    classes = [base]
    for each in classes:
        classes += [child for child in each.__subclasses__() if child not in classes]
    with ExitStack() as undo:
        for each in classes:
            if method in vars(each):
                undo.callback(setattr, each, method, vars(each)[method])
            elif each is base:
                undo.callback(delattr, each, method)
            else:
                continue
            setattr(each, method, telling(getattr(each, method)))
        yield


def _parameters(optimizer: Any) -> list[Any]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def _left_out(what: str, key: str) -> UsageError:
    return UsageError(
        f"{what} is not in the job's state, so a restarted worker would begin it afresh; "
        f'add it, as in join(..., state={{..., "{key}": {key}}})'
    )
