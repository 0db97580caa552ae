"""A copy of an optimizer that has only some of its parameters, and can step without harm."""

import copy
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, NoReturn

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from samestep.core.errors import UsageError
from samestep.state.subclasses import text_of
from samestep.state.tensors import as_array, parameters_of

# What torch and its schedulers keep on an optimizer, besides names that begin with `_optimizer_`.
_TORCHS = {"state", "param_groups", "step", "_opt_called", "_zero_grad_profile_name"}
_BY_PARAMETER = {"params", "param_names"}
_DEEPEST = 8


def cannot_divide(optimizer: Optimizer, why: str) -> UsageError:
    title = type(optimizer).__name__
    return UsageError(
        f"shard=True updates each tensor by itself, and cannot do that with {title}, since {why}. "
        f"Leave {title} out of the list and call its step() in the loop, leave out shard=True, or "
        "write the update with `samestep.Sharded`"
    )


def twin_of(parameter: Tensor, weights: Tensor, gradient: Tensor) -> Tensor:
    twin = nn.Parameter(weights, parameter.requires_grad)
    vars(twin).update(vars(parameter))  # Such as a factor for its rate.
    twin.grad = gradient
    return twin


class _OutOfReach:
    """Stands for what a replica must neither read nor change."""

    def __init__(self, optimizer: Optimizer, what: str) -> None:
        vars(self)["_refusal"] = cannot_divide(optimizer, f"its step uses {what}")

    def __getattr__(self, *_: object, **__: object) -> NoReturn:
        raise vars(self)["_refusal"]

    __call__ = __setattr__ = __iter__ = __getitem__ = __getattr__


class Replica:
    def __init__(self, real: Optimizer, model: nn.Module, twins: Mapping[Tensor, Tensor]) -> None:
        """It has only the parameters that have twins, and the twins stand in their place."""
        self.optimizer = own = object.__new__(type(real))
        self._parameters = {id(twin): id(each) for each, twin in twins.items()}
        layer = _OutOfReach(real, "the model")
        memo: dict[int, Any] = {id(real): own} | dict.fromkeys(map(id, model.modules()), layer)
        memo |= {id(x): twins.get(x, x) for x in (*model.parameters(), *parameters_of(real))}
        own.state, own.param_groups = defaultdict(dict), []
        memo |= {id(real.state): own.state, id(real.param_groups): own.param_groups}
        for group in real.param_groups:
            kept = [at for at, each in enumerate(group["params"]) if each in twins]
            lists = {x: [group[x][at] for at in kept] for x in group.keys() & _BY_PARAMETER}
            own.param_groups.append(copy.deepcopy(group | lists, memo))
            memo[id(group)] = own.param_groups[-1]
        own.state.update(copy.deepcopy(_common_state(real), memo))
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

    def difference(self, other: "Replica") -> str | None:
        """A setting or an attribute in which they differ."""
        ours, theirs = self._settings(), other._settings()
        return next((x for x in ours | theirs if ours.get(x) != theirs.get(x)), None)

    def _settings(self) -> dict[str, object]:
        found = {f"attribute {key!r}": x for key, x in _attributes(self.optimizer).items()}
        found |= {f"state[{key!r}]": x for key, x in _common_state(self.optimizer).items()}
        for at, group in enumerate(self.optimizer.param_groups):
            found |= {f"param_groups[{at}][{x!r}]": group[x] for x in group.keys() - _BY_PARAMETER}
        return {key: self._plain(found[key], _DEEPEST) for key in sorted(found)}

    def _plain(self, value: Any, depth: int) -> object:
        own = self.optimizer
        is_apart = value is own or value is own.state or value is own.param_groups
        if is_apart or not depth or isinstance(value, _OutOfReach) or callable(value):
            return None
        if isinstance(value, nn.Parameter):
            return self._parameters.get(id(value), id(value))
        if isinstance(value, Tensor):
            return as_array(value).tobytes()
        if isinstance(value, dict):
            return [self._plain(each, depth - 1) for each in value.items()]
        if isinstance(value, list | tuple | set):
            items = [self._plain(each, depth - 1) for each in value]
            return sorted(items, key=repr) if isinstance(value, set) else items
        if hasattr(value, "__dict__"):
            return self._plain(vars(value), depth - 1)
        return text_of(value)


def as_it_is(optimizer: Optimizer, model: nn.Module) -> Optimizer:
    """A copy with the same parameters, and with no state for them."""
    try:
        return Replica(optimizer, model, {x: x for x in parameters_of(optimizer)}).optimizer
    except Exception as error:
        raise cannot_divide(optimizer, f"copying it raised {error!r:.200}") from error


def _attributes(optimizer: Optimizer) -> dict[str, Any]:
    items = vars(optimizer).items()
    return {x: y for x, y in items if x not in _TORCHS and not x.startswith("_optimizer_")}


def _common_state(optimizer: Optimizer) -> dict[Any, Any]:
    """What its `state` has for no parameter, such as a count of steps."""
    items: Any = dict.items(optimizer.state)  # An `AbsentState` refuses to list them.
    return {key: value for key, value in items if not isinstance(key, Tensor)}
