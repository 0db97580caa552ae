"""A copy of an optimizer that has only some of its parameters, and can step without harm."""

import copy
import itertools
import random
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from types import BuiltinMethodType, MethodType, ModuleType
from typing import Any, NoReturn

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from samestep.core.errors import UsageError
from samestep.state.subclasses import text_of
from samestep.state.tensors import as_array, parameters_of
from samestep.torch.sharded.variables import is_library

# What torch and its schedulers keep on an optimizer, besides names that begin with `_optimizer_`.
_TORCHS = {"state", "param_groups", "step", "_opt_called", "_zero_grad_profile_name"}
BY_PARAMETER = {"params", "param_names"}
_DEEPEST = 8
_NEVER_TWICE = itertools.count()
# Of the libraries' objects, these hold the program's values.
_HOLDING = {"argparse", "collections", "functools", "itertools", "types", "numpy", "builtins"}


def cannot_divide(optimizer: Optimizer, why: str, *, has_many: bool = False) -> UsageError:
    title = type(optimizer).__name__
    apart = (
        "If no tensor's update needs another's, give `train` a list with one for each parameter: "
        f"`[{title}([p], ...) for p in ...]`. Otherwise leave"
    )
    return UsageError(
        f"shard=True updates each tensor by itself, and cannot do that with {title}, since {why}. "
        f"{apart if has_many else 'Leave'} {title} out of the list and call its step() in the "
        "loop, leave out shard=True, or write the update with `samestep.Sharded`"
    )


def difference(ours: dict[str, object], theirs: dict[str, object]) -> str | None:
    return next((x for x in sorted(ours | theirs) if ours.get(x) != theirs.get(x)), None)


def twin_of(parameter: Tensor, weights: Tensor, gradient: Tensor | None) -> Tensor:
    twin = nn.Parameter(weights, parameter.requires_grad)
    if issubclass(type(parameter), nn.Parameter):
        twin.__class__ = type(parameter)  # type: ignore[assignment]
    vars(twin).update(vars(parameter))  # Such as a factor for its rate.
    twin.grad = gradient
    return twin


class StandIn:
    """It is in a replica in the place of something else, and has no value of its own."""


class _OutOfReach(StandIn):
    """Stands for what a replica must neither read nor change."""

    def __init__(self, optimizer: Optimizer, what: str) -> None:
        vars(self)["_refusal"] = cannot_divide(optimizer, f"its step uses {what}")

    def __getattr__(self, *_: object, **__: object) -> NoReturn:
        raise vars(self)["_refusal"]

    __call__ = __setattr__ = __iter__ = __getitem__ = __len__ = __getattr__


