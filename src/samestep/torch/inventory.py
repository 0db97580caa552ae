"""Lists what a step may train or change: the model, and the torch objects in the job's state.

The lists depend on the model and the state alone. So every rank makes the same ones, even if it is
new or holds no slot.
"""

from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

import torch
from torch import Tensor, nn
from torch.optim import Optimizer, SparseAdam

from samestep.core.errors import UsageError
from samestep.state.contents import Content, parts
from samestep.state.tensors import parameters_of

Names = dict[Tensor, str]
Kind = TypeVar("Kind")

_MAX_ITEMS = 1000  # A longer container holds data, and searching it would slow every step.


class Inventory:
    def __init__(self, model: nn.Module, state: dict[Any, Any]) -> None:
        found = dict(_torch_objects(state.items(), "", set()))
        self.optimizers = [each for each in found if isinstance(each, Optimizer)]
        self.scalers = [each for each in found if isinstance(each, torch.amp.GradScaler)]

        self.model_modules = {module: name for name, module in model.named_modules()}
        self.modules = dict(self.model_modules)
        """The model's modules and then the state's other modules, each with its name."""
        outer = {each: name for each, name in found.items() if isinstance(each, nn.Module)}
        outer.pop(model, None)
        for root, prefix in outer.items():
            for name, module in root.named_modules(prefix=prefix):
                self.modules.setdefault(module, name)

        named: Names = {parameter: name for name, parameter in model.named_parameters()}
        self.model_parameters: list[Tensor] = list(named)
        self.inside: Names = {each: name for each, name in named.items() if each.requires_grad}
        """The model's parameters that require a gradient."""
        in_modules: Names = {
            parameter: name
            for module, prefix in outer.items()
            for name, parameter in module.named_parameters(prefix=prefix)
        }
        others = self._others(found, in_modules, named)
        self.outside: Names = {each: name for each, name in others.items() if each.requires_grad}
        """Any other tensor to train, such as a parameter of the loss."""
        self.trainable = self.inside | self.outside
        if not self.trainable:
            raise UsageError("the model has no parameter that requires a gradient")
        self.names: Names = self.trainable | named | others
        """Those, and then the frozen ones, which the loss function may thaw for a while."""
        self.untrained = [each for each in in_modules if each not in self.names]
        """The parameters of the state's modules that no optimizer has, such as a teacher's."""

    def _others(self, found: dict[Any, str], in_modules: Names, in_model: Names) -> Names:
        others = {each: name for each, name in found.items() if isinstance(each, Tensor)}
        if not self.optimizers:
            others = in_modules | others
        for optimizer in self.optimizers:
            for index, parameter in enumerate(parameters_of(optimizer)):
                name = in_modules.get(parameter, f"{found[optimizer]}.params.{index}")
                others.setdefault(parameter, name)
        return {
            each: name for each, name in others.items() if each.is_leaf and each not in in_model
        }

    def wanted_sparse(self) -> set[Tensor]:
        """The parameters whose gradients must stay sparse, if autograd makes them so.

        A dense gradient is simpler to use, since it can be clipped. All of torch's optimizers but
        SparseAdam give the same update for it, and nothing is known of any other optimizer.
        """
        sparse: set[Tensor] = set()
        dense: set[Tensor] = set()
        for optimizer in self.optimizers:
            bases = set(type(optimizer).__mro__) - {Optimizer, SparseAdam}
            takes_dense = any(base.__module__.startswith("torch.optim.") for base in bases)
            (dense if takes_dense else sparse).update(parameters_of(optimizer))
        return sparse - dense

    def clear_gradients(self) -> None:
        for tensor in self.names:
            tensor.grad = None


class Successors:
    """The model and the optimizers that by now have the places in `state` of the given ones."""

    def __init__(
        self, model: nn.Module, optimizers: list[Optimizer], state: dict[Any, Any]
    ) -> None:
        self._model, self._state = model, state
        found = list(parts(state))
        self._of_model = _places(model, found)
        self._of_optimizers = [(each, _places(each, found)) for each in optimizers]

    def optimizers(self) -> list[Optimizer]:
        return [self._optimizer(*each) for each in self._of_optimizers]

    def _optimizer(self, given: Optimizer, places: set[str]) -> Optimizer:
        found = self._now(places, Optimizer)
        if len(found) > 1:
            raise UsageError(
                f"the state's keys {sorted(found.values())} held the optimizer of `train`, and now "
                "hold different ones. Replace it under all its keys, or use `backward`"
            )
        return next(iter(found), given)

    def model(self, optimizers: list[Optimizer]) -> nn.Module:
        """The one that the optimizers train. Another may be a copy, such as the best so far."""
        found = dict.fromkeys([self._model, *self._now(self._of_model, nn.Module)])
        if len(found) == 1:
            return self._model
        trained = held_by(optimizers)
        return max(found, key=lambda each: len(trained.intersection(each.parameters())))

    def _now(self, places: set[str], kind: type[Kind]) -> dict[Kind, str]:
        held = ((part.get(), part.name) for part in parts(self._state) if part.name in places)
        return {each: name for each, name in held if isinstance(each, kind)}


def held_by(optimizers: Iterable[Optimizer]) -> set[Tensor]:
    return {each for optimizer in optimizers for each in parameters_of(optimizer)}


def _places(value: object, found: list[Content]) -> set[str]:
    """An attribute, such as a scheduler's, counts only if it has no place of its own."""
    own = [part for part in found if part.get() is value]
    return {part.name for part in own if not part.wrapped} or {part.name for part in own}


def _torch_objects(
    items: Iterable[tuple[Any, Any]], prefix: str, seen: set[int]
) -> Iterator[tuple[Any, str]]:
    """The torch objects in containers, and in the attributes of objects with a `state_dict`."""
    for key, value in items:
        if isinstance(value, int | float | str) or id(value) in seen:
            continue
        seen.add(id(value))
        name = f"{prefix}{key}"
        if isinstance(value, Tensor | nn.Module | Optimizer | torch.amp.GradScaler):
            yield value, name
        if isinstance(value, dict) and len(value) <= _MAX_ITEMS:
            yield from _torch_objects(value.items(), f"{name}.", seen)
        elif isinstance(value, list | tuple) and len(value) <= _MAX_ITEMS:
            yield from _torch_objects(enumerate(value), f"{name}.", seen)
        elif hasattr(type(value), "state_dict") and not isinstance(value, nn.Module):
            attributes = getattr(value, "__dict__", {})
            # An optimizer's many tensors are skipped. Its other attributes are searched, since it
            # may wrap another optimizer.
            skipped = {"state", "param_groups"} if isinstance(value, Optimizer) else set()
            rest = [(each, attributes[each]) for each in sorted(attributes.keys() - skipped)]
            yield from _torch_objects(rest, f"{name}.", seen)
