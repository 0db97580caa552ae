"""Weights that a layer's hook computes in each forward pass, and leaves in an attribute.

Pruning and the older `weight_norm` and `spectral_norm` do that. A rank that had no part must be
left with the same ones as the others.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

from samestep.state.contents import parts
from samestep.state.tensors import imported_torch, is_module
from samestep.state.torch.modules import nn_utils


class Derived(NamedTuple):
    module: Any
    hook: Any
    name: str
    source: Any  # For a norm, the parameter that it is computed from.

    def value(self) -> Any:
        return vars(self.module).get(self.name)

    def compute(self) -> None:
        if isinstance(self.hook, nn_utils("spectral_norm").SpectralNorm):
            weight = self.hook.compute_weight(self.module, do_power_iteration=False)
            setattr(self.module, self.name, weight)
        else:
            self.hook(self.module, ())


def derived_of(module: Any) -> Iterator[Derived]:
    for hook in module._forward_pre_hooks.values():
        if isinstance(hook, nn_utils("prune").BasePruningMethod):
            yield Derived(module, hook, hook._tensor_name, None)
        elif isinstance(hook, nn_utils("weight_norm").WeightNorm):
            yield Derived(module, hook, hook.name, getattr(module, f"{hook.name}_v"))
        elif isinstance(hook, nn_utils("spectral_norm").SpectralNorm):
            yield Derived(module, hook, hook.name, getattr(module, f"{hook.name}_orig"))


class Recomputed:
    """Tells which of the state's derived weights a part of an evaluation has computed."""

    def __init__(self, values: dict[Any, Any]) -> None:
        roots = filter(is_module, (part.get() for part in parts(values)))
        layers = dict.fromkeys(layer for root in roots for layer in root.modules())
        self._before = [(each, each.value()) for layer in layers for each in derived_of(layer)]

    def take(self) -> list[int]:
        """A 1 for each that has been computed since the last call."""
        flags = [int(each.value() is not old) for each, old in self._before]
        self._before = [(each, each.value()) for each, _ in self._before]
        return flags

    def repeat(self, counts: list[int]) -> None:
        """`counts` is the sum of all the parts' flags."""
        with imported_torch().no_grad():
            for (each, _), count in zip(self._before, counts, strict=True):
                if count:
                    each.compute()