class Replica:
    def __init__(self, real: Optimizer, model: nn.Module, twins: Mapping[Tensor, Tensor]) -> None:
        """It has only the parameters that have twins, and the twins stand in their place."""
        self.optimizer = own = object.__new__(type(real))
        self._parameters = {id(twin): id(each) for each, twin in twins.items()}
        self.names = {id(x): "a parameter outside the model" for x in parameters_of(real)}
        self.names |= {id(each): name for name, each in model.named_parameters()}
        self.addresses: set[int] = set()  # Of the tensors that `plain` has seen.
        layer = _OutOfReach(real, "the model")
        memo: dict[int, Any] = {id(real): own} | dict.fromkeys(map(id, model.modules()), layer)
        memo |= {id(x): twins.get(x, x) for x in (*model.parameters(), *parameters_of(real))}
        own.state, own.param_groups = defaultdict(dict), []
        self._state = own.state
        memo |= {id(real.state): own.state, id(real.param_groups): own.param_groups}
        for group in real.param_groups:
            kept = [at for at, each in enumerate(group["params"]) if each in twins]
            lists = {x: [group[x][at] for at in kept] for x in group.keys() & BY_PARAMETER}
            own.param_groups.append(copy.deepcopy(group | lists, memo))
            memo[id(group)] = own.param_groups[-1]
        own.state.update(copy.deepcopy(_common(real.state), memo))
        vars(own).update({x: y for x, y in vars(real).items() if x.startswith("_optimizer_")})
        for key, value in _attributes(real).items():
            vars(own)[key] = _OutOfReach(real, f"its attribute {key!r}, which cannot be copied")
            if isinstance(value, _OutOfReach):
                vars(own)[key] = value
            elif any(isinstance(x, Optimizer) and x is not real for x in tree_leaves(value)):
                vars(own)[key] = _OutOfReach(real, f"another optimizer, in its attribute {key!r}")
            elif not isinstance(value, nn.Module):
                with suppress(Exception):
                    vars(own)[key] = copy.deepcopy(value, memo)
        own.samestep_scratch = True  # type: ignore[attr-defined]

    def step(self) -> None:
        type(self.optimizer).step(self.optimizer)

    def name_of(self, parameter: Tensor | None) -> str:
        return self.names[self._parameters.get(id(parameter), id(parameter))]

    def settings(self) -> dict[str, object]:
        """All that it keeps for no single parameter."""
        found = {f"attribute {key!r}": x for key, x in _attributes(self.optimizer).items()}
        found |= {f"state[{key!r}]": x for key, x in _common(self._state).items()}
        for at, group in enumerate(self.optimizer.param_groups):
            found |= {f"param_groups[{at}][{x!r}]": group[x] for x in group.keys() - BY_PARAMETER}
        return {key: self.plain(value) for key, value in found.items()}

    def plain(self, value: Any, depth: int = _DEEPEST, outside: str | None = None) -> object:
        """A value that can be compared. `outside` names a variable that no replica has a copy of.

        Twins do not stand in such a variable, nor for an `id`, so `step` would not know them there.
        """
        own = self.optimizer
        is_apart = value is own or value is self._state or value is own.param_groups
        if is_apart or not depth or isinstance(value, StandIn | type | ModuleType):
            return None
        if type(value) is int and value in self.names:
            raise cannot_divide(own, f"it knows {self.names[value]!r} by its id", has_many=True)
        if outside and (isinstance(value, nn.Module) or id(value) in self.names):
            raise cannot_divide(own, f"its step reaches the model through {outside}")
        if value is None or isinstance(value, int | float | str | bytes):
            return repr(value)
        if isinstance(value, nn.Parameter):
            return self._parameters.get(id(value), id(value))
        if isinstance(value, Tensor):
            self.addresses.add(value.data_ptr() if type(value) is Tensor else 0)
            return value._version if outside else as_array(value).tobytes()
        if isinstance(value, set | frozenset):
            return sorted((self.plain(each, depth - 1, outside) for each in value), key=repr)
        return [self.plain(each, depth - 1, outside) for each in _contents(value)]


def _contents(value: Any) -> Any:
    if isinstance(value, dict):
        return [*value, *value.values()]
    if isinstance(value, list | tuple):
        return value
    if isinstance(value, MethodType | BuiltinMethodType):
        return [value.__self__]
    if isinstance(value, torch.Generator):
        return [value.get_state().numpy().tobytes()]
    if isinstance(value, np.ndarray):
        return [value.tobytes()]
    module = type(value).__module__
    has_values = module.partition(".")[0] in _HOLDING or isinstance(value, random.Random)
    if has_values or not is_library(module):
        try:
            parts = value.__reduce_ex__(4)[1:]  # As `copy` sees it.
        except Exception:
            if isinstance(value, Iterator):  # Such as a generator, which may have moved on unseen.
                return [next(_NEVER_TWICE)]
            return [getattr(value, "__dict__", None)]
        return [list(each) if isinstance(each, Iterator) else each for each in parts]
    return [] if callable(value) or module.startswith("samestep") else [text_of(value)]


def as_it_is(optimizer: Optimizer, model: nn.Module) -> Optimizer:
    """A copy with the same parameters, and with no state for them."""
    try:
        return Replica(optimizer, model, {x: x for x in parameters_of(optimizer)}).optimizer
    except Exception as error:
        raise cannot_divide(optimizer, f"copying it raised {error!r:.200}") from error


def _attributes(optimizer: Optimizer) -> dict[str, Any]:
    items = vars(optimizer).items()
    return {x: y for x, y in items if x not in _TORCHS and not x.startswith("_optimizer_")}


def _common(state: dict[Any, Any]) -> dict[Any, Any]:
    """What an optimizer's `state` has for no parameter, such as a count of steps."""
    items: Any = dict.items(state)  # An `AbsentState` refuses to list them.
    return {key: value for key, value in items if not isinstance(key, Tensor)}
